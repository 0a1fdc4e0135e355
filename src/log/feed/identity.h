// Who a log client is and what it has seen: the state that its parts share.
#pragma once

#include <algorithm>
#include <set>

#include "common/base/random.h"
#include "log/feed/protocol.h"

namespace lockstep::feed {

struct Identity {
  io::Loop& loop;
  wire::Endpoint& endpoint;
  Rng rng;
  std::vector<Address> replicas;  // those it was given, and those it has heard of since
  std::vector<Address> nearby;    // followers in its zone, the best to read old entries from
  Caller caller;                  // it ignores epochs before `caller.epoch`
  Vitals vitals;
  raft::AddressTag origin = 0;
  Duration round_trip{};  // to its last parent

  Address nearby_leader;                        // if it is in this zone
  size_t history_bytes_max = kHistoryBytesMax;  // in one reply, of which it may hold two

  uint64_t ended = 0;  // as in `Hello`. Once that is this start, it bears no more witness

  std::set<Address> named;  // as replicas, by the log. The others in `replicas` may be aliases

  void learn(const std::vector<Address>& more) {
    named.insert(more.begin(), more.end());
    for (const Address& replica : more) {
      if (std::ranges::count(replicas, replica) == 0) replicas.push_back(replica);
    }
  }
  // Removed replicas may run again on old disks, so they are called no more.
  void learn_all(const std::vector<Address>& present) {
    const auto removed = [&](const Address& replica) {
      return named.contains(replica) && std::ranges::count(present, replica) == 0;
    };
    std::erase_if(replicas, removed);
    std::erase_if(nearby, removed);
    if (removed(nearby_leader)) nearby_leader.clear();
    learn(present);
  }
  bool joined() const { return caller.incarnation != 0; }
  // Whether entries from that epoch may be believed. If so, they count as seen: no recovery will drop them now.
  bool witness(uint32_t epoch, raft::Stamp last) {
    if (epoch < caller.epoch) return false;
    caller.epoch = epoch;
    if (last.position > vitals.seen.position) vitals.seen = caller.seen = last;
    return true;
  }
};

}  // namespace lockstep::feed
