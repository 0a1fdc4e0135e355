// After a tied audit an operator chooses a copy, which need not be the one that the log gives.
//
// A chosen node logs that before it serves. One that meets such a choice, or a tie, in what was logged before it joined
// copies a peer. It makes no checkpoint past that place, so it meets it again after any restart.
//
// A choice names the position of its tie, and a chosen node meets any later tie like any other node. If it meets only
// another's choice it still logs its own, since the other may have been of a different copy. A node may
// have missed a tie, so the log has that position too, and no disputed copy is given up for a choice from before its
// tie.
#include "common/base/logging.h"
#include "node/member/node.h"
#include "node/storage/store/inspect.h"

namespace lockstep::node {

bool Node::has_choice(const feed::Entry& entry) {
  for (const feed::Proposal& proposal : entry.proposals) {
    for (Decoder in(proposal.payload); !in.empty();) {
      const std::optional<machine::Strain> told = machine::strain_in(in.string());
      if (told && std::holds_alternative<machine::strain::Chosen>(*told)) return true;
    }
  }
  return false;
}

// Others will give up their copies for this one.
Status Node::accept_choice() {
  if (const Status whole = store::check_whole(env_.disk, store_options().directory); !whole.ok()) {
    return failure("this copy cannot be chosen: {}. Delete {}/{}, and choose another", message_of(whole),
                   options_.directory, Identity::kChosenFileName);
  }
  recovery_.on_chosen(tie_);
  return {};
}

Status Node::prepare_choice() {
  if (!recovery_.is_chosen()) return {};
  if (tie_ >= incarnation_) {  // it would settle ties that are yet to come
    return failure(
        "{}/{} names position {}, which the log has not reached. Nothing was changed: delete it or, to choose this "
        "copy, write the position of the tie in it",
        options_.directory, Identity::kChosenFileName, tie_);
  }
  if (copy_) copy_->machine().store().forget_before({incarnation_});
  choice_logged_at_.reset();
  return {};
}

void Node::on_choice(bool own, Position tie) {
  const Position position = applied() + 1;
  if (own) {
    choice_logged_at_ = position;
  } else if (disputed() && tie < disputed_at_) {
    log_error("another copy was chosen after position {}, which is before this node's tie, so it keeps its own", tie);
    explain_dispute();
  } else if (disputed()) {
    log_warning("another copy has been chosen since the tie, so this node gives up its own for that");
    copy_->machine().end_checkpoints();
    recovery_.on_tie_lost();
  } else if (!recovery_.is_chosen() && recovery_.is_news_of_divergence(position)) {
    await_chosen_copy();
  }
  copy_->machine().store().forget_before({position});
  copy_->machine().checkpoint(nullptr);  // so that a restart does not meet it
}

// Only a copy that could catch up is announced. One that has to be replaced is chosen no longer.
void Node::settle_choice() {
  if (!recovery_.is_chosen()) return;
  if (!choice_logged_at_ && outbox_if_current() != nullptr) {
    log_warning("this copy has been chosen: nodes that start from now on will take it");
    choice_logged_at_ = UINT64_MAX;
    outbox_->add_signal(machine::strain::ChosenAfter{tie_});
    outbox_->add_signal(machine::strain::Chosen{});
  }
  if (choice_logged_at_ && copy_->machine().checkpointed() >= *choice_logged_at_) recovery_.save();
}

void Node::on_divergence(Position position) {
  if (!recovery_.is_news_of_divergence(position)) return;
  if (recovery_.is_chosen()) {
    log_error(
        "this copy was chosen after a tie at position {}, but there was another at {}, so it is chosen no longer. To "
        "choose it again, stop all nodes and write the last position that the `diverged` nodes' logs give in {}/{}",
        tie_, position, options_.directory, Identity::kChosenFileName);
    recovery_.save();
  }
  await_chosen_copy();
}

void Node::await_chosen_copy() {
  if (!options_.skips.wanted.empty()) return;
  copy_->machine().end_checkpoints();
  if (recovery_.awaits_chosen_copy()) return;
  recovery_.on_divergence();
  log_warning(
      "the log shows that the nodes' copies have differed, so this node waits to copy a peer. It goes by the log only "
      "once no other member can have a copy: start them, remove those that are lost, and if some stay `diverged`, "
      "choose a copy or empty their directories");
}

}  // namespace lockstep::node
