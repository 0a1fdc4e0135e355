// Keeps a fast node from sending costly work faster than a large share of the nodes can apply it (stragglers.h).
//
// Its window (pace.h) turns over as fast as it applies, so by the time that slower nodes complain, it may have logged
// seconds of work for them. So nodes that lag tell their pace. From that, a faster one works out when they will have
// applied each of its writes, and counts the write against its window until then. It does no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "log/feed/entry.h"
#include "node/machine/admission/pace.h"
#include "node/machine/admission/stragglers.h"

namespace lockstep::machine {

class SlowerNodes {
 public:
  // Call when this node has measured its pace. Returns whether to tell it.
  bool should_tell(Instant now, Duration lag, size_t members) {
    // Once the others have slowed down, it hardly lags.
    if (lag > kLagMin) tells_until_ = now + kToldAfterLag;
    if (now >= tells_until_ || now < tells_next_at_) return false;
    tells_next_at_ = now + period(members);
    return true;
  }
  void on_told(Instant now, feed::Incarnation node, uint64_t rate, size_t members) {
    told_[node] = {std::max<uint64_t>(rate, Pace::kWindowUnitsMin), now + kKept + period(members)};
    absl::erase_if(told_, [&](const auto& told) { return now >= told.second.until; });
    std::vector<Told> slowest_first;
    for (const auto& [other, told] : told_) slowest_first.push_back(told);
    std::ranges::sort(slowest_first, {}, &Told::rate);
    share_ = {0, Instant::max()};
    for (size_t count = 1; count <= slowest_first.size(); ++count) {
      share_ = {slowest_first[count - 1].rate, std::min(share_.until, slowest_first[count - 1].until)};
      if (is_large_share(count, members)) return;
    }
    share_ = {};
  }

  // Theirs, if a large share of the nodes is clearly slower than this one.
  std::optional<uint64_t> rate(Instant now, uint64_t own_rate) const {
    return now < share_.until && share_.rate * 5 / 4 < own_rate ? std::optional(share_.rate) : std::nullopt;
  }

  // This node has applied a costly write.
  void on_applied(Instant now, uint64_t units, bool own, uint64_t own_rate) {
    const std::optional<uint64_t> theirs = rate(now, own_rate);
    if (!theirs) return;
    // Writes that need no queue are not held back, so they could run this up without bound.
    drained_at_ = std::min(std::max(drained_at_, now) + Pace::time_at(*theirs, units), now + kBacklogMax);
    forget_applied(now);
    if (!own) return;
    unapplied_.push_back({units, drained_at_});
    unapplied_units_ += units;
  }
  // Of its own writes, which they have probably yet to apply.
  uint64_t unapplied_units(Instant now) {
    forget_applied(now);
    return unapplied_units_;
  }

 private:
  static constexpr Duration kLagMin = 50ms;
  static constexpr Duration kToldAfterLag = 5s;
  static constexpr Duration kKept = 2s;
  static constexpr Duration kBacklogMax = 500ms;

  struct Told {
    uint64_t rate = 0;
    Instant until;
  };
  struct Unapplied {
    uint64_t units = 0;
    Instant until;
  };

  static Duration period(size_t members) { return std::max<Duration>(200ms, 10ms * members); }
  void forget_applied(Instant now) {
    for (; !unapplied_.empty() && unapplied_.front().until <= now; unapplied_.pop_front())
      unapplied_units_ -= unapplied_.front().units;
  }

  Instant tells_until_;
  Instant tells_next_at_;
  absl::flat_hash_map<feed::Incarnation, Told> told_;
  Told share_;  // the fastest of the slowest large share
  Instant drained_at_;
  std::deque<Unapplied> unapplied_;
  uint64_t unapplied_units_ = 0;
};

}  // namespace lockstep::machine
