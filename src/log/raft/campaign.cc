#include "log/raft/campaign.h"

#include <algorithm>
#include <set>

#include "log/raft/succession.h"

namespace lockstep::raft {
namespace {

constexpr Duration kOpinionLife = 400ms;
constexpr Duration kAskAgainSoonest = 10ms;
constexpr Duration kAskAgainLatest = 100ms;
constexpr Duration kDeferToBetterFor = 200ms;  // a better-placed replica gets this long to stand first
// Far replicas hear of each other too late for that, and would split the vote every time. This outlasts a round trip.
constexpr Duration kDeferAfterLossFor = 700ms;
// A recovery without some replica waits this long, since that replica may be trusted and only slow to answer. So does
// one without the nodes, since a later set of replicas may be about to call.
constexpr Duration kWitnessesAfter = 700ms;
// Replicas that lack the latest change of the list may not see themselves as a majority, and so hold no election.
// Nor do those that cannot hear each other.
constexpr Duration kStalemateAfter = 2s;
constexpr Duration kCloseVotersAfter = 300ms;

// The members that have not testified. A witness whose entry this log lacks does not count.
std::vector<Address> missing_witnesses(const State& state, const Witnesses& witnesses) {
  Position shown = 0;
  std::set<NodeStart> heard;
  for (const auto& [node, witness] : witnesses) {
    if (!state.log.holds(witness.seen)) continue;
    shown = std::max(shown, witness.seen.position);
    heard.insert(node);
  }
  std::set<Address> missing;
  for (const NodeStart& node : state.log.witnesses_needed(shown)) {
    if (!heard.contains(node)) missing.insert(node.address);
  }
  return {missing.begin(), missing.end()};
}

bool witnessed(const State& state, const Witnesses& witnesses) {
  const auto vouches = [&](const auto& node) {
    return node.second.seen.position > 0 && state.log.holds(node.second.seen);
  };
  return std::ranges::any_of(witnesses, vouches) && missing_witnesses(state, witnesses).empty();
}

// `init` formed this replica, and no leader has been heard of. Any other empty log may have been emptied.
bool is_founder(const State& state) { return state.log.last().term == Term{} && !state.hard_state.lost; }

// With every replica's vote no witness is needed, unless so many are known to have lost entries that all copies of one
// may be gone. Only an operator can declare that there are no more.
bool unanimous(const State& state, size_t voters, size_t damaged) {
  const Membership& membership = state.log.latest();
  const bool declared = is_founder(state) || (!membership.rebuilds.empty() && membership.seats.empty());
  return voters == state.replicas().size() && (damaged < state.majority() || declared);
}

// An operator has said that no voter's disk has gone back in time. A majority then has every committed entry, as in
// Raft, unless some of it are known to have lost entries.
bool disks_are_vouched_for(const State& state, size_t voters, size_t damaged) {
  return state.now.steady < state.disks_vouched_until && voters - damaged >= state.majority();
}

// A replica that its disk says is alone needs no vote, so nothing would stop a disk from before the cluster grew. Only
// its command line can tell, and so it first hears from all that are listed there.
bool doubts_being_alone(const State& state) { return state.replicas().size() == 1 && state.listed.size() > 1; }

const std::vector<Address>& consulted(const State& state) {
  return doubts_being_alone(state) ? state.listed : state.replicas();
}

}  // namespace

void PreVoter::on_opinion(const Address& from, const Opinion& opinion) {
  Heard& heard = opinions_.try_emplace(from, Heard{.first_after = state_.now.steady - began_}).first->second;
  heard.opinion = opinion;
  heard.at = state_.now.steady;
}

const Opinion* PreVoter::opinion_of(const Address& replica) const {
  const auto found = opinions_.find(replica);
  const bool fresh = found != opinions_.end() && state_.now.steady - found->second.at < kOpinionLife;
  return fresh ? &found->second.opinion : nullptr;
}

void PreVoter::flush() {
  const Instant now = state_.now.steady;
  if (now < ask_at_) return;
  const Duration wait = std::clamp((now - began_) / 2, kAskAgainSoonest, kAskAgainLatest);
  ask_at_ = now + wait + state_.jitter(wait / 2);
  for (const Address& replica : consulted(state_)) {
    if (replica != state_.self) state_.send(replica, PreVote{});
  }
}

// A whole former set on its old disks shows no sign of it, so each disk must be known to be intact, and no other
// machine to have had its address since. But before the first member there may be no node to wait for.
bool PreVoter::may_be_former_set() const {
  const auto intact = [&](const Address& replica) {
    const Opinion* opinion = opinion_of(replica);
    const std::optional<Stamp> vouched = opinion != nullptr ? opinion->vouched : state_.vouched;
    return vouched >= state_.log.replica_admitted_at();
  };
  if (!state_.log.latest().seats.empty()) return !std::ranges::all_of(state_.replicas(), intact);
  size_t damaged = 0;
  for (const Address& replica : state_.replicas()) {
    const Opinion* opinion = opinion_of(replica);
    const std::optional<Stamp> lost = opinion != nullptr ? opinion->lost : admitted_loss(state_);
    if (lost == kPerhapsOld) return true;
    damaged += lost > state_.log.last() ? 1 : 0;
  }
  return damaged >= state_.majority();
}

bool PreVoter::is_outvoted() const {
  const Log& log = state_.log;
  const std::vector<Stamp>& own = log.latest().rebuilds;
  const Stamp base = log.base().stamp;
  const size_t others = std::ranges::count_if(state_.replicas(), [&](const Address& replica) {
    const Opinion* opinion = opinion_of(replica);
    if (opinion == nullptr || opinion->rebuilds.empty() || opinion->last >= log.last()) return false;
    const Stamp order = opinion->rebuilds.back();
    if (std::ranges::binary_search(own, order)) return false;
    if (order.position >= base.position) return !log.holds(order);
    // Below the base it may only have been forgotten, unless a trimmed entry shows another history.
    const auto is_unknown_there = [&](Stamp trimmed) {
      return trimmed.position <= base.position && !std::ranges::binary_search(opinion->rebuilds, trimmed);
    };
    return order.term > base.term || std::ranges::any_of(own, is_unknown_there);
  });
  return others >= state_.majority();
}

std::optional<PreVoter::Plan> PreVoter::plan() {
  const Instant could_since = std::exchange(could_stand_since_, std::nullopt).value_or(state_.now.steady);
  if (!state_.log.latest().has_replica(state_.self)) return std::nullopt;
  const Stamp last = state_.log.last();
  const auto agrees = [&](const Address& replica) {
    const Opinion* opinion = opinion_of(replica);
    return replica == state_.self || (opinion != nullptr && !opinion->led && opinion->last <= last);
  };
  if (doubts_being_alone(state_) && !std::ranges::all_of(state_.listed, agrees)) return std::nullopt;
  size_t willing = 1;
  size_t trusted = state_.trusted ? 1 : 0;
  size_t trusted_willing = trusted;
  size_t damaged = state_.hard_state.lost > last ? 1 : 0;
  bool outranked = false;
  bool outranked_by_trusted = false;
  bool leader_heard = false;
  Duration round_trip{};
  for (const Address& replica : state_.replicas()) {
    const Opinion* opinion = opinion_of(replica);
    if (opinion == nullptr) continue;
    trusted += opinion->trusted ? 1 : 0;
    leader_heard |= opinion->led;
    if (opinion->led) continue;
    const bool better = opinion->last > last || (opinion->last == last && replica < state_.self);
    outranked |= better;
    outranked_by_trusted |= better && opinion->trusted;
    if (opinion->last > last) continue;
    ++willing;
    trusted_willing += opinion->trusted ? 1 : 0;
    if (opinion->trusted) round_trip = std::max(round_trip, opinions_.at(replica).first_after);
    damaged += opinion->lost > last ? 1 : 0;
  }
  const Duration waited = state_.now.steady - began_;
  const Term term = state_.term();
  if (state_.trusted && trusted_willing >= state_.majority()) {
    could_stand_since_ = could_since;
    const bool defers = has_lost_ ? state_.now.steady - could_since < kDeferAfterLossFor : waited < kDeferToBetterFor;
    if (outranked_by_trusted && defers) return std::nullopt;
    return Plan{.term = {term.epoch, term.round + 1},
                .voters = trusted_willing,
                .round_trip = std::min(round_trip, kQuorumLostAfter)};
  }
  const bool election_likely = trusted >= state_.majority() && waited < (outranked ? 2 : 1) * kStalemateAfter;
  if (leader_heard || election_likely || willing < state_.majority()) return std::nullopt;
  if (a_node_is_ahead(state_) || state_.now.steady < state_.recover_from) return std::nullopt;
  if (unanimous(state_, willing, damaged)) {
    const bool certain = is_founder(state_) || !nodes_to_hear(state_);
    if (!certain && (may_be_former_set() || waited < kWitnessesAfter)) return std::nullopt;
  } else if (waited < kWitnessesAfter ||
             !(witnessed(state_, state_.in_touch) || disks_are_vouched_for(state_, willing, damaged))) {
    return std::nullopt;
  }
  // The node that was awaited calls all replicas at once, and they would split the vote.
  // One with a backlog on its disk would be long in committing anything.
  could_stand_since_ = could_since;
  if ((outranked || state_.synced < last.position) && state_.now.steady - could_since < kWitnessesAfter)
    return std::nullopt;
  uint32_t epoch = term.epoch;
  for (const auto& [node, witness] : state_.in_touch) epoch = std::max(epoch, witness.epoch);
  if (disks_are_vouched_for(state_, willing, damaged))
    return Plan{{epoch_after_order(epoch, state_.now.wall), 0}, willing, true};
  return Plan{{epoch + 1, 0}, willing};
}

PreVoter::Awaited PreVoter::awaited() const {
  Awaited awaited;
  if (!doubts_being_alone(state_)) awaited.nodes = missing_witnesses(state_, state_.in_touch);
  for (const Address& replica : consulted(state_)) {
    const Opinion* opinion = opinion_of(replica);
    if (opinion == nullptr && replica != state_.self) {
      awaited.replicas.push_back(replica);
      continue;
    }
    ++awaited.answering;
    awaited.damaged += (opinion != nullptr ? opinion->lost : state_.hard_state.lost) > state_.log.last() ? 1 : 0;
  }
  if (awaited.replicas.empty()) awaited.nodes = nodes_to_hear(state_).value_or(std::vector<Address>());
  return awaited;
}

Candidate::Candidate(State& state, PreVoter::Plan plan, Duration patience)
    : state_(state),
      voters_expected_(plan.voters),
      ordered_(plan.ordered),
      patience_(patience),
      began_(state.now.steady),
      close_at_(state.now.steady + kCloseVotersAfter),
      give_up_at_(state.now.steady + patience),
      ask_at_(state.now.steady) {
  state_.enter(plan.term);
  state_.clock.begin_campaign(state_.replicas());
  state_.hard_state.vote = state_.incarnation;
  state_.save_hard_state();
  voters_[state_.self] = {state_.incarnation, state_.hard_state.lost > state_.log.last(), true};
}

void Candidate::on_vote(const Address& from, Incarnation incarnation, const Vote& vote) {
  if (!state_.log.latest().has_replica(from)) return;
  syncing_.erase(from);
  state_.clock.raise_floor(vote.time_floor);
  state_.clock.hear_voter(from, vote.time_reckoned, vote.time_floor);
  if (phase_ == Phase::kVotes) {
    if (!vote.confirming) voters_.try_emplace(from, Voter{incarnation, vote.damaged});
  } else if (const auto voter = voters_.find(from); voter != voters_.end()) {
    voter->second.confirmed |=
        phase_ == Phase::kConfirmations && vote.confirming && voter->second.incarnation == incarnation;
  }
}

void Candidate::on_vote_syncing(const Address& from) {
  if (phase_ != Phase::kVotes) return;
  syncing_.insert(from);
  give_up_at_ = state_.now.steady + patience_;
}

std::vector<Address> Candidate::laggards() const {
  if (phase_ != Phase::kVotes || recovering() || state_.now.steady - began_ < kBackloggedAfter) return {};
  if (!state_.hard_state_synced()) return {state_.self};
  return {syncing_.begin(), syncing_.end()};
}

void Candidate::on_testimony(const NodeStart& node, Stamp seen) {
  if (phase_ == Phase::kWitnesses) new_testimony_ |= testimony_.try_emplace(node, Witness{.seen = seen}).second;
}

void Candidate::enter(Phase phase) {
  phase_ = phase;
  ask_at_ = state_.now.steady;
}

void Candidate::flush() {
  const Instant now = state_.now.steady;
  if (!state_.hard_state_synced() && voters_.size() >= state_.majority()) give_up_at_ = now + patience_;
  // A late voter is left out only if the nodes can make up for it.
  if (phase_ == Phase::kVotes && recovering() && state_.hard_state_synced() && voters_.size() >= state_.majority() &&
      (voters_.size() >= voters_expected_ || (now >= close_at_ && witnessed(state_, state_.in_touch)))) {
    const size_t damaged = std::ranges::count_if(voters_, [](const auto& voter) { return voter.second.damaged; });
    const bool suffice = unanimous(state_, voters_.size(), damaged) ||
                         (ordered_ && disks_are_vouched_for(state_, voters_.size(), damaged));
    enter(suffice ? Phase::kConfirmations : Phase::kWitnesses);
  }
  if (std::exchange(new_testimony_, false) && witnessed(state_, testimony_)) enter(Phase::kConfirmations);
  if (now < ask_at_) return;
  ask_at_ = now + kAskAgainLatest;
  state_.effects.summon |= phase_ == Phase::kWitnesses;
  // Asking binds this replica to nothing, so its own vote is synced meanwhile.
  // While the witnesses are heard, asking again for votes keeps the voters from starting a campaign of their own.
  for (const Address& replica : state_.replicas()) {
    if (replica != state_.self) state_.send(replica, VoteRequest{state_.log.last(), phase_ == Phase::kConfirmations});
  }
}

bool Candidate::won() const {
  if (!state_.hard_state_synced()) return false;
  if (!recovering()) return voters_.size() >= state_.majority();
  return phase_ == Phase::kConfirmations &&
         std::ranges::all_of(voters_, [](const auto& voter) { return voter.second.confirmed; });
}

std::map<Address, Incarnation> Candidate::recovered_voters() const {
  std::map<Address, Incarnation> incarnations;
  if (!recovering()) return incarnations;
  for (const auto& [address, voter] : voters_) incarnations[address] = voter.incarnation;
  return incarnations;
}

}  // namespace lockstep::raft
