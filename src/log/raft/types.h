// The terms of the consensus protocol.
#pragma once

#include <algorithm>
#include <compare>

#include "common/base/serial.h"

namespace lockstep::raft {

using Address = Bytes;

// Ordinary elections raise the round. A recovery, which needs no trusted majority, raises the epoch.
struct Term {
  uint32_t epoch = 0;
  uint32_t round = 0;
  auto operator<=>(const Term&) const = default;
  FIELDS(epoch, round)
};

// The epoch in which a log goes on after an operator's order. Absent members may know later epochs than `known`, even
// from orders of their own, and the new one must pass those. Only the time is common to both sides, so this is the
// half-seconds since 2020, which come faster than recoveries can. A clock that is behind at least gives a step that no
// other order is likely to have taken, and `PreVoter::is_outvoted` then decides.
constexpr uint32_t epoch_after_order(uint32_t known, UnixMs now) {
  constexpr UnixMs kYear2020 = 1'577'836'800'000;
  constexpr int64_t kDatedMax = 0xf000'0000;  // so that a wrong clock cannot use up the epochs
  const auto dated = static_cast<uint32_t>(std::clamp<int64_t>((now - kYear2020) / 500, 0, kDatedMax));
  return dated > known ? dated : known + 100 + static_cast<uint32_t>(static_cast<uint64_t>(now) % 100'000);
}

// Names one entry, and so all before it. Of two logs, the one whose last stamp is greater is the better.
struct Stamp {
  Term term;
  Position position = 0;
  auto operator<=>(const Stamp&) const = default;
  FIELDS(term, position)
};

constexpr Stamp kAnyStamp{{UINT32_MAX, UINT32_MAX}, UINT64_MAX};

// A replica's random name, drawn anew at every start and in every epoch. What was promised to or by one incarnation
// binds no other, because the disk may have gone back in time between them. Never 0.
using Incarnation = uint64_t;

// One start of a data node. Two may run at one address, if the first hung and was replaced.
struct NodeStart {
  Address address;
  uint64_t nonce = 0;
  auto operator<=>(const NodeStart&) const = default;
};

// What a replica must remember besides its log.
struct HardState {
  Term term;
  Incarnation vote = 0;
  // It began empty or was cut at corruption, and has not caught up since. Its log may once have reached this far.
  std::optional<Stamp> lost;
  FIELDS(term, vote, lost)
};

struct Now {
  Instant steady;
  UnixMs wall = 0;
};

constexpr size_t majority_of(size_t count) { return (count / 2) + 1; }
constexpr size_t half_of(size_t count) { return (count + 1) / 2; }  // the fewest that are no minority

}  // namespace lockstep::raft
