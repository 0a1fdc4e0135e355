// Scouts logged operations on a thread of its own, so that a busy loop only has to apply them.
//
// The thread runs each dry on the published snapshot, reads what it misses from the disk, and runs it again until it is
// warm. It then offers those records to the cache and reports. Anything large or unusual is left to the loop's own
// scouting. Nothing but speed depends on it. A node has one of these for all its copies in turn.
#pragma once

#include "node/machine/cold_reads.h"
#include "node/machine/precedent.h"
#include "node/machine/publisher.h"

namespace lockstep::machine {

class ScoutThread {
 public:
  struct Order {
    SharedBytes storage;  // of the operation
    View operation;
    OperationId operation_id;
    keyspace::Version version = 0;
    UnixMs time = 0;
    uint64_t seed = 0;
    cache::WorkLimit allowance;
  };
  struct Report {
    keyspace::Version version = 0;
    bool is_warm = false;  // else it is left to the loop
    uint8_t waits = 0;     // for the disk
    uint16_t lookups = 0;
    uint32_t bytes = 0;  // that it has touched
  };
  struct Source {
    cache::Cache& cache;
    const store::Store& store;
    Publisher& publisher;
    Callback<void(const Report&)> on_report;
  };

  ScoutThread(io::Env& env, std::shared_ptr<ColdReads::Shared> shared);
  ~ScoutThread();

  // All these are for the loop.
  void attach(Source source) { source_.emplace(std::move(source)); }
  void detach();  // no more reports come
  // Whether there is a core for it, and the loop is busy enough to be worth the cost of waking it.
  bool is_worthwhile(Instant now);
  void scout(Order order);

 private:
  class Scout;

  io::Env& env_;
  const std::shared_ptr<ColdReads::Shared> shared_;
  std::optional<Source> source_;
  Instant reviewed_at_ = env_.loop.now();
  Duration idle_time_ = env_.loop.idle_time();  // by then
  bool is_worthwhile_ = false;
  std::unique_ptr<io::Thread> thread_;
  std::optional<ColdReads> cold_reads_;
  std::unique_ptr<Scout> scout_;
};

}  // namespace lockstep::machine
