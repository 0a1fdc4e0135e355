// What log time would be by now, from what a leader once said and this machine's monotonic clock.
#pragma once

#include <algorithm>

#include "log/raft/types.h"

namespace lockstep::raft {

class Reckoning {
 public:
  UnixMs read(Instant now) const { return time_ == 0us ? 0 : (time_ + (now - at_)) / 1ms; }

  // A word may have been long on its way, so an earlier one pulls the reckoning back only by a hundredth of the time
  // passed. But words that stay earlier for long show that this machine's clock has jumped.
  void hear(UnixMs time, Instant now) {
    if (time == 0) return;
    const Duration word = std::chrono::milliseconds(time);
    const Duration elapsed = time_ == 0us ? 0us : now - at_;
    time_ = std::max(word, time_ + elapsed - elapsed / 100);
    at_ = now;
    contradicted_for_ = time_ - word > kDelayUsual ? contradicted_for_ + std::min(elapsed, kWordSpacingMax) : 0us;
    if (contradicted_for_ > kContradictedMax) time_ = word;
  }

 private:
  static constexpr Duration kDelayUsual = 100ms;
  static constexpr Duration kWordSpacingMax = 500ms;  // a longer silence contradicts nothing
  static constexpr Duration kContradictedMax = 10s;

  Duration time_{};
  Instant at_;
  Duration contradicted_for_{};
};

}  // namespace lockstep::raft
