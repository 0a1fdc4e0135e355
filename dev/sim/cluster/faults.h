// Random faults, within what the promises assume: at most a minority of replicas, and of nodes, has lost data at once,
// and clocks are wrong only as clock_faults.h says.
#pragma once

#include "sim/cluster/clock_faults.h"
#include "sim/cluster/reshuffle.h"
#include "sim/cluster/workload.h"

namespace lockstep::sim {

class Faults {
 public:
  Faults(Cluster& cluster, const Workload& workload);

  // Every member must be healthy at each start, since it picks anew which of them may lose data.
  void strike_for(Duration length);
  // For a cluster that has had no fault yet: puts one replica out of use until `heal`, which the others must outlast.
  void disable_replica();
  void heal();
  bool over() const { return reshuffle_.subject() == nullptr && !reshuffle_.has_former_address(); }
  bool is_being_removed(const Member& member) const { return !member.is_replica && reshuffle_.subject() == &member; }

  bool may_be_corrupt(const Member& member) const { return corrupted_.contains(&member); }
  bool may_stop(const Member& member) const { return may_be_corrupt(member) || told_to_stop_.contains(&member); }

 private:
  void crash();
  void stop_cleanly();
  void power_off_all();
  void pause();
  void pause_and_isolate();
  void isolate_any();
  void cut_one_way();
  void partition();
  void reset_connections();
  void wrong_clock() { clocks_.strike(); }
  void slow_paths() { clocks_.slow_paths(); }
  void limp();
  void slow_disk();
  void hang_disk();
  void block_ports();
  void misroute();
  void duplicate();
  void strike_shared_machine();
  void keep_disk_copy();
  void lose_disk();
  void flip_bit();
  void change_replicas() { reshuffle_.change_replicas(); }
  void remove_node();
  void grow();
  void move_node();
  void thin_out_nodes();
  void fail_writes();
  void fail_reads();
  void flaky_disk();
  void cut_power_at_a_step();

  void isolate(const Member& member, Duration length);
  void end_duplicate();
  Member& any();
  Member* any_forgetful();
  Duration a_while();
  void later(Duration delay, Task undo);
  void start_later(Member& member);

  Cluster& cluster_;
  const Workload& workload_;
  World& world_;
  Rng rng_;
  Reshuffle reshuffle_;
  ClockFaults clocks_;
  std::vector<void (Faults::*)()> kinds_;  // this seed's, some several times
  std::vector<Member*> forgetful_;
  std::map<const Member*, std::vector<DiskImage>> disk_copies_;
  std::set<const Member*> corrupted_;
  std::set<const Member*> told_to_stop_;  // in this round: by an operator, or by a disk that took no writes
  Member* duplicate_ = nullptr;
  uint64_t round_ = 0;
};

}  // namespace lockstep::sim
