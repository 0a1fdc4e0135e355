#include "log/raft/log_clock.h"

#include <algorithm>
#include <limits>

namespace lockstep::raft {
namespace {

constexpr UnixMs kNever = std::numeric_limits<UnixMs>::max();
constexpr Duration kWordLife = 2s;
constexpr Duration kWallLife = 200ms;  // for holding time back, which a replica that has just died must not do
// A new leader may have no right clock, and the replica that will outvote it may be a little late.
constexpr Duration kElectionDisputedFor = 300ms;
// When a majority has answered and disagrees, this is time for the nodes' reckonings to arrive.
constexpr Duration kDisputePatience = 750ms;
// Log time that is ahead waits for the wall clocks. If that would make keys too late, it runs a tenth slow instead.
constexpr Duration kStandStillMax = 1s;
constexpr Duration kSlowDownPeriod = 10ms;  // of which a millisecond is left out
constexpr int kDriftDivisor = 16;           // this machine's clock may run so much fast

// `rank` counts from 1.
template <typename Times, typename Order>
std::optional<UnixMs> ranked(Times times, size_t rank, Order order) {
  if (times.size() < rank) return std::nullopt;
  std::ranges::nth_element(times, times.begin() + static_cast<ptrdiff_t>(rank - 1), order);
  return times[rank - 1];
}

}  // namespace

// After a gap, this machine's clock may have jumped, and must not carry the nodes' reckonings along.
void LogClock::tick(Now now) {
  if (now.steady - std::exchange(now_, now).steady > kGapMin) nodes_.clear();
}

// A leader that hears no majority only repeats the floor, which says nothing of the present.
void LogClock::follow(UnixMs leader_time) {
  if (leader_time > floor_) reckoning_.hear(leader_time, now_);
  raise_floor(leader_time);
}

void LogClock::hear_wall(const Address& replica, UnixMs wall) {
  Witness& witness = heard_[replica];
  if (now_.steady - witness.wall.heard > kWordLife) witness = {};
  witness.wall = {wall, now_.steady};
}

void LogClock::note_answer(const Address& replica, Instant asked) {
  Witness& witness = heard_[replica];
  witness.asked = asked;
  witness.trip = now_.steady - asked;
}

void LogClock::hear_voter(const Address& replica, UnixMs reckoned) {
  heard_[replica].reckoned = {reckoned, now_.steady};
}

UnixMs LogClock::slow_steady() const {
  const Duration steady = now_.steady.time_since_epoch();
  return (steady - steady / kDriftDivisor) / 1ms;
}

void LogClock::hear_node(Position incarnation, UnixMs reckoned) {
  if (reckoned == 0) return;
  nodes_[incarnation] = {reckoned - slow_steady(), now_.steady};
  nodes_median_.reset();
  node_heard_ = now_.steady;
}

// What a majority of the nodes has reached. They report seldom, so their times are carried forward, a little slowly.
std::optional<UnixMs> LogClock::nodes_reckoning() {
  if (now_.steady - node_heard_ > kWordLife) nodes_.clear();
  if (nodes_.empty()) return std::nullopt;
  if (!nodes_median_) {
    std::erase_if(nodes_, [&](const auto& node) { return now_.steady - node.second.heard > kWordLife; });
    Times all;
    for (const auto& [incarnation, reading] : nodes_) all.push_back(reading.time);
    nodes_median_ = ranked(std::move(all), majority_of(nodes_.size()), std::greater{});
  }
  return nodes_median_.value_or(0) + slow_steady();
}

const LogClock::Witness* LogClock::witness(const Address& replica) const {
  const auto found = heard_.find(replica);
  return found != heard_.end() && now_.steady - found->second.wall.heard <= kWordLife ? &found->second : nullptr;
}

UnixMs LogClock::reached(const Witness& witness) const {
  return std::max(witness.wall.time, now_.steady - witness.reckoned.heard <= kWordLife ? witness.reckoned.time : 0);
}

LogClock::Poll LogClock::poll(const std::vector<Address>& replicas) const {
  const UnixMs own = std::max(now_.wall, reckoned());
  Poll poll{{own}, {own}, {now_.wall}};
  for (const Address& replica : replicas) {
    const Witness* other = witness(replica);
    if (other == nullptr) continue;
    const UnixMs time = reached(*other);
    poll.reached.push_back(time);
    if (!other->asked) continue;
    const Duration age = now_.steady - other->wall.heard;
    // A reckoning that no wall clock supports stays so far behind the leader's words.
    const Duration shortfall = time > other->wall.time ? kTimeLeadMax : 0us;
    poll.at_most.push_back(time + (age + other->trip + shortfall + kClocksAgreeWithin) / 1ms);
    if (age <= kWallLife) poll.walls_most.push_back(other->wall.time + (age + other->trip) / 1ms);
  }
  return poll;
}

void LogClock::begin_leading() {
  leading_since_ = advanced_until_ = now_.steady;
  ahead_ = 0us;
  for (auto& [address, witness] : heard_) witness.asked.reset();
}

void LogClock::advance(const std::vector<Address>& replicas) {
  const size_t majority = majority_of(replicas.size());
  Poll clocks = poll(replicas);
  const UnixMs own = clocks.reached.front();
  const bool all_answered = clocks.at_most.size() >= replicas.size();
  const bool answered = clocks.at_most.size() >= majority;
  disputed_ =
      !all_answered && now_.steady - leading_since_ < kElectionDisputedFor ? std::ranges::max(clocks.reached) : 0;

  const std::optional<UnixMs> by_replicas = ranked(clocks.reached, majority, std::greater{});
  if (const auto nodes = nodes_reckoning(); nodes && majority > 1) {
    clocks.reached.push_back(*nodes);
    clocks.at_most.push_back(*nodes);
  }
  const UnixMs certain = ranked(clocks.reached, majority, std::greater{}).value_or(0);
  const UnixMs most = answered ? ranked(clocks.at_most, majority, std::greater{}).value_or(kNever) : kNever;
  presumed_ = std::max(certain, std::min(own, most));
  UnixMs time = certain;
  if (answered) time = std::max(time, std::min(presumed_, by_replicas.value_or(0) + kTimeLeadMax / 1ms));

  // Reckonings outlast a majority's wall clocks being put right, so those have the last word.
  if (const auto walls = ranked(clocks.walls_most, majority, std::less{})) {
    const UnixMs limit = *walls + kClocksAgreeWithin / 1ms;
    ahead_ = std::chrono::milliseconds(floor_ - limit);
    time = std::min(time, limit);
    presumed_ = std::min(presumed_, limit);
  } else if (ahead_ > 0us) {
    time = presumed_ = floor_;
  }
  const int64_t periods = (now_.steady - advanced_until_) / kSlowDownPeriod;
  advanced_until_ += periods * kSlowDownPeriod;
  if (ahead_ > kStandStillMax) time = floor_ + std::min(periods * (kSlowDownPeriod - 1ms), kGapMin) / 1ms;

  reckoning_.raise(std::min(certain, time), now_.steady);
  follow(time);
  presumed_ = std::max(presumed_, floor_);
}

bool LogClock::may_stamp(const Arrival& arrival, UnixMs sent, const std::vector<Address>& replicas) const {
  const UnixMs covered = floor_ + kTimeLagMax / 1ms;
  if (std::max(arrival.time, sent) <= covered) return true;
  size_t answered = 1;
  size_t agreed = arrival.time <= covered ? 1 : 0;
  for (const Address& replica : replicas) {
    const Witness* other = witness(replica);
    if (other == nullptr || !other->asked || *other->asked < arrival.at) continue;
    ++answered;
    agreed += reached(*other) <= covered ? 1 : 0;
  }
  const size_t majority = majority_of(replicas.size());
  return agreed >= majority || (answered >= majority && now_.steady - arrival.at > kDisputePatience);
}

}  // namespace lockstep::raft
