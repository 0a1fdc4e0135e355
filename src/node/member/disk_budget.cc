#include "node/member/disk_budget.h"

namespace lockstep::node {
namespace {

constexpr uint64_t kTailShareOfDisk = 8;

}  // namespace

uint64_t DiskBudget::tail_bytes_max() const { return room_.bytes() / kTailShareOfDisk; }

bool DiskBudget::fit(const Situation& node) {
  Copy* const copy = node.copy;
  catchup::Tail* const tail = node.tail;
  bytes_since_fit_ = 0;
  const std::optional<store::Usage> usage = copy != nullptr          ? copy->machine().usage()
                                            : node.seeker != nullptr ? node.seeker->store_usage()
                                                                     : std::nullopt;
  if (copy != nullptr && usage->overfull && room_.is_short()) {
    room_.disregard();
    copy->machine().store().leave_room(0);
    return true;
  }
  const uint64_t disk_bytes = room_.bytes();
  const uint64_t overflow_bytes = copy != nullptr ? copy->machine().cache().overflow().disk_bytes() : 0;
  if (usage) used_bytes_ = usage->disk_bytes + overflow_bytes + (tail != nullptr ? tail->bytes() : 0);
  if (tail != nullptr) {
    // A store that is closed, or has only just been told to leave room, may have taken nearly all.
    const uint64_t taken = (usage ? usage->disk_bytes : disk_bytes / 32 * 29) + disk_bytes / 32;
    tail->set_limit(std::min(tail_bytes_max(), disk_bytes - std::min(disk_bytes, taken)));
  }
  if (copy != nullptr) {
    const uint64_t others_bytes = overflow_bytes + (node.has_tail_files ? tail_bytes_max() : 0);
    copy->machine().store().leave_room(options_.self.disk_bytes - disk_bytes + std::min(others_bytes, disk_bytes / 2));
    if (usage->overfull && copy->machine().cache().stored_bytes() > disk_bytes / 32 * 17) return false;
  }
  if (usage) give_up_checkpoints(node, *usage, disk_bytes);

  const std::shared_ptr<machine::Dump> dump = dump_.current();
  if (copy != nullptr &&
      (copy->donor().is_giving() || (dump && dump->holds_snapshot()) || long_reads_.holds_checkpoints())) {
    brake(node.outbox, usage->room_bytes,
          copy->donor().chunks_sent() + (dump ? dump->steps() : 0) + long_reads_.frozen_steps());
  } else if (copy == nullptr && usage && tail != nullptr) {
    brake(node.outbox, tail->room_bytes(), node.seeker->chunks_received());
  } else {
    brake_.release();
  }
  return true;
}

// Those that are in the way, if any are.
void DiskBudget::give_up_checkpoints(const Situation& node, const store::Usage& usage, uint64_t disk_bytes) {
  if (node.copy != nullptr) node.copy->digests().give_way(usage, disk_bytes);
  if (node.copy != nullptr && (usage.short_of_disk || usage.short_of_memory)) {
    node.copy->donor().hang_up();
    dump_.abandon(usage.short_of_disk ? "the node is short of disk" : "the node is short of memory");
  }
  const bool writes_can_wait = !node.is_serving && long_reads_.are_worth_waiting_for();
  if (usage.short_of_memory || (usage.short_of_disk && !writes_can_wait)) long_reads_.give_up_checkpoints();
}

void DiskBudget::brake(machine::Outbox* outbox, uint64_t room_bytes, uint64_t steps) {
  const Instant now = loop_.now();
  if (!brake_.holds(now, room_bytes, steps) || outbox == nullptr || now < braked_at_ + Throttle::kPeriod) return;
  braked_at_ = now;
  ++brakings_;
  outbox->add_signal(machine::strain::ShortOfRoom{});
}

}  // namespace lockstep::node
