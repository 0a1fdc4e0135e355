// An operator who adds and removes members, whatever else is going on. The cluster has one machine to spare.
#pragma once

#include "sim/cluster/cluster.h"

namespace lockstep::sim {

class Reshuffle {
 public:
  explicit Reshuffle(Cluster& cluster);

  // Adds the spare machine, with an empty disk, or if none is spare removes any replica. Insists until that is done.
  void change_replicas();
  void remove_node(const Member& node);               // asks once; a node that is started again joins again
  const Member* subject() const { return subject_; }  // null while nothing is under way

 private:
  void command(Member& replica, bool add);

  Cluster& cluster_;
  Rng rng_;
  const Member* subject_ = nullptr;
};

}  // namespace lockstep::sim
