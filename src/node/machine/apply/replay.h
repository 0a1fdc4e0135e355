// Holds each request to what became of it the first time, while the log is applied again without some operation.
#pragma once

#include "node/machine/apply/operation_queue.h"

namespace lockstep::machine {

class Replay {
 public:
  explicit Replay(Checkpoint& state) : state_(state) {}

  void follow(Precedent* precedent) { precedent_ = precedent; }  // null: this is the first run
  bool is_under_way() const { return precedent_ != nullptr; }
  void on_entry_applied();

  // Looks up an operation's fate before it runs. The calls below are about that operation.
  void recall(const QueuedOperation& queued, const Operation& operation) {
    fate_ = Precedent::Fate::kOpen;
    if (is_under_way() && operation.kind == Kind::kRequest) recall_request(queued, operation.request);
  }
  // Cuts a skipped operation down to what must stay of it: the scripts that later calls need, and marks on the
  // libraries that it removed. Returns false if that is nothing.
  bool keep_remains(Operation& operation);

  bool was_turned_down() const { return fate_ == Precedent::Fate::kTurnedDown; }
  const Rerun* rerun() const { return fate_ == Precedent::Fate::kRan ? &rerun_ : nullptr; }
  bool wants_no_effects(const QueuedOperation& queued) const {
    return is_under_way() && precedent_->wants_no_effects(queued.id);
  }
  // Whether a pop has found anything shows only in its reply.
  bool needs_reply(const Request& request) const { return is_under_way() && has_pop(request); }
  void on_outcome(const QueuedOperation& queued, const Request& request, const Outcome& outcome) {
    if (is_under_way()) precedent_->on_outcome(queued.id, attempt_of(queued, request), outcome);
  }

 private:
  static bool has_pop(const Request& request);
  static Precedent::Attempt attempt_of(const QueuedOperation& queued, const Request& request) {
    return {queued.version, queued.origin, request.terms ? request.terms->connection : 0};
  }
  void recall_request(const QueuedOperation& queued, const Request& request);

  Checkpoint& state_;
  Precedent* precedent_ = nullptr;
  Precedent::Fate fate_ = Precedent::Fate::kOpen;
  Rerun rerun_;  // if that is kRan
};

}  // namespace lockstep::machine
