#include "node/machine/withheld.h"

#include "node/machine/precedent.h"

namespace lockstep::machine {
namespace {

constexpr size_t kBytesMax = kMiB;

size_t counted_bytes(View reply, const Outcome& outcome) {
  return outcome.turned_down ? 0 : reply.size() + outcome.step_ends.size_bytes();
}

}  // namespace

bool Withheld::take(uint32_t connection, uint64_t ticket, View reply, const Outcome& outcome, Outbox& outbox,
                    Answer answer) {
  if (connection == 0) return false;  // no client's
  // A command that blocks is alone on its connection, which may only share its number with another.
  if (!outcome.turned_down && (!holds(connection) || outcome.blocked)) return false;
  if (bytes_ + counted_bytes(reply, outcome) > kBytesMax) {
    while (holds(connection)) release(connection, answer);
    return false;
  }
  bytes_ += counted_bytes(reply, outcome);
  if (outcome.turned_down) {
    outbox.add_signal(Kind::kPlace, notice_of(outcome.version));
    awaited_[outcome.version] = connection;
  }
  Reply held{ticket, Bytes(reply), {outcome.step_ends.begin(), outcome.step_ends.end()}, outcome};
  held.outcome.once.reset();
  held.outcome.trace = nullptr;
  replies_[connection].push_back(std::move(held));
  return true;
}

// Notices come in the order of their requests.
void Withheld::on_notice(keyspace::Version turned_down, Answer answer) {
  const auto awaited = awaited_.find(turned_down);
  if (awaited != awaited_.end()) release(awaited->second, answer);
}

void Withheld::release(uint32_t connection, Answer answer) {
  std::deque<Reply>& replies = replies_.at(connection);
  awaited_.erase(replies.front().outcome.version);
  do {
    Reply reply = std::move(replies.front());
    replies.pop_front();
    reply.outcome.step_ends = reply.step_ends;
    bytes_ -= counted_bytes(reply.bytes, reply.outcome);
    answer(reply.ticket, reply.bytes, reply.outcome);
  } while (!replies.empty() && !replies.front().outcome.turned_down);
  if (replies.empty()) replies_.erase(connection);
}

void Withheld::abandon(Visitor<void(uint64_t ticket)> lost) {
  awaited_.clear();
  bytes_ = 0;
  for (const auto& [connection, replies] : std::exchange(replies_, {})) {
    for (const Reply& reply : replies) lost(reply.ticket);
  }
}

}  // namespace lockstep::machine
