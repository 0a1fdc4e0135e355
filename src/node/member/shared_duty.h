// Work that one node should propose for all, such as a sweep. Proposing it twice is harmless, so nobody is elected:
// whoever did it last does it again, and the others step in after a random wait if that node does not.
#pragma once

#include "common/base/random.h"
#include "common/io/loop.h"

namespace lockstep::node {

class SharedDuty {
 public:
  // `propose` returns false if it cannot just now, and is then asked again.
  SharedDuty(io::Loop& loop, Callback<bool()> propose)
      : loop_(loop), rng_(loop.entropy()), propose_(std::move(propose)), alarm_(loop.alarm([this] { try_now(); })) {}

  // Brings the duty forward, and never puts it off.
  void due_in(Duration delay, size_t members) {
    const Instant due = loop_.now() + delay;
    if (proposed_ || (alarm_->pending() && due + kGrain >= due_)) return;
    due_ = due;
    spread_ = std::min<Duration>(kGracePerMember * members, kSpreadMax);
    alarm_->after(mine_ ? delay : delay + kGrace + up_to(kGrace + spread_));
  }

  void done(bool by_this_node) {
    mine_ = by_this_node;
    if (by_this_node) proposed_ = false;
    alarm_->cancel();
  }

  void take_over() { mine_ = true; }  // from the next `due_in` that counts

  void try_now() {
    if (proposed_) return;
    proposed_ = propose_();
    // All members become able at the same moment when an outage ends.
    if (!proposed_) alarm_->after(mine_ ? kGrace : kGrace + up_to(spread_));
  }

 private:
  static constexpr Duration kGrain = 2ms;
  static constexpr Duration kGrace = 50ms;
  static constexpr Duration kGracePerMember = 10ms;
  static constexpr Duration kSpreadMax = 5s;  // with many members, the first of them still comes early

  Duration up_to(Duration most) { return Duration(rng_.below(most.count() + 1)); }

  io::Loop& loop_;
  Rng rng_;
  Callback<bool()> propose_;
  std::unique_ptr<io::Alarm> alarm_;
  Instant due_;
  Duration spread_{0};
  bool mine_ = false;
  bool proposed_ = false;
};

}  // namespace lockstep::node
