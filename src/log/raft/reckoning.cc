#include "log/raft/reckoning.h"

#include <algorithm>

namespace lockstep::raft {
namespace {

Duration offset_of(UnixMs time, Instant at) { return std::chrono::milliseconds(time) - at.time_since_epoch(); }

}  // namespace

void Reckoning::raise(UnixMs time, Instant now) {
  if (time > least(now)) least_ = offset_of(time, now);
}

// A leader must not hear its own lead come back as proof, so a word counts in full only where the wall clock agrees.
void Reckoning::hear(UnixMs log_time, Now now) {
  raise(std::max(std::min(log_time, now.wall), log_time - (kTimeLeadMax / 1ms)), now.steady);
  if (most_) most_ = std::max(*most_, offset_of(log_time, now.steady));
}

void Reckoning::bound(Instant asked, UnixMs latest, UnixMs log_time, Instant now) {
  const Duration limit = offset_of(latest + 1, asked);  // times are rounded down
  most_ = std::min(most_.value_or(limit), limit);
  if (least_ > limit + kClocksAgreeWithin) least_ = std::min(limit, offset_of(log_time, now));
}

}  // namespace lockstep::raft
