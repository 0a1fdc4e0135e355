// Keeps the fastest nodes from writing faster than the others can apply, when all are overloaded.
//
// A serving node whose lag keeps growing says so through the log, which the nodes ahead of it read at once. Those that
// are themselves busy applying, or are being loaded in bulk, then take no writes until it has caught up. A node that is
// merely slow, paused or catching up holds nobody back: the others are not busy, or its lag is not growing, or it is
// not serving. Only a crowd of costly writes waits for any node that strains.
#pragma once

#include "common/base/bytes.h"

namespace lockstep::node {

class Pacer {
 public:
  static constexpr Duration kPeriod = 40ms;
  static constexpr View kBrake = "b";  // the detail of a strain that all must heed: see brake.h

  struct Sample {
    Instant now;
    Duration lag{0};        // the age of the entry being applied
    Duration busy{0};       // applying, in all so far
    bool pressing = false;  // it has a backlog of its own, or is taking writes in bulk or paced by their links
  };

  // Call each period while entries are coming. Returns whether to tell the others to wait.
  bool sample(const Sample& sample) {
    const Duration elapsed = sample.now - last_.now;
    if (!holds(last_.now) && elapsed > 0us) {
      const double share = last_.pressing ? 1
                                          : static_cast<double>((sample.busy - last_.busy).count()) /
                                                static_cast<double>(elapsed.count());
      busy_share_ += (share - busy_share_) * std::min(1.0, std::chrono::duration<double>(elapsed) / kMemory);
    }
    // The next strain may be among the entries that wait here.
    if (sample.lag > kPeriod && last_.now < strained_until_) strained_until_ = sample.now + 3 * kPeriod;
    rises_ = sample.lag > last_.lag ? rises_ + 1 : 0;
    straining_ = sample.lag > (straining_ ? kLagEased : kLagStrained) && (straining_ || rises_ >= kRisesMin);
    last_ = sample;
    return straining_;
  }

  void on_strain(Instant now) {
    if (now >= strained_until_) strained_since_ = now;
    strained_until_ = now + 3 * kPeriod;
    if (!holds(now)) held_since_ = now;
    if (busy_share_ < kBusyShareMin) return;
    held_until_ = now + 3 * kPeriod;
    // A node that does not catch up even while nobody writes is slow, not overloaded.
    if (now - held_since_ > kHoldMax) busy_share_ = 0;
  }
  void on_brake(Instant now) { braked_until_ = now + 4 * kPeriod; }
  bool holds(Instant now) const { return now < std::max(held_until_, braked_until_); }
  // Costly writes that wait in numbers will make this node busy, though it may have been idle so far.
  bool holds_a_crowd(Instant now) const {
    return holds(now) || now < std::min(strained_until_, strained_since_ + kHoldMax);
  }

 private:
  static constexpr Duration kLagStrained = 150ms;
  static constexpr Duration kLagEased = 100ms;
  static constexpr int kRisesMin = 3;
  static constexpr double kBusyShareMin = 0.4;
  static constexpr Duration kMemory = 250ms;
  static constexpr Duration kHoldMax = 1s;

  Sample last_;
  double busy_share_ = 0;
  int rises_ = 0;
  bool straining_ = false;
  Instant strained_since_;  // another node, without a break
  Instant strained_until_;
  Instant held_since_;
  Instant held_until_;
  Instant braked_until_;
};

}  // namespace lockstep::node
