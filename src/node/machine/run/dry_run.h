// Runs one operation outside the order of the log, and undoes it, to learn what it touches and costs.
#pragma once

#include "node/machine/checkpoint.h"
#include "node/machine/run/named_keys.h"
#include "node/machine/run/runner.h"

namespace lockstep::machine {

class DryRun {
 public:
  struct Ground {
    io::Env& env;
    cache::Cache& cache;
    Runner& runner;
    Checkpoint& state;

    // On this node, or on one with less memory.
    bool may_meet_cold_records() const {
      return cache.stored_bytes() > state.catalog.capacity.memory_bytes / 2 ||
             cache.cold_records() > Links::kPendingMax;
    }
  };
  struct Findings {
    Bytes footprint;
    uint64_t records = 0;
    uint64_t units = 0;
    uint64_t disk_units = 0;
    uint64_t bytes = 0;
    uint64_t seed = 0;  // each run draws alike, or it would meet other records each time
    bool has_drawn = false;
    size_t marks = 0;  // these three are for a cache::FootprintLimit
    Bytes filter;
    keyspace::Version version = 0;
    UnixMs time = 0;

    void allow_anything_more() {  // for a run that was cut short
      records = UINT32_MAX;
      filter = cache::kFilterOfAll;
    }
    bool allows_anything() const { return filter == cache::kFilterOfAll; }
  };

  // `wake` is called from the loop when the records that a cold run missed have been read.
  DryRun(const Ground& ground, Task wake) : state_(ground.state), hold_(ground.cache, std::move(wake)) {
    findings.seed = new_seed(ground);
  }

  static uint64_t new_seed(const Ground& ground) {
    return ground.env.loop.entropy() & (ground.state.catalog.has(Feature::kWideSeeds) ? UINT64_MAX : UINT32_MAX);
  }

  // A null request is a sweep. `how` may set a later time, the patience, and `lists_named_keys`.
  Runner::End run(Runner& runner, const Request* request, Runner::Run how) {
    cache::Footprint footprint;
    how.purpose = Runner::Purpose::kPlan;
    how.now = how.clock = std::max(how.now, state_.time);
    how.version = state_.version + 1;
    how.seed = findings.seed;
    how.hold = &hold_;
    how.footprint = request != nullptr ? &footprint : nullptr;
    resp::Reply unwritten(nullptr, nullptr);
    Outcome outcome;
    const Runner::End end = runner.run(request, how, unwritten, outcome, [&]() -> cache::Hold& { return hold_; });
    findings = {.footprint = footprint.take(),
                .records = runner.txn().records_met(),
                .units = runner.txn().units(),
                .disk_units = runner.txn().disk_units(),
                .bytes = runner.txn().peak_bytes(),
                .seed = findings.seed,
                .has_drawn = outcome.drawn_with.has_value(),
                .marks = footprint.marks().size(),
                .version = how.version - 1,
                .time = how.now};
    if (runner.txn().fetcher().explores()) hold_.footprint = std::make_shared<const Bytes>(findings.footprint);
    if (end == Runner::End::kDone && request != nullptr && hides_keys(*request))
      findings.filter = cache::filter_of(footprint.marks(), findings.seed);
    return end;
  }

  cache::Hold& hold() { return hold_; }

  Findings findings;  // of the last run

 private:
  const Checkpoint& state_;
  cache::Hold hold_;
};

}  // namespace lockstep::machine
