// What a machine's work costs in time, and when the machine stands still. By default nothing costs anything.
//
// It has two threads. The process's loop takes no turn until it has paid for the last. The other carries packets, both
// ways, one after another. A quota, as a container has, stops both for the rest of a period once it is used up.
#pragma once

#include "sim/timeline.h"

namespace lockstep::sim {

class Processor {
 public:
  struct Costs {
    Duration turn{0};
    Duration look{0};    // at the clock, as long work does between its steps. Only so does time pass within a turn
    Duration send{0};    // on the loop, for each packet that it sends
    Duration packet{0};  // sent or received, with its acknowledgement
    double byte_ns = 0;
    double speed = 1;        // 0.5: everything takes twice as long
    double quota_cores = 0;  // 0: no quota
  };
  static constexpr Duration kQuotaPeriod = 100ms;

  explicit Processor(Timeline& timeline) : timeline_(timeline) {}

  void set_costs(const Costs& costs);
  const Costs& costs() const { return costs_; }
  void freeze(Duration length) { thaws_at_ = std::max(thaws_at_, timeline_.now() + length); }
  void limp(Duration stall, Duration every);  // from now on; a stall of 0 ends it
  // From now on its host takes that share of the time, at random moments and for up to `slice_max` at once.
  void lose_time(double share, Duration slice_max);

  void work(Duration time);              // on the loop
  void work_beside(Duration time);       // on another thread, which only uses up the quota
  Duration look();                       // how far the loop's work has run ahead of true time
  Duration carry(size_t bytes);          // how long from now until the packet is through
  Duration free_at();                    // when the loop may take its next turn, in true time
  Duration thawed(Duration time) const;  // when the machine next runs, from that true time on

  uint64_t packets() const { return packets_; }
  Duration used() const { return used_; }

 private:
  Duration charge(Duration time);

  Timeline& timeline_;
  Costs costs_;
  Duration loop_free_at_{0};
  Duration carrier_free_at_{0};
  Duration thaws_at_{0};
  Duration limp_from_{0};
  Duration limp_stall_{0};
  Duration limp_every_{1};
  Duration period_ends_{0};
  Duration used_in_period_{0};
  Duration used_{0};
  uint64_t packets_ = 0;
};

}  // namespace lockstep::sim
