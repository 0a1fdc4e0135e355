// How to go on when a majority of the replicas runs but waits for absent members, which alone could show that no disk
// has gone back in time. An operator says so in their place.
#pragma once

#include "log/replica/admin.h"

namespace lockstep::log {

// Why an order admits no node.
constexpr View kAbsentNodesMayHang =
    "the absent data nodes may only hang or be cut off, and could later vouch for a log that lacks new writes. Bring "
    "them or the absent replicas back. If you know that those nodes have ended, as when their machines are powered "
    "off, run `lockstep recover --absent-ended`";

struct RecoveryPlan {
  raft::Address replica;  // to be given the order
  Recover order;
  Bytes account;  // for the operator: who is left out, and what could be lost
};

// It waits a little for replicas that have only just started, and then for every running node to get in touch.
// `absent_ended` is the operator's word that no data node which fails to answer is merely paused or cut off.
void plan_recovery(io::Loop& loop, Admin& admin, bool absent_ended, Callback<void(Result<RecoveryPlan>)> done);
// After the order, waits for a data node to serve, and says how things stand. It fails if all are still kept out.
void await_service(io::Loop& loop, Admin& admin, Callback<void(Result<Bytes>)> done);

}  // namespace lockstep::log
