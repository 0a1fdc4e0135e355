// Log time, by which keys expire. It never goes back. A stamp that is too late expires keys for good, and one that is
// too early shortens the life of every key that it sets. So only a majority can move it, but any one clock can make a
// write wait:
//
// - It is at least what a majority has reached, and at most `kTimeLeadMax` past that. The leader's own clock only
//   places it between the two.
// - A write is stamped once log time is within `kTimeLagMax` of what the leader's clock and its node's showed, or else
//   once a majority, asked after it arrived, has said that it is no later.
//
// A machine has reached a time if its wall clock or its reckoning has. The nodes together count as one more machine,
// by their reckonings alone, and so decide between two replicas that disagree while the third is down.
#pragma once

#include <absl/container/inlined_vector.h>

#include "log/raft/reckoning.h"

namespace lockstep::raft {

constexpr Duration kTimeLagMax = 75ms;

class LogClock {
 public:
  static constexpr Duration kGapMin = 100ms;  // a replica that runs must call `tick` more often

  // When a write came to the leader, and the time by its clock.
  struct Arrival {
    Instant at;
    UnixMs time = 0;
  };

  LogClock(UnixMs floor, Now now) : floor_(floor), now_(now) {}

  // Everything below happens at the time of the last tick.
  void tick(Now now);

  // The latest log time that is known to have been used. A vote carries it, so that the next leader starts above it.
  UnixMs floor() const { return floor_; }
  void raise_floor(UnixMs time) { floor_ = std::max(floor_, time); }
  void follow(UnixMs leader_time);
  UnixMs reckoned() const { return reckoning_.read(now_.steady); }
  bool wall_is_slow() const { return reckoned() - now_.wall > kClocksAgreeWithin / 1ms; }

  void hear_wall(const Address& replica, UnixMs wall);
  // That replica read the wall clock last heard after `asked`.
  void note_answer(const Address& replica, Instant asked);
  // A time of 0 is no reckoning.
  void hear_voter(const Address& replica, UnixMs reckoned);
  void hear_node(Position incarnation, UnixMs reckoned);

  // The rest is for a leader. `replicas` includes this one.
  void begin_leading();
  void advance(const std::vector<Address>& replicas);  // raises the floor to the present log time
  // The same, if the leader's clock is believed as far as the answers allow. It moves nothing.
  UnixMs presumed() const { return presumed_; }
  Arrival arrival() const { return {now_.steady, std::max(presumed_, disputed_)}; }
  // Whether the floor will do for a write that its node sent at `sent`, by that node's wall clock.
  bool may_stamp(const Arrival& arrival, UnixMs sent, const std::vector<Address>& replicas) const;

 private:
  using Times = absl::InlinedVector<UnixMs, 8>;

  struct Reading {
    UnixMs time = 0;
    Instant heard;
  };
  struct Witness {
    Reading wall;
    Reading reckoned;
    std::optional<Instant> asked;  // of its last answer
    Duration trip{};               // likewise
  };
  // One entry for each machine that has something to say.
  struct Poll {
    Times reached;     // for certain
    Times at_most;     // if this machine's monotonic clock has run right since the question
    Times walls_most;  // likewise, of wall clocks alone
  };

  const Witness* witness(const Address& replica) const;
  UnixMs reached(const Witness& witness) const;
  Poll poll(const std::vector<Address>& replicas) const;
  std::optional<UnixMs> nodes_reckoning();
  UnixMs slow_steady() const;

  UnixMs floor_;
  Now now_;
  Reckoning reckoning_;
  std::map<Address, Witness> heard_;
  std::map<Position, Reading> nodes_;   // their times less `slow_steady`
  std::optional<UnixMs> nodes_median_;  // likewise, once worked out
  Instant node_heard_;

  Instant leading_since_;
  UnixMs presumed_ = 0;
  UnixMs disputed_ = 0;     // just after an election, the latest that any replica has reached
  Duration ahead_{};        // of a majority's wall clocks, when they were last known
  Instant advanced_until_;  // while ahead
};

}  // namespace lockstep::raft
