#include "log/raft/reckoning.h"

#include <algorithm>

namespace lockstep::raft {
namespace {

constexpr int kJumpDivisor = 4;           // a clock that shows under a quarter of a gap has not seen it
constexpr Duration kNodePatience = 1s;    // for those that have not told their clocks yet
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
  node_walls_.clear();
}

void Reckoning::hear_node(const Address& node, NodeClock clock, size_t nodes, Instant now) {
  if (gap_ == 0us || now - gap_ended_ < kOldWordsFor) return;
  const Duration wall = offset_of(clock.wall, now);
  if (node_walls_.insert_or_assign(node, wall).second) another_node_heard_ = now;
  nodes_ = nodes;
  // A node that has come to the same time by running through the gap shows that the time has passed.
  const Duration margin = gap_ / kJumpDivisor;
  if (most_ && std::chrono::abs(wall - *most_) <= margin && clock.ran > now - gap_ended_ + margin) gap_ = 0us;
}

// If log time has not seen the gap, this machine's clocks have jumped, or those of the only other replica that answers
// stood still during a real pause. Only the data nodes can tell which.
void Reckoning::judge_gap(Duration word, Instant now) {
  if (gap_ == 0us || now - gap_ended_ < kOldWordsFor) return;
  if (most_ && word <= *most_ - gap_ + (gap_ / kJumpDivisor)) {
    if (!nodes_saw_no_gap(word, now)) return;
    *most_ -= gap_;
    least_.reset();
  }
  gap_ = 0us;
}

// Half is enough, since one of two machines that each have a replica and a node may jump.
bool Reckoning::nodes_saw_no_gap(Duration word, Instant now) const {
  const auto agreeing = static_cast<size_t>(std::ranges::count_if(
      node_walls_, [&](const auto& node) { return std::chrono::abs(node.second - word) <= gap_ / kJumpDivisor; }));
  const size_t heard = node_walls_.size();
  if (heard < nodes_ && now - another_node_heard_ < kNodePatience) return false;
  return heard >= majority_of(nodes_) && 2 * agreeing >= heard;
}

}  // namespace lockstep::raft
