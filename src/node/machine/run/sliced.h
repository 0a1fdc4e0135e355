// Runs operations beside the live transaction, on a snapshot and a slice of time at a stretch.
#pragma once

#include "node/machine/reads/snapshot.h"
#include "node/machine/run/fiber.h"
#include "node/machine/run/runner.h"

namespace lockstep::machine {

// An operation that does more than this at one go would hold up the node for milliseconds, or take memory faster than
// it can be freed. It is given up, and run again in slices.
constexpr cache::WorkLimit kUnslicedWork{.units = 8192, .bytes = 4 * kMiB};

// What it takes to run one operation in slices. It has a Lua engine of its own, so it is worth keeping for the next.
class Lane {
 public:
  Lane(io::Env& env, cache::Cache& cache);
  ~Lane() { give_up(); }

  // For a read, and for a write, which works on a copy of the catalog. The snapshot must outlast the operation.
  void enter(Snapshot& snapshot) { read_from(snapshot.records, snapshot.catalog); }
  void enter(cache::RetainedSnapshot& records, const keyspace::Catalog& catalog) {
    read_from(records, catalog_.emplace(catalog));
  }
  Runner& runner() { return runner_; }
  keyspace::Catalog& catalog() { return *catalog_; }  // of the write

  // `body` uses the runner, and is paused between slices. If it `suspends`, so it is at each miss, until its hold is
  // ready.
  void start(bool suspends, Task body);
  enum class Stop : uint8_t {
    kOver,
    kSliceEnded,
    kShortOfMemory,  // until the store has written more, or another large operation has ended
    kWaits,          // for the hold, or for whatever else called `wait`
  };
  Stop advance(Instant deadline);
  bool running() const { return fiber_ != nullptr; }
  bool holds_much() const { return *cache_.large_operation == this; }
  void give_up();  // ends the body soon, by making its transaction give up

  // From inside the body. False: it must give up.
  bool wait() { return stop(Stop::kWaits); }
  bool poll() { return stop(Stop::kShortOfMemory); }  // it is resumed in a few milliseconds
  void suspend_at_misses();

 private:
  void read_from(cache::RetainedSnapshot& records, keyspace::Catalog& catalog);
  bool pause();
  bool take_room();
  bool stop(Stop cause);

  io::Env& env_;
  cache::Cache& cache_;
  std::optional<keyspace::Catalog> catalog_;
  Runner runner_;
  std::unique_ptr<Fiber> fiber_;
  Instant deadline_;
  Stop stop_ = Stop::kOver;
  bool giving_up_ = false;
  bool has_taken_room_ = false;
};

}  // namespace lockstep::machine
