// Libraries in cluster mode send FUNCTION LOAD, DELETE and RESTORE to every node. The first copy does the work for the
// whole cluster, so the others find it done, and must not be told that they failed.
#pragma once

#include <deque>

#include "node/server/notes.h"

namespace lockstep::server {

class FunctionChanges {
 public:
  void on_succeeded_elsewhere(const FunctionChange& change, Instant now);
  // Whether another node has just run the same request. Each of its successes covers one request here.
  bool take_copy_of(const FunctionChange& change, Instant now);

 private:
  std::deque<std::pair<uint64_t, Instant>> recent_;
};

}  // namespace lockstep::server
