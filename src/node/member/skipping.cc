// What a node does about --skip. It reads the log ahead (machine/foresight.h), and skips an operation only if every
// member has crashed on it. One that this process has yet to crash on is put *on trial*: it is run, with the log held
// back behind it, and the flag is refused if the node survives.
#include <fmt/ranges.h>

#include "common/base/logging.h"
#include "node/member/node.h"

namespace lockstep::node {

using machine::Foresight;
using machine::OperationId;

Status Node::prepare_to_skip(machine::Machine& machine) {
  RETURN_IF_ERROR(Foresight::check(machine.state(), options_.skips.wanted));
  on_trial_.reset();
  if (foresight_.emplace(machine.state(), options_.skips.wanted).is_needed()) {
    machine.applier().follow(&*foresight_);
  } else {
    foresight_.reset();
    options_.skips.on_nothing_to_try();
  }
  return {};
}

Status Node::announce_skips() {
  for (const OperationId& id : options_.skips.wanted) {
    if (id.position >= incarnation_) return failure("the log has no operation {} to skip", id);
  }
  for (const OperationId& id : options_.skips.crashed)
    outbox_->add_signal(machine::Kind::kPlace, Foresight::announcement_of(id));
  return {};
}

void Node::refuse_to_skip(const Status& cause) {
  refused_ = true;
  on_fatal_(cause);
}

// Returns whether the entry is not for the copy now. It will then be read again.
bool Node::reads_ahead(const feed::Entry& entry) {
  if (refused_) return true;
  for (const OperationId& id : Foresight::confirmed_in(entry)) {
    const machine::Checkpoint& state = copy_->machine().state();
    copy_->machine().store().forget_before({entry.position});  // a peer that was away may have applied it
    const bool is_past = id.position <= state.position;
    if (is_past ? !Foresight::has_passed(state, id) : foresight_ && foresight_->skips(id)) continue;
    refuse_to_skip(
        failure("the other nodes have skipped operation {0}, and this one has not. Start it with --skip {0} on an "
                "empty directory",
                id));
    return true;
  }
  if (!foresight_) return false;
  if (!foresight_->is_reading()) {
    const bool is_behind_trial = on_trial_ && entry.position > on_trial_->position;
    return !foresight_->has_gone_on() || entry.position != received_ + 1 || is_behind_trial;
  }
  const bool admitted = foresight_->admits(entry.position);
  foresight_->read(entry, incarnation_);
  if (entry.position >= incarnation_) weigh_skips();
  return refused_ || !admitted;
}

// Once it has read all that was logged before it joined.
void Node::weigh_skips() {
  if (const Status obstacle = foresight_->obstacle(); !obstacle.ok()) return refuse_to_skip(obstacle);
  if (!on_trial_) on_trial_ = foresight_->drop_untried(options_.skips.crashed);
  if (!on_trial_) options_.skips.on_nothing_to_try();
  std::vector<Bytes> awaited = foresight_->awaited();
  std::erase(awaited, options_.self.peer_address);  // its announcement is on its way
  if (awaited != std::exchange(awaited_, awaited) && !awaited.empty())
    log_warning("waiting until these nodes start with the same --skip, or are removed: {}", fmt::join(awaited, ", "));
}

void Node::go_past_skip() {
  if (refused_ || !usable() || !outbox_ || !foresight_ || foresight_->is_reading()) return;
  if (on_trial_ && applied() >= on_trial_->position) return end_trial();
  if (foresight_->has_gone_on() || applied() < received_ || replacing_ != Replacing::kNo || stepper_->pending()) return;
  foresight_->go_on();
  copy_->machine().store().forget_before({incarnation_});
  machine::Applier& applier = copy_->machine().applier();
  applier.skip(foresight_->skipped());
  for (const OperationId& id : foresight_->skipped()) {
    log_warning("skipping operation {}, as told", id);
    outbox_->add_signal(machine::Kind::kPlace, Foresight::confirmation_of(id));
  }
  if (on_trial_) {
    log_warning("running operation {} first, to see whether it crashes this node", *on_trial_);
    applier.put_on_trial(*on_trial_, std::bind_front(options_.skips.on_trial, *on_trial_));
  }
  soon(&Node::follow);
}

// The node has survived. It saves its copy, since the others may need that to get past, and tells those that wait.
void Node::end_trial() {
  refused_ = true;
  outbox_->add_signal(machine::Kind::kPlace, Foresight::survival_of(*on_trial_));
  copy_->machine().checkpoint([this, id = *on_trial_](const auto& /*snapshot*/) {
    refuse_to_skip(failure(
        "operation {} does not crash this node, which has now applied it, so it cannot be skipped. Take --skip off "
        "every node. To undo a mistake, use `lockstep restore --skip`",
        id));
  });
}

}  // namespace lockstep::node
