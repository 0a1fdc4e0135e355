#include "node/member/speeds.h"

#include <algorithm>

namespace lockstep::node {
namespace {

// A little under a half, since the other's time includes what it spends on its clients, and this node's does not.
constexpr double kSpeedMin = 0.42;
constexpr Duration kMeasuredMin = 200ms;
constexpr Duration kMeasuredMax = 1s;     // then the older part counts for half
constexpr Duration kCatchUpMax = 1s;      // so a write that waits for it is not refused
constexpr Duration kSamplesKeptFor = 3s;  // longer than a node can be behind, and serve
constexpr UnixMs kGapMsMax = 350;         // in a longer one it may have caught up, and been idle
constexpr UnixMs kRememberedMs = 5000;

}  // namespace

void Speeds::sample(Instant now, keyspace::Version applied, Duration work) {
  Duration more = work - std::exchange(reported_work_, work);
  if (samples_.empty()) return samples_.push_back({now, applied});
  const Sample last = samples_.back();
  more = std::min(more, now - last.at);  // work that is done during a wait for the disk is counted twice
  samples_.push_back({now, applied, last.work + more});
  while (samples_[1].at < now - kSamplesKeptFor) samples_.pop_front();
}

std::optional<Duration> Speeds::own_work_at(keyspace::Version applied) const {
  const auto after = std::ranges::lower_bound(samples_, applied, {}, &Sample::applied);
  if (after == samples_.begin() || after == samples_.end()) return std::nullopt;
  const Sample& before = *std::prev(after);
  const auto share =
      static_cast<double>(applied - before.applied) / static_cast<double>(after->applied - before.applied);
  return before.work + std::chrono::duration_cast<Duration>((after->work - before.work) * share);
}

Speeds::Verdict Speeds::judge(feed::Incarnation node, keyspace::Version applied, UnixMs time) {
  if (!others_.contains(node))
    absl::erase_if(others_, [&](const auto& each) { return time > each.second.heard_at + kRememberedMs; });
  Other& other = others_[node];
  const UnixMs gap_ms = time - std::exchange(other.heard_at, time);
  if (gap_ms > kRememberedMs) other.took = other.own_took = 0us;
  if (gap_ms > kGapMsMax) other.own_work_then.reset();

  const std::optional<Duration> own_work = own_work_at(applied);
  if (std::exchange(other.applied, applied) != applied) {  // else it is in the middle of a long operation
    if (own_work && other.own_work_then) {
      other.took += std::chrono::milliseconds(time - other.moved_at);
      other.own_took += *own_work - *other.own_work_then;
      for (; other.took > kMeasuredMax; other.took /= 2) other.own_took /= 2;
    }
    other.moved_at = time;
    other.own_work_then = own_work;
  }

  if (other.took < kMeasuredMin || time > other.moved_at + kGapMsMax) return Verdict::kUnknown;
  const double speed = std::chrono::duration<double>(other.own_took) / other.took;
  if (speed < kSpeedMin) return Verdict::kFarSlower;
  const bool is_near = own_work && samples_.back().work - *own_work < kCatchUpMax * speed;
  return is_near ? Verdict::kALittleSlower : Verdict::kUnknown;
}

}  // namespace lockstep::node
