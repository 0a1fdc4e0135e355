// Slows the cluster's writes while a copy of the data is under way and they would use up the disk space that it has:
// the donor's for what replaces its snapshot, or the receiver's for the log's tail. Each try would fail alike
// otherwise.
//
// The first half of the room is free. The second is given out ever more slowly, at first as fast as the first half
// went, so it lasts however long the copy takes. A copy that hardly moves holds nobody back.
#pragma once

#include <optional>
#include <utility>

#include "common/base/bytes.h"

namespace lockstep::node {

class Brake {
 public:
  // `steps` counts the copy's progress, in chunks. Returns whether writes should wait.
  bool holds(Instant now, uint64_t room_bytes, uint64_t steps) {
    if (!run_) run_ = {.began = now, .half_bytes = room_bytes / 2, .steps = steps, .moves_until = now};
    const int64_t new_steps = static_cast<int64_t>(steps - std::min(steps, std::exchange(run_->steps, steps)));
    run_->moves_until = std::min(std::max(run_->moves_until, now) + new_steps * kCreditPerStep, now + kCreditMax);
    if (room_bytes > run_->half_bytes) return false;
    if (!run_->halved) run_->halved = now;
    const std::chrono::duration<double> first_half = std::max(*run_->halved - run_->began, kFirstHalfMin);
    const double share_kept = first_half / (first_half + (now - *run_->halved));
    return now < run_->moves_until &&
           static_cast<double>(room_bytes) <= share_kept * static_cast<double>(run_->half_bytes);
  }
  void release() { run_.reset(); }  // no copy is under way

 private:
  static constexpr Duration kCreditPerStep = 125ms;  // so 2 MB a second count as moving
  static constexpr Duration kCreditMax = 5s;
  static constexpr Duration kFirstHalfMin = 1s;

  struct Run {
    Instant began;
    std::optional<Instant> halved;
    uint64_t half_bytes = 0;
    uint64_t steps = 0;
    Instant moves_until;
  };
  std::optional<Run> run_;
};

}  // namespace lockstep::node
