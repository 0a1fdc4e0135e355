// Foresees that a write which this node logged now would be in doubt, because the node has too much to apply before it.
// Such a write had better wait outside the log, where it can be refused. It also tells when the node stays so far
// behind that its clients would be better off elsewhere. It does no I/O.
#pragma once

#include <deque>
#include <optional>

#include "common/base/bytes.h"

namespace lockstep::node {

class Backlog {
 public:
  // Call it often while the node lags, and once more afterwards. `lag` is the age of the entry being applied.
  // `done` counts operations, and so does `left`, which is null unless the node has received all but the newest.
  void sample(Instant now, Duration lag, uint64_t done = 0, std::optional<uint64_t> left = std::nullopt) {
    if (lag < kLagMin) samples_.clear();
    samples_.push_back({now, lag, done});
    while (samples_.size() > 1 && now - samples_[1].at >= kSpan) samples_.pop_front();
    const Duration passed = now - samples_.front().at;
    const Duration applied = passed - (lag - samples_.front().lag);  // of the log's time
    // The lag grows even if the others have stopped writing, to wait for this node.
    const bool is_little_left = left && *left * (passed / 1ms) < (done - samples_.front().done) * (kTimeMax / 1ms);
    const bool is_long =
        lag >= kLagMin && passed >= kSpan && lag * (passed / 1ms) > applied * (kTimeMax / 1ms) && !is_little_left;
    if (is_long) seen_long_at_ = now;
    // The lag is a rough figure on a slow node, and one good sample would let in all the writes that wait.
    is_long_ = is_long || (is_long_ && lag >= kLagMin && now - seen_long_at_ < kShortAfter);

    const bool is_catching_up = lag < 2 * worst_lag_ / 3;
    if (lag < kFarBehind || is_catching_up) behind_since_.reset();
    worst_lag_ = behind_since_ ? std::max(worst_lag_, lag) : lag;
    if (lag >= kFarBehind && !behind_since_) behind_since_ = now;
  }

  void excuse(Instant now) {  // so far, since the other nodes have been as far behind
    if (behind_since_) behind_since_ = now;
  }

  static bool is_recent(Duration age) { return age < kLagMin; }  // of the newest entry that the node has
  bool is_long() const { return is_long_; }
  bool is_lasting(Instant now) const { return behind_since_ && now - *behind_since_ > kLastingAfter; }

 private:
  static constexpr Duration kLagMin = 150ms;
  static constexpr Duration kSpan = 200ms;  // over which the node's speed is measured
  static constexpr Duration kTimeMax = 1s;  // to apply the backlog at that speed
  static constexpr Duration kShortAfter = 600ms;
  static constexpr Duration kFarBehind = 500ms;
  static constexpr Duration kLastingAfter = 2s;

  struct Sample {
    Instant at;
    Duration lag{0};
    uint64_t done = 0;
  };
  std::deque<Sample> samples_;
  bool is_long_ = false;
  Instant seen_long_at_;
  std::optional<Instant> behind_since_;
  Duration worst_lag_{0};  // since then
};

}  // namespace lockstep::node
