// Finds the highest rate that passes: short steps double and then halve the gap, and a full-length trial confirms.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

namespace lockstep::bench {

class Search {
 public:
  struct Step {
    double rate;
    bool confirms;
  };

  explicit Search(double first_rate) : next_({first_rate, false}) {}

  // Nothing once it is over: a rate is confirmed, or none could be.
  std::optional<Step> next() const { return next_; }

  void record(bool passed) {
    const auto [rate, confirms] = next_.value();
    next_.reset();
    if (confirms) {
      if (!passed && ++failed_confirmations_ < kConfirmationsMax) propose(rate * kBackOff, true);
    } else if (!passed && best_ == 0 && rate / 2 < kRateMin) {
      return;
    } else if (passed || std::exchange(retried_, !retried_)) {
      retried_ = false;
      (passed ? best_ : worst_) = rate;
      narrow();
    } else {
      propose(rate, false);  // one stall in a short step must not cap the whole search
    }
  }

 private:
  static constexpr double kRateMin = 10;
  static constexpr double kPrecision = 1.05;
  static constexpr double kBackOff = 0.9;
  static constexpr int kConfirmationsMax = 6;

  void propose(double rate, bool confirms) { next_ = {std::round(rate), confirms}; }
  void narrow() {
    if (worst_ == 0) return propose(2 * best_, false);
    if (best_ == 0) return propose(worst_ / 2, false);
    if (worst_ <= std::max(best_ * kPrecision, best_ + 2)) return propose(best_, true);
    propose(std::sqrt(best_ * worst_), false);
  }

  std::optional<Step> next_;
  double best_ = 0;   // the highest that passed
  double worst_ = 0;  // the lowest that failed
  bool retried_ = false;
  int failed_confirmations_ = 0;
};

}  // namespace lockstep::bench
