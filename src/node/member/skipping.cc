// What a node does about --skip: it announces the operations, and reads ahead of them (machine/foresight.h).
#include <fmt/ranges.h>

#include "common/base/logging.h"
#include "node/member/node.h"

namespace lockstep::node {

Status Node::prepare_to_skip(machine::Machine& machine) {
  RETURN_IF_ERROR(machine::Foresight::check(machine.state(), options_.skipped));
  foresight_.reset();
  if (machine::Foresight::is_needed(machine.state(), options_.skipped))
    machine.applier().follow(&foresight_.emplace(machine.state(), options_.skipped));
  return {};
}

Status Node::announce_skips() {
  for (const machine::OperationId& id : options_.skipped) {
    if (id.position >= incarnation_) return failure("the log has no operation {}.{} to skip", id.position, id.index);
  }
  for (const machine::OperationId& id : options_.skipped)
    outbox_->add_signal(machine::Kind::kPlace, machine::Foresight::announcement_of(id));
  return {};
}

// Returns whether the entry is not for the copy now. It will then be read again.
bool Node::reads_ahead(const feed::Entry& entry) {
  if (!foresight_) return false;
  if (!foresight_->is_reading()) return entry.position != received_ + 1;
  const bool admitted = foresight_->admits(entry.position);
  foresight_->read(entry, incarnation_);
  if (!foresight_->is_reading()) {
    soon(&Node::follow);
  } else if (entry.position > incarnation_) {
    const std::vector<Bytes> awaited = foresight_->awaited();
    if (awaited != std::exchange(awaited_, awaited) && !awaited.empty())
      log_warning("waiting until these nodes start with the same --skip, or are removed: {}", fmt::join(awaited, ", "));
  }
  return !admitted;
}

}  // namespace lockstep::node
