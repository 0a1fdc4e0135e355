// Where a start of a node comes from. In the description of its Join, this stands in place of the member's incarnation,
// which every release takes from the entry's position instead.
#pragma once

#include "log/feed/entry.h"
#include "log/raft/membership.h"

namespace lockstep::feed {

struct Provenance {
  raft::AddressTag origin = 0;  // the address at which its directory last served, or 0
  bool rejoins = false;         // as in `ClientOptions`
};

inline Bytes describe(Member member, Provenance provenance) {
  member.incarnation = static_cast<uint64_t>(provenance.origin) << 1 | (provenance.rejoins ? 1 : 0);
  return serialize(member);
}

inline Provenance provenance_in(View description) {
  const uint64_t bits = deserialize<Member>(description).value_or(Member{}).incarnation;
  return {static_cast<raft::AddressTag>(bits >> 1), (bits & 1) != 0};
}

// Whether an operator has removed the process that asks to join. It may not have heard of that, if it was dropped
// first.
inline bool is_of_removed_process(const raft::Join& join, const raft::Membership& membership) {
  return std::ranges::count(membership.removed, join.nonce) > 0 ||
         (provenance_in(join.description).rejoins && membership.was_removed(join.address));
}

}  // namespace lockstep::feed
