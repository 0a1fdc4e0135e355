// Tells whether the log is busy, by how often its entries come. It is quick to say so, and slow to take that back.
#pragma once

#include "log/raft/types.h"

namespace lockstep::feed {

class EntryRate {
 public:
  // A few times a second, with the newest position.
  void sample(Instant now, Position position) {
    const Duration span = now - sampled_at_;
    if (span < (is_high_ ? kLowFor : kHighFor)) return;
    is_high_ = position > position_ && span / (position - position_) < (is_high_ ? kLowSpacing : kHighSpacing);
    sampled_at_ = now;
    position_ = position;
  }
  bool is_high() const { return is_high_; }

 private:
  static constexpr Duration kHighSpacing = 2500us;
  static constexpr Duration kHighFor = 200ms;
  static constexpr Duration kLowSpacing = 5ms;
  static constexpr Duration kLowFor = 2s;

  Instant sampled_at_;
  Position position_ = UINT64_MAX;
  bool is_high_ = false;
};

}  // namespace lockstep::feed
