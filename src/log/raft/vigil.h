// How a replica times the leader and itself: when a silence means that the leader is gone, and whether one of them
// limps, which is to stall often and briefly.
//
// While entries flow, a leader speaks and every replica wakes at least every `kBriskInterval`. So a longer gap in a
// replica's own running is its stall, and a silence while it ran is the leader's.
#pragma once

#include <deque>

#include "log/raft/types.h"

namespace lockstep::raft {

constexpr Duration kBriskInterval = 10ms;
constexpr Duration kBeatInterval = 50ms;
constexpr Duration kBeatOverdueAfter = 75ms;
constexpr Duration kPatienceMax = 450ms;

// One party's stalls of the last few seconds.
class Stalls {
 public:
  void note(Duration gap, Instant now);  // one between two signs of life, while entries flow
  size_t count(Instant now) const;
  bool limps(Instant now) const;
  bool limps_beside(const Stalls& other, Instant now) const;  // and the other stalls much less

 private:
  std::deque<Instant> ends_;
};

class Vigil {
 public:
  explicit Vigil(Instant now) : now_(now) {}

  // Returns for how long this replica has just stalled. Everything below happens at the time of the last tick.
  Duration tick(Instant now);
  void on_entry() { entry_at_ = now_; }
  Duration beat_interval() const;                  // for a leader
  Instant deadline() const;                        // tick again by then
  Duration quiet_since(Instant last_heard) const;  // 0 unless entries flowed and this replica ran throughout
  const Stalls& own() const { return own_; }

  void on_word(const Address& leader, std::optional<UnixMs> sent);  // a part of a message has no time
  void on_message(const Address& from);  // of any kind, so that a leader which was given up too soon is noticed
  // How long a silence to bear. It is short while the leader has been regular.
  Duration patience() const;
  bool would_lead_better() const;
  bool limps_alone() const { return now_ < limps_alone_until_; }
  void on_yielded();  // it gave up leading, because it limped

 private:
  bool brisk() const;
  void bear(Duration silence);
  Duration longest_borne() const;

  Instant now_;
  std::optional<Instant> entry_at_;
  Instant brisk_since_;
  Instant stalled_at_;
  Stalls own_;

  Address leader_;
  Instant leader_since_;
  Instant word_at_;
  UnixMs word_sent_ = 0;
  Stalls silences_;  // the leader's, as heard here
  Stalls lapses_;    // the leader's, by its own clock, which also shows those during a stall here
  std::optional<std::pair<Address, Instant>> leader_before_;  // and its last word
  Duration borne_{};
  Instant borne_at_;
  Instant limps_alone_until_;
  Instant modest_until_;
};

}  // namespace lockstep::raft
