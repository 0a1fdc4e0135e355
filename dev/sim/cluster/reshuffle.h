// An operator who adds and removes members, whatever else is going on. The cluster has one machine to spare.
#pragma once

#include "sim/cluster/cluster.h"

namespace lockstep::sim {

class Reshuffle {
 public:
  explicit Reshuffle(Cluster& cluster);

  // Adds the spare machine, with an empty disk, or if none is spare removes any replica. Insists until that is done.
  void change_replicas();
  void remove_node(const Member& node);  // asks once; a node that is started again joins again
  // Removes the address that a node has left, once it serves at its new one. Insists until that is done.
  // This goes on beside another change of members, which may be waiting for it.
  void remove_former_address(const Member& node, Bytes address);
  const Member* subject() const { return subject_; }  // null while no member is being added or removed
  bool has_former_address() const { return !former_address_.empty(); }
  // An address that was left counts as a lost node, so there is one at a time. And an only node that moves while a
  // replica is removed needs `recover`.
  bool may_move_a_node() const;

 private:
  bool has_one_node() const;
  void command(Member& replica, bool add);

  Cluster& cluster_;
  Rng rng_;
  const Member* subject_ = nullptr;
  Bytes former_address_;
};

}  // namespace lockstep::sim
