// Finds the replies of a connection's reads at one point in the log (see reruns.cc), and bounds the work for that,
// since apply may be waiting. There is one for each point, and it is given the reads in their order.
#pragma once

#include "node/server/connection/unanswered.h"

namespace lockstep::server {

// A place just before or after a request in the log, where the reads next to it can take effect.
struct Point {
  bool is_past = false;           // apply has gone on since, as it has when a client thread hears of it
  machine::SnapshotPtr snapshot;  // then this is all that is left of it, if anything is
};

class ReadsAtPoint {
 public:
  // Whether its early reply is still right.
  bool stands(EarlyRead& read, const Unanswered& unanswered, ServingThread& thread);
  // Returns its new reply, which lasts until the thread next runs one briefly. Nothing, if it cannot be had here.
  std::optional<View> rerun(EarlyRead& read, const Point& point, ServingThread& thread, Instant coarse_now,
                            machine::Outcome& outcome);

 private:
  uint64_t units_ = 0;            // of the work that has been done here
  size_t confirmed_ = 0;          // so many of the next have early replies that stand
  bool is_then_changed_ = false;  // and the one after those has not
};

}  // namespace lockstep::server
