// Proposes sweeps when they are due, and reads their keys first, so that writes do not wait behind a sweep for the
// disk.
//
// Every node knows when the next sweep is due and what it will meet, so all read at the same time without a word. But
// one that has the keys in memory would sweep them far faster than another can read them. So a node that has to wait
// for the disk in another's sweep, or has long been reading for it, says so, and all leave the sweeps to it for a
// while. It says so again for as long as it reads for the next one.
#pragma once

#include "node/machine/run/dry_run.h"
#include "node/member/shared_duty.h"

namespace lockstep::node {

class Sweeper {
 public:
  // `log_time` gives 0 while it is unknown. `propose` is as for a SharedDuty, and `tell` logs a ColdSweep.
  Sweeper(const machine::DryRun::Ground& ground, Callback<UnixMs()> log_time, Callback<bool()> propose, Task tell);

  void schedule();  // after anything has been applied
  void on_swept(bool by_this_node);
  void sweep_now_if_due();
  void on_cold_sweep();  // apply waits for the disk in another node's sweep
  void on_outrun(bool this_node);

 private:
  void read();
  void keep_telling();
  bool may_propose() const;
  bool is_taken_over() const;

  machine::DryRun::Ground ground_;
  Callback<UnixMs()> log_time_;
  SharedDuty duty_;
  Task tell_;
  std::unique_ptr<io::Alarm> reader_;
  std::unique_ptr<io::Alarm> teller_;
  std::optional<UnixMs> next_;  // as last scheduled
  UnixMs last_ = 0;

  std::optional<machine::DryRun> run_;  // of the next sweep
  UnixMs run_time_ = 0;
  Instant tried_at_;
  bool cold_ = false;  // the last one that was run dry
  bool slow_ = false;  // the last one that was cold

  keyspace::Version cold_sweep_ = 0;
  Instant cold_since_;
  Instant told_at_;
  uint64_t records_when_taken_ = 0;
  Instant taken_since_;  // without a break
  Instant taken_until_;
  Instant taken_here_since_;
  bool taken_here_ = false;
};

}  // namespace lockstep::node
