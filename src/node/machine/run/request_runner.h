// Runs one request inside a transaction that has begun. It is undone if it passes a limit, and runs at most once if it
// is wrapped in ONCE.
#pragma once

#include "node/machine/run/step_runner.h"

namespace lockstep::machine {

class RequestRunner {
 public:
  // Takes the reply so far out of its buffer, or returns false to give up.
  using Spill = Callback<bool()>;
  struct Streaming {
    Spill* spill = nullptr;  // null: the reply is made whole
    resp::Reply* reply = nullptr;
    const keyspace::Context* context = nullptr;
  };

  explicit RequestRunner(cache::Txn& txn) : txn_(txn), steps_(txn) {}

  // Comes before each request.
  void begin(const StepRunner::Options& options, const Streaming& streaming) {
    steps_.begin(options);
    streaming_ = streaming;
  }
  void run(const Request& request, keyspace::Context& context, resp::Reply& reply, Outcome& outcome);
  void report(Outcome& outcome) { steps_.report(outcome); }
  script::Engine& scripts() { return steps_.scripts(); }

 private:
  template <typename Ledger>
  void run_once(const Request& request, keyspace::Context& context, resp::Reply& reply, Outcome& outcome);
  void run_bounded(const Request& request, keyspace::Context& context, resp::Reply& reply, Outcome& outcome);
  void undo(const Request& request, cache::Txn::Savepoint to, keyspace::Context& context, Outcome& outcome);
  void on_reply_growth(size_t bytes);

  cache::Txn& txn_;
  StepRunner steps_;
  Streaming streaming_;
  resp::Reply::Growing reply_grows_ = [this](size_t bytes) { on_reply_growth(bytes); };
};

}  // namespace lockstep::machine
