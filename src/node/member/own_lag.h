// What a node does about being behind the log. If it is too slow, it stays out of service (probation.h) and says so. If
// it is returning from an absence, it asks the others to slow their writes until it has closed in (slowdown.h).
#pragma once

#include "node/member/copy.h"
#include "node/member/probation.h"

namespace lockstep::node {

// Each pointer that it is given may be null.
class OwnLag {
 public:
  OwnLag(io::Loop& loop, const Lease& lease) : loop_(loop), lease_(lease) {}

  void on_started() { slowdown_.begin(loop_.now()); }

  // Call these often.
  void review(Copy* usable_copy, bool was_serving);
  void say_if_too_slow(machine::Outbox* outbox);
  void ask_for_slowdown(const Copy* copy, uint64_t steps, machine::Outbox* outbox);  // `steps` counts any progress

  const Probation& probation() const { return probation_; }
  uint64_t slowdown_requests() const { return slowdown_requests_; }

 private:
  io::Loop& loop_;
  const Lease& lease_;
  Probation probation_;
  Instant said_too_slow_at_;
  SlowdownRequester slowdown_;
  uint64_t slowdown_requests_ = 0;
};

}  // namespace lockstep::node
