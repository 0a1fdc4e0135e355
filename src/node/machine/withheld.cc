#include "node/machine/withheld.h"

#include "node/machine/precedent.h"

namespace lockstep::machine {
namespace {

constexpr size_t kBytesMax = kMiB;
// Apply cannot wait for ever: a node with a long backlog takes no entries, and a full log may need its checkpoint.
constexpr Duration kWaitMax = 400ms;

size_t counted_bytes(View reply, const Outcome& outcome) {
  return outcome.turned_down ? 0 : reply.size() + outcome.step_ends.size_bytes();
}

}  // namespace

bool Withheld::take(uint32_t connection, uint64_t ticket, View reply, const Outcome& outcome, Outbox& outbox) {
  if (connection == 0) return false;  // no client's
  // A command that blocks is alone on its connection, and tells its client nothing yet. Its next try follows the
  // notice.
  if (outcome.blocked) {
    outbox.add_signal(Kind::kPlace, detail_of(notice_for(outcome)));
    return false;
  }
  if (!outcome.needs_notice() && !holds(connection)) return false;
  bytes_ += counted_bytes(reply, outcome);
  if (outcome.needs_notice()) {
    const Notice notice = notice_for(outcome);
    // The node of that attempt may have died before it logged one.
    if (outcome.first_refused != 0) outbox.add_signal(Kind::kPlace, detail_of({outcome.first_refused, notice.steps}));
    outbox.add_signal(Kind::kPlace, detail_of(notice));
    awaited_[outcome.version] = connection;
  }
  Reply held{ticket, Bytes(reply), {outcome.step_ends.begin(), outcome.step_ends.end()}, outcome};
  held.outcome.refused_steps = {};
  held.outcome.once.reset();
  held.outcome.trace = nullptr;
  replies_[connection].push_back(std::move(held));
  return true;
}

// Notices come in the order of their requests, but one for a first attempt may come again.
void Withheld::on_notice(keyspace::Version refused) {
  full_at_.reset();
  if (awaited_.contains(refused) && (noticed_.empty() || noticed_.back() < refused)) noticed_.push_back(refused);
}

bool Withheld::release(Instant now, Answer answer, Lost lost) {
  for (const keyspace::Version refused : std::exchange(noticed_, {})) release(refused, answer, answer);
  if (bytes_ <= kBytesMax) return true;
  if (!full_at_) full_at_ = now;
  if (now - *full_at_ < kWaitMax) return false;
  const auto doubt = [&](uint64_t ticket, View /*reply*/, const Outcome& /*outcome*/) { lost(ticket); };
  while (bytes_ > kBytesMax) release(awaited_.begin()->first, doubt, answer);
  return true;
}

void Withheld::release(keyspace::Version refused, Answer first, Answer rest) {
  const uint32_t connection = awaited_.extract(refused).mapped();
  std::deque<Reply>& replies = replies_.at(connection);
  do {
    Reply reply = std::move(replies.front());
    replies.pop_front();
    reply.outcome.step_ends = reply.step_ends;
    bytes_ -= counted_bytes(reply.bytes, reply.outcome);
    (reply.outcome.version == refused ? first : rest)(reply.ticket, reply.bytes, reply.outcome);
  } while (!replies.empty() && !awaited_.contains(replies.front().outcome.version));
  if (replies.empty()) replies_.erase(connection);
}

void Withheld::abandon(Lost lost) {
  const Withheld before = std::exchange(*this, {});
  for (const auto& [connection, replies] : before.replies_) {
    for (const Reply& reply : replies) lost(reply.ticket);
  }
}

}  // namespace lockstep::machine
