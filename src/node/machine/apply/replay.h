// Holds each request to what became of it the first time, while the log is applied again without some operation.
#pragma once

#include "node/machine/apply/operation_queue.h"

namespace lockstep::machine {

class Replay {
 public:
  explicit Replay(Checkpoint& state) : state_(state) {}

  void follow(FirstRun* first_run) { first_run_ = first_run; }  // null: this is the first run
  bool is_under_way() const { return first_run_ != nullptr; }
  void on_entry_applied();

  // Looks up an operation's fate before it runs. The calls below are about that operation.
  void recall(const QueuedOperation& queued, const Operation& operation) {
    fate_ = FirstRun::Fate::kOpen;
    if (!is_under_way()) return;
    first_run_->before_apply(queued.id, queued.version, state_.catalog.since3.told_time);
    if (operation.kind == Kind::kRequest) recall_request(queued, operation.request);
  }
  // Cuts a skipped operation down to what must stay of it: the scripts that later calls need, the databases that it
  // added, and marks on the libraries that it removed. Returns false if that is nothing.
  bool keep_remains(Operation& operation);

  bool was_turned_down() const { return fate_ == FirstRun::Fate::kTurnedDown; }
  const Rerun* rerun() const { return fate_ == FirstRun::Fate::kRan ? &rerun_ : nullptr; }
  bool wants_no_effects(const QueuedOperation& queued) const {
    return is_under_way() && first_run_->wants_no_effects(queued.id);
  }
  // Whether a pop has found anything shows only in its reply.
  bool needs_reply(const Request& request) const { return is_under_way() && has_pop(request); }
  void on_outcome(const QueuedOperation& queued, const Request& request, const Outcome& outcome) {
    if (is_under_way()) first_run_->on_outcome(queued.id, attempt_of(queued, request), outcome);
  }

 private:
  static bool has_pop(const Request& request);
  static FirstRun::Attempt attempt_of(const QueuedOperation& queued, const Request& request) {
    return {queued.version, queued.origin, request.terms ? request.terms->connection : 0};
  }
  void recall_request(const QueuedOperation& queued, const Request& request);

  Checkpoint& state_;
  FirstRun* first_run_ = nullptr;
  FirstRun::Fate fate_ = FirstRun::Fate::kOpen;
  Rerun rerun_;  // if that is kRan
};

}  // namespace lockstep::machine
