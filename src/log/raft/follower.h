// The follower's role in one term: it stores the leader's entries, and earns trust by them.
#pragma once

#include "log/raft/state.h"

namespace lockstep::raft {

class Follower {
 public:
  explicit Follower(State& state) : state_(state) {}

  const Address& leader() const { return leader_; }  // empty until one is heard
  Position matched() const { return matched_; }

  // It has all that the leader had committed a moment ago.
  bool current() const;

  void on_beat(const Address& from, Incarnation incarnation, const Beat& beat);
  void on_append(const Address& from, Incarnation incarnation, const Append& append, Records records);
  void on_rebase(const Address& from, Incarnation incarnation, Base base);
  void on_roll(const Roll& roll);
  void flush();
  Instant deadline() const { return remind_at_; }

 private:
  void store(LogRecord record);

  State& state_;
  Address leader_;
  Incarnation leader_incarnation_ = 0;
  Beat heard_;            // the greatest of each field
  Position matched_ = 0;  // the log is known to equal the leader's up to here
  Ack ack_;               // the last one sent
  bool ack_due_ = false;
  Instant remind_at_ = Instant::max();
  Instant complain_at_;
  Position chased_ = 0;  // a commit position, and when it was heard
  std::optional<Instant> chased_since_;
  bool late_ = true;                // for the one before
  std::optional<Stamp> admission_;  // the entry that names this incarnation
  bool trust_needs_commit_ = false;
};

}  // namespace lockstep::raft
