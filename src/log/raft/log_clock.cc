#include "log/raft/log_clock.h"

#include <algorithm>
#include <limits>

namespace lockstep::raft {
namespace {

constexpr UnixMs kNever = std::numeric_limits<UnixMs>::max();
constexpr Duration kWordLife = 2s;
// For moving time or holding it back. An older word may be of a clock that was put right since, or of a dead replica.
constexpr Duration kFreshFor = 200ms;
constexpr Duration kLeapMin = 250ms;  // a smaller step expires no key too early
constexpr Duration kCastingVotePatience = 500ms;
constexpr Duration kDisputePatience = 750ms;  // for a jump to be recognised, or another replica to answer
// Log time that is ahead waits for the wall clocks. If that would make keys too late, it runs a tenth slow instead.
constexpr Duration kStandStillMax = 1s;
constexpr Duration kSlowDownPeriod = 10ms;  // of which a millisecond is left out
constexpr Duration kSlowStepMax = 100ms;

// `rank` counts from 1.
template <typename Times, typename Order>
std::optional<UnixMs> ranked(Times times, size_t rank, Order order) {
  if (times.size() < rank) return std::nullopt;
  std::ranges::nth_element(times, times.begin() + static_cast<ptrdiff_t>(rank - 1), order);
  return times[rank - 1];
}

}  // namespace

// A leader that hears no majority only repeats the floor, which says nothing of the present.
void LogClock::follow(UnixMs leader_time) {
  if (leader_time > floor_) reckoning_.hear(leader_time, now_);
  raise_floor(leader_time);
}

UnixMs LogClock::no_later_than() const {
  const UnixMs most = reckoning_.most(now_.steady);
  return most == 0 ? now_.wall : std::min(now_.wall, most);
}

// A reckoning comes in a message of its own, and holds for those that were sent with it.
void LogClock::hear_wall(const Address& replica, UnixMs wall, UnixMs no_later_than) {
  Witness& witness = heard_[replica];
  if (now_.steady - witness.heard > kWordLife) witness = {};
  if (std::exchange(witness.wall, wall) != wall) witness.reckoned = witness.floor = 0;
  witness.no_later_than = no_later_than == 0 ? wall : no_later_than;
  witness.heard = now_.steady;
}

void LogClock::note_answer(const Address& replica, Instant asked) {
  Witness& witness = heard_[replica];
  has_been_answered_ = true;
  witness.asked = asked;
  witness.answered = witness.no_later_than;
  witness.trip = now_.steady - asked;
  unweighed_ = std::min(unweighed_.value_or(asked), asked);
}

void LogClock::hear_voter(const Address& replica, UnixMs reckoned, UnixMs floor) {
  Witness& witness = heard_[replica];
  witness.reckoned = reckoned;
  witness.floor = floor;
}

const LogClock::Witness* LogClock::witness(const Address& replica) const {
  const auto found = heard_.find(replica);
  return found != heard_.end() && now_.steady - found->second.heard <= kWordLife ? &found->second : nullptr;
}

LogClock::Poll LogClock::poll(const std::vector<Address>& replicas, std::optional<Instant> asked) const {
  const UnixMs own = std::max(now_.wall, reckoned());
  Poll poll{{own}, {own}, {now_.wall}};
  for (const Address& replica : replicas) {
    const Witness* other = witness(replica);
    if (other == nullptr || other->asked < asked) continue;
    const Duration age = now_.steady - other->heard;
    const UnixMs time = other->reached();
    if (age > kFreshFor && time > floor_) continue;
    poll.reached.push_back(time);
    if (!other->asked) continue;
    // A reckoning that no wall clock supports stays so far behind the leader's words.
    const Duration shortfall = time > other->wall ? kTimeLeadMax : 0us;
    poll.at_most.push_back(time + (age + other->trip + shortfall + kClocksAgreeWithin) / 1ms);
    if (age > kFreshFor) continue;
    poll.walls_most.push_back(other->wall + (age + other->trip) / 1ms);
  }
  return poll;
}

// Readings are of different moments, so two clocks that were wrong in turn can look like a majority. A leap therefore
// counts only once it is seen again, in the answers to a later question. For a new leader, see `begin_campaign`.
LogClock::Poll LogClock::poll_to_advance(const std::vector<Address>& replicas) {
  Poll clocks = poll(replicas, std::nullopt);
  const std::optional<UnixMs> reached = ranked(clocks.reached, majority_of(replicas.size()), std::greater{});
  if (!has_been_answered_ || reached <= floor_ + (kLeapMin / 1ms)) {
    leap_seen_.reset();
    return clocks;
  }
  if (!leap_seen_) leap_seen_ = now_.steady;
  return poll(replicas, leap_seen_);
}

// A leader's first entry should have the present time, however long there was none. The pre-vote is the first sight of
// that leap, and the votes are the second.
void LogClock::begin_campaign(const std::vector<Address>& replicas) {
  Times reached{std::max(now_.wall, reckoned())};
  for (const Address& replica : replicas) {
    if (const Witness* other = witness(replica)) reached.push_back(other->reached());
  }
  const UnixMs seen = ranked(std::move(reached), majority_of(replicas.size()), std::greater{}).value_or(0);
  first_time_max_ = replicas.size() == 1 ? kNever : std::max(seen, floor_) + (kLeapMin / 1ms);
  std::erase_if(heard_, [&](const auto& word) { return word.second.reached() > floor_ + (kLeapMin / 1ms); });
}

void LogClock::begin_leading(const std::vector<Address>& replicas) {
  advanced_until_ = now_.steady;
  ahead_ = 0us;
  has_been_answered_ = false;
  unweighed_.reset();
  disputed_since_.reset();
  for (auto& [address, witness] : heard_) witness.asked.reset();
  pass_over_stopped_clock(replicas);
}

// A machine that comes back with its clock behind its own log is plainly the wrong one. Where it is needed for a
// majority, the others set the time. An older word may be that of a replica which has died, and makes no majority.
// Only wall clocks count: a reckoning may come from a leader that was repeating its last time.
void LogClock::pass_over_stopped_clock(const std::vector<Address>& replicas) {
  Times sound;
  size_t behind = 0;
  size_t fresh = 0;  // of the sound
  const auto count = [&](UnixMs wall, UnixMs floor, Instant heard) {
    if (wall < floor - (kDisagreementMax / 1ms)) return void(++behind);
    sound.push_back(wall);
    fresh += now_.steady - heard <= kFreshFor ? 1 : 0;
  };
  count(now_.wall, floor_, now_.steady);
  for (const Address& replica : replicas) {
    if (const Witness* other = witness(replica)) count(other->wall, other->floor, other->heard);
  }
  const size_t others = majority_of(replicas.size()) - 1;
  if (behind != 1 || others == 0 || fresh > others) return;
  const std::optional<UnixMs> time = ranked(std::move(sound), others, std::greater{});
  if (!time) return;
  reckoning_.raise(*time, now_.steady);
  raise_floor(*time);
}

void LogClock::advance(const std::vector<Address>& replicas) {
  const size_t majority = majority_of(replicas.size());
  const Poll clocks = poll_to_advance(replicas);
  const UnixMs certain = ranked(clocks.reached, majority, std::greater{}).value_or(0);
  const std::optional<UnixMs> most = ranked(clocks.at_most, majority, std::greater{});
  presumed_ = std::max(certain, std::min(clocks.reached.front(), most.value_or(kNever)));
  UnixMs time = most ? std::min(presumed_, certain + (kTimeLeadMax / 1ms)) : certain;
  if (!has_been_answered_) time = std::min(time, first_time_max_);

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
  if (ahead_ > kStandStillMax) time = floor_ + std::min(periods * (kSlowDownPeriod - 1ms), kSlowStepMax) / 1ms;

  reckoning_.raise(std::min(certain, time), now_.steady);
  follow(time);
  presumed_ = std::max(presumed_, floor_);
  weigh_answers(replicas);
}

void LogClock::weigh_answers(const std::vector<Address>& replicas) {
  if (replicas.size() == 1) disputed_since_.reset();  // those who disagreed have been removed, and answer no more
  const std::optional<Instant> asked = std::exchange(unweighed_, std::nullopt);
  const std::optional<UnixMs> latest = asked ? latest_at(*asked, replicas) : std::nullopt;
  if (!latest) return;
  reckoning_.bound(*asked, std::max(*latest, floor_), floor_, now_.steady);
  if (*latest - presumed_ <= kDisagreementMax / 1ms) return disputed_since_.reset();
  if (!disputed_since_) disputed_since_ = now_.steady;
}

std::optional<UnixMs> LogClock::latest_at(Instant asked, const std::vector<Address>& replicas) const {
  Times claims{no_later_than() - ((now_.steady - asked) / 1ms)};
  for (const Address& replica : replicas) {
    const Witness* other = witness(replica);
    if (other != nullptr && other->asked >= asked) claims.push_back(other->answered);
  }
  return ranked(std::move(claims), majority_of(replicas.size()), std::less{});
}

bool LogClock::awaits_casting_vote(Instant asked, UnixMs latest, const std::vector<Address>& replicas) const {
  if (latest - presumed_ <= kTimeLagMax / 1ms || now_.steady - asked > kCastingVotePatience) return false;
  return std::ranges::any_of(replicas, [&](const Address& replica) {
    const Witness* other = witness(replica);
    return other != nullptr && now_.steady - other->heard <= kFreshFor && other->asked < asked;
  });
}

bool LogClock::disputed() const { return disputed_since_ && now_.steady - *disputed_since_ > kDisputePatience; }

bool LogClock::narrow(Arrival& arrival, const std::vector<Address>& replicas) const {
  const std::optional<UnixMs> latest = latest_at(arrival.at, replicas);
  if (latest) arrival.latest = std::min(arrival.latest, *latest);
  return latest.has_value();
}

void LogClock::narrow(Arrival& arrival, const Address& replica, UnixMs reading,
                      const std::vector<Address>& replicas) const {
  if (majority_of(replicas.size()) != 2 || std::ranges::count(replicas, replica) == 0) return;
  arrival.latest = std::min(arrival.latest, std::max(no_later_than(), reading));
}

}  // namespace lockstep::raft
