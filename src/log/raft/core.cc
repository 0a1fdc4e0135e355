#include "log/raft/core.h"

#include <algorithm>

#include "common/base/planted.h"
#include "log/raft/succession.h"

namespace lockstep::raft {
namespace {

constexpr size_t kTailBytesMax = 24 * kMiB;  // older entries are read from disk
constexpr Duration kElectionPatience = 150ms;
constexpr Duration kRecoveryPatience = 1s;
constexpr Duration kCandidacyMax = 2s;
constexpr Duration kShunnedFor = 3s;  // enough for a recovery, if the nodes are there
// Followers hear the leader's last word at different moments, so each helps a rival a little before it holds a pre-vote
// itself.
constexpr int kHelpsEarlierDivisor = 5;
constexpr int kJitterDivisor = 10;

}  // namespace

Core::Core(Address self, HardState hard_state, Log log, Now now, uint64_t seed, Planted planted)
    : state_(std::move(self), hard_state, std::move(log), now, seed) {
  state_.acks_unsynced = planted.ack_before_fsync;
  state_.trusted = strikes(planted.vote_from_old_disk);
  if (state_.trusted) state_.admitted = kAnyStamp;
  step_down(0us);
}

// A silence counts only while this replica runs, since what stopped it may have stopped the leader too.
void Core::set_time(Now now) {
  state_.now = now;
  state_.clock.tick(now);
  const Duration stall = std::min(state_.vigil.tick(now.steady), extension_left_);
  if (pre_voter_ || pre_vote_at_ <= heeded_until_) return;
  extension_left_ -= stall;
  heeded_until_ += stall;
  pre_vote_at_ += stall;
}

void Core::step_down(Duration pre_vote_after) {
  leader_.reset();
  candidate_.reset();
  pre_voter_.reset();
  follower_.emplace(state_);
  state_.silences = {};
  heeded_until_ = state_.now.steady;
  pre_vote_at_ = state_.now.steady + pre_vote_after;
  extension_left_ = 0us;
}

// With a trusted majority there is no recovery, however slow one of it is. So for a while they count as dead.
void Core::shun(std::vector<Address> laggards) {
  if (laggards.empty()) return;
  shunned_ = std::move(laggards);
  shunned_until_ = state_.now.steady + kShunnedFor;
  step_down(0us);
}

bool Core::shuns(const Address& from, const Message::Body& body) const {
  const auto parts_them = [&](const Address& laggard) { return laggard == from || laggard == state_.self; };
  return (std::holds_alternative<PreVote>(body) || std::holds_alternative<Opinion>(body)) &&
         state_.now.steady < shunned_until_ && std::ranges::any_of(shunned_, parts_them);
}

void Core::heed(Duration patience) {
  pre_voter_.reset();
  heeded_until_ = state_.now.steady + patience - patience / kHelpsEarlierDivisor;
  pre_vote_at_ = state_.now.steady + patience + state_.jitter(patience / kJitterDivisor);
  extension_left_ = kPatienceMax - patience;
}

Follower* Core::follow(const Address& leader, UnixMs sent) {
  if (leader_) return nullptr;
  if (!follower_) step_down(0us);
  candidacies_ = 0;
  state_.vigil.on_word(leader, sent);
  heed(state_.vigil.patience());
  return follower_ ? &*follower_ : nullptr;
}

// A replica from before a rebuild may have trimmed entries that were given up, and cannot cut its log back that far.
void Core::check_base(Stamp leaders) {
  const Stamp base = state_.log.base().stamp;
  if (leaders.position > base.position || leaders.term <= base.term) return;
  state_.discard_log();
  step_down(kElectionPatience);
}

bool Core::led() const { return !follower_ || state_.now.steady < heeded_until_; }

Opinion Core::opinion() const { return {led(), state_.trusted, state_.log.last(), admitted_loss(state_)}; }

View Core::leader_address() const {
  if (leader_) return state_.self;
  return follower_ && !pre_voter_ ? View(follower_->leader()) : View();
}

std::optional<PreVoter::Awaited> Core::awaited() const {
  return pre_voter_ ? std::optional(pre_voter_->awaited()) : std::nullopt;
}

void Core::on_heard(const Address& from) {
  if (leader_) leader_->on_heard(from);
  if (!follower_ || follower_->leader() != from) return;
  state_.vigil.on_word(from, std::nullopt);
  heed(state_.vigil.patience());
}

void Core::on_requests_lost(const Address& to) {
  if (leader_) leader_->on_disconnected(to);
}

void Core::on_hung_up(const Address& from) {
  if (follower_ && follower_->leader() == from) heeded_until_ = pre_vote_at_ = state_.now.steady;
}

void Core::on_barrier(Instant asked, UnixMs present) {
  state_.clock.hear_barrier(asked, present);
  if (state_.now.steady - asked < kBeatInterval) state_.note_nearness();
}

void Core::on_loaded(const Address& to, Records records) {
  if (leader_) leader_->on_loaded(to, std::move(records));
}

void Core::on_testimony(const NodeStart& node, Incarnation candidate, const Witness& witness) {
  if (candidate_ && candidate == state_.incarnation && witness.epoch == state_.term().epoch) {
    candidate_->on_testimony(node, witness.seen);
  }
}

// A majority has voted in that epoch, and those that remember it may be gone. The node would ignore this log for ever.
void Core::on_promise(uint32_t epoch) {
  if (!leader_ || epoch <= state_.term().epoch) return;
  state_.enter({epoch, 0});
  step_down(0us);
}

void Core::on_pre_vote(const Address& from, Incarnation incarnation) {
  // A leader that asks has stepped down, and a candidate that asks has given up. To go on waiting for that candidate
  // would keep it from standing again until this replica stands too, and they would split the vote.
  if (follower_ && (follower_->leader().empty() ? state_.hard_state.vote == incarnation : follower_->leader() == from))
    heeded_until_ = state_.now.steady;
  if (!led()) pre_vote_at_ = std::min(pre_vote_at_, state_.now.steady);  // this replica may be the better placed
  state_.send(from, opinion(), incarnation);
}

void Core::on_vote_request(const Address& from, Incarnation incarnation, const VoteRequest& request) {
  HardState& hard_state = state_.hard_state;
  if (!follower_ || request.last < state_.log.last() || (hard_state.term.round > 0 && !state_.trusted)) return;
  if (hard_state.vote == 0 && !request.confirming) {
    hard_state.vote = incarnation;
    // Only a new log's first leader stands without an entry, so there was none to lose.
    if (request.last.term == Term{}) hard_state.lost = std::min(hard_state.lost, {request.last});
    state_.save_hard_state();
  }
  if (hard_state.vote != incarnation) return;
  heed(kPatienceMax);
  const LogClock& clock = state_.clock;
  state_.promise(from, Vote{request.confirming, hard_state.lost > request.last, clock.floor(), clock.reckoned()},
                 incarnation);
  if (!state_.hard_state_synced()) state_.send(from, opinion(), incarnation);  // so that the candidate waits
}

void Core::receive(const Address& from, Message message, Records records) {
  if (from == state_.self || (message.asker != 0 && message.asker != state_.incarnation)) return;
  if (shuns(from, message.body)) return;
  const Incarnation incarnation = message.sender;
  state_.clock.hear_wall(from, message.wall, message.extra ? message.extra->no_later_than : 0);
  state_.vigil.on_message(from);
  if (std::holds_alternative<PreVote>(message.body)) return on_pre_vote(from, incarnation);
  if (message.term > state_.term()) {
    state_.enter(message.term);
    step_down(std::holds_alternative<Opinion>(message.body) ? 0us : kElectionPatience);
  } else if (message.term < state_.term()) {
    if (auto* older = std::get_if<Opinion>(&message.body)) {
      older->trusted &= message.term.epoch == state_.term().epoch;
    } else {
      if (message.asker == 0) state_.send(from, opinion(), incarnation);  // the reply bears the term
      return;
    }
  }
  const bool replaced = message.extra && state_.roll.supersedes(from, message.extra->admitted);
  std::vector<Stamp> rebuilds;
  if (message.extra) rebuilds = std::move(message.extra->rebuilds).value_or(rebuilds);
  const auto follow_sender = [&] {
    Follower* follower = follow(from, message.wall);
    if (follower != nullptr && message.extra) follower->on_roll(message.extra->roll);
    return follower;
  };
  std::visit(Cases{
                 [](const PreVote&) {},
                 [&](Opinion& opinion) {
                   opinion.trusted &= !replaced;
                   if (message.extra && !replaced) opinion.vouched = message.extra->vouched;
                   opinion.rebuilds = std::move(rebuilds);
                   if (pre_voter_) pre_voter_->on_opinion(from, opinion);
                   if (candidate_ && message.term == state_.term()) candidate_->on_vote_syncing(from);
                 },
                 [&](const VoteRequest& request) { on_vote_request(from, incarnation, request); },
                 [&](const Vote& vote) {
                   if (leader_) state_.clock.hear_voter(from, vote.time_reckoned, vote.time_floor);
                   if (candidate_ && !replaced) candidate_->on_vote(from, incarnation, vote);
                 },
                 [&](const Beat& beat) {
                   if (follower_) state_.log.recall_rebuilds(rebuilds, follower_->matched());
                   if (Follower* follower = follow(from, message.wall)) follower->on_beat(from, incarnation, beat);
                 },
                 [&](const Append& append) {
                   check_base(append.previous);
                   for (const LogRecord& record : records) check_base(record.stamp);
                   if (state_.log.holds(append.previous))
                     state_.log.recall_rebuilds(rebuilds, append.previous.position);
                   if (Follower* follower = follow_sender())
                     follower->on_append(from, incarnation, append, std::move(records));
                 },
                 [&](Rebase& rebase) {
                   check_base(rebase.base.stamp);
                   if (message.extra) rebase.base.membership.removed = std::move(message.extra->removed);
                   if (message.extra) rebase.base.membership.crew = std::move(message.extra->crew);
                   if (message.extra && message.extra->last_seats)
                     rebase.base.membership.last_seats = std::move(*message.extra->last_seats);
                   if (Follower* follower = follow_sender())
                     follower->on_rebase(from, incarnation, std::move(rebase.base));
                 },
                 [&](Ack& ack) {
                   ack.trusted &= !replaced;
                   if (leader_) state_.log.recall_rebuilds(rebuilds, ack.stored);
                   if (leader_) leader_->on_ack(from, incarnation, ack);
                   if (leader_ && message.extra) leader_->on_room(from, message.extra->room.value_or(UINT64_MAX));
                 },
                 [&](const Handover&) {
                   if (leader_) leader_->on_complaint(from);
                   if (!follower_ || follower_->leader() != from || !state_.trusted) return;
                   if (message.extra) state_.silences = message.extra->silences.value_or(Silences{});
                   // It has measured no round trip, and has no rival to make haste for.
                   stand({.term = {state_.term().epoch, state_.term().round + 1}, .round_trip = kQuorumLostAfter});
                 },
             },
             message.body);
}

void Core::stand(PreVoter::Plan plan) {
  if (retired_) return;
  follower_.reset();
  pre_voter_.reset();
  // Each failure doubles the patience, so that slow disks can finish an election too.
  const Duration least = plan.term.round == 0 ? kRecoveryPatience : kElectionPatience;
  const Duration patience = std::min(least * (1 << std::min(candidacies_++, 8)), kCandidacyMax);
  candidate_.emplace(state_, plan, plan.round_trip + patience + state_.jitter(patience));
}

void Core::retire() {
  retired_ = true;
  if (leader_) leader_->hand_over();
}

void Core::advance() {
  if (leader_) shun(leader_->laggards());
  if (leader_ && !leader_->has_quorum()) step_down(0us);
  if (candidate_) shun(candidate_->laggards());
  if (candidate_ && candidate_->gave_up()) step_down(0us);
  if (follower_) {
    follower_->flush();
    if (!pre_voter_ && state_.now.steady >= pre_vote_at_) pre_voter_.emplace(state_, candidacies_ > 0);
  }
  if (pre_voter_ && pre_voter_->is_outvoted()) {
    state_.discard_log();
    step_down(kElectionPatience);
  }
  if (pre_voter_) {
    pre_voter_->flush();
    if (const auto plan = pre_voter_->plan()) stand(*plan);
  }
  if (candidate_) {
    candidate_->flush();
    if (candidate_->won()) {
      leader_.emplace(state_, candidate_->recovered_voters());
      candidate_.reset();
      candidacies_ = 0;
      if (retired_) leader_->hand_over();
    }
  }
  if (leader_) leader_->advance();
}

Effects Core::flush() {
  advance();
  if (leader_) leader_->flush();
  state_.log.evict(kTailBytesMax, leader_ ? std::min(state_.synced, state_.log.commit()) : state_.synced);
  return std::exchange(state_.effects, {});
}

Instant Core::deadline() const {
  const Instant tick = state_.vigil.deadline();
  if (leader_) return std::min(tick, leader_->deadline());
  if (candidate_) return std::min(tick, candidate_->deadline());
  return std::min({tick, follower_ ? follower_->deadline() : tick, pre_voter_ ? pre_voter_->deadline() : pre_vote_at_});
}

void Core::set_trimmable(Position position) {
  state_.trimmable = std::max(state_.trimmable, std::min(position, state_.log.commit()));
}

void Core::set_shown(Position position) {
  state_.shown = std::max(state_.shown, std::min(position, state_.log.commit()));
}

void Core::rebuild(uint32_t epoch, std::optional<Base> base, const Rebuild& order, std::vector<Address> crew) {
  state_.enter({epoch, 0});
  state_.recover_from = {};
  if (base) base->membership.removed = state_.log.latest().removed;
  if (base) state_.rebase(std::move(*base));
  const auto append = [&](const Control& control) {
    const Stamp stamp{state_.term(), state_.log.last().position + 1};
    state_.append(make_record(stamp, state_.clock.floor(), state_.rng(), serialize(control), {}));
  };
  append(order);
  if (!crew.empty()) append(enter_crew(std::move(crew)));
  step_down(0us);
}

Position Core::trimmable() const { return std::min({state_.trimmable, state_.log.commit(), state_.synced}); }

}  // namespace lockstep::raft
