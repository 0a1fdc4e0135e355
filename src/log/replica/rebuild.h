// How to go on once most replicas are gone for good: from the best log that is left, or from the data node that has
// come furthest, whichever keeps more.
#pragma once

#include "log/replica/admin.h"

namespace lockstep::log {

struct RebuildPlan {
  raft::Address replica;  // to be given the order
  Restart order;
  Bytes account;  // for the operator: what is kept, and what may be lost
};

// `admin` lists all the replicas that the log is to have. It waits a little for the nodes to call and to checkpoint.
// A plan `to_be_ordered` comes only once the lost replicas could not restart and lead by their mementos.
void plan_rebuild(io::Loop& loop, Admin& admin, bool to_be_ordered, Callback<void(Result<RebuildPlan>)> done);

}  // namespace lockstep::log
