// One machine with wrong clocks, which may run a replica and any of the nodes, and paths that are slow for a while.
#pragma once

#include "sim/cluster/cluster.h"

namespace lockstep::sim {

class ClockFaults {
 public:
  explicit ClockFaults(Cluster& cluster);

  void strike();
  void slow_paths();
  void heal();

 private:
  enum class Kind : uint8_t {
    kWalls,  // the wall clocks of one replica, and of any nodes, are set wrong
    kJumps,  // one machine's monotonic clock also jumps ahead, with its wall clock or alone
    kRates,  // they also drift, and stand still through a pause
  };

  Duration any_size();
  void set_wall(Member& member);
  void jump();
  void drift();
  void freeze();
  void set_delay(Duration delay);

  Cluster& cluster_;
  World& world_;
  Rng rng_;
  Kind kind_;
  bool wall_is_kept_;  // right, through a standstill, by a hypervisor
  Member* wrong_;
  std::vector<Member*> sharing_;  // it, and the nodes that run on its machine
  std::vector<std::pair<Bytes, Bytes>> slow_paths_;
  uint64_t slowings_ = 0;
};

}  // namespace lockstep::sim
