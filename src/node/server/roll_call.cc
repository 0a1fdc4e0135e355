#include "node/server/roll_call.h"

#include "common/base/random.h"

namespace lockstep::server {
namespace {

// Every node applies every answer. So in a large cluster each pauses between its answers, and all together send about
// 10,000 a second at most. The pauses differ, so that some node is always about to answer.
constexpr size_t kMembersWithoutPause = 16;
constexpr Duration kPauseMaxForEachMember = 200us;

}  // namespace

RollCall::RollCall(io::Loop& loop, machine::Backend& backend, Callback<void(Position)> answer)
    : loop_(loop), backend_(backend), alarm_(loop.alarm([this, answer = std::move(answer)]() mutable {
        Rng rng((backend_.incarnation() << 32) + latest_.position);
        if (const size_t members = backend_.member_count(); members > kMembersWithoutPause)
          next_answer_at_ = loop_.now() + Duration(rng.below(members * kPauseMaxForEachMember.count()));
        answer(latest_.position);
      })) {}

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
  round.began < next_answer_at_ ? alarm_->after(next_answer_at_ - round.began) : alarm_->this_turn();
}

void RollCall::on_answer(feed::Incarnation origin, Position question) {
  answers_[origin] = question;
  forget_former_members(answers_, backend_);
}

}  // namespace lockstep::server
