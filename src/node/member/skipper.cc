#include "node/member/skipper.h"

#include <fmt/ranges.h>

#include "common/base/logging.h"

namespace lockstep::node {

using machine::OperationId;
using machine::SkipAgreement;

Status Skipper::prepare(machine::Machine& machine) {
  RETURN_IF_ERROR(SkipAgreement::check(machine.state(), options_.skips.wanted));
  suspect_.reset();
  if (skip_agreement_.emplace(machine.state(), options_.skips.wanted).is_needed()) {
    machine.applier().follow(&*skip_agreement_);
  } else {
    skip_agreement_.reset();
    options_.skips.on_nothing_to_try();
  }
  return {};
}

Status Skipper::announce(machine::Outbox& outbox, ClusterId cluster, feed::Incarnation incarnation) {
  options_.skips.on_joined(cluster, incarnation);
  outbox_ = &outbox;
  incarnation_ = incarnation;
  announced_.clear();
  for (const OperationId& id : options_.skips.wanted) {
    if (id.position >= incarnation_) return failure("the log has no operation {} to skip", id);
  }
  for (const OperationId& id : options_.skips.crashed) {
    for (const Crash& crash : options_.skips.earlier_crashes) {
      if (crash.cluster == cluster && crash.operation <= id)
        outbox.add_signal(machine::Kind::kPlace, SkipAgreement::report_of(id, crash.incarnation));
    }
    outbox.add_signal(machine::Kind::kPlace, SkipAgreement::report_of(id));  // last, since it ends the others' wait
  }
  return {};
}

Result<bool> Skipper::holds_back(const feed::Entry& entry, machine::Machine& machine, Position received) {
  for (const OperationId& id : SkipAgreement::confirmed_in(entry)) {
    const machine::Checkpoint& state = machine.state();
    machine.store().forget_before({entry.position});  // a peer that was away may have applied it
    const bool is_past = id.position <= state.position;
    if (is_past ? !SkipAgreement::has_passed(state, id) : skip_agreement_ && skip_agreement_->skips(id)) continue;
    return failure(
        "the other nodes have skipped operation {0}, and this one has not. Start it with --skip {0} on an "
        "empty directory",
        id);
  }
  if (!skip_agreement_) return false;
  if (!skip_agreement_->is_reading()) {
    const bool is_behind_suspect = suspect_ && entry.position > suspect_->position;
    return !skip_agreement_->has_gone_on() || entry.position != received + 1 || is_behind_suspect;
  }
  const bool admitted = skip_agreement_->admits(entry.position);
  skip_agreement_->read(entry, incarnation_);
  if (entry.position >= incarnation_) RETURN_IF_ERROR(weigh());
  return !admitted;
}

// Once it has read all that was logged before it joined.
Status Skipper::weigh() {
  RETURN_IF_ERROR(skip_agreement_->obstacle());
  RETURN_IF_ERROR(skip_agreement_->check_given_up(options_.skips.given_up));
  if (!suspect_) suspect_ = skip_agreement_->drop_untried(options_.skips.crashed);
  if (!suspect_) options_.skips.on_nothing_to_try();
  for (const OperationId& id : options_.skips.crashed) {
    if (skip_agreement_->may_announce(id) && announced_.insert(id).second)
      outbox_->add_signal(machine::Kind::kPlace, SkipAgreement::announcement_of(id));
  }
  std::vector<Bytes> awaited = skip_agreement_->awaited();
  std::erase(awaited, options_.self.peer_address);  // its word is on its way
  if (awaited != std::exchange(awaited_, awaited) && !awaited.empty())
    log_warning("waiting until these nodes start with the same --skip, or are removed: {}", fmt::join(awaited, ", "));
  return {};
}

void Skipper::go_on(machine::Machine& machine, machine::Outbox& outbox) {
  skip_agreement_->go_on();
  machine.store().forget_before({incarnation_});
  machine::Applier& applier = machine.applier();
  applier.skip(skip_agreement_->skipped());
  for (const OperationId& id : skip_agreement_->skipped()) {
    log_warning("skipping operation {}, as told", id);
    outbox.add_signal(machine::Kind::kPlace, SkipAgreement::confirmation_of(id));
  }
  if (suspect_) {
    log_warning("running operation {} first, to see whether it crashes this node", *suspect_);
    applier.watch_suspect(*suspect_, std::bind_front(options_.skips.on_suspect, *suspect_));
  }
}

// The node has survived. It saves its copy, since the others may need that to get past, and tells those that wait.
void Skipper::clear_suspect(machine::Machine& machine, machine::Outbox& outbox, Callback<void(const Status&)> fail) {
  outbox.add_signal(machine::Kind::kPlace, SkipAgreement::survival_of(*suspect_));
  machine.checkpoint([fail = std::move(fail), id = *suspect_](const auto& /*snapshot*/) mutable {
    fail(failure(
        "operation {} does not crash this node, which has now applied it, so it cannot be skipped. Take --skip off "
        "every node. To undo a mistake, use `lockstep restore --skip`",
        id));
  });
}

}  // namespace lockstep::node
