#include "node/member/recovery.h"

#include "common/base/logging.h"

namespace lockstep::node {
namespace {

constexpr Duration kFullCheckWithin = 24h;    // of the last damage, since a disk that fails twice may have lost more
constexpr Duration kOthersAwaitedFor = 5min;  // after which the data may have shrunk, or the donors be gone

}  // namespace

Recovery::Recovery(io::Loop& loop, Driver& driver)
    : loop_(loop), driver_(driver), stepper_(loop.alarm([this] { take(next_step_); })), retry_(loop.alarm([this] {
        if (phase_ == Phase::kAwaitingOthers) schedule(Step::kReplaceCopy);
      })) {}

// Whether the cluster might still need the copy that is being replaced. A vote or a trim has shown that it does not.
bool Recovery::may_be_needed() const { return (doubts_own_copy() || attempt_.outgrown) && health_ < Health::kOutvoted; }

bool Recovery::must_keep_own_copy() const {
  return attempt_.keeps_own_copy || (may_be_needed() && !attempt_.others_are_enough);
}

bool Recovery::depends_on_other_copies() const {
  return may_be_needed() &&
         (phase_ == Phase::kAwaitingBarrier || phase_ == Phase::kFetching || phase_ == Phase::kAwaitingOthers);
}

bool Recovery::has_wrong_checkpoint() const {
  return (health_ != Health::kSound && health_ != Health::kUnreadable) || chosen_ || attempt_.awaits_chosen_copy;
}

void Recovery::on_started(Health health) {
  health_ = health;
  damaged_ = health != Health::kSound && !is_disputed();
  attempt_.must_salvage = health == Health::kUnreadable;
}

void Recovery::on_chosen(Position tie) {
  chosen_ = true;
  trusts_log_through_ = tie;
}

void Recovery::on_joined(Position position) {
  phase_ = Phase::kFollowing;
  joined_at_ = position;
}

void Recovery::on_left() {
  stepper_->cancel();
  phase_ = Phase::kJoining;
  joined_at_ = 0;
}

void Recovery::on_barrier(Position log_end) {
  if (phase_ != Phase::kAwaitingBarrier) return;
  phase_ = Phase::kFetching;
  log_end_ = log_end;
  driver_.start_fetch(log_end);
}

void Recovery::on_trimmed(Position first) {
  if (phase_ == Phase::kInstalling) {
    trimmed_while_installing_ = first;
    return;
  }
  // A fetched checkpoint may be ahead of the entries that were being kept, and the log may have trimmed on its word.
  if (has_usable_copy() && driver_.next_entry() >= first) return schedule(Step::kFollow);
  log_info("the log starts at position {}, so this node needs a peer's data", first);
  log_is_trimmed_ = true;
  if (is_disputed()) return on_tie_lost();  // only a copy that can catch up can be chosen
  consider_own_copy();
  schedule(Step::kReplaceCopy);
}

// A copy that may be the last is erased for the log only once all of that has been searched for a choice.
void Recovery::on_entry_read(Position position, bool has_choice) {
  if (position != read_through_ + 1) return;
  const bool searches = must_keep_own_copy() && !attempt_.awaits_chosen_copy;
  if (searches && has_choice) {
    log_warning(
        "a copy was once chosen, so the log cannot replace this node's. It waits for a peer's, or for its own files "
        "to prove intact. If no node's ever do, empty their directories to get what the log gives");
    attempt_.log_has_choice = true;
    consider_own_copy();
    return schedule(Step::kReplaceCopy);
  }
  read_through_ = position;
  if (searches && position < log_end_) return;
  log_info("no peer offers the data; applying the log from its start");
  driver_.release_checkpoints();
  phase_ = Phase::kClearing;
  driver_.erase_store([this] { install(Source::kOther); });
}

void Recovery::on_wrong_copy(Health health, std::optional<uint64_t> suspect_table) {
  if (!attempt_.must_salvage) suspect_table_ = suspect_table;
  distrust(health);
  schedule(Step::kReplaceCopy);
}

void Recovery::on_tie_lost() {
  damaged_ = true;
  attempt_.awaits_chosen_copy = true;
  set_health(Health::kOutvoted);
  schedule(Step::kReplaceCopy);
}

void Recovery::on_outgrown() {
  attempt_.outgrown = true;
  schedule(Step::kReplaceCopy);
}

void Recovery::on_slow_replay(bool must_keep_own_copy) {
  attempt_.is_optional = true;
  if (must_keep_own_copy) attempt_.keeps_own_copy = true;
  schedule(Step::kReplaceCopy);
}

// The node has itself taken part in the audits that came after it joined.
bool Recovery::is_news_of_divergence(Position position) const {
  return position > trusts_log_through_ && position <= joined_at_ && !is_disputed();
}

void Recovery::on_divergence() { attempt_.awaits_chosen_copy = true; }

bool Recovery::gives_up_replay() {
  if (!attempt_.awaits_chosen_copy || !has_usable_copy() || phase_ == Phase::kJoining) return false;
  if (is_idle()) schedule(Step::kReplaceCopy);
  return true;
}

bool Recovery::accepts_offer() {
  if (attempt_.must_salvage) schedule(Step::kSalvage);
  return !attempt_.must_salvage;
}

void Recovery::on_fetch_result(Seeker::Result result) {
  using enum Seeker::Result;
  if (has_step_due()) return;
  if (result == kInstalled) return schedule(Step::kInstall);
  if (result == kStoreDamaged) return distrust(Health::kUnreadable);
  if (result == kNoRoomForBoth) return schedule(attempt_.is_optional ? Step::kResumeReplay : Step::kAwaitOthers);
  if (result == kNoRoom) return schedule(attempt_.keeps_own_copy ? Step::kResumeReplay : Step::kEmptyStore);
  if (result == kNoDonor && attempt_.outgrown && attempt_.another_serves) return;  // it is busy, and will offer later
  if (result == kTooLarge || attempt_.outgrown) return driver_.on_too_large();
  if (attempt_.is_optional) return schedule(Step::kResumeReplay);
  const bool may_try_log = !log_is_trimmed_ && !attempt_.awaits_chosen_copy && !must_keep_own_copy();
  may_try_log ? schedule(Step::kTryLog) : consider_own_copy();
}

void Recovery::on_other_copies(bool are_enough) {
  if (!depends_on_other_copies()) return;
  attempt_.others_are_enough = are_enough;
  if (are_enough && phase_ == Phase::kAwaitingOthers) schedule(Step::kReplaceCopy);
}

void Recovery::consider_own_copy() {
  if (doubts_own_copy() && health_ < Health::kOutvoted) driver_.check_own_copy();
}

void Recovery::on_no_other_copy(bool own_is_intact) {
  if (!doubts_own_copy() || phase_ != Phase::kFetching || has_step_due()) return;
  // A damaged node has not waited for other damaged ones, which may have the chosen copy. It does if it meets a tie.
  if (!damaged_) trusts_log_through_ = joined_at_;
  // The whole log is better than a doubted copy, and gives the same as one that has only met a tie. One that has only
  // failed a read may have been chosen over the log's. If it fails again, though, what its files hold may be at fault.
  const bool is_preferred = attempt_.awaits_chosen_copy || (health_ == Health::kUnreadable && !has_taken_copy_back_);
  const bool log_may_do = !log_is_trimmed_ && !attempt_.log_has_choice;
  if (log_may_do && !(own_is_intact && is_preferred)) return schedule(Step::kTryLog);
  if (!own_is_intact) return;
  has_taken_copy_back_ = true;
  log_warning("no member has a sound copy, and this node's files are intact, so it goes on with its own");
  driver_.stop_fetch();
  driver_.discard_tail();
  install(Source::kOwn);
}

void Recovery::on_tail_applied() {
  if (!has_step_due()) schedule(Step::kDropTail);
}

void Recovery::set_health(Health health) {
  health_ = health;
  chosen_ = false;
  driver_.save_identity();
}

void Recovery::distrust(Health health) {
  damaged_ = true;
  if (health == Health::kUnreadable) attempt_.must_salvage = true;
  // A repair trusts what is readable, so being unreadable must not hide a doubt.
  const auto [lesser, greater] = std::minmax({health_, health});
  set_health(lesser == Health::kDoubted && greater == Health::kUnreadable ? lesser : greater);
}

void Recovery::schedule(Step step) {
  next_step_ = step;
  stepper_->this_turn();
}

void Recovery::take(Step step) {
  switch (step) {
    case Step::kFollow:
      return follow();
    case Step::kReplaceCopy:
      return replace_copy();
    case Step::kSalvage:
      return salvage();
    case Step::kEmptyStore:
      return empty_store();
    case Step::kAwaitOthers:
      return await_others();
    case Step::kTryLog:
      return try_log();
    case Step::kInstall:
      driver_.on_fetched();
      return install(Source::kOther);
    case Step::kResumeReplay:
      return resume_replay();
    case Step::kDropTail:
      return driver_.drop_tail_if_empty();
  }
}

void Recovery::follow() {
  driver_.discard_tail();
  has_usable_copy() ? driver_.follow_log() : schedule(Step::kReplaceCopy);
}

void Recovery::replace_copy() {
  if (phase_ == Phase::kJoining && !driver_.has_copy()) return;
  driver_.close_copy();
  driver_.stop_fetch();
  driver_.discard_tail();
  if (phase_ == Phase::kJoining) return;  // `follow` leads here again once the node has joined
  phase_ = is_disputed() ? Phase::kHalted : Phase::kAwaitingBarrier;
  driver_.pause_log();
  if (phase_ == Phase::kAwaitingBarrier) driver_.ask_where_log_ends();
}

// Keeps the files that are intact, so that the fetch has little to move.
void Recovery::salvage() {
  driver_.stop_fetch();
  phase_ = Phase::kClearing;
  if (salvaged_at_ && loop_.now() < *salvaged_at_ + kFullCheckWithin) suspect_table_.reset();
  salvaged_at_ = loop_.now();
  driver_.salvage_store(std::exchange(suspect_table_, std::nullopt), [this] {
    attempt_.must_salvage = false;
    replace_copy();
  });
}

// Part of an old state and part of the new can take more room than either.
void Recovery::empty_store() {
  driver_.stop_fetch();
  driver_.release_checkpoints();
  if (std::exchange(attempt_.has_emptied_store, true)) return driver_.on_too_much();
  phase_ = Phase::kClearing;
  driver_.erase_store([this] { replace_copy(); });
}

void Recovery::await_others() {
  driver_.stop_fetch();
  driver_.discard_tail();
  if (attempt_.others_are_enough) return replace_copy();
  if (!has_wrong_checkpoint() && !attempt_.outgrown) return install(Source::kOwn);  // it only failed a read
  log_warning(
      "a peer's copy does not fit beside this node's own, which it keeps until most nodes serve. Start the others, or "
      "give this one more --disk or an empty directory");
  phase_ = Phase::kAwaitingOthers;
  driver_.pause_log();
  retry_->after(kOthersAwaitedFor);
}

void Recovery::try_log() {
  driver_.stop_fetch();
  driver_.discard_tail();
  phase_ = Phase::kTryingLog;
  read_through_ = 0;
  driver_.read_log_from_start();
}

void Recovery::install(Source source) {
  driver_.stop_fetch();
  phase_ = Phase::kInstalling;
  trimmed_while_installing_.reset();
  const bool repaired = std::exchange(damaged_, false);
  attempt_ = {.is_repair = repaired};
  if (repaired || chosen_) set_health(Health::kSound);
  driver_.open_copy([this, source, repaired] { finish_install(source, repaired); });
}

void Recovery::finish_install(Source source, bool repaired) {
  phase_ = Phase::kFollowing;
  if (!driver_.has_copy()) return schedule(Step::kReplaceCopy);
  driver_.on_installed(repaired);
  // The node may have joined without it, and only a join asks the log whether a copy is of its history.
  if (source == Source::kOwn) return driver_.rejoin();
  trimmed_while_installing_ ? on_trimmed(*trimmed_while_installing_) : driver_.apply_tail();
}

void Recovery::resume_replay() {
  attempt_.is_optional = attempt_.keeps_own_copy = false;
  driver_.rejoin();
}

}  // namespace lockstep::node
