// An operator who adds and removes log replicas, whatever else is going on. The cluster has one machine to spare.
#pragma once

#include "sim/cluster/cluster.h"

namespace lockstep::sim {

class Reshuffle {
 public:
  explicit Reshuffle(Cluster& cluster);

  // Adds the spare machine, with an empty disk, or if none is spare removes any replica. Insists until that is done.
  void begin();
  bool under_way() const { return subject_ != nullptr; }

 private:
  void command(bool add);

  Cluster& cluster_;
  Rng rng_;
  Member* subject_ = nullptr;
};

}  // namespace lockstep::sim
