// What a node tells its PauseLog.
#include "node/member/node.h"

namespace lockstep::node {

using Cause = machine::PauseLog::Cause;

// Follows `refusal` and `gives_way`.
std::optional<Cause> Node::why_writes_are_held(Instant now) {
  if (announced_state_ != feed::NodeState::kServing || !copy_ || !log_) return Cause::kOutOfService;
  if (log_->clocks_disagree()) return Cause::kClocks;
  if (log_->intake() == feed::LogClient::Intake::kUnreachable) return Cause::kNoLeader;
  if (log_->intake() == feed::LogClient::Intake::kFull) return Cause::kLogFull;
  machine::Machine& machine = copy_->machine();
  if (machine.cache().nearly_congested()) return Cause::kOwnDisk;
  if (machine.admission().holds_writes(now) || machine.admission().holds_still()) return Cause::kHeavyWrite;
  if (copy_->holds_writes(now) || copy_->gives_way(now, 0)) return Cause::kOtherNodes;
  return std::nullopt;
}

void Node::look_for_pause() {
  if (announced_state_ != feed::NodeState::kServing && counters_.leases_lost == 0) return;  // it has yet to serve
  const Instant now = env_.loop.now();
  instruments_.pauses.look(now, {.hold = why_writes_are_held(now),
                                 .oldest_proposal = outbox_ ? outbox_->oldest_sequence() : 0,
                                 .has_entries = copy_ && copy_->machine().applier().next_time(),
                                 .applied = copy_ ? copy_->machine().state().version : 0,
                                 .answered = answered_});
}

}  // namespace lockstep::node
