// Which seats one directory has had, as a data node moves from address to address.
//
// A move is *pending* from the node's Join until the leader logs it in the crew. Meanwhile the directory's *home* is
// the address at which the crew counts it, however often it moves on.
#pragma once

#include "log/feed/provenance.h"

namespace lockstep::log {

bool is_pending_move(View address, const raft::Membership& members);

// A directory knows only where it last served, which may be the seat of a pending move. The Join that is logged names
// the home instead, since a later Join may replace that seat.
raft::Join with_home(raft::Join join, const raft::Membership& members);

// The seats of the directory that is seated at `address`, that one too, in the order in which they were taken. A clone
// of its whole disk passes for it.
std::vector<raft::Address> trail_of(View address, const raft::Membership& members);

// The address by which the crew counts the directory in that seat of a pending move, if it does.
std::optional<raft::Address> place_in_crew(const raft::Seat& seat, const raft::Membership& members);

// Both starts held the lock of one directory, so the earlier has ended.
bool held_one_lock(const raft::Seat& seat, const raft::Seat& other);

}  // namespace lockstep::log
