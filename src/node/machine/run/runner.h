// Runs one operation as one transaction. Local reads, dry runs and apply all come through here.
#pragma once

#include "node/machine/run/request_runner.h"

namespace lockstep::machine {

// A dry run that goes on for longer than this is left for apply: running it twice would cost more than it saves.
constexpr cache::WorkLimit kPrepareLimit{.units = 8192, .bytes = 12 * kMiB};

class Runner {
 public:
  enum class Purpose : uint8_t {
    kRead,     // changes nothing
    kApply,    // the one run that counts, in log order
    kPrepare,  // a short dry run ahead of that, only to find what is cold
    kPlan,     // a whole dry run, before the operation is in the log
  };
  using Spill = RequestRunner::Spill;
  using Watches = StepRunner::Watches;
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
    keyspace::RecentRemovals* recent_removals = nullptr;
    keyspace::WatchedRemovals* watched_removals = nullptr;
    Callback<size_t(View key)>* followers = nullptr;  // see keyspace::Context
    Task* before_commit = nullptr;                    // of a long write. It may pause
    Watches watches;
    uint32_t sweep_pass = 0;
    bool traced = false;
    bool lists_no_effects = false;  // for which the reply must be written
    Spill* spill = nullptr;         // lets a lone read command with a long reply stream it, free of the work limit
    cache::WorkLimit allowance{UINT64_MAX, UINT64_MAX};  // if that runs out before the work limit does, it bounces
    uint64_t reply_room = 0;                             // see Terms
    bool allows_links = true;
    bool can_await_sweep = true;                        // see keyspace::Context
    cache::WorkLimit patience{UINT64_MAX, UINT64_MAX};  // see cache::WorkMeter::give_up_past
    cache::Footprint* footprint = nullptr;              // is told what it meets
    bool lists_named_keys = false;                      // there
    cache::Footprint* unnamed = nullptr;                // is told what it meets that may be links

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

  // From now on a run that has a patience, and one of kPrepare, also give up when they have taken long, whatever they
  // were charged. That changes no outcome: it only moves the work to where it can pause.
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

  // These are for a PlainRunner.
  keyspace::Context context_for(const Run& how);
  script::Engine& scripts() { return requests_.scripts(); }
  keyspace::Stretch& stretch() { return stretch_; }
  void begin_timing() {  // see `give_up_by`
    first_look_.reset();
    may_give_up_ = true;
  }

 private:
  End try_run(const Request* request, const Run& how, resp::Reply& reply, Outcome& outcome,
              Visitor<cache::Hold&()> make_hold);
  void open_keys(const Request& request);
  void store_scripts(std::span<const View> sources);
  void limit_footprint(const Request& request, bool allows_links);

  cache::Cache& cache_;
  cache::Txn txn_;
  keyspace::Catalog* catalog_ = nullptr;
  RequestRunner requests_{txn_};
  cache::FootprintLimit footprint_limit_;
  uint64_t fingerprint_ = 0;
  bool may_give_up_ = false;
  std::optional<Instant> first_look_;  // at the clock, which a short run never takes
  keyspace::KeyCounts counts_;
  keyspace::Stretch stretch_;
};

}  // namespace lockstep::machine
