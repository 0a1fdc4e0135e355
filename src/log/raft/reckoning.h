// The time by this machine's monotonic clock, which lets a machine whose wall clock is set wrong still bear witness.
//
// It starts from what leaders say. But it must be able to outvote a leader, so while the wall clock is right, no word
// moves it past that clock, or holds it back.
#pragma once

#include <algorithm>

#include "log/raft/types.h"

namespace lockstep::raft {

// Log time is never further than this past the clocks of a majority, as they were last read.
constexpr Duration kTimeLeadMax = 125ms;
constexpr Duration kClocksAgreeWithin = 20ms;

class Reckoning {
 public:
  UnixMs read(Instant now) const { return time_ == 0us ? 0 : (time_ + (now - at_)) / 1ms; }

  // That time is known to have come.
  void raise(UnixMs time, Instant now) {
    if (time > read(now)) time_ = std::chrono::milliseconds(time) - (now - at_);
  }

  // A word may have been long on its way, so the reckoning is pulled back only by a hundredth of the time passed. But
  // if it stays too late for long, this machine's clock has jumped.
  void hear(UnixMs log_time, Now now) {
    if (log_time == 0) return;
    const Duration word = std::chrono::milliseconds(log_time);
    const Duration wall = std::chrono::milliseconds(now.wall);
    const Duration most = wall + kClocksAgreeWithin >= word ? wall : word + kDelayMax;
    const Duration passed = now.steady - std::exchange(at_, now.steady);
    if (time_ != 0us) time_ += passed;
    time_ = std::max({time_ - std::clamp(time_ - most, 0us, passed / 100), std::min(word, wall), word - kTimeLeadMax});
    contradicted_for_ = time_ - most > kTimeLeadMax ? contradicted_for_ + std::min(passed, kWordSpacingMax) : 0us;
    if (contradicted_for_ > kContradictedMax) time_ = std::min(word, most);
  }

 private:
  static constexpr Duration kDelayMax = 1s;
  static constexpr Duration kWordSpacingMax = 500ms;  // a longer silence contradicts nothing
  static constexpr Duration kContradictedMax = 10s;

  Duration time_{};  // at `at_`
  Instant at_;
  Duration contradicted_for_{};
};

}  // namespace lockstep::raft
