// What a node does about --skip: it announces the operations, and reads ahead of them (machine/foresight.h).
#include <fmt/ranges.h>

#include "common/base/logging.h"
#include "node/member/node.h"

namespace lockstep::node {

Status Node::prepare_to_skip(machine::Machine& machine) {
  RETURN_IF_ERROR(machine::Foresight::check(machine.state(), options_.skipped));
  for (const machine::OperationId& id : options_.skipped) {
    if (!machine::Foresight::has_passed(machine.state(), id)) continue;
    log_warning("this node's data is past operation {}.{} already, so --skip changes nothing in it", id.position,
                id.index);
    if (announced_skips_.contains(id)) rejoiner_->this_turn();  // which takes back its announcements
  }
  peer_past_skip_ = PeerPastSkip::kNotSought;
  machine.applier().follow(&foresight_.emplace(machine.state(), options_.skipped));
  if (!foresight_->is_needed()) {
    machine.applier().follow(nullptr);
    foresight_.reset();
  }
  return {};
}

Status Node::announce_skips() {
  for (const machine::OperationId& id : options_.skipped) {
    if (id.position >= incarnation_) return failure("the log has no operation {}.{} to skip", id.position, id.index);
    if (id.position > applied()) announced_skips_.insert(id);
  }
  for (const machine::OperationId& id : announced_skips_)
    outbox_->add_signal(machine::Kind::kPlace, machine::Foresight::announcement_of(id));
  return {};
}

// Returns whether the entry is not for the copy now. It will then be read again.
bool Node::reads_ahead(const feed::Entry& entry) {
  if (refused_) return true;
  for (const machine::OperationId& id : machine::Foresight::confirmed_in(entry)) {
    const machine::Checkpoint& state = copy_->machine().state();
    const bool is_past = id.position <= state.position;
    if (is_past ? !machine::Foresight::has_passed(state, id) : foresight_ && foresight_->skips(id)) continue;
    refused_ = true;
    on_fatal_(
        failure("the other nodes have skipped operation {0}.{1}, and this one has not. Start it with --skip {0}.{1} on "
                "an empty "
                "directory",
                id.position, id.index));
    return true;
  }
  if (!foresight_) return false;
  if (!foresight_->is_reading()) return !foresight_->has_gone_on() || entry.position != received_ + 1;
  const bool admitted = foresight_->admits(entry.position);
  foresight_->read(entry, incarnation_);
  if (foresight_->is_reading() && entry.position > incarnation_) {
    const std::vector<Bytes> awaited = foresight_->awaited();
    if (awaited != std::exchange(awaited_, awaited) && !awaited.empty())
      log_warning("waiting until these nodes start with the same --skip, or are removed: {}", fmt::join(awaited, ", "));
    if (awaited.empty() && !foresight_->obstacle().ok()) on_fatal_(foresight_->obstacle());
  }
  return !admitted;
}

void Node::go_past_skip() {
  if (refused_ || !usable() || !outbox_ || !foresight_ || foresight_->is_reading() || foresight_->has_gone_on()) return;
  if (applied() < received_ || replacing_ != Replacing::kNo || stepper_->pending()) return;
  machine::Machine& machine = copy_->machine();
  if (const Status safe = foresight_->go_on(machine.state().catalog, machine.cache()); !safe.ok()) {
    refused_ = true;
    return on_fatal_(safe);
  }
  for (const machine::OperationId& id : options_.skipped) {
    if (foresight_->skips(id)) outbox_->add_signal(machine::Kind::kPlace, machine::Foresight::confirmation_of(id));
  }
  soon(&Node::follow);
}

// Older releases skip without a word, so before behaviour 3 only a copy that is past the operation shows how to go on.
void Node::seek_peer_past_skip() {
  const auto is_held = [this] {
    return usable() && foresight_ && foresight_->is_reading() && !foresight_->admits(applied() + 1);
  };
  if (peer_past_skip_ != PeerPastSkip::kNotSought || incarnation_ == 0 || !is_held() || behaviour() >= 3) return;
  peer_past_skip_ = PeerPastSkip::kSought;
  log_->find_donors([this, is_held](const std::vector<Bytes>& /*donors*/) {
    if (peer_past_skip_ != PeerPastSkip::kSought || !is_held()) return;
    log_warning("another node may be past what this one is to skip; if so, this one takes its data as it is");
    peer_past_skip_ = PeerPastSkip::kFound;
    soon(&Node::replace_copy);
  });
}

}  // namespace lockstep::node
