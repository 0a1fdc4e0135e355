#include "node/member/choice.h"

#include "common/base/logging.h"
#include "node/storage/store/inspect.h"

namespace lockstep::node {

bool Choice::is_in(const feed::Entry& entry) {
  for (const feed::Proposal& proposal : entry.proposals) {
    for (Decoder in(proposal.payload); !in.empty();) {
      const std::optional<machine::Strain> told = machine::strain_in(in.string());
      if (told && std::holds_alternative<machine::strain::Chosen>(*told)) return true;
    }
  }
  return false;
}

Status Choice::on_started(const Directory& directory, io::Disk& disk, const Bytes& store_directory) {
  disputed_at_ = directory.identity.tie;
  tie_ = directory.chosen_after.value_or(disputed_at_);
  if (!directory.chosen_after) return {};
  // Others will give up their copies for this one.
  if (const Status whole = store::check_whole(disk, store_directory); !whole.ok()) {
    return failure("this copy cannot be chosen: {}. Delete {}/{}, and choose another", message_of(whole),
                   options_.directory, Identity::kChosenFileName);
  }
  recovery_.on_chosen(tie_);
  return {};
}

Status Choice::on_joined(feed::Incarnation incarnation, machine::Machine* machine) {
  if (!recovery_.is_chosen()) return {};
  if (tie_ >= incarnation) {  // it would settle ties that are yet to come
    return failure(
        "{}/{} names position {}, which the log has not reached. Nothing was changed: delete it or, to choose this "
        "copy, write the position of the tie in it",
        options_.directory, Identity::kChosenFileName, tie_);
  }
  if (machine != nullptr) machine->store().forget_before({incarnation});
  logged_at_.reset();
  return {};
}

void Choice::on_tie(Position audit) {
  tie_ = audit;
  if (!recovery_.is_disputed()) {
    disputed_at_ = tie_;
    recovery_.on_tie();
  }
  explain_dispute();
}

// It goes on applying the log and taking part in audits, so that a member which missed the tie meets it again.
void Choice::explain_dispute() const {
  log_error(
      "the nodes' copies differ and no majority says which is right, so this node keeps its own and does not serve. To "
      "choose one: stop all nodes, write the position of the tie to a file in its directory (`echo {} > DIR/chosen`), "
      "replace the others' directories by copies of it, and start them",
      tie_);
}

void Choice::on_choice(machine::Machine& machine, bool own, Position tie) {
  const Position position = machine.state().position + 1;
  if (own) {
    logged_at_ = position;
  } else if (recovery_.is_disputed() && tie < disputed_at_) {
    log_error("another copy was chosen after position {}, which is before this node's tie, so it keeps its own", tie);
    explain_dispute();
  } else if (recovery_.is_disputed()) {
    log_warning("another copy has been chosen since the tie, so this node gives up its own for that");
    machine.end_checkpoints();
    recovery_.on_tie_lost();
  } else if (!recovery_.is_chosen() && recovery_.is_news_of_divergence(position)) {
    await_chosen_copy(machine);
  }
  machine.store().forget_before({position});
  machine.checkpoint(nullptr);  // so that a restart does not meet it
}

// Only a copy that could catch up is announced. One that has to be replaced is chosen no longer.
void Choice::settle(const machine::Machine& machine, machine::Outbox* outbox) {
  if (!logged_at_ && outbox != nullptr) {
    log_warning("this copy has been chosen: nodes that start from now on will take it");
    logged_at_ = UINT64_MAX;
    outbox->add_signal(machine::strain::ChosenAfter{tie_});
    outbox->add_signal(machine::strain::Chosen{});
  }
  if (logged_at_ && machine.checkpointed() >= *logged_at_) recovery_.save();
}

void Choice::on_divergence(machine::Machine& machine, Position position) {
  if (!recovery_.is_news_of_divergence(position)) return;
  if (recovery_.is_chosen()) {
    log_error(
        "this copy was chosen after a tie at position {}, but there was another at {}, so it is chosen no longer. To "
        "choose it again, stop all nodes and write the last position that the `diverged` nodes' logs give in {}/{}",
        tie_, position, options_.directory, Identity::kChosenFileName);
    recovery_.save();
  }
  await_chosen_copy(machine);
}

void Choice::await_chosen_copy(machine::Machine& machine) {
  if (!options_.skips.wanted.empty()) return;
  machine.end_checkpoints();
  if (recovery_.awaits_chosen_copy()) return;
  recovery_.on_divergence();
  log_warning(
      "the log shows that the nodes' copies have differed, so this node waits to copy a peer. It goes by the log only "
      "once no other member can have a copy: start them, remove those that are lost, and if some stay `diverged`, "
      "choose a copy or empty their directories");
}

}  // namespace lockstep::node
