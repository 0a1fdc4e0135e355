// What a node does about --skip. It reads the log ahead (machine/skip/skip_agreement.h), and skips an operation only if
// every member has crashed on it. One that this process has yet to crash on is a *crash suspect*: it is run, with the
// log held back behind it, and the flag is refused if the node survives.
#pragma once

#include "node/machine/machine.h"
#include "node/machine/skip/skip_agreement.h"
#include "node/member/options.h"

namespace lockstep::node {

// After any failure that it gives, the node must end.
class Skipper {
 public:
  explicit Skipper(const Options& options) : options_(options) {}

  Status prepare(machine::Machine& machine);  // of a copy that has just been opened
  // At each joining. It keeps the outbox.
  Status announce(machine::Outbox& outbox, ClusterId cluster, feed::Incarnation incarnation);
  bool is_needed() const { return skip_agreement_.has_value(); }

  // Whether the entry is not for the copy now, which has had all up to `received`. It will then be read again.
  Result<bool> holds_back(const feed::Entry& entry, machine::Machine& machine, Position received);

  // Once the members agree, the copy goes past the operations. The log must then be read again from its position.
  bool may_go_on() const { return has_read_ahead() && !skip_agreement_->has_gone_on(); }
  void go_on(machine::Machine& machine, machine::Outbox& outbox);

  bool has_survived_suspect(Position applied) const {
    return has_read_ahead() && suspect_ && applied >= suspect_->position;
  }
  void clear_suspect(machine::Machine& machine, machine::Outbox& outbox, Callback<void(const Status&)> fail);

 private:
  bool has_read_ahead() const { return skip_agreement_ && !skip_agreement_->is_reading(); }
  Status weigh();

  const Options& options_;
  machine::Outbox* outbox_ = nullptr;
  feed::Incarnation incarnation_ = 0;
  std::set<machine::OperationId> announced_;              // by this incarnation
  std::optional<machine::SkipAgreement> skip_agreement_;  // the copy's applier refers to it
  std::vector<Bytes> awaited_;                            // the nodes that have yet to agree, as last logged
  std::optional<machine::OperationId> suspect_;
};

}  // namespace lockstep::node
