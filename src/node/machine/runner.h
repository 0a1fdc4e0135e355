// Runs one operation as one transaction. Local reads, dry runs and apply all come through here.
#pragma once

#include "node/machine/operation.h"
#include "node/machine/watch_table.h"
#include "node/script/engine.h"

namespace lockstep::machine {

// What a request that has run is held to in a replay, besides having room (precedent.h).
struct Rerun {
  std::span<const uint32_t> refused_steps;
  std::span<const Dud> duds;
  bool is_exact = false;       // those are all, so if they do not say otherwise, its watches had held
  std::vector<View> scripts;   // the sources in it that are called by hash later: stored first, whatever it then does
  bool keeps_scripts = false;  // these two: see keyspace::Context
  bool is_skipped = false;
};

class Runner {
 public:
  enum class Purpose : uint8_t {
    kRead,     // changes nothing
    kApply,    // the operation's turn in the log
    kScout,    // a short dry run ahead of that, only to find what is cold
    kPrepare,  // a whole dry run, before the operation is in the log
  };
  // Takes the reply so far out of its buffer, or returns false to give up.
  using Spill = Callback<bool()>;
  struct Watches {
    const WatchTable* table = nullptr;  // null: a guard is not heeded
    feed::Incarnation origin = 0;       // of the request
  };
  struct Run {
    Purpose purpose = Purpose::kRead;
    UnixMs now = 0;
    UnixMs clock = 0;
    int64_t clock_doubt_ms = 0;
    keyspace::Version version = 0;
    uint64_t seed = 0;
    bool full = false;
    const Rerun* rerun = nullptr;  // if it has run before, on other data
    cache::Hold* hold = nullptr;   // of an earlier cold run
    keyspace::Events* events = nullptr;
    keyspace::Effects* effects = nullptr;
    Callback<size_t(View key)>* followers = nullptr;  // see keyspace::Context
    Watches watches;
    uint32_t sweep_pass = 0;
    bool traced = false;
    bool lists_duds = false;  // for which the reply of each commands::is_pop must be written
    Spill* spill = nullptr;   // lets a lone read command with a long reply stream it, free of the work limit
    cache::WorkLimit allowance{UINT64_MAX, UINT64_MAX};  // if that runs out before the work limit does, it bounces
    uint64_t reply_room = 0;                             // see Terms
    bool allows_links = true;
    cache::WorkLimit patience{UINT64_MAX, UINT64_MAX};  // see cache::WorkMeter::give_up_past
    cache::Footprint* footprint = nullptr;              // is told what it meets
    bool lists_named_keys = false;                      // there

    void set_clock(UnixMs estimate, int64_t doubt_ms) {  // of log time, for a local read
      clock = std::max(estimate, now);
      clock_doubt_ms = doubt_ms;
    }
  };
  enum class End : uint8_t {
    kDone,
    kCold,        // undone; the hold that `make_hold` gave is now waiting
    kGaveUp,      // undone; it ran out of patience, or was cold on a client thread
    kNeedsTime,   // undone; a read met a deadline that log time may have passed
    kNeedsSweep,  // undone; a read can be answered only once more overdue keys are gone
  };

  Runner(cache::Cache& cache, keyspace::Catalog& catalog, cache::Txn::Kind kind = cache::Txn::Kind::kLive)
      : cache_(cache), txn_(cache, kind), catalog_(&catalog) {}
  // Such a runner is told before each run what that is to see.
  Runner(cache::Cache& cache, cache::Txn::Kind kind) : cache_(cache), txn_(cache, kind) {}
  void read_from(cache::Snapshot& records, keyspace::Catalog& catalog) {
    txn_.read_from(&records);
    catalog_ = &catalog;
  }

  // From now on a run that has a patience, and a scout, also give up when they have taken long, whatever they were
  // charged. That changes no outcome: it only moves the work to where it can pause.
  void give_up_by(Callback<Instant()> clock);

  // A null request is a sweep.
  End run(const Request* request, const Run& how, resp::Reply& reply, Outcome& outcome,
          Visitor<cache::Hold&()> make_hold);

  // Runs requests dry, each on top of the writes of those before it, until `next` gives null. Their reads are started.
  void rehearse(Visitor<const Request*(Run&)> next);

  // Both return whether the records that the request or its plan names are known without the disk. The second starts
  // their reads, and does the same for the plan's scans.
  bool has_keys(const Request& request) const;
  bool load_keys(const Request& request, Visitor<cache::Hold&()> make_hold);

  // Of every write ever applied, in order.
  uint64_t fingerprint() const { return fingerprint_; }
  void set_fingerprint(uint64_t fingerprint) { fingerprint_ = fingerprint; }
  keyspace::KeyCounts& counts() { return counts_; }
  const keyspace::KeyCounts& counts() const { return counts_; }
  void move_counts_to(keyspace::KeyCounts& total) { total.add(std::exchange(counts_, {})); }
  cache::Txn& txn() { return txn_; }

 private:
  End try_run(const Request* request, const Run& how, resp::Reply& reply, Outcome& outcome,
              Visitor<cache::Hold&()> make_hold);
  keyspace::Context context_for(const Run& how);
  void open_keys(const Request& request);
  void store_scripts(std::span<const View> sources);
  void limit_footprint(const Request& request, bool allows_links);
  void run_request(const Request& request, keyspace::Context& context, resp::Reply& reply, Outcome& outcome);
  void run_once(const Request& request, const Once& once, keyspace::Context& context, resp::Reply& reply,
                Outcome& outcome);
  void undo(const Request& request, cache::Txn::Savepoint to, keyspace::Context& context, Outcome& outcome);
  void run_bounded(const Request& request, keyspace::Context& context, resp::Reply& reply, Outcome& outcome);
  std::optional<Bytes> lack_of_room(cache::SpaceSize before, keyspace::Context& context) const;  // the error
  void on_reply_growth(size_t bytes);
  bool run_weighed(const Request& request, uint32_t number, commands::Scope& scope, resp::Reply& reply);
  void note_dud(const Request& request, uint32_t step, Dud::Kind kind, const resp::Reply& reply,
                resp::Reply::Mark start);
  bool watches_hold(const Request& request, keyspace::Context& context) const;
  WatchTable::Verdict judge(const Request& request, keyspace::Context& context);
  void run_steps(const Request& request, keyspace::Context& context, resp::Reply& reply, Outcome& outcome);

  cache::Cache& cache_;
  cache::Txn txn_;
  keyspace::Catalog* catalog_ = nullptr;
  cache::FootprintLimit footprint_limit_;
  script::Engine scripts_;
  resp::Reply::Growing reply_grows_ = [this](size_t bytes) { on_reply_growth(bytes); };
  struct Streaming {
    Spill* spill = nullptr;
    resp::Reply* reply = nullptr;
    const keyspace::Context* context = nullptr;
  } streaming_;  // of the running request
  uint64_t fingerprint_ = 0;
  bool ran_through_ = false;
  bool may_give_up_ = false;
  std::optional<Instant> first_look_;  // at the clock, which a short run never takes
  keyspace::KeyCounts counts_;
  keyspace::Stretch stretch_;
  std::vector<uint32_t> step_ends_;
  std::vector<uint32_t> refused_steps_;
  const Rerun* rerun_ = nullptr;
  Watches watches_;
  WatchTable::Grounds grounds_;  // of the verdict on the running request
  bool lists_duds_ = false;
  std::vector<Dud> duds_;
  std::optional<commands::ScriptTrace> trace_;  // of the latest run, if it was traced
};

}  // namespace lockstep::machine
