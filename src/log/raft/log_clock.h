// Log time, by which keys expire. It never goes back. A stamp that is too late expires keys for good, and one that is
// too early shortens the life of every key that it sets. So one clock never decides either:
//
// - It is at least what a majority has reached, and at most `kTimeLeadMax` past that. The leader's own clock only
//   places it between the two.
// - A write is stamped once log time is within `kTimeLagMax` of the latest that it can have been sent. A machine that
//   stood still with its clocks has no sign of it, so a majority must read its clocks after the write was sent. The
//   leader asks for that, unless the follower that passed the write on has added a reading which completes it.
//
// A machine has two clocks, its wall clock and its reckoning, and a sound machine's are both right. So it has reached
// the later of them, and says that it is no later than the earlier. Only replicas move log time.
#pragma once

#include <absl/container/inlined_vector.h>

#include <limits>

#include "log/raft/reckoning.h"

namespace lockstep::raft {

constexpr Duration kTimeLagMax = 75ms;
// Up to this far apart, writes wait for the slower clock. Beyond it they would miss their deadline.
constexpr Duration kDisagreementMax = 1s;

class LogClock {
 public:
  // When a write came to the leader, and the latest that the time may have been when it was sent.
  struct Arrival {
    Instant at;
    UnixMs latest = std::numeric_limits<UnixMs>::max();
  };

  LogClock(UnixMs floor, Now now) : floor_(floor), now_(now) {}

  // Everything below happens at the time of the last tick.
  void tick(Now now) { now_ = now; }

  // The latest log time that is known to have been used. A vote carries it, so that the next leader starts above it.
  UnixMs floor() const { return floor_; }
  void raise_floor(UnixMs time) { floor_ = std::max(floor_, time); }
  void follow(UnixMs leader_time);
  // The answer to a barrier that this replica asked for then.
  void hear_barrier(Instant asked, UnixMs present) { reckoning_.bound(asked, present, floor_, now_.steady); }
  UnixMs reckoned() const { return reckoning_.least(now_.steady); }
  bool wall_is_slow() const { return reckoned() - now_.wall > kClocksAgreeWithin / 1ms; }
  UnixMs no_later_than() const;

  // With every message. `no_later_than` is 0 if that is the wall clock.
  void hear_wall(const Address& replica, UnixMs wall, UnixMs no_later_than);
  // That replica read the wall clock last heard after `asked`.
  void note_answer(const Address& replica, Instant asked);
  // What it knew beside the wall clock last heard. Either may be 0.
  void hear_voter(const Address& replica, UnixMs reckoned, UnixMs floor);

  // The rest is for a candidate or a leader. `replicas` includes this one.
  void begin_campaign(const std::vector<Address>& replicas);
  void begin_leading(const std::vector<Address>& replicas);
  void advance(const std::vector<Address>& replicas);  // raises the floor to the present log time
  // The same, if the leader's clock is believed as far as the answers allow. It moves nothing.
  UnixMs presumed() const { return presumed_; }
  // The latest that the time can have been at `asked`, once a majority has answered since.
  std::optional<UnixMs> latest_at(Instant asked, const std::vector<Address>& replicas) const;
  // Those who have answered disagree, and one who can decide is about to.
  bool awaits_casting_vote(Instant asked, UnixMs latest, const std::vector<Address>& replicas) const;
  // The clocks that can be heard are so far apart that no write would be stamped in time.
  bool disputed() const;

  // Lowers the time of an arrival to what a majority has said since. False until one has.
  bool narrow(Arrival& arrival, const std::vector<Address>& replicas) const;
  // The same, by what that replica read after the write had reached it.
  void narrow(Arrival& arrival, const Address& replica, UnixMs reading, const std::vector<Address>& replicas) const;
  bool may_stamp(const Arrival& arrival) const { return arrival.latest <= floor_ + (kTimeLagMax / 1ms); }

 private:
  using Times = absl::InlinedVector<UnixMs, 8>;

  struct Witness {
    Instant heard;
    UnixMs wall = 0;
    UnixMs no_later_than = 0;
    UnixMs reckoned = 0;
    UnixMs floor = 0;
    std::optional<Instant> asked;  // of its last answer
    Duration trip{};               // likewise
    UnixMs answered = 0;           // its `no_later_than` then; a message that arrives later may be older

    UnixMs reached() const { return std::max(wall, reckoned); }
  };
  // One entry for each machine that has something to say.
  struct Poll {
    Times reached;     // for certain
    Times at_most;     // if this machine's monotonic clock has run right since the question
    Times walls_most;  // likewise, of wall clocks alone
  };

  const Witness* witness(const Address& replica) const;
  // Given `asked`, only of those who have answered a question since then.
  Poll poll(const std::vector<Address>& replicas, std::optional<Instant> asked) const;
  Poll poll_to_advance(const std::vector<Address>& replicas);
  void pass_over_stopped_clock(const std::vector<Address>& replicas);
  void weigh_answers(const std::vector<Address>& replicas);

  UnixMs floor_;
  Now now_;
  Reckoning reckoning_;
  std::map<Address, Witness> heard_;

  UnixMs presumed_ = 0;
  std::optional<Instant> unweighed_;  // the earliest question that was answered since the last advance
  std::optional<Instant> disputed_since_;
  std::optional<Instant> leap_seen_;                            // since when a majority seems to be far past log time
  UnixMs first_time_max_ = std::numeric_limits<UnixMs>::max();  // until it has been answered
  bool has_been_answered_ = false;                              // as the leader of this term
  Duration ahead_{};        // of a majority's wall clocks, when they were last known
  Instant advanced_until_;  // while ahead
};

}  // namespace lockstep::raft
