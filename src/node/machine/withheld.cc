#include "node/machine/withheld.h"

#include "node/machine/precedent.h"

namespace lockstep::machine {

bool Withheld::take(uint32_t connection, uint64_t ticket, View reply, const Outcome& outcome, Outbox& outbox) {
  if (connection == 0) return false;  // no client's
  // A command that blocks is alone on its connection, which may only share its number with another.
  if (!outcome.turned_down && (!holds(connection) || outcome.blocked)) return false;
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
  const auto awaited = awaited_.extract(turned_down);
  if (!awaited) return;  // an earlier copy has lost that reply
  std::deque<Reply>& replies = replies_.at(awaited.mapped());
  do {
    Reply reply = std::move(replies.front());
    replies.pop_front();
    reply.outcome.step_ends = reply.step_ends;
    answer(reply.ticket, reply.bytes, reply.outcome);
  } while (!replies.empty() && !replies.front().outcome.turned_down);
  if (replies.empty()) replies_.erase(awaited.mapped());
}

void Withheld::abandon(Visitor<void(uint64_t ticket)> lost) {
  awaited_.clear();
  for (const auto& [connection, replies] : std::exchange(replies_, {})) {
    for (const Reply& reply : replies) lost(reply.ticket);
  }
}

}  // namespace lockstep::machine
