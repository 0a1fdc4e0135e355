// Where a start of a node comes from. In the description of its Join, this stands in place of the member's incarnation,
// which every release takes from the entry's position instead.
#pragma once

#include "log/feed/entry.h"
#include "log/raft/membership.h"

namespace lockstep::feed {

struct Provenance {
  uint32_t origin = 0;   // the low half of the tag of the address at which its directory last served, or 0
  uint32_t label = 0;    // of that directory (origin.h), or 0
  bool rejoins = false;  // as in `ClientOptions`

  bool operator==(const Provenance&) const = default;
  bool is_from(View address) const { return origin == static_cast<uint32_t>(raft::tag_of(address)); }
  bool has_moved_to(View address) const { return origin != 0 && !is_from(address); }
  bool may_share_directory(const Provenance& other) const {
    return label == other.label || label == 0 || other.label == 0;
  }
};

// Of a seat that another node has taken in an absent member's name. No real start rejoins without a label.
constexpr Provenance kStandIn{.rejoins = true};

inline Bytes describe(Member member, Provenance provenance) {
  member.incarnation =
      uint64_t{provenance.label} << 33 | uint64_t{provenance.origin} << 1 | (provenance.rejoins ? 1 : 0);
  return serialize(member);
}

inline Provenance provenance_in(View description) {
  const uint64_t bits = deserialize<Member>(description).value_or(Member{}).incarnation;
  return {static_cast<uint32_t>(bits >> 1), static_cast<uint32_t>(bits >> 33), (bits & 1) != 0};
}

// Whether an operator has removed the process that asks to join. It may not have heard of that, if it was dropped
// first.
inline bool is_of_removed_process(const raft::Join& join, const raft::Membership& membership) {
  return std::ranges::count(membership.removed, join.nonce) > 0 ||
         (provenance_in(join.description).rejoins && membership.was_removed(join.address));
}

}  // namespace lockstep::feed
