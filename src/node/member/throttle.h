// Keeps the fastest nodes from writing faster than a large share of the nodes can apply.
//
// A serving node whose lag keeps growing says so through the log, which the nodes ahead of it read at once. If a large
// share lags (machine/admission/stragglers.h), those that are themselves busy applying, or are being loaded in bulk,
// take no writes until it has caught up. Nodes that are out of service as too slow count toward that share, or an
// overload would take the nodes out a few at a time. But they hold nobody back by themselves.
//
// For fewer nodes, only costly writes and bulk loads wait, and only if such a node has half of this one's speed
// (speeds.h). A slower one falls behind, and gives up its clients.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "log/feed/entry.h"
#include "node/machine/admission/stragglers.h"
#include "node/member/speeds.h"

namespace lockstep::node {

class Throttle {
 public:
  static constexpr Duration kPeriod = 40ms;
  static constexpr Duration kTooSlowPeriod = 1s;

  struct Sample {
    Instant now;
    Duration lag{0};        // the age of the entry being applied
    Duration busy{0};       // applying, in all so far
    bool pressing = false;  // it has a backlog of its own, or is taking writes that are paced by their links
    bool loaded = false;    // its clients send writes in bulk
  };

  // Call each period while entries are coming. Returns whether to tell the others to wait.
  bool sample(const Sample& sample) {
    const Duration elapsed = sample.now - last_.now;
    if (!holds(last_.now) && elapsed > 0us) {
      const double share = last_.pressing || last_.loaded ? 1
                                                          : static_cast<double>((sample.busy - last_.busy).count()) /
                                                                static_cast<double>(elapsed.count());
      busy_share_ += (share - busy_share_) * std::min(1.0, std::chrono::duration<double>(elapsed) / kMemory);
    }
    // A load that is being held back does not show.
    if (sample.loaded || holds_a_load(sample.now)) loaded_until_ = sample.now + kLoadRememberedFor;
    // The next strain may be among the entries that wait here.
    if (sample.lag > kPeriod && last_.now < strained_until_) strained_until_ = sample.now + 3 * kPeriod;
    rises_ = sample.lag > last_.lag ? rises_ + 1 : 0;
    straining_ = sample.lag > (straining_ ? kLagEased : kLagStrained) && (straining_ || rises_ >= kRisesMin);
    last_ = sample;
    // One strain a period keeps the others waiting. In a crowd, each node need only speak often enough to be counted.
    if (!straining_ || (lagging_.size() > kCrowd && sample.now < told_at_ + kPeriodInCrowd &&
                        sample.now <= others_strained_at_ + kPeriod))
      return false;
    told_at_ = sample.now;
    return true;
  }

  void on_strain(Instant now, feed::Incarnation origin, bool own, size_t members,
                 Speeds::Verdict speed = Speeds::Verdict::kUnknown) {
    // A node that lags reads the others' strains in bursts, so they count for longer there.
    lagging_[origin] = {now + kStrainLasts + last_.lag, true};
    if (own) return;
    others_strained_at_ = now;
    const bool overloaded = is_overloaded(now, members);
    if (!overloaded && speed == Speeds::Verdict::kALittleSlower) paced_until_ = now + 3 * kPeriod + last_.lag;
    if (!overloaded && (speed != Speeds::Verdict::kUnknown || !budget_.spend(now, now + 3 * kPeriod))) return;
    // The crowd has made some headway since its last hold, and the budget bounds those for a straggler.
    const bool holds_again = !overloaded && now >= strained_since_ + kHoldMax + 3 * kPeriod;
    if (now >= strained_until_ || holds_again) strained_since_ = now;
    strained_until_ = now + 3 * kPeriod;
    if (!overloaded) return;
    if (!holds(now)) held_since_ = now;
    if (busy_share_ < kBusyShareMin) return;
    held_until_ = now + 3 * kPeriod;
    // A node that does not catch up even while nobody writes is slow, not overloaded.
    if (now - held_since_ > kHoldMax) busy_share_ = 0;
  }
  void on_too_slow(Instant now, feed::Incarnation origin) { lagging_[origin] = {now + 2 * kTooSlowPeriod, false}; }
  bool is_out_of_service(Instant now, feed::Incarnation node) const {
    const auto found = lagging_.find(node);
    return found != lagging_.end() && !found->second.serves && now < found->second.until;
  }
  bool is_overloaded(Instant now, size_t members) {
    if (now >= pruned_at_ + kPeriod) {
      pruned_at_ = now;
      absl::erase_if(lagging_, [&](const auto& node) { return now >= node.second.until; });
    }
    return machine::is_large_share(lagging_.size(), members);
  }
  void on_brake(Instant now) { braked_until_ = now + 4 * kPeriod; }
  bool holds(Instant now) const { return now < std::max(held_until_, braked_until_); }
  bool holds_costly_writes(Instant now) const { return holds(now) || now < paced_until_; }
  bool holds_a_load(Instant now) const { return now < std::min(paced_until_, loaded_until_); }
  // Costly writes that wait in numbers will make this node busy, though it may have been idle so far.
  bool holds_a_crowd(Instant now) const {
    return holds_costly_writes(now) || now < std::min(strained_until_, strained_since_ + kHoldMax);
  }

 private:
  static constexpr Duration kLagStrained = 150ms;
  static constexpr Duration kLagEased = 100ms;
  static constexpr Duration kStrainLasts = 500ms;  // a hold eases some nodes sooner than others
  static constexpr size_t kCrowd = 16;
  static constexpr Duration kPeriodInCrowd = 300ms;
  static constexpr int kRisesMin = 3;
  static constexpr double kBusyShareMin = 0.4;
  static constexpr Duration kMemory = 250ms;
  static constexpr Duration kHoldMax = 1s;
  static constexpr Duration kLoadRememberedFor = 1s;

  struct Lagging {
    Instant until;
    bool serves = false;
  };

  absl::flat_hash_map<feed::Incarnation, Lagging> lagging_;
  Instant pruned_at_;
  machine::StragglerBudget budget_;  // for nodes whose speed is unknown
  Sample last_;
  double busy_share_ = 0;
  int rises_ = 0;
  bool straining_ = false;
  Instant told_at_;
  Instant others_strained_at_;
  Instant strained_since_;  // another node, without a break
  Instant strained_until_;
  Instant paced_until_;  // by a node that is a little slower
  Instant loaded_until_;
  Instant held_since_;
  Instant held_until_;
  Instant braked_until_;
};

}  // namespace lockstep::node
