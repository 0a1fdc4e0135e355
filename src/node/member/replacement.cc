// Replacing a copy that is too old for the log, or wrong.
//
// The node first starts to keep the log's newest entries, then fetches a checkpoint that is no older than those, then
// applies them. With no peer to ask, a log that was never trimmed serves in its place. Damaged files are dropped only
// once something is known to be there to replace them, and with nothing at all a doubted copy is taken back.
#include "common/base/logging.h"
#include "node/member/node.h"
#include "node/storage/store/inspect.h"
#include "node/storage/store/table.h"

namespace lockstep::node {
namespace {

constexpr Duration kFullCheckWithin = 24h;  // of the last damage, since a disk that fails twice may have lost more

}  // namespace

void Node::soon(void (Node::*step)()) {
  next_step_ = step;
  stepper_->this_turn();
}

void Node::remember(Identity::Health health) {
  identity_.health = health;
  chosen_ = false;
  if (damaged_ || disputed()) shared_copy_.withdraw();
  auto written = std::make_shared<Status>();
  caretaker_.run_at_once([&disk = env_.disk, written, identity = identity_,
                          directory = options_.directory] { *written = identity.write(disk, directory); },
                         [this, written, health] {
                           if (!written->ok()) return on_fatal_(*written);
                           saved_health_ = health;
                           announce();
                         });
}

void Node::distrust(Identity::Health health) {
  damaged_ = true;
  must_salvage_ = must_salvage_ || health == Identity::Health::kUnreadable;
  // A repair trusts what is readable, so being unreadable must not hide a doubt.
  const auto [lesser, greater] = std::minmax({identity_.health, health});
  remember(lesser == Identity::Health::kDoubted && greater == Identity::Health::kUnreadable ? lesser : greater);
}

void Node::on_trimmed(Position first) {
  if (replacing_ == Replacing::kInstalling) {
    trimmed_while_installing_ = first;
    return;
  }
  // A fetched checkpoint may be ahead of the entries that were being kept, and the log may have trimmed on its word.
  if (usable() && received_ + 1 >= first) return soon(&Node::follow);
  log_info("the log starts at position {}, so this node needs a peer's data", first);
  log_is_trimmed_ = true;
  consider_own_copy();
  soon(&Node::replace_copy);
}

void Node::on_drift(Identity::Health health, const Status& cause) {
  if (health < Identity::Health::kOutvoted || (health == Identity::Health::kOutvoted && !disputed())) {
    log_error("this node's copy of the data is wrong, so it stops serving and repairs it: {}", message_of(cause));
    if (!must_salvage_) suspect_table_ = store::damaged_table(cause);
    distrust(health);
    return soon(&Node::replace_copy);
  }
  if (disputed()) return;
  log_error("{}", message_of(cause));
  remember(Identity::Health::kDisputed);
  explain_dispute();
  announce();
}

// It goes on applying the log and taking part in audits, so that a member which missed the tie meets it again.
void Node::explain_dispute() const {
  log_error(
      "the nodes' copies differ and no majority says which is right, so this node keeps its own and does not serve. To "
      "choose one: stop all nodes, delete the file `node` in its directory, replace the others' directories by copies "
      "of it, and start them");
}

void Node::stop_seeking() {
  if (seeker_) snapshot_bytes_ += seeker_->bytes_received();
  seeker_.reset();
}

void Node::replace_copy() {
  if (incarnation_ == 0 && !copy_) return;  // it follows once the node has joined
  close_copy();
  stop_seeking();
  discard_tail();
  if (incarnation_ == 0) return;
  if (disputed()) return log_->pause_entries(paused_ = true);
  replacing_ = Replacing::kAwaitingBarrier;
  log_->pause_entries(paused_ = true);
  log_->request_barrier();
  announce();
}

bool Node::replays() {
  const Instant now = env_.loop.now();
  return usable() && !disputed() && !foresight_ && replacing_ == Replacing::kNo && !stepper_->pending() &&
         lease_.hears_log(now) && !lease_.is_current(now) && lease_.awaited() > applied();
}

// Only once in a return: a node that cannot keep up with the log gains nothing by another copy.
void Node::watch_replay() {
  if (lease_.is_current(env_.loop.now())) sought_copy_ = false;
  if (sought_copy_ || !replays()) return slow_replay_.end();
  slow_replay_.watch({lease_.awaited() - applied(), copy_->lag(), copy_->machine().cache().stored_bytes()},
                     log_->replicas());
}

void Node::cut_replay_short(SlowReplay::Checkpointed checkpointed) {
  if (!replays() || checkpointed.by_any <= applied()) return;
  if (checkpointed.by_most <= applied()) kept_ = total_of(copy_->machine().cache().sizes());
  log_info("applying the log from position {} would take long, so this node copies a peer", applied());
  copy_optional_ = true;
  soon(&Node::replace_copy);
}

void Node::resume_replay() {
  copy_optional_ = false;
  kept_.reset();
  rejoin();
}

void Node::begin_replacement(Position commit) {
  sought_copy_ = true;
  replacing_ = Replacing::kSeeking;
  tail_.emplace(env_.disk, *tail_worker_, options_.directory + "/tail", 0, [this] { drain_tail(); });
  fit_disk();
  log_->read_from(commit + 1);
  pace_entries();
  seeker_.emplace(
      env_, caretaker_, endpoint_, *log_, options_.self, commit, [this] { return log_time(); },
      [this] { return prepare_to_fill(); }, [this](Seeker::Result result) { on_sought(result); });
}

Result<store::Options> Node::prepare_to_fill() {
  if (kept_ && !fits_beside_kept_copy(seeker_->offer())) {
    soon(&Node::resume_replay);
    return failure("it does not fit beside this node's own copy, which too few others could replace");
  }
  if (kept_) seeker_->keep_old_state();
  if (has_wrong_checkpoint()) seeker_->distrust_old_state();
  RETURN_IF_ERROR(check_size_for(seeker_->offer()));
  store::Options options = store_options();
  options.disk_bytes -= tail_bytes_max();
  options.snapshots_are_brief = true;
  if (!must_salvage_) return options;
  soon(&Node::salvage);
  return failure("the damaged files must go first");
}

// Or one that the peers' may not have come from, so that their changes cannot be laid on top of it.
bool Node::has_wrong_checkpoint() const {
  const Identity::Health health = identity_.health;
  return (health != Identity::Health::kSound && health != Identity::Health::kUnreadable) || chosen_ ||
         awaits_chosen_copy_;
}

// Keeps the files that are intact, so that the fetch has little to move.
void Node::salvage() {
  stop_seeking();
  replacing_ = Replacing::kClearing;
  if (salvaged_at_ && env_.loop.now() < *salvaged_at_ + kFullCheckWithin) suspect_table_.reset();
  salvaged_at_ = env_.loop.now();
  work_on_files(
      [&disk = env_.disk, directory = store_options().directory, suspect = std::exchange(suspect_table_, std::nullopt),
       is_wrong = has_wrong_checkpoint()] { return store::salvage(disk, directory, suspect, is_wrong); },
      [this] {
        must_salvage_ = false;
        remember(Identity::Health::kDoubted);
        replace_copy();
      });
}

void Node::on_sought(Seeker::Result result) {
  if (stepper_->pending()) return;
  if (result == Seeker::Result::kInstalled) return soon(&Node::finish_replacement);
  if (result == Seeker::Result::kStoreDamaged) return distrust(Identity::Health::kUnreadable);
  if (result == Seeker::Result::kNoRoom) return soon(kept_ ? &Node::resume_replay : &Node::empty_store);
  if (result == Seeker::Result::kTooLarge || outgrown_) return on_too_large();
  if (copy_optional_) return soon(&Node::resume_replay);
  log_is_trimmed_ || awaits_chosen_copy_ ? consider_own_copy() : soon(&Node::try_log);
}

// Part of an old state and part of the new can take more room than either.
void Node::empty_store() {
  stop_seeking();
  long_reads_->give_up_checkpoints();
  if (std::exchange(emptied_, true)) return on_too_much();
  replacing_ = Replacing::kClearing;
  work_on_files([&env = env_, options = store_options()] { return store::destroy(env, options); },
                [this] { replace_copy(); });
}

void Node::consider_own_copy() {
  if (!(damaged_ || awaits_chosen_copy_) || identity_.health >= Identity::Health::kOutvoted) return;
  if (!last_resort_) {
    last_resort_.emplace(env_, endpoint_, options_, store_options().directory, [this](bool intact) {
      if (!(damaged_ || awaits_chosen_copy_) || replacing_ != Replacing::kSeeking || stepper_->pending()) return;
      trusts_log_through_ = incarnation_;
      if (intact) return take_back_own_copy();
      if (!log_is_trimmed_) soon(&Node::try_log);
    });
  }
  last_resort_->consider();
}

void Node::take_back_own_copy() {
  log_warning("no member has a sound copy, and this node's files are intact, so it goes on with its own");
  stop_seeking();
  discard_tail();
  finish_replacement();
}

void Node::try_log() {
  stop_seeking();
  discard_tail();
  replacing_ = Replacing::kTryingLog;
  log_->read_from(1);
  pace_entries();
}

void Node::rebuild_from_log() {
  log_info("no peer offers the data; applying the log from its start");
  long_reads_->give_up_checkpoints();
  replacing_ = Replacing::kClearing;
  pace_entries();
  work_on_files([&env = env_, options = store_options()] { return store::destroy(env, options); },
                [this] { finish_replacement(); });
}

void Node::finish_replacement() {
  snapshots_installed_ += seeker_ ? 1 : 0;
  stop_seeking();
  replacing_ = Replacing::kInstalling;
  trimmed_while_installing_.reset();
  must_salvage_ = emptied_ = outgrown_ = copy_optional_ = awaits_chosen_copy_ = false;
  kept_.reset();
  const bool repaired = std::exchange(damaged_, false);
  if (repaired || chosen_) remember(Identity::Health::kSound);
  open_copy([this, repaired] { on_installed(repaired); });
}

void Node::on_installed(bool repaired) {
  replacing_ = Replacing::kNo;
  if (!copy_) return soon(&Node::replace_copy);
  repairs_ += repaired ? 1 : 0;
  log_info("{} the data as of position {}", repaired ? "repaired" : "installed", applied());
  copy_->machine().set_cluster(identity_.cluster);
  settle();
  if (trimmed_while_installing_) return on_trimmed(*trimmed_while_installing_);
  if (!tail_) return follow();
  log_->request_barrier();
  drain_tail();
}

void Node::drain_tail() {
  if (tail_ && !tail_->status().ok() && replacing_ != Replacing::kInstalling) {
    log_warning("could not keep the log's tail: {}", message_of(tail_->status()));
    return soon(&Node::follow);
  }
  while (tail_ && usable() && copy_->machine().applier().backlog_bytes() < backlog_bytes_max() / 2) {
    std::vector<feed::Entry> entries = tail_->take();
    for (feed::Entry& entry : entries) apply(std::move(entry));
    if (entries.empty()) break;
  }
  if (tail_ && copy_ && tail_->empty() && !stepper_->pending()) soon(&Node::drop_tail);
  pace_entries();
}

void Node::discard_tail() {
  if (!tail_) return;
  tail_.reset();
  ++tails_leaving_;
  tail_worker_->run(nullptr, [this] { --tails_leaving_; });
}

void Node::drop_tail() {
  if (tail_->empty()) discard_tail();
  pace_entries();
}

}  // namespace lockstep::node
