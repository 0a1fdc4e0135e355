#include "node/server/connection/preview.h"

#include "node/server/clients.h"

namespace lockstep::server {
namespace {

constexpr size_t kWarmedTogether = 16;
constexpr uint16_t kPrefetchedMax = 256;

}  // namespace

// Visits the whole requests behind the first one and behind `offset`, which it moves, while `visit` says so.
void Preview::visit_from(uint64_t& offset, Visitor<bool(const commands::Command*, resp::Args)> visit) {
  offset = std::max(offset, start());
  resp::Arguments& ahead = clients_.arguments_ahead;
  for (bool more = true; more && offset < inbox_.received();) {
    const View window = inbox_.rest().substr(offset - inbox_.offset(), 2 * Inbox::kChunkBytes);
    const auto [found, consumed] = resp::RequestParser().parse(window, kRequestLimits, ahead);
    if (found != resp::RequestParser::Found::kRequest) return;
    offset += consumed;
    if (!ahead.views.empty()) more = visit(commands::lookup(ahead.views), ahead.views);
  }
}

size_t Preview::writes_behind() {
  const auto has_enough = [&] { return write_ends_.back() > start(); };
  if (has_enough()) return kWritesCounted;
  visit_from(searched_until_, [&](const commands::Command* command, resp::Args args) {
    while (command != nullptr && command->name == "strict") command = commands::lookup(args = args.subspan(1));
    if (command != nullptr && command->has(commands::kWrite)) {
      std::shift_right(write_ends_.begin(), write_ends_.end(), 1);
      write_ends_.front() = searched_until_;
    }
    return !has_enough();
  });
  return std::ranges::count_if(write_ends_, [&](uint64_t end) { return end > start(); });
}

bool Preview::write_may_follow() {
  return writes_behind() > 0 || searched_until_ + Budget::kLeastBytes <= inbox_.received();
}

bool Preview::begins_with_slow_local() {
  bool slow = false;
  uint64_t offset = 0;
  visit_from(offset, [&](const commands::Command* command, resp::Args /*args*/) {
    slow = command != nullptr && command->has(commands::kLocal) && !command->has(commands::kFast);
    return false;
  });
  return slow;
}

void Preview::warm(const Session& session) {
  if (warmed_until_ > start()) return;
  std::array<uint64_t, kWarmedTogether> hashes;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  size_t count = 0;
  visit_from(warmed_until_, [&](const commands::Command* command, resp::Args args) {
    if (command == nullptr || command->keys.first != 1 || args.size() < 2 || command->has(commands::kWrite))
      return false;
    hashes[count++] = hash64(args[1]);
    return count < hashes.size();
  });
  if (count > 1) clients_.backend.expect_keys(session.database, std::span(hashes).first(count), 0);
}

void Preview::prefetch(const Session& session) {
  if (prefetched_ >= kPrefetchedMax) return;
  visit_from(prefetched_until_, [&](const commands::Command* command, resp::Args args) {
    if (command != nullptr && command->has(commands::kRead) && !command->has(commands::kWrite) &&
        command->keys.first > 0) {
      const machine::Step step{command, args};
      clients_.backend.prefetch({.steps = {&step, 1}, .database = session.database, .privilege = session.privilege});
    }
    return ++prefetched_ < kPrefetchedMax;
  });
}

}  // namespace lockstep::server
