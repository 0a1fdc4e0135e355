// Starts the disk reads of read requests that will run soon: those further down a pipeline, and those that ride on a
// write. It waits for nothing and holds nothing. The keys of one turn of the loop are looked up together.
#pragma once

#include "node/machine/depths.h"
#include "node/machine/dry_run.h"

namespace lockstep::machine {

class Prefetcher {
 public:
  explicit Prefetcher(const DryRun::Ground& ground);

  void add(const Request& request);
  void note_deep_miss(const Request& request) { depths_.went_deep(Depths::kind_of(request)); }  // beyond its keys

 private:
  void run_dry(const Request& request);
  void look_up();

  cache::Cache& cache_;
  Runner& runner_;
  const Checkpoint& state_;
  Depths depths_;
  std::vector<cache::Expected> keys_;
  Bytes names_;  // theirs, each with its length in front
  std::unique_ptr<io::Alarm> alarm_;
};

}  // namespace lockstep::machine
