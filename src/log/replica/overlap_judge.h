// Decides whether a frame should be written while earlier ones are still being synced. Most disks do several writes in
// the time of one, and then no entry need wait for another's sync. But one that takes them in turn, as under a limit on
// its operations a second, does better with few and large frames.
#pragma once

#include <algorithm>
#include <bit>

#include "common/base/bytes.h"

namespace lockstep::log {

class OverlapJudge {
 public:
  bool allows() const { return pause_left_ == 0; }

  void on_synced(Duration took, bool overlapped) {
    if (!overlapped) {
      alone_ = alone_ == 0us ? took : alone_ + (std::min(took, 2 * alone_) - alone_) / 8;
      if (pause_left_ > 0) --pause_left_;
      return;
    }
    // Waiting for its turn would have cost the frame half a sync, on average.
    slow_ = static_cast<uint16_t>(slow_ << 1 | (took > alone_ * 3 / 2 ? 1 : 0));
    if (slow_ == 0 && pause_ > kPauseMin) --pause_;
    if (std::popcount(slow_) < kSlowOfSixteen) return;
    slow_ = 0;
    pause_left_ = pause_;
    pause_ = std::min(4 * pause_, kPauseMax);
  }

 private:
  static constexpr int kSlowOfSixteen = 12;  // more than two stalls can catch in flight
  // In frames. After a pause it tries again, and the longest keeps those tries out of the slowest 1% of writes.
  static constexpr int kPauseMin = 16;
  static constexpr int kPauseMax = 4096;

  Duration alone_{};   // a moving mean, of frames that found the disk idle
  uint16_t slow_ = 0;  // a bit for each of the last that did not
  int pause_ = kPauseMin;
  int pause_left_ = 0;
};

}  // namespace lockstep::log
