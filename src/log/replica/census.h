// The latest word from each data node. The leader hears from all; another replica only from those that have no leader.
// Reports are kept by incarnation, so they die when a node restarts.
#pragma once

#include "log/feed/protocol.h"

namespace lockstep::log {

class Census {
 public:
  struct Word {
    feed::Vitals vitals;
    Instant at;
  };
  static constexpr Duration kUnreachableAfter = 2s;

  void hear(const feed::Vitals& vitals, Instant now) { words_[vitals.incarnation] = {vitals, now}; }
  const Word* find(const raft::Seat& seat) const {
    const auto found = words_.find(seat.incarnation);
    return found == words_.end() ? nullptr : &found->second;
  }
  const feed::Vitals* recent(const raft::Seat& seat, Instant now) const {
    const Word* word = find(seat);
    return word != nullptr && now - word->at < kUnreachableAfter ? &word->vitals : nullptr;
  }
  // Forgets ended incarnations, once there are many.
  void prune(const raft::Membership& membership) {
    if (words_.size() <= 2 * membership.seats.size() + 16) return;
    std::map<feed::Incarnation, Word> kept;
    for (const auto& [address, seat] : membership.seats) kept.insert(words_.extract(seat.incarnation));
    words_ = std::move(kept);
  }

 private:
  std::map<feed::Incarnation, Word> words_;
};

}  // namespace lockstep::log
