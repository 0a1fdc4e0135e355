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
    if (timer_->pending()) return;
    // At random, or it would fall into step with stalls that come regularly.
    const Duration wait(rng_.below(kWaitMax.count()));
    due_ = loop_.now() + wait;
    timer_->after(wait);
  }
  bool limping() const { return loop_.now() < limping_until_; }

 private:
  static constexpr Duration kWaitMax = 40ms;
  static constexpr Duration kStall = 8ms;
  static constexpr int kStallsMax = 5;  // in 64 samples
  static constexpr Duration kDistrustedFor = 10s;

  void on_timer() {
    if (!std::exchange(rung_, true)) return timer_->next_turn();  // a message would wait for a turn too
    rung_ = false;
    const Instant now = loop_.now();
    const Duration late = now - due_;
    // A long stall hides the samples that would have been taken meanwhile, but one alone is no limp.
    const int64_t samples = std::min<int64_t>(1 + (late / kWaitMax), (kStallsMax + 1) / 2);
    for (int64_t i = 0; i < samples; ++i) stalls_ = stalls_ << 1 | (late > kStall ? 1 : 0);
    if (late > kStall && std::popcount(stalls_) > kStallsMax) limping_until_ = now + kDistrustedFor;
  }

  io::Loop& loop_;
  Rng rng_;
  std::unique_ptr<io::Alarm> timer_;
  Instant due_;
  bool rung_ = false;
  uint64_t stalls_ = 0;  // a bit a sample
  Instant limping_until_;
};

}  // namespace lockstep::feed
