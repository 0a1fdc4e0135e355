#include "node/server/connection/preview.h"

#include "common/base/hash.h"
#include "common/base/prefetch.h"
#include "node/machine/run/plain_runner.h"
#include "node/server/buffers/budget.h"
#include "node/server/connection/coming_reads.h"
#include "node/server/limits.h"

namespace lockstep::server {
namespace {

constexpr size_t kWarmedTogether = 16;
constexpr size_t kFetchedAhead = 4;
constexpr size_t kQueuedMax = 256;

// The arguments last until the next call on this thread. There are none, and no bytes, unless the request is whole.
struct Ahead {
  size_t bytes = 0;
  resp::Args args;
};
Ahead parse_ahead(View input) {
  thread_local resp::Arguments arguments;
  const auto [found, consumed] = resp::RequestParser().parse(input, kRequestLimits, arguments);
  return found == resp::RequestParser::Found::kRequest ? Ahead{consumed, arguments.views} : Ahead();
}

bool can_be_tried(const commands::Command* command) { return command != nullptr && machine::is_plain_read(*command); }

size_t bytes_of(const std::unique_ptr<EarlyRead>& early_read) {
  return early_read ? sizeof *early_read + early_read->reply.size() : 0;
}

}  // namespace

View Preview::input_at(uint64_t offset) const {
  return inbox_.rest().substr(offset - inbox_.offset(), 2 * Inbox::kChunkBytes);
}

Preview::Parsed& Preview::take_next() {
  Parsed& parsed = queue_->parsed[queue_->first++];
  if (const size_t later = queue_->first + kFetchedAhead;
      later < queue_->parsed.size() && queue_->parsed[later].early_read)
    prefetch_bytes(queue_->parsed[later].early_read.get(), sizeof(EarlyRead) + sizeof(uint64_t));
  CHECK(parsed.offset == inbox_.offset());
  queue_->early_read_bytes -= bytes_of(parsed.early_read);
  return parsed;
}

void Preview::arguments_of(const Parsed& parsed, resp::Arguments& arguments) const {
  const View input = input_at(parsed.offset);
  if (parsed.places.empty()) return void(resp::RequestParser().parse(input, kLimitsOfAccepted, arguments));
  parsed.places.restore(input, arguments.views);
}

void Preview::shrink() {
  if (queue_ && queue_->first == queue_->parsed.size()) queue_.reset();
}

bool Preview::parse_one() {
  const size_t queued = queue_ ? queue_->parsed.size() - queue_->first : 0;
  const uint64_t offset = queued > 0 ? queue_->parsed.back().offset + queue_->parsed.back().bytes : start();
  if (first_bytes_ == 0 || queued == kQueuedMax || offset == inbox_.received()) return false;
  const View input = input_at(offset);
  const auto [bytes, args] = parse_ahead(input);
  if (bytes == 0) return false;
  if (!queue_) {
    queue_ = std::make_unique<Queue>();
    queue_->parsed.reserve(2 * kWarmedTogether);
  }
  if (queue_->first > 4 * queued || queue_->first >= kQueuedMax) drop_taken();
  Parsed& parsed = queue_->parsed.emplace_back();
  parsed.command = commands::lookup(args);
  parsed.offset = offset;
  parsed.bytes = bytes;
  parsed.places.note(input, args);
  note(parsed.command, args, offset + bytes);
  return true;
}

void Preview::drop_taken() {
  Queue& queue = *queue_;
  const size_t count = std::exchange(queue.first, 0);
  queue.parsed.erase(queue.parsed.begin(), queue.parsed.begin() + static_cast<ptrdiff_t>(count));
  queue.first_unwarmed -= std::min(queue.first_unwarmed, count);
  queue.first_untried -= std::min(queue.first_untried, count);
  std::erase_if(queue.cold, [&](size_t place) { return place < count; });
  for (size_t& place : queue.cold) place -= count;
}

void Preview::note(const commands::Command* command, resp::Args args, uint64_t end) {
  if (end <= searched_until_) return;
  searched_until_ = end;
  while (command != nullptr && command->has(commands::kLocal) && command->name == "strict")
    command = commands::lookup(args = args.subspan(1));
  if (command != nullptr && command->has(commands::kWrite)) last_write_end_ = end;
}

bool Preview::write_follows() {
  while (last_write_end_ <= start() && parse_one()) continue;
  for (searched_until_ = std::max(searched_until_, start());
       last_write_end_ <= start() && searched_until_ < inbox_.received();) {
    const auto [bytes, args] = parse_ahead(input_at(searched_until_));
    if (bytes == 0) break;
    note(commands::lookup(args), args, searched_until_ + bytes);
  }
  return last_write_end_ > start();
}

bool Preview::write_may_follow() {
  return write_follows() || searched_until_ + Budget::kLeastBytes <= inbox_.received();
}

bool Preview::begins_with_slow_local() const {
  const commands::Command* command = commands::lookup(parse_ahead(input_at(start())).args);
  return command != nullptr && command->has(commands::kLocal) && !command->has(commands::kFast);
}

void Preview::visit_next_keys(Warm visit) {
  if (queue_ || parse_one()) visit_keys_from(queue_->first, visit);
}

void Preview::visit_keys_from(size_t place, Warm visit) {
  Queue& queue = *queue_;
  if (queue.first_unwarmed > place) return;
  absl::InlinedVector<uint64_t, 2 * kWarmedTogether> hashes;
  queue.first_unwarmed = place;
  for (size_t left = kWarmedTogether; left > 0 && (queue.first_unwarmed < queue.parsed.size() || parse_one()); --left) {
    const Parsed& parsed = queue.parsed[queue.first_unwarmed++];
    if (!can_be_tried(parsed.command) || parsed.early_read) continue;
    const size_t end = end_of_likely_keys(*parsed.command, parsed.places.size());
    for (size_t key = 1; key < end; ++key) hashes.push_back(hash64(parsed.places.at(key, input_at(parsed.offset))));
  }
  if (hashes.size() > 1) visit(hashes);
}

void Preview::try_reads(resp::Arguments& arguments, Warm warm,
                        Visitor<bool(const machine::Step&, std::unique_ptr<EarlyRead>&)> run) {
  if (!queue_ && !parse_one()) return;
  Queue& queue = *queue_;
  bool goes_on = true;
  const auto stays_cold = [&](Parsed& parsed) {
    if (parsed.early_read && parsed.early_read->waits()) return true;
    arguments_of(parsed, arguments);
    queue.early_read_bytes -= bytes_of(parsed.early_read);
    goes_on = run({parsed.command, arguments.views}, parsed.early_read) && goes_on;
    queue.early_read_bytes += bytes_of(parsed.early_read);
    return parsed.early_read && parsed.early_read->verdict == EarlyRead::Verdict::kOpen;
  };
  std::erase_if(queue.cold, [&](size_t place) { return place < queue.first || !stays_cold(queue.parsed[place]); });
  queue.first_untried = std::max(queue.first_untried, queue.first);
  while (goes_on && (queue.first_untried < queue.parsed.size() || parse_one())) {
    visit_keys_from(queue.first_untried, warm);
    const size_t place = queue.first_untried++;
    if (can_be_tried(queue.parsed[place].command) && stays_cold(queue.parsed[place])) queue.cold.push_back(place);
  }
}

void Preview::drop_early_reads() {
  if (!queue_ || queue_->early_read_bytes == 0) return;
  for (Parsed& parsed : queue_->parsed) parsed.early_read.reset();
  queue_->cold.clear();
  queue_->first_untried = queue_->early_read_bytes = 0;
}

}  // namespace lockstep::server
