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
  // A stop is kept in memory alone. So one of the whole cluster is forgotten, and does not pass for scaling down.
  void hear_of_stop(feed::Incarnation node, const raft::Membership& membership) {
    std::erase_if(stopped_, [&](const auto& stop) { return membership.find_seat(stop.first) == nullptr; });
    for (const auto& [address, seat] : membership.seats) {
      if (seat.incarnation == node) stopped_[address] = seat.nonce;
    }
  }
  bool was_stopped(const raft::Address& address, const raft::Seat& seat) const {
    const auto found = stopped_.find(address);
    return found != stopped_.end() && found->second == seat.nonce;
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
  std::map<raft::Address, uint64_t> stopped_;  // with the nonce of the start that was
};

}  // namespace lockstep::log
