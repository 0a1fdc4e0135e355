// When this node may answer from its own copy, and what time it is in the log.
//
// A barrier that was asked for at local time t and has been applied proves that the copy holds every write
// acknowledged before t. Time runs from the asking: an answer that sat in a socket through a pause proves nothing
// newer. A barrier that has not been applied proves the same if no other node had applied it either (vouchers.h).
//
// A machine may stand still together with its monotonic clock. So the lease also ends by the wall clock, which a
// hypervisor may put right, and by any log time that is heard.
#pragma once

#include <deque>
#include <functional>

#include "log/feed/log_client.h"

namespace lockstep::node {

class Lease {
 public:
  static constexpr Duration kLength = 1850ms;  // the promise is 2 s; the rest covers clocks that run at different rates

  // All that a read needs to know of the lease, as a value that other threads can be given.
  struct Terms {
    bool is_current(Instant now, UnixMs wall) const {
      return now < until && wall < wall_until && log_time(now) < log_until;
    }
    // An estimate, a little behind the truth.
    UnixMs log_time(Instant now) const {
      if (!clock_origin) return 0;
      return std::chrono::duration_cast<std::chrono::milliseconds>(*clock_origin + now.time_since_epoch()).count();
    }
    // By at most this. Another node may show a key as expired that much sooner, and it must not come back here.
    int64_t log_time_doubt_ms(Instant now, UnixMs wall) const {
      const Duration passed = now - last_contact;
      const Duration missed = std::chrono::milliseconds(wall - contact_wall) - passed;
      return (doubt + std::max(passed / kDriftDivisor, missed)) / 1ms + kRoundingMs;
    }
    bool operator==(const Terms&) const = default;

    Instant until;
    UnixMs wall_until = 0;
    UnixMs log_until = 0;
    std::optional<Duration> clock_origin;
    Duration doubt{0};
    Instant last_contact;
    UnixMs contact_wall = 0;
  };

  explicit Lease(
      Instant now, std::function<UnixMs()> wall = [] { return 0; })
      : wall_(std::move(wall)), valid_from_(now), last_contact_(now) {}

  void on_barrier(const feed::Barrier& barrier, Instant now) {
    last_contact_ = barrier.asked;
    contact_wall_ = barrier.asked_wall;
    clock_origin_ = Duration(std::chrono::milliseconds(barrier.time)) - now.time_since_epoch();
    doubt_ = now - barrier.asked + std::chrono::milliseconds(std::max<UnixMs>(barrier.present - barrier.time, 0));
    if (barrier.asked < valid_from_) return;
    // A later barrier stands for an earlier one that asks no less, as one from before a recovery may.
    while (!unapplied_.empty() && unapplied_.back().commit >= barrier.commit) unapplied_.pop_back();
    // A node that is far behind needs only the latest of these, and a few on the way.
    if (unapplied_.size() == kUnappliedMax) unapplied_.pop_back();
    unapplied_.push_back(barrier);
  }

  void on_entry(UnixMs time) { entry_time_ = time; }

  // Returns the number of the last barrier that this position satisfies, if there is a new one.
  std::optional<uint64_t> on_applied(Position position) {
    std::optional<uint64_t> number;
    for (; !unapplied_.empty() && unapplied_.front().commit <= position; unapplied_.pop_front()) {
      number = unapplied_.front().number;
      until_ = unapplied_.front().asked + kLength;
      rest_on(unapplied_.front());
    }
    if (!begun_ && until_ > last_contact_) {
      begin_by_ = std::min(begin_by_, last_contact_ + kClosingInMax);
      begun_ = unapplied_.empty() || last_contact_ >= begin_by_;
    }
    return number;
  }

  // No node had applied anything that the copy lacks while the log ended at or before this position.
  // `worked_at`: when the operation that holds it up last got on.
  void on_vouched(Position position, Instant worked_at) {
    for (const feed::Barrier& barrier : unapplied_) {
      if (barrier.commit > position) continue;
      vouched_until_ = std::min(barrier.asked + kLength, std::max(until_, worked_at) + kVouchedMax);
      rest_on(barrier);
    }
  }

  void set_withheld(bool withheld) { withheld_ = withheld; }  // for a cause other than the copy's age

  // For a copy that is being replaced: only barriers asked from now on count, and those cover all that it has shown.
  void revoke(Instant now) {
    unapplied_.clear();
    until_ = vouched_until_ = {};
    begun_ = false;
    begin_by_ = Instant::max();
    valid_from_ = now;
  }

  bool is_withheld() const { return withheld_; }

  Terms terms() const {
    const UnixMs log_until = std::max(basis_.time, basis_.present) + (kLength / 1ms);
    return {.until = begun_ && entry_time_ < log_until ? std::max(until_, vouched_until_) : Instant::min(),
            .wall_until = basis_.asked_wall + (kLength / 1ms),
            .log_until = log_until,
            .clock_origin = clock_origin_,
            .doubt = doubt_,
            .last_contact = last_contact_,
            .contact_wall = contact_wall_};
  }
  bool is_current(Instant now) const { return terms().is_current(now, wall_()); }
  feed::NodeState state(Instant now) const {
    if (is_current(now) && !withheld_) return feed::NodeState::kServing;
    return hears_log(now) ? feed::NodeState::kCatchingUp : feed::NodeState::kCutOff;
  }
  bool hears_log(Instant now) const { return now < last_contact_ + kLength; }
  bool awaits_entries() const { return !unapplied_.empty(); }
  Position awaited() const { return unapplied_.empty() ? 0 : unapplied_.back().commit; }
  Instant until() const { return until_; }
  Duration left(Instant now) const { return std::max(until_, vouched_until_) - now; }
  bool is_vouched() const { return vouched_until_ > until_; }

  UnixMs log_time(Instant now) const { return terms().log_time(now); }
  int64_t log_time_doubt_ms(Instant now) const { return terms().log_time_doubt_ms(now, wall_()); }

 private:
  // A copy that is catching up could serve while still most of a lease behind, but its clients' writes would then wait
  // that long. So it first closes in on the log's end, if it can.
  static constexpr Duration kClosingInMax = 1s;
  static constexpr Duration kVouchedMax = 30s;  // a node that is stuck must not seem well for ever
  static constexpr int64_t kRoundingMs = 5;
  static constexpr int kDriftDivisor = 16;  // this machine's clock may run so much slow
  static constexpr size_t kUnappliedMax = 4096;

  void rest_on(const feed::Barrier& barrier) {
    if (barrier.asked >= basis_.asked) basis_ = barrier;
  }

  std::function<UnixMs()> wall_;
  feed::Barrier basis_;  // the latest that has renewed the lease
  UnixMs entry_time_ = 0;
  std::deque<feed::Barrier> unapplied_;
  Instant valid_from_;
  Instant last_contact_;
  UnixMs contact_wall_ = 0;
  Instant until_;
  Instant vouched_until_;
  bool begun_ = false;
  bool withheld_ = false;
  Instant begin_by_ = Instant::max();
  std::optional<Duration> clock_origin_;
  Duration doubt_{0};
};

}  // namespace lockstep::node
