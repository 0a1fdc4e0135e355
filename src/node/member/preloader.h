// Reads a small store into the cache in one pass, for a node that is slow to apply its log again after a restart.
//
// That work met hot records the first time. Now they are cold, and where each read depends on the one before, as in
// sweeps and in scripts that draw keys, no reading ahead can help.
#pragma once

#include "node/machine/machine.h"

namespace lockstep::node {

class Preloader {
 public:
  // It goes on until it is destroyed, has read all, or the cache is full.
  Preloader(machine::Machine& machine, std::unique_ptr<io::Worker> worker);

  void stop() { stopped_ = true; }

 private:
  void read(const machine::Machine::SnapshotPtr& snapshot, store::Point from);
  bool adopt(View records);

  cache::Cache& cache_;
  machine::Applier& applier_;
  bool stopped_ = false;
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace lockstep::node
