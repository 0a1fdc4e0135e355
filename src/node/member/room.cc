// Keeping a node within its disk and memory while snapshots, or the log's tail, take room beside its data; and refusing
// one that is too small for its cluster.
#include "common/base/logging.h"
#include "common/base/size.h"
#include "node/machine/capacity.h"
#include "node/machine/reads/dump.h"
#include "node/member/node.h"

namespace lockstep::node {
namespace {

constexpr uint64_t kTailShareOfDisk = 8;

}  // namespace

uint64_t Node::tail_bytes_max() const { return disk_room_.bytes() / kTailShareOfDisk; }

void Node::fit_disk() {
  bytes_since_disk_fit_ = 0;
  const std::optional<store::Usage> usage = copy_     ? copy_->machine().usage()
                                            : seeker_ ? seeker_->store_usage()
                                                      : std::nullopt;
  if (copy_ && usage->overfull && disk_room_.is_short()) {
    disk_room_.disregard();
    return copy_->machine().store().leave_room(0);
  }
  const uint64_t disk_bytes = disk_room_.bytes();
  const uint64_t overflow_bytes = copy_ ? copy_->machine().cache().overflow().disk_bytes() : 0;
  if (usage) disk_in_use_ = usage->disk_bytes + overflow_bytes + (tail_ ? tail_->bytes() : 0);
  if (tail_) {
    // A store that is closed, or has only just been told to leave room, may have taken nearly all.
    const uint64_t taken = (usage ? usage->disk_bytes : disk_bytes / 32 * 29) + disk_bytes / 32;
    tail_->set_limit(std::min(tail_bytes_max(), disk_bytes - std::min(disk_bytes, taken)));
  }
  const uint64_t others_bytes = overflow_bytes + (tail_ || tails_leaving_ > 0 ? tail_bytes_max() : 0);
  if (copy_)
    copy_->machine().store().leave_room(options_.self.disk_bytes - disk_bytes + std::min(others_bytes, disk_bytes / 2));
  if (copy_ && usage->overfull && copy_->machine().cache().stored_bytes() > disk_bytes / 32 * 17) return on_too_much();
  if (copy_) copy_->digests().give_way(*usage, disk_bytes);
  if (copy_ && (usage->short_of_disk || usage->short_of_memory)) {
    copy_->donor().hang_up();
    abandon_dump(usage->short_of_disk ? "the node is short of disk" : "the node is short of memory");
  }
  const bool writes_can_wait = announced_state_ != feed::NodeState::kServing && long_reads_->are_worth_waiting_for();
  if (usage && (usage->short_of_memory || (usage->short_of_disk && !writes_can_wait)))
    long_reads_->give_up_checkpoints();

  const std::shared_ptr<machine::Dump> dump = dump_.lock();
  if (copy_ && (copy_->donor().is_giving() || (dump && dump->holds_snapshot()) || long_reads_->holds_checkpoints())) {
    brake(usage->room_bytes, copy_->donor().chunks_sent() + (dump ? dump->steps() : 0) + long_reads_->frozen_steps());
  } else if (!copy_ && usage && tail_) {
    brake(tail_->room_bytes(), seeker_->chunks_received());
  } else {
    brake_.release();
  }
}

void Node::brake(uint64_t room_bytes, uint64_t steps) {
  const Instant now = env_.loop.now();
  if (!brake_.holds(now, room_bytes, steps) || !outbox_ || now < braked_at_ + Throttle::kPeriod) return;
  braked_at_ = now;
  ++counters_.brakings;
  outbox_->add_signal(machine::strain::ShortOfRoom{});
}

void Node::seek_later_state() {
  log_warning("an operation after position {} needs more memory than this node has, so it needs a peer's data",
              applied());
  recovery_.on_outgrown();
}

Status Node::check_size_for(View checkpoint) {
  Result<machine::Checkpoint> state = machine::Checkpoint::decode(checkpoint);
  if (!state.ok()) return {};
  machine::measure_capacity(*state);
  offered_as_newcomer_ = machine::is_newcomer(*state, options_.self.peer_address);
  if (would_overfill(state->catalog, total_of(state->sizes), options_.self.disk_bytes)) {
    on_too_much();
    return failure("it is too much for this node's disk");
  }
  if (!machine::is_smaller_than_all(*state, options_.memory_bytes)) return {};
  seeker_->limit_chunks(keyspace::record_bytes_max(options_.memory_bytes));
  return index_fits(total_of(state->sizes), options_.memory_bytes) ? Status()
                                                                   : absl::OutOfRangeError("its index is too large");
}

// In memory. The disk needs room only for what has changed, which the fetch finds out.
bool Node::fits_beside_own_copy(View checkpoint) const {
  const Result<machine::Checkpoint> state = machine::Checkpoint::decode(checkpoint);
  if (!state.ok()) return false;
  cache::SpaceSize both = total_of(state->sizes);
  both.add(own_copy_size_);
  return index_fits(both, options_.memory_bytes);
}

bool Node::remember_size_check() {
  update_unchecked_file();
  return has_unchecked_file_.value_or(false);
}

void Node::update_unchecked_file() {
  const bool owed = copy_ ? copy_->owes_size_check() : owes_size_check_;
  if (has_unchecked_file_.value_or(owed) == owed) return;
  has_unchecked_file_.reset();
  auto updated = std::make_shared<Status>();
  file_jobs_.run_at_once(
      [&disk = env_.disk, directory = options_.directory, owed, updated] {
        if (owed) {
          *updated = io::write_sealed(disk, directory, Identity::kUncheckedFileName, {});
        } else {  // if it stays, that only costs a check
          disk.remove(fmt::format("{}/{}", directory, Identity::kUncheckedFileName)).IgnoreError();
        }
      },
      [this, owed, updated] {
        if (!updated->ok()) return on_fatal_(*updated);
        has_unchecked_file_ = owed;
        if (usable()) copy_->machine().applier().resume();
      });
}

// A newcomer gives up its seat, or trimming would wait for it as for a member that is down.
void Node::refuse_as_too_small(View flag, uint64_t bytes) {
  if (std::exchange(refused_, true)) return;
  const Status cause =
      failure("{} {} is too little for what this cluster holds: give this node as much as the others have", flag,
              format_size(bytes));
  if (!(copy_ ? copy_->is_newcomer() : offered_as_newcomer_)) return on_fatal_(cause);
  leave([this, cause] {
    resignation_.emplace(env_.loop, endpoint_, options_.replicas, options_.self.peer_address,
                         [this, cause] { on_fatal_(cause); });
  });
}

}  // namespace lockstep::node
