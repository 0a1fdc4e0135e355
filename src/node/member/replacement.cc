// Replacing a copy that is too old for the log, or wrong.
//
// The node first starts to keep the log's newest entries, then fetches a checkpoint that is no older than those, then
// applies them. With no peer to ask, a log that was never trimmed serves in its place. Damaged files are dropped only
// once something is known to be there to replace them.
#include "common/base/logging.h"
#include "node/member/node.h"
#include "node/storage/store/inspect.h"

namespace lockstep::node {
namespace {

constexpr uint64_t kTailShareOfDisk = 8;

}  // namespace

void Node::soon(void (Node::*step)()) {
  next_step_ = step;
  stepper_->this_turn();
}

void Node::remember(Identity::Health health) {
  identity_.health = health;
  if (const Status written = identity_.write(env_.disk, options_.directory); !written.ok()) on_fatal_(written);
}

void Node::distrust(Identity::Health health) {
  damaged_ = true;
  remember(std::max(identity_.health, health));
}

void Node::on_trimmed(Position first) {
  // A fetched checkpoint may be ahead of the entries that were being kept, and the log may have trimmed on its word.
  if (usable() && received_ + 1 >= first) return soon(&Node::follow);
  log_info("the log starts at position {}, so this node needs a peer's data", first);
  log_is_trimmed_ = true;
  soon(&Node::replace_copy);
}

void Node::on_damage(const Status& cause) {
  log_error("this node's copy of the data is wrong, so it stops serving and repairs it: {}", message_of(cause));
  distrust(absl::IsDataLoss(cause) ? Identity::Health::kUnreadable : Identity::Health::kDrifted);
  soon(&Node::replace_copy);
}

void Node::replace_copy() {
  close_copy();
  if (seeker_) snapshot_bytes_ += seeker_->bytes_received();
  seeker_.reset();
  tail_.reset();
  if (incarnation_ == 0 || salvager_) return;
  replacing_ = Replacing::kAwaitingBarrier;
  log_->pause_entries(paused_ = true);
  log_->request_barrier();
  announce();
}

void Node::begin_replacement(Position commit) {
  replacing_ = Replacing::kSeeking;
  tail_.emplace(env_, options_.directory + "/tail", options_.self.disk_bytes / kTailShareOfDisk,
                [this] { drain_tail(); });
  log_->read_from(commit + 1);
  pace_entries();
  seeker_.emplace(
      env_.loop, endpoint_, *log_, options_.self, commit, [this] { return log_time(); },
      [this] { return open_store_to_fill(); }, [this](Seeker::Result result) { on_sought(result); });
}

Result<std::unique_ptr<store::Store>> Node::open_store_to_fill() {
  if (identity_.health != Identity::Health::kUnreadable) return store::open(env_, store_options());
  soon(&Node::salvage);
  return failure("the damaged files must go first");
}

// Keeps the files that are intact, so that the fetch has little to move.
void Node::salvage() {
  seeker_.reset();
  salvager_ = env_.loop.worker("salvage", io::Urgency::kPrompt);
  auto status = std::make_shared<Status>();
  salvager_->run(
      [this, status, store = store_options()] {
        *status = store::salvage(env_.disk, store.directory, catchup::kUnfinished);
      },
      [this, status] {
        salvager_.reset();
        if (!status->ok()) return on_fatal_(*status);
        remember(Identity::Health::kDrifted);
        soon(&Node::replace_copy);
      });
}

void Node::on_sought(Seeker::Result result) {
  if (stepper_->pending()) return;
  if (result == Seeker::Result::kInstalled) return soon(&Node::finish_replacement);
  if (result == Seeker::Result::kStoreDamaged) return distrust(Identity::Health::kUnreadable);
  if (!log_is_trimmed_) soon(&Node::try_log);
}

void Node::try_log() {
  seeker_.reset();
  tail_.reset();
  replacing_ = Replacing::kTryingLog;
  log_->read_from(1);
  pace_entries();
}

void Node::rebuild_from_log() {
  log_info("no peer offers the data; applying the log from its start");
  if (const Status wiped = store::destroy(env_, store_options()); !wiped.ok()) return on_fatal_(wiped);
  finish_replacement();
}

void Node::finish_replacement() {
  if (seeker_) {
    ++snapshots_installed_;
    snapshot_bytes_ += seeker_->bytes_received();
  }
  seeker_.reset();
  replacing_ = Replacing::kNo;
  const bool repaired = std::exchange(damaged_, false);
  if (repaired) remember(Identity::Health::kSound);
  if (const Status opened = open_copy(); !opened.ok()) return on_fatal_(opened);
  if (!copy_) return soon(&Node::replace_copy);
  if (submitter_ != nullptr && copy_->machine().state().version > observed_) submitter_->on_gap();
  repairs_ += repaired ? 1 : 0;
  log_info("{} the data as of position {}", repaired ? "repaired" : "installed", applied());
  copy_->machine().set_cluster(identity_.cluster);
  settle();
  log_->request_barrier();
  drain_tail();
}

void Node::drain_tail() {
  if (tail_ && !tail_->status().ok()) {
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

void Node::drop_tail() {
  if (tail_->empty()) tail_.reset();
  pace_entries();
}

}  // namespace lockstep::node
