#include "log/raft/follower.h"

#include <algorithm>

namespace lockstep::raft {
namespace {

constexpr Duration kLagAllowed = 300ms;
constexpr Duration kCaughtUpWithin = 10ms;

}  // namespace

bool Follower::current() const {
  return !late_ && !(chased_since_ && state_.now.steady - *chased_since_ > kLagAllowed);
}

void Follower::on_beat(const Address& from, Incarnation incarnation, const Beat& beat) {
  leader_ = from;
  leader_incarnation_ = incarnation;
  ack_due_ |= beat.round > heard_.round;
  heard_.round = std::max(heard_.round, beat.round);
  heard_.commit = std::max(heard_.commit, beat.commit);
  heard_.synced = std::max(heard_.synced, beat.synced);
  heard_.trimmable = std::max(heard_.trimmable, beat.trimmable);
  heard_.shown = std::max(heard_.shown, beat.shown);
  state_.clock.follow(beat.time);
  remind_at_ = state_.now.steady + kBeatOverdueAfter;
}

void Follower::on_append(const Address& from, Incarnation incarnation, const Append& append, Records records) {
  on_beat(from, incarnation, append.beat);
  if (!records.empty() && records.front().position() != append.previous.position + 1) return;
  if (!state_.log.holds(append.previous)) {
    if (append.attempt < ack_.rejected_attempt) return;
    ack_.rejected_attempt = append.attempt;
    ack_.hint = state_.log.last_within(append.previous);
    ack_due_ = true;
    return;
  }
  matched_ = std::max(matched_, append.previous.position + records.size());
  for (LogRecord& record : records) {
    if (!state_.log.holds(record.stamp)) store(std::move(record));
  }
  ack_due_ |= records.empty();
}

void Follower::on_roll(const Roll& roll) {
  state_.roll.merge(roll);
  if (state_.roll.supersedes(state_.self, state_.admitted)) state_.trusted = false;
  if (admission_ && state_.roll.supersedes(state_.self, *admission_)) admission_.reset();
}

void Follower::store(LogRecord record) {
  const Stamp stamp = record.stamp;
  const Control* control = state_.append(std::move(record));
  if (control == nullptr || state_.trusted || admission_ || state_.roll.supersedes(state_.self, stamp)) return;
  if (const auto* lead = std::get_if<Lead>(control)) {
    if (std::ranges::count(lead->voters, state_.incarnation) > 0) admission_ = stamp;
  } else if (const auto* rejoin = std::get_if<Rejoin>(control);
             rejoin != nullptr && rejoin->incarnation == state_.incarnation) {
    admission_ = stamp;
    trust_needs_commit_ = true;
  }
}

void Follower::on_rebase(const Address& from, Incarnation incarnation, Base base) {
  on_beat(from, incarnation, {.time = base.time});
  matched_ = std::max(matched_, base.stamp.position);
  if (!state_.log.holds(base.stamp)) state_.rebase(std::move(base));
  ack_due_ = true;
}

void Follower::flush() {
  if (leader_.empty()) return;
  Log& log = state_.log;
  log.commit_through(std::min(heard_.commit, matched_));
  const Position stored = std::min(matched_, state_.synced);
  if (const Position on_both = std::min(stored, heard_.synced);
      state_.trusted && on_both > log.commit() && log.stamp_at(on_both).term == state_.term()) {
    log.commit_through(on_both);
  }
  if (log.commit() >= chased_) {
    const bool behind = log.commit() < heard_.commit;
    if (chased_since_) late_ = state_.now.steady - *chased_since_ > (late_ ? kCaughtUpWithin : kLagAllowed);
    late_ &= behind;
    chased_ = heard_.commit;
    chased_since_ = behind ? std::optional(state_.now.steady) : std::nullopt;
  }
  state_.trimmable = std::max(state_.trimmable, std::min(heard_.trimmable, log.commit()));
  state_.shown = std::max(state_.shown, std::min(heard_.shown, log.commit()));

  if (admission_ && admission_->position <= stored && (!trust_needs_commit_ || admission_->position <= log.commit())) {
    state_.trust(*admission_);
    admission_.reset();
  }
  if (state_.now.steady >= complain_at_ && state_.trusted && current() && state_.vigil.would_lead_better()) {
    complain_at_ = state_.now.steady + kComplaintInterval;
    state_.send(leader_, Handover{}, leader_incarnation_);
  }
  // A leader whose clocks stand still while it is paused learns the time from these when it wakes.
  if (state_.now.steady >= remind_at_) {
    remind_at_ = state_.now.steady + kBeatInterval;
    ack_due_ = true;
  }
  if (!state_.hard_state_synced() || !(ack_due_ || stored != ack_.stored || state_.trusted != ack_.trusted)) return;
  ack_.trusted = state_.trusted;
  ack_.round = heard_.round;
  ack_.stored = stored;
  ack_due_ = false;
  // An ack has room only for the wall clock. The term has its leader, so a vote can only tell the time.
  if (state_.clock.wall_is_slow())
    state_.send(leader_, Vote{.time_reckoned = state_.clock.reckoned()}, leader_incarnation_);
  state_.send(leader_, ack_, leader_incarnation_);
}

}  // namespace lockstep::raft
