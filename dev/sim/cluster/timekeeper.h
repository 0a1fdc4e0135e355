// Holds log time to the promise on expiry, for every key that could have been set.
//
// A key that is set while log time lags, and looked at while it leads, expires early by the sum of the two. So a stream
// of small writes reads the stamps of entries, and each stamp is judged against the worst ones before it.
#pragma once

#include "sim/cluster/connection.h"

namespace lockstep::sim {

class Timekeeper {
 public:
  Timekeeper(Cluster& cluster, Verdict& verdict);
  void set_running(bool running);

 private:
  void probe();
  void judge(Duration stamp, Duration sent);

  Cluster& cluster_;
  Verdict& verdict_;
  Rng rng_;
  Duration origin_;  // the world's beginning, since 1970
  Duration interval_;
  std::deque<std::optional<Connection>> connections_;  // one for each node
  Duration lag_max_{0};                                // of a stamp, behind the sending of its write
  Duration lead_max_{0};                               // of a stamp, ahead of its reply
  std::unique_ptr<io::Alarm> alarm_;
};

}  // namespace lockstep::sim
