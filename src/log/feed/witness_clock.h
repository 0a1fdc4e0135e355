// How late it is at most, by a member's own clocks. Sent with proposals, it spares the leader from asking the other
// replicas before it stamps them (raft/log_clock.h).
//
// Nobody is asked to keep a data node's wall clock right. So this carries on what a barrier said of the time, and
// the wall clock only takes off a little of the time that the question spent on its way.
#pragma once

#include <algorithm>

#include "log/raft/types.h"

namespace lockstep::feed {

class WitnessClock {
 public:
  static constexpr Duration kWallTrustedFor = 40ms;

  // A majority of the replicas has said that it was no later than `present` at `asked`.
  WitnessClock(raft::Now asked, UnixMs present) : asked_(asked), present_(present) {}

  // Either clock may be the one that shows a standstill of the machine.
  UnixMs no_later_than(raft::Now now) const {
    const UnixMs most = present_ + std::max<UnixMs>((now.steady - asked_.steady) / 1ms, now.wall - asked_.wall);
    return std::clamp(now.wall, most - (kWallTrustedFor / 1ms), most);
  }

 private:
  raft::Now asked_;
  UnixMs present_;
};

}  // namespace lockstep::feed
