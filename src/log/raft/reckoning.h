// The time by this machine's monotonic clock, which lets a machine whose wall clock is set wrong still bear witness.
//
// It carries on two things that the log has said: a time that had come, and one that had not.
// A jump of the monotonic clock looks just like a pause of the process, so only other replicas can outvote it.
#pragma once

#include "log/raft/types.h"

namespace lockstep::raft {

// Log time is never further than this past the clocks of a majority, as they were last read.
constexpr Duration kTimeLeadMax = 125ms;
constexpr Duration kClocksAgreeWithin = 20ms;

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

 private:
  using Offset = std::optional<Duration>;  // from the monotonic clock

  static UnixMs read(Offset offset, Instant now) { return offset ? (*offset + now.time_since_epoch()) / 1ms : 0; }

  Offset least_;
  Offset most_;
};

}  // namespace lockstep::raft
