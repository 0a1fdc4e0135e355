// Keeps long reads from taking the whole loop, however many clients send them.
//
// Together they may do so much work at a stretch. Then they pause: until the loop has looked at its sockets, or, after
// a very long one, for about as long as that took, so that the node can renew its lease and apply what has come.
#pragma once

#include "io/loop.h"

namespace lockstep::machine {

class LongReads {
 public:
  static constexpr uint64_t kShortUnits = 512;

  LongReads(io::Loop& loop, Task on_resume)
      : on_resume_(std::move(on_resume)), alarm_(loop.alarm([this] {
          units_ = 0;
          on_resume_();
        })) {}

  bool paused() const { return units_ > kUnitsAtAStretch; }
  void spend(uint64_t units) {
    if (units <= kShortUnits) return;
    units_ += units;
    units_ < kUnitsBeforeRest ? alarm_->next_turn() : rest();
  }

 private:
  static constexpr uint64_t kUnitsAtAStretch = 16'000;
  static constexpr uint64_t kUnitsBeforeRest = 100'000;
  static constexpr uint64_t kUnitsPerMicrosecond = 2;
  static constexpr Duration kRestMax = 500ms;

  void rest() { alarm_->after(std::min(Duration(units_ / kUnitsPerMicrosecond), kRestMax)); }

  Task on_resume_;
  uint64_t units_ = 0;
  std::unique_ptr<io::Alarm> alarm_;
};

}  // namespace lockstep::machine
