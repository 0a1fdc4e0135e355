#include "node/server/roll_call.h"

namespace lockstep::server {

RollCall::RollCall(io::Loop& loop, machine::Backend& backend, Callback<void(Position)> answer)
    : loop_(loop),
      backend_(backend),
      alarm_(loop.alarm([this, answer = std::move(answer)]() mutable { answer(latest_.position); })) {}

bool RollCall::answered(feed::Incarnation node, const Round& round) const {
  const auto found = answers_.find(node);
  return node == backend_.incarnation() || (found != answers_.end() && found->second >= round.position);
}

bool RollCall::claim_question(Duration period) {
  const Instant now = loop_.now();
  if (now - std::max(latest_.began, claimed_at_) < period) return false;
  claimed_at_ = now;
  return true;
}

void RollCall::on_question(feed::Incarnation origin) {
  const Round round{backend_.shown(), loop_.now()};
  if (origin == backend_.incarnation()) latest_own_ = round;
  if (backend_.state() != feed::NodeState::kServing) return;
  latest_ = round;
  alarm_->this_turn();
}

void RollCall::on_answer(feed::Incarnation origin, Position question) {
  answers_[origin] = question;
  forget_former_members(answers_, backend_);
}

}  // namespace lockstep::server
