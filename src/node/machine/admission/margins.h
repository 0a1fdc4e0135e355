// Says how long before it expires a waiting request had better be refused. If it were sent and not applied in time,
// its client would be left in doubt. It goes by what requests have lately taken, so it follows the machines' speed.
#pragma once

#include <algorithm>

#include "common/base/bytes.h"

namespace lockstep::machine {

class Margins {
 public:
  static constexpr Duration kGrace = 300ms;  // from when a request expires until it is in doubt

  // From sending it to applying it.
  void on_ordinary(Duration delay, Instant now) {
    ordinary_.note(delay, now);
    // One that was sent after the slowest had come back knows better.
    if (now + delay < drained_at_ && now - delay < slowest_back_at_) return;
    slowest_back_at_ = now;
    drained_at_ = now + delay;
  }
  void on_heavy(Duration run, Instant now) {
    heavy_.note(run, now);
    ordinary_.note(run / 2, now);  // others may come behind one, though not behind several
  }

  Duration of_heavy(Instant now) const { return std::clamp<Duration>(2 * heavy_.at(now) - kGrace, 300ms, kMax); }
  // One that has waited for no other has only been getting its slot, which it would have to do again after a refusal.
  Duration of_lone_heavy(Instant now) const {
    return std::clamp<Duration>(heavy_.at(now) * 5 / 4 - kGrace, 300ms, kLoneMax);
  }
  Duration of_ordinary(Instant now, size_t connections) const {  // that are waiting
    const int windows = std::min(static_cast<int>(connections), kWindowsAhead);
    // Short delays say little in a crowd: all nodes may have been holding back, and then they all send at once.
    const Duration least = std::max(windows - 1, 0) * kWindowTime;
    return std::clamp<Duration>(windows * ordinary_.at(now) - kGrace, least, kMax);
  }
  // That is the worst case. But the log drains while nobody sends, so a long delay soon says nothing. A request is
  // therefore held back by the first of these margins, and refused only by the second.
  Duration to_send_ordinary(Instant now, size_t connections, Duration lag) const {
    // A node that lags is slower than the others, so it needs longer than its lag to catch up.
    const Duration delay = std::max<Duration>(drained_at_ - now, 2 * lag);
    return std::min<Duration>(of_ordinary(now, connections), 2 * delay - kGrace);
  }
  // `round`: for one such request from each node that sends any.
  Duration to_refuse_ordinary(Instant now, size_t connections, Duration round) const {
    return std::min(of_ordinary(now, connections), std::max({2 * round, ordinary_.at(now), 2 * kGrace}) - kGrace);
  }

 private:
  static constexpr Duration kMax = 1s;
  static constexpr Duration kLoneMax = 500ms;
  static constexpr Duration kWindowTime = 100ms;
  static constexpr int kWindowsAhead =
      5;  // in a crowd, where one request waited for a window of work, the next may for so many

  // The longest of late. It fades.
  class Peak {
   public:
    Duration at(Instant now) const {
      return value_ * (std::max<Duration>(kFade - (now - since_), 0us) / 1ms) / (kFade / 1ms);
    }
    void note(Duration value, Instant now) {
      if (value < at(now)) return;
      value_ = value;
      since_ = now;
    }

   private:
    static constexpr Duration kFade = 3s;

    Duration value_{0};
    Instant since_;
  };

  Peak ordinary_;
  Peak heavy_;
  Instant slowest_back_at_;
  Instant drained_at_;  // as long after that as it had taken
};

}  // namespace lockstep::machine
