#include "log/raft/log_clock.h"

#include <algorithm>
#include <numeric>
#include <span>

namespace lockstep::raft {
namespace {

constexpr Duration kWordLife = 2s;
constexpr Duration kAgreeWithin = 20ms;
constexpr Duration kDisputeFrom = 100ms;
constexpr Duration kDisputePatience = 300ms;
// Log time that is ahead waits for the wall clocks. If that would make keys too late, it runs a tenth slow instead.
constexpr Duration kStandStillMax = 1s;
constexpr int kSlowDownDivisor = 10;

// `rank` counts from 1.
template <typename Order>
Duration ranked(std::span<Duration> values, size_t rank, Order order) {
  std::ranges::nth_element(values, values.begin() + static_cast<ptrdiff_t>(rank - 1), order);
  return values[rank - 1];
}

}  // namespace

void LogClock::tick(Now now) {
  const Duration step = now.steady - std::exchange(now_, now).steady;
  if (step <= kGapMin) return;
  if (doubt_ == Doubt::kNone) {
    doubt_ = Doubt::kGap;
    gaps_ = 0us;
    before_gap_ = heard_;
    std::erase_if(before_gap_, [](const auto& witness) { return !witness.second.wall_most; });
  }
  gaps_ += step;
  steady_since_ = now.steady;
  heard_.clear();
  nodes_.clear();
}

// A leader in doubt may only repeat the floor, which says nothing of the present.
void LogClock::follow(UnixMs leader_time) {
  if (leader_time > floor_) reckoning_.hear(leader_time, now_.steady);
  raise_floor(leader_time);
}

void LogClock::hear_wall(const Address& replica, UnixMs wall) {
  Witness& witness = heard_[replica];
  if (now_.steady - std::exchange(witness.heard, now_.steady) > kWordLife) witness.wall_most.reset();
  if (now_.steady - witness.reckoned_at > kWordLife) {
    witness.reckoned.reset();
    witness.wall_slow_by = 0us;
  }
  witness.wall = offset_of(wall);
}

void LogClock::note_answer(const Address& replica, Instant asked) {
  const auto found = heard_.find(replica);
  if (found == heard_.end() || asked < steady_since_) return;
  found->second.wall_most = found->second.wall + (now_.steady - asked);
}

void LogClock::hear_voter(const Address& replica, UnixMs reckoned) {
  const auto found = heard_.find(replica);
  if (found == heard_.end() || reckoned == 0) return;
  found->second.reckoned = offset_of(reckoned);
  found->second.reckoned_at = now_.steady;
  found->second.wall_slow_by = std::max(offset_of(reckoned) - found->second.wall, 0us);
}

void LogClock::hear_node(const Address& node, UnixMs reckoned) {
  if (reckoned == 0) return;
  nodes_[node] = {offset_of(reckoned), now_.steady};
  nodes_median_.reset();
  node_heard_ = now_.steady;
}

std::optional<LogClock::Offset> LogClock::nodes_reckoning() {
  if (now_.steady - node_heard_ > kWordLife) nodes_.clear();
  if (nodes_.empty()) return std::nullopt;
  if (!nodes_median_) {
    std::erase_if(nodes_, [&](const auto& node) { return now_.steady - node.second.second > kWordLife; });
    Offsets all;
    for (const auto& [address, word] : nodes_) all.push_back(word.first);
    nodes_median_ = ranked(all, (all.size() + 1) / 2, std::greater{});
  }
  return nodes_median_;
}

LogClock::Witnesses LogClock::witnesses(const Address& self, const std::vector<Address>& replicas) const {
  Witness own{.wall = offset_of(now_.wall), .wall_most = offset_of(now_.wall)};
  if (reckoned() != 0) own.reckoned = offset_of(reckoned());
  Witnesses all{{&self, own}};
  for (const Address& replica : replicas) {
    const auto found = heard_.find(replica);
    if (found != heard_.end() && now_.steady - found->second.heard <= kWordLife)
      all.emplace_back(&replica, found->second);
  }
  return all;
}

// The latest time that a majority has reached, each by one clock or the other: for certain, or else at most.
LogClock::Offset LogClock::vouched_for(const Witnesses& witnesses, size_t majority, bool at_most) {
  Offsets claims;
  for (const auto& [address, witness] : witnesses)
    claims.push_back(at_most ? witness.latest_at_most() : witness.latest());
  if (const auto nodes = nodes_reckoning(); nodes && majority > 1) claims.push_back(*nodes);
  return claims.size() < majority ? offset_of(floor_) : ranked(claims, majority, std::greater{});
}

void LogClock::begin_leading() {
  doubt_ = Doubt::kElected;
  read_at_ = now_.steady;
  for (auto& [address, witness] : heard_) witness.wall_most.reset();
}

void LogClock::settle_doubt(const Address& self, const std::vector<Address>& replicas) {
  if (!in_doubt()) return;
  const Witnesses all = witnesses(self, replicas);
  const size_t answered = std::ranges::count_if(all, [](const auto& one) { return one.second.wall_most.has_value(); });
  const size_t majority = majority_of(replicas.size());
  if (answered < majority) return;
  const bool all_answered = answered == replicas.size();
  if (!(doubt_ == Doubt::kGap ? settle_gap(all, majority, all_answered) : settle_election(all, majority, all_answered)))
    return;
  doubt_ = Doubt::kNone;
  read_at_ = now_.steady;
  reckoning_ = {};
}

// Only this replica's own clocks are read without a delay, so it takes the later of them that the others allow. If
// both are wrong, it takes each answer to have been as long on its way as its question.
bool LogClock::settle_election(const Witnesses& witnesses, size_t majority, bool all_answered) {
  const Offset most = vouched_for(witnesses, majority, true);
  const Offset allowed = most + kAgreeWithin;
  const Offset certain = vouched_for(witnesses, majority, false);
  const Witness& own = witnesses.front().second;
  time_ = own.latest() <= allowed ? own.latest() : own.earliest();
  if (time_ > allowed || time_ < certain - kAgreeWithin) time_ = std::midpoint(certain.count(), most.count()) * 1us;
  time_ = std::max({time_, certain, offset_of(floor_)});
  // If a machine says that it is later, the next to answer may agree with it.
  const bool disputed =
      std::ranges::any_of(witnesses, [&](const auto& one) { return one.second.earliest() > time_ + kDisputeFrom; });
  return !disputed || all_answered || now_.steady - read_at_ > kDisputePatience;
}

// Of the gap, as much counts as has passed for a majority. A change of delay moves only one end of what is known of a
// clock, and a jump here moves both.
bool LogClock::settle_gap(const Witnesses& witnesses, size_t majority, bool all_answered) {
  Offsets jumps{0us};
  for (const auto& [address, witness] : std::span(witnesses).subspan(1)) {
    if (!witness.wall_most) continue;
    Duration jump = time_ - *witness.wall_most;
    Duration error_max = kAgreeWithin + witness.trip();
    if (const auto found = before_gap_.find(*address); found != before_gap_.end()) {
      const Witness& before = found->second;
      const Offset most_before = before.wall + before.trip();
      const Duration moved = std::min(before.wall - witness.wall, most_before - *witness.wall_most);
      const bool was_slow = most_before + kAgreeWithin < time_;  // else its reading itself is a limit
      jump = was_slow ? moved : std::max(jump, moved);
      error_max += before.trip();
    }
    const bool went_back = jump > gaps_ + error_max;  // then the fault is that clock's
    jumps.push_back(jump > kAgreeWithin && !went_back ? std::min(jump, gaps_) : 0us);
  }
  // The wrong clock may be that of the first to answer.
  const Duration jump = ranked(jumps, majority, std::less{});
  if (jump > 0us && !all_answered && now_.steady - steady_since_ <= kDisputePatience) return false;
  time_ -= jump;
  return true;
}

UnixMs LogClock::read(const Address& self, const std::vector<Address>& replicas) {
  const Witnesses all = witnesses(self, replicas);
  const size_t majority = majority_of(replicas.size());
  Offset least = vouched_for(all, majority, false);
  if (in_doubt()) return floor_ = std::max(floor_, time_at(least));
  Offsets mosts;
  for (const auto& [address, witness] : all) {
    if (witness.wall_most) mosts.push_back(witness.wall + witness.trip());
  }
  const Duration elapsed = now_.steady - std::exchange(read_at_, now_.steady);
  if (mosts.size() >= majority) {
    const Offset most = ranked(mosts, majority, std::less{});
    least = std::min(least, most);
    const Duration lead = time_ - (most + kAgreeWithin);
    if (lead > 0us) time_ -= lead <= kStandStillMax ? lead : elapsed / kSlowDownDivisor;
  }
  time_ = std::max({time_, least, offset_of(floor_)});
  floor_ = time_at(time_);
  reckoning_.hear(floor_, now_.steady);
  return floor_;
}

}  // namespace lockstep::raft
