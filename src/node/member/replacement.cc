// The I/O of replacing a node's copy. Recovery (recovery.h) decides what is done when.
#include "common/base/logging.h"
#include "node/member/node.h"
#include "node/storage/store/inspect.h"
#include "node/storage/store/table.h"

namespace lockstep::node {

void Node::save_identity() {
  if (!is_sound()) thread_reads_.withdraw();
  const Identity identity{.cluster = cluster_, .health = recovery_.health(), .tie = choice_.disputed_at()};
  auto written = std::make_shared<Status>();
  file_jobs_.run_at_once([&disk = env_.disk, written, identity,
                          directory = options_.directory] { *written = identity.write(disk, directory); },
                         [this, written, health = identity.health] {
                           if (!written->ok()) return on_fatal_(*written);
                           saved_health_ = health;
                           announce();
                         });
}

void Node::on_drift(Identity::Health health, const Status& cause) {
  if (health < Identity::Health::kOutvoted || (health == Identity::Health::kOutvoted && !disputed())) {
    log_error("this node's copy of the data is wrong, so it stops serving and repairs it: {}", message_of(cause));
    return recovery_.on_wrong_copy(health, store::damaged_table(cause));
  }
  if (health != Identity::Health::kDisputed) return;
  log_error("{}", message_of(cause));
  choice_.on_tie(copy_->judged_audit());
  announce();
}

bool Node::replays() {
  const Instant now = env_.loop.now();
  return usable() && !disputed() && !skipper_.is_needed() && recovery_.is_idle() && lease_.hears_log(now) &&
         !lease_.is_current(now) && lease_.awaited() > applied();
}

// Only once in a return: a node that cannot keep up with the log gains nothing by another copy.
void Node::watch_replay() {
  if (lease_.is_current(env_.loop.now())) has_fetched_ = false;
  if (has_fetched_ || !replays()) return slow_replay_.end();
  slow_replay_.watch({lease_.awaited() - applied(), copy_->lag(), copy_->machine().cache().stored_bytes()},
                     log_->replicas());
}

void Node::cut_replay_short(OtherCopies::Count others) {
  if (!replays() || others.checkpointed_by_any <= applied()) return;
  own_copy_size_ = total_of(copy_->machine().cache().sizes());
  log_info("applying the log from position {} would take long, so this node copies a peer", applied());
  recovery_.on_slow_replay(others.checkpointed_by_most <= applied());
}

void Node::count_other_copies() {
  if (!recovery_.depends_on_other_copies()) return;
  other_copies_.count(log_->replicas(), [this](auto others) {
    recovery_.on_other_nodes(others.checkpointed_by_any > 0);
    recovery_.on_other_copies(others.are_enough);
  });
}

void Node::ask_where_log_ends() {
  count_other_copies();
  log_->request_barrier();
  announce();
}

void Node::read_log_from_start() {
  log_->read_from(1);
  pace_entries();
}

void Node::start_fetch(Position log_end) {
  has_fetched_ = true;
  tail_.emplace(env_.disk, *tail_worker_, options_.directory + "/tail", 0, [this] { drain_tail(); });
  fit_disk();
  log_->read_from(log_end + 1);
  pace_entries();
  seeker_.emplace(
      env_, file_jobs_, endpoint_, *log_, options_.self, log_end, [this] { return log_time(); },
      [this] { return prepare_to_fill(); },
      [this](Seeker::Result result) {
        // The next try, into an empty store, is the last.
        if (result == Seeker::Result::kNoRoom) disk_.room().disregard();
        recovery_.on_fetch_result(result);
      });
}

void Node::stop_fetch() {
  if (seeker_) counters_.snapshot_bytes += seeker_->bytes_received();
  seeker_.reset();
}

Result<store::Options> Node::prepare_to_fill() {
  if (recovery_.may_resume_replay() && recovery_.must_keep_own_copy() && !fits_beside_own_copy(seeker_->offer())) {
    recovery_.on_offer_does_not_fit();
    return failure("it does not fit beside this node's own copy, which too few others could replace");
  }
  seeker_->treat_old_state({.is_wrong = recovery_.has_wrong_checkpoint(), .must_stay = recovery_.must_keep_own_copy()});
  RETURN_IF_ERROR(check_size_for(seeker_->offer()));
  if (!recovery_.accepts_offer()) return failure("the damaged files must go first");
  store::Options options = store_options();
  options.disk_bytes = disk_.bytes_beside_tail();
  options.snapshots_are_brief = true;
  return options;
}

void Node::salvage_store(std::optional<uint64_t> suspect_table, Task done) {
  work_on_files(
      [&disk = env_.disk, directory = store_options().directory, suspect_table,
       is_wrong = recovery_.has_wrong_checkpoint()] {
        return store::salvage(disk, directory, suspect_table, is_wrong);
      },
      std::move(done));
}

void Node::erase_store(Task done) {
  work_on_files([&env = env_, options = store_options()] { return store::destroy(env, options); }, std::move(done));
}

void Node::check_own_copy() {
  if (!own_copy_check_) {
    own_copy_check_.emplace(env_, endpoint_, options_, store_options().directory,
                            [this](bool intact) { recovery_.on_no_other_copy(intact); });
  }
  own_copy_check_->consider(is_sound());
}

void Node::on_installed(bool repaired) {
  counters_.repairs += repaired ? 1 : 0;
  log_info("{} the data as of position {}", repaired ? "repaired" : "installed", applied());
  copy_->machine().set_cluster(cluster_);
  settle();
}

void Node::apply_tail() {
  if (!tail_) return recovery_.on_ready_to_follow();
  log_->request_barrier();
  drain_tail();
}

void Node::drain_tail() {
  if (tail_ && !tail_->status().ok() && recovery_.phase() != Recovery::Phase::kInstalling) {
    log_warning("could not keep the log's tail: {}", message_of(tail_->status()));
    return recovery_.read_log_again();
  }
  while (tail_ && usable() && copy_->machine().applier().backlog_bytes() < backlog_bytes_max() / 2) {
    std::vector<feed::Entry> entries = tail_->take();
    for (feed::Entry& entry : entries) apply(std::move(entry));
    if (entries.empty()) break;
  }
  if (tail_ && copy_ && tail_->empty()) recovery_.on_tail_applied();
  pace_entries();
}

void Node::discard_tail() {
  if (!tail_) return;
  tail_.reset();
  ++tails_leaving_;
  tail_worker_->run(nullptr, [this] { --tails_leaving_; });
}

void Node::drop_tail_if_empty() {
  if (tail_->empty()) discard_tail();
  pace_entries();
}

}  // namespace lockstep::node
