// Tells whether this process often stalls: frozen with its machine, short of processor time, or in long turns of its
// loop. Its peers see that too, but cannot tell it from a fault of their own.
#pragma once

#include <bit>

#include "common/base/random.h"
#include "common/io/loop.h"

namespace lockstep::feed {

class Pulse {
 public:
  explicit Pulse(io::Loop& loop) : loop_(loop), rng_(loop.entropy()), timer_(loop.alarm([this] { on_timer(); })) {}

  // Call whenever there is work, so that an idle process is not woken for this.
  void sample() {
    has_worked_ = true;
    if (!timer_->pending()) set_timer();
  }
  bool limping() const { return loop_.now() < limping_until_; }
  // The share of messages that would have met a stall, over about the last five seconds of work. Short stalls count
  // in part.
  uint32_t stalls_per_mille() const { return static_cast<uint32_t>(1000 * delayed_share_); }

 private:
  static constexpr Duration kWaitMax = 40ms;
  static constexpr Duration kIdleAfter = 100ms;  // a shorter gap may be a peer's stall, which must not hide its own
  static constexpr Duration kStall = 8ms;
  static constexpr int kStallsMax = 5;  // in 64 samples
  static constexpr Duration kDistrustedFor = 10s;
  static constexpr Duration kNoticeable = 2ms;
  static constexpr double kSamplesRemembered = 256;

  // At random, or it would fall into step with stalls that come regularly.
  void set_timer() {
    const Duration wait(rng_.below(kWaitMax.count()));
    due_ = loop_.now() + wait;
    timer_->after(wait);
  }

  void on_timer() {
    if (!std::exchange(rung_, true)) return timer_->next_turn();  // a message would wait for a turn too
    rung_ = false;
    const Instant now = loop_.now();
    const Duration late = now - due_;
    // A long stall hides the samples that would have been taken meanwhile, but one alone is no limp.
    const int64_t samples = std::min<int64_t>(1 + (late / kWaitMax), (kStallsMax + 1) / 2);
    const double weight = late > kNoticeable ? std::min(1.0, std::chrono::duration<double>(late) / kStall) : 0;
    for (int64_t i = 0; i < samples; ++i) {
      stalls_ = stalls_ << 1 | (late > kStall ? 1 : 0);
      delayed_share_ += (weight - delayed_share_) / kSamplesRemembered;
    }
    if (late > kStall && std::popcount(stalls_) > kStallsMax) limping_until_ = now + kDistrustedFor;
    if (std::exchange(has_worked_, false)) worked_at_ = now;
    if (now < worked_at_ + kIdleAfter) set_timer();
  }

  io::Loop& loop_;
  Rng rng_;
  std::unique_ptr<io::Alarm> timer_;
  Instant due_;
  Instant worked_at_;
  bool has_worked_ = false;
  bool rung_ = false;
  uint64_t stalls_ = 0;  // a bit a sample
  Instant limping_until_;
  double delayed_share_ = 0;
};

}  // namespace lockstep::feed
