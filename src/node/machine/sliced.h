// Runs operations beside the live transaction, on a snapshot and a slice of time at a stretch.
#pragma once

#include "node/machine/checkpoint.h"
#include "node/machine/fiber.h"
#include "node/machine/runner.h"

namespace lockstep::machine {

// An operation that does more than this at one go would hold up the node for milliseconds, or take memory faster than
// it can be freed. It is given up, and run again in slices.
constexpr cache::WorkLimit kUnslicedWork{.units = 8192, .bytes = 4 * kMiB};

// All that an operation can see, as it was between two others.
struct Snapshot {
  // The catalog's removals are large. A write needs them all, and a read only those that bear on its watches.
  Snapshot(cache::Cache& cache, Checkpoint& state, bool with_removals, Task on_revoked);
  void keep_removals(const keyspace::Removals& removals, std::span<const keyspace::Watch> watches);

  cache::RetainedSnapshot records;
  keyspace::Catalog catalog;
  std::vector<keyspace::Removals::Slot> removal_slots;
  UnixMs time;
  keyspace::Version version;
};

// What it takes to run one operation in slices. It has a Lua engine of its own, so it is worth keeping for the next.
class Lane {
 public:
  Lane(io::Env& env, cache::Cache& cache);
  ~Lane() { give_up(); }

  // The runner works on a copy of the snapshot's catalog. The snapshot must last until the operation is over.
  void enter(Snapshot& snapshot);
  Runner& runner() { return runner_; }
  keyspace::Catalog& catalog() { return catalog_; }

  // `body` uses the runner, and is paused between slices. If it `suspends`, so it is at each miss, until its hold is
  // ready.
  void start(bool suspends, Task body);
  enum class Stop : uint8_t {
    kOver,
    kSliceEnded,
    kShortOfMemory,  // until the store has written more
    kWaits,          // for the hold, or for whatever else called `wait`
  };
  Stop advance(Instant deadline);
  bool running() const { return fiber_ != nullptr; }
  void give_up();  // ends the body soon, by making its transaction give up

  // From inside the body. False: it must give up.
  bool wait() { return stop(Stop::kWaits); }
  void suspend_at_misses();

 private:
  bool pause();
  bool stop(Stop cause);

  io::Env& env_;
  cache::Cache& cache_;
  keyspace::Catalog catalog_;
  Runner runner_;
  std::unique_ptr<Fiber> fiber_;
  Instant deadline_;
  Stop stop_ = Stop::kOver;
  bool giving_up_ = false;
};

}  // namespace lockstep::machine
