#include "log/raft/reckoning.h"

#include <algorithm>

namespace lockstep::raft {
namespace {

// A gap of this length is a jump if log time goes on as though under a quarter of it had passed. It could also be a
// pause, during which another machine's clocks stood still. So a shorter one is left for a third replica to decide.
constexpr Duration kJumpMin = 10min;
constexpr int kJumpDivisor = 4;
constexpr Duration kOldWordsFor = 250ms;  // after a pause, they come out of the sockets

Duration offset_of(UnixMs time, Instant at) { return std::chrono::milliseconds(time) - at.time_since_epoch(); }

}  // namespace

void Reckoning::raise(UnixMs time, Instant now) {
  if (time > least(now)) least_ = offset_of(time, now);
}

// A leader must not hear its own lead come back as proof, so a word counts in full only where the wall clock agrees.
void Reckoning::hear(UnixMs log_time, Now now) {
  judge_gap(offset_of(log_time, now.steady), now.steady);
  raise(std::max(std::min(log_time, now.wall), log_time - (kTimeLeadMax / 1ms)), now.steady);
  if (most_) most_ = std::max(*most_, offset_of(log_time, now.steady));
}

void Reckoning::bound(Instant asked, UnixMs latest, UnixMs log_time, Instant now) {
  const Duration limit = offset_of(latest + 1, asked);  // times are rounded down
  most_ = std::min(most_.value_or(limit), limit);
  if (least_ > limit + kClocksAgreeWithin) least_ = std::min(limit, offset_of(log_time, now));
}

void Reckoning::on_gap(Duration length, Instant now) {
  if (length < kJumpMin) return;
  gap_ += length;
  gap_ended_ = now;
}

void Reckoning::judge_gap(Duration word, Instant now) {
  if (gap_ == 0us || now - gap_ended_ < kOldWordsFor) return;
  const Duration gap = std::exchange(gap_, 0us);
  if (!most_ || word > *most_ - gap + (gap / kJumpDivisor)) return;
  *most_ -= gap;
  least_.reset();
}

}  // namespace lockstep::raft
