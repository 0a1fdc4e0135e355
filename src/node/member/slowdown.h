// Slows the cluster's writes for a node that returns, so that it closes in on the log within the time of a recovery.
//
// Under writes that keep every node busy, one that is behind applies the log hardly faster than it grows. So a node
// that is late, and is getting on, asks the others to slow down. They then take writes only in a short part of each
// cycle, which slows clients that wait for their replies; and fewer bytes from cycle to cycle, which slows the rest.
// Small writes have those bytes to themselves, or they would wait a cycle for each large one ahead of them. Both sides
// limit how long that lasts, so a node that is sick, or that keeps starting again, costs little.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "common/base/bytes.h"

namespace lockstep::node {

// The side of the node that returns.
class SlowdownRequester {
 public:
  static constexpr Duration kPeriod = 200ms;

  // It has started, has to copy a peer, or is cut off. One that is merely slow never asks.
  void begin(Instant now) {
    if (!run_) run_ = {.next_request = now + kGrace};
  }
  void end() { run_.reset(); }

  // `steps` changes with any progress. Returns whether to ask now.
  bool asks(Instant now, uint64_t steps) {
    if (std::exchange(steps_, steps) != steps) moved_at_ = now;
    if (!run_ || now < run_->next_request || now > moved_at_ + kStuckAfter || run_->requests == kRequestsMax)
      return false;
    run_->next_request = now + kPeriod;
    ++run_->requests;
    return true;
  }

 private:
  static constexpr Duration kGrace = 2500ms;
  static constexpr Duration kStuckAfter = 1s;
  static constexpr int kRequestsMax = 15s / kPeriod;

  struct Run {
    Instant next_request;
    int requests = 0;
  };
  std::optional<Run> run_;
  uint64_t steps_ = 0;
  Instant moved_at_;
};

// The side of the others.
class WriteSlowdown {
 public:
  void on_request(Instant now) {
    if (now > asked_until_ + kCycle) cycles_ = 0;
    asked_until_ = now + 3 * SlowdownRequester::kPeriod;
  }
  bool is_asked(Instant now) const { return now < asked_until_; }

  // Call several times a cycle while it is asked, before waking the writers.
  void advance(Instant now, size_t members) {
    if (!is_asked(now) || now < cycle_began_ + kCycle) return;
    const Instant repaid_at = std::max(repaid_at_, now) + kCycle * kRestPerTimeGiven;
    if (repaid_at > now + kTimeGivenMax * kRestPerTimeGiven) return void(asked_until_ = now);
    repaid_at_ = repaid_at;
    cycle_began_ = now;
    bytes_left_ = small_bytes_left_ =
        std::max(kCycleBytesMax >> std::min(cycles_++ / 2, 32), kCycleBytesMin) / std::max<size_t>(members, 1);
  }
  void on_write(size_t bytes) {
    bytes_left_ -= std::min<uint64_t>(bytes_left_, bytes);
    small_bytes_left_ -= std::min<uint64_t>({small_bytes_left_, bytes, kSmallBytesMax});
  }
  bool holds(Instant now, size_t write_bytes = 0) const {
    const uint64_t left = write_bytes > kSmallBytesMax ? bytes_left_ : small_bytes_left_;
    return is_asked(now) && (now >= cycle_began_ + kOpen || left == 0);
  }

 private:
  static constexpr Duration kCycle = 400ms;  // far less than a write may wait
  static constexpr Duration kOpen = 60ms;
  static constexpr uint64_t kCycleBytesMax = 16 * kMiB;  // of all nodes together
  static constexpr uint64_t kCycleBytesMin = 512 * kKiB;
  static constexpr uint64_t kSmallBytesMax = 16 * kKiB;
  static constexpr Duration kTimeGivenMax = 30s;
  static constexpr int kRestPerTimeGiven = 8;

  Instant asked_until_;
  Instant cycle_began_;
  Instant repaid_at_;
  int cycles_ = 0;
  uint64_t bytes_left_ = 0;
  uint64_t small_bytes_left_ = 0;
};

}  // namespace lockstep::node
