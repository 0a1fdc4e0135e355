// The time by this machine's monotonic clock, which lets a machine whose wall clock is set wrong still bear witness.
//
// It carries on two things that the log has said: a time that had come, and one that had not.
#pragma once

#include <map>

#include "log/raft/types.h"

namespace lockstep::raft {

// Log time is never further than this past the clocks of a majority, as they were last read.
constexpr Duration kTimeLeadMax = 125ms;
constexpr Duration kClocksAgreeWithin = 20ms;
// A shorter gap in a replica's running is never taken for a jump of its clocks, but left for a third replica to decide.
constexpr Duration kJumpMin = 10min;

struct NodeClock {
  UnixMs wall = 0;
  Duration ran{};  // since the node started, or its own last gap
};

class Reckoning {
 public:
  // Each is 0 until it is known.
  UnixMs least(Instant now) const { return read(least_, now); }
  UnixMs most(Instant now) const { return read(most_, now); }

  // That time is known to have come.
  void raise(UnixMs time, Instant now);
  // A leader's word, later than any before. It may have been long on its way.
  void hear(UnixMs log_time, Now now);
  // A majority has said that it was no later than `latest` at `asked`. Log time had reached `log_time` by `now`.
  void bound(Instant asked, UnixMs latest, UnixMs log_time, Instant now);
  // The process has not run for that long, or else the monotonic clock has jumped.
  void on_gap(Duration length, Instant now);
  // The clocks of a data node, one of so many. It serves only to tell a jump from a pause.
  void hear_node(const Address& node, NodeClock clock, size_t nodes, Instant now);

 private:
  using Offset = std::optional<Duration>;  // from the monotonic clock

  static UnixMs read(Offset offset, Instant now) { return offset ? (*offset + now.time_since_epoch()) / 1ms : 0; }
  void judge_gap(Duration word, Instant now);
  bool nodes_saw_no_gap(Duration word, Instant now) const;

  Offset least_;
  Offset most_;
  Duration gap_{};  // that log time has yet to bear out
  Instant gap_ended_;
  std::map<Address, Duration> node_walls_;  // heard since then, as offsets
  size_t nodes_ = 0;
  Instant another_node_heard_;
};

}  // namespace lockstep::raft
