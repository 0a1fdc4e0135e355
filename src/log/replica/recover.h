// How to go on when a majority of the replicas runs but waits for absent members, which alone could show that no disk
// has gone back in time. An operator says so in their place.
#pragma once

#include "log/replica/admin.h"

namespace lockstep::log {

struct RecoveryPlan {
  raft::Address replica;  // to be given the order
  Recover order;
  Bytes account;  // for the operator: who is left out, and what could be lost
};

// It waits a little for replicas that have only just started, and then for every running node to get in touch.
void plan_recovery(io::Loop& loop, Admin& admin, Callback<void(Result<RecoveryPlan>)> done);

}  // namespace lockstep::log
