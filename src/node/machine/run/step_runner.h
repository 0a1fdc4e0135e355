// Runs the commands of a request in order, if its watches hold, and notes which of them had no effect.
#pragma once

#include "node/machine/operation.h"
#include "node/machine/watch_table.h"
#include "node/script/engine.h"

namespace lockstep::machine {

// What a request that has run is held to in a replay, besides having room (first_run.h).
struct Rerun {
  std::span<const uint32_t> refused_steps;
  std::span<const NoEffect> no_effects;
  bool is_exact = false;       // those are all, so if they do not say otherwise, its watches had held
  std::vector<View> scripts;   // the sources in it that are called by hash later: stored first, whatever it then does
  bool keeps_scripts = false;  // these two: see keyspace::Context
  bool is_skipped = false;
};

class StepRunner {
 public:
  struct Watches {
    const WatchTable* table = nullptr;  // null: a guard is not heeded
    feed::Incarnation origin = 0;       // of the request
  };
  struct Options {
    const Rerun* rerun = nullptr;
    Watches watches;
    bool traced = false;
    bool lists_no_effects = false;
  };

  explicit StepRunner(cache::Txn& txn) : txn_(txn) {}

  // Comes before each request.
  void begin(const Options& options) {
    rerun_ = options.rerun;
    watches_ = options.watches;
    lists_no_effects_ = options.lists_no_effects;
    ran_through_ = true;
    no_effects_.clear();
    trace_.reset();
    if (options.traced) trace_.emplace();
  }
  // Throws if the work or the reply passes its limit.
  void run(const Request& request, keyspace::Context& context, resp::Reply& reply, Outcome& outcome);

  bool may_read_replies() const {  // to tell whether their commands had an effect
    return lists_no_effects_ || (rerun_ != nullptr && !rerun_->no_effects.empty());
  }
  script::Engine& scripts() { return scripts_; }
  bool has_failed() const { return !ran_through_; }
  void note_failure() { ran_through_ = false; }
  // The request has been undone, and all of its reply is the error at `start`.
  void note_undone(const Request& request, const resp::Reply& reply, resp::Reply::Mark start);
  // Tells the outcome what has been noted. That stays valid until the next request begins.
  void report(Outcome& outcome) {
    if (trace_) outcome.trace = &*trace_;
    outcome.no_effects = no_effects_;
    outcome.failed = !ran_through_;
  }

 private:
  bool run_weighed(const Request& request, uint32_t number, commands::Scope& scope, resp::Reply& reply);
  void note_no_effect(const Request& request, uint32_t step, NoEffect::Kind kind, const resp::Reply& reply,
                      resp::Reply::Mark start);
  bool watches_hold(const Request& request, keyspace::Context& context) const;
  bool heeds_guard(const Request& request) const;
  bool has_changed_under(const keyspace::Watch& others, keyspace::Context& context);
  void judge_as_it_runs(const Guard& guard, keyspace::Context& context, Visitor<void()> run);
  WatchTable::Verdict verdict() const { return txn_.cold() ? WatchTable::Verdict::kRuns : judgement_.verdict; }

  cache::Txn& txn_;
  script::Engine scripts_;
  const Rerun* rerun_ = nullptr;
  Watches watches_;
  WatchTable::Judgement judgement_;  // of the running transaction
  bool lists_no_effects_ = false;
  bool ran_through_ = false;
  std::vector<uint32_t> step_ends_;
  std::vector<uint32_t> refused_steps_;
  std::vector<NoEffect> no_effects_;
  std::optional<commands::ScriptTrace> trace_;  // of the latest run, if it was traced
};

}  // namespace lockstep::machine
