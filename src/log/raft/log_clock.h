// Log time, by which keys expire. It never goes back, and no one machine can move it: a stamp that is too late expires
// keys for good, and one that is too early shortens the life of every key that it sets.
//
// It runs on the leader's monotonic clock, between bounds that a majority of the replicas' wall clocks set. A message
// shows the least that its sender's clock can read now, and an answer also the most, so a delay only widens the bounds.
// A new leader is in doubt until a majority has answered it. So is one that finds a gap in its own running, since it
// cannot tell a pause from a jump of its clock.
#pragma once

#include <absl/container/inlined_vector.h>

#include "log/raft/reckoning.h"

namespace lockstep::raft {

class LogClock {
 public:
  static constexpr Duration kGapMin = 100ms;  // a replica that runs must call `tick` more often

  LogClock(UnixMs floor, Now now) : floor_(floor), now_(now), steady_since_(now.steady) {}

  // Everything below happens at the time of the last tick.
  void tick(Now now);

  // The latest log time that is known to have been used. A vote carries it, so that the next leader starts above it.
  UnixMs floor() const { return floor_; }
  void raise_floor(UnixMs time) { floor_ = std::max(floor_, time); }
  void follow(UnixMs leader_time);
  UnixMs reckoned() const { return reckoning_.read(now_.steady); }

  void hear_wall(const Address& replica, UnixMs wall);
  // That replica read the wall clock last heard after `asked`.
  void note_answer(const Address& replica, Instant asked);
  // Reckonings decide between wall clocks that disagree, as two of three may when the third is down. All nodes together
  // count as one machine. A time of 0 is no reckoning.
  void hear_voter(const Address& replica, UnixMs reckoned);
  void hear_node(const Address& node, UnixMs reckoned);

  // The rest is for a leader. `replicas` includes `self`.
  void begin_leading();
  bool in_doubt() const { return doubt_ != Doubt::kNone; }
  void settle_doubt(const Address& self, const std::vector<Address>& replicas);  // if enough has been heard
  // While in doubt it may lag, which will do only for an entry that sets no deadline.
  UnixMs read(const Address& self, const std::vector<Address>& replicas);

 private:
  // A clock's reading less this machine's monotonic time, so it stays the same while both run right.
  using Offset = Duration;
  using Offsets = absl::InlinedVector<Offset, 8>;
  enum class Doubt : uint8_t { kNone, kElected, kGap };

  struct Witness {
    Instant heard;
    Offset wall{};  // at least
    std::optional<Offset> wall_most;
    std::optional<Offset> reckoned;
    Instant reckoned_at;
    Duration wall_slow_by{};  // by that reckoning

    Offset earliest() const { return std::min(wall, reckoned.value_or(wall)); }
    Offset latest() const { return std::max(wall, reckoned.value_or(wall)); }
    Offset latest_at_most() const { return std::max(latest(), wall + trip() + wall_slow_by); }
    Duration trip() const { return std::max(wall_most.value_or(wall) - wall, 0us); }
  };
  using Witnesses = absl::InlinedVector<std::pair<const Address*, Witness>, 8>;

  Offset offset_of(UnixMs time) const { return std::chrono::milliseconds(time) - now_.steady.time_since_epoch(); }
  UnixMs time_at(Offset offset) const { return (offset + now_.steady.time_since_epoch()) / 1ms; }
  Witnesses witnesses(const Address& self, const std::vector<Address>& replicas) const;  // this replica is the first
  std::optional<Offset> nodes_reckoning();
  Offset vouched_for(const Witnesses& witnesses, size_t majority, bool at_most);
  bool settle_election(const Witnesses& witnesses, size_t majority, bool all_answered);
  bool settle_gap(const Witnesses& witnesses, size_t majority, bool all_answered);

  UnixMs floor_;
  Now now_;
  Instant steady_since_;  // the end of the last gap
  Reckoning reckoning_;
  std::map<Address, Witness> heard_;
  std::map<Address, std::pair<Offset, Instant>> nodes_;
  std::optional<Offset> nodes_median_;  // once worked out
  Instant node_heard_;

  Doubt doubt_ = Doubt::kElected;
  Offset time_{};
  Instant read_at_;
  Duration gaps_{};                        // in this doubt
  std::map<Address, Witness> before_gap_;  // those that had answered
};

}  // namespace lockstep::raft
