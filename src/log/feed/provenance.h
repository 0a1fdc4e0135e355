// Why a node asks to join. In the description of its Join, this stands in place of the member's incarnation, which
// every release takes from the entry's position instead.
#pragma once

#include "log/feed/entry.h"
#include "log/raft/membership.h"

namespace lockstep::feed {

enum class Provenance : uint8_t {
  kStarted,  // the process has not been a member yet
  kRejoins,  // as in `ClientOptions`
  kStandIn,  // another node takes the seat in an absent member's name
};

// The lowest bit alone marks a stand-in. So a node that rejoins sets the next 32 too, to the value by which a replica
// of 0.6.0 knows that it has not come from another address.
inline Bytes describe(Member member, Provenance provenance) {
  const uint64_t own_address = static_cast<uint32_t>(raft::tag_of(member.peer_address));
  member.incarnation = provenance == Provenance::kStarted   ? 0
                       : provenance == Provenance::kStandIn ? 1
                                                            : own_address << 1 | 1;
  return serialize(member);
}

inline Provenance provenance_in(View description) {
  const uint64_t bits = deserialize<Member>(description).value_or(Member{}).incarnation;
  if (bits == 1) return Provenance::kStandIn;
  return (bits & 1) != 0 ? Provenance::kRejoins : Provenance::kStarted;
}

// Whether an operator has removed the process that asks to join. It may not have heard of that, if it was dropped
// first.
inline bool is_of_removed_process(const raft::Join& join, const raft::Membership& membership) {
  return std::ranges::count(membership.removed, join.nonce) > 0 ||
         (provenance_in(join.description) != Provenance::kStarted && membership.was_removed(join.address));
}

}  // namespace lockstep::feed
