#include "node/storage/store/point_reads.h"

#include <utility>

#include "node/storage/store/block.h"

namespace lockstep::store {
namespace {

constexpr size_t kMemoryBytesPerSlot = 256 * kKiB;  // so their buffers take about a hundredth of the memory, at most
constexpr size_t kSlotsMin = 128;
constexpr size_t kSlotsMax = 4096;

}  // namespace

PointReads::PointReads(io::Loop& loop, io::Disk& disk, Owner& owner, size_t memory_bytes, Duration delay)
    : loop_(loop),
      owner_(owner),
      delay_(delay),
      slots_max_(std::clamp(memory_bytes / kMemoryBytesPerSlot, kSlotsMin, kSlotsMax)),
      dispatch_(loop.alarm([this] { dispatch(); })),
      reader_(disk.reader(loop)) {}

void PointReads::read(const Key& key) {
  if (waiting_.full()) waiting_.set_capacity(2 * waiting_.capacity());
  if (delay_ == Duration(0)) {
    waiting_.push_back({key});
    dispatch_->this_turn();
    return;
  }
  waiting_.push_back({key, loop_.now() + delay_});
  if (waiting_.size() == 1) dispatch_->after(delay_);
}

void PointReads::dispatch() {
  const Instant now = delay_ == Duration(0) ? Instant() : loop_.now();
  while (can_start(now)) {
    const Space space = waiting_.front().key.space;
    const std::shared_ptr<const Runs> runs = owner_.runs_with(space);
    std::array<Slot*, Locator::kTogetherMax> slots{};
    std::array<Locator::Lookup, Locator::kTogetherMax> lookups;
    size_t count = 0;
    for (; count < slots.size() && can_start(now) && waiting_.front().key.space == space; ++count) {
      Slot& slot = *(slots[count] = take_slot());
      slot.key = waiting_.front().key;
      slot.runs = runs;
      lookups[count].hash = slot.key.hash;
      waiting_.pop_front();
    }
    locator_.locate(runs, space, std::span(lookups).first(count));
    for (size_t index = 0; index < count; ++index) {
      slots[index]->older_runs = lookups[index].older_runs;
      try_at(*slots[index], lookups[index].location);
    }
  }
  if (!waiting_.empty() && waiting_.front().due > now) dispatch_->after(waiting_.front().due - now);
}

bool PointReads::can_start(Instant now) const {
  return !waiting_.empty() && waiting_.front().due <= now && (!free_.empty() || slots_.size() < slots_max_);
}

PointReads::Slot* PointReads::take_slot() {
  if (free_.empty()) return &slots_.emplace_back();
  Slot* slot = free_.back();
  free_.pop_back();
  return slot;
}

void PointReads::try_at(Slot& slot, const std::optional<Location>& location) {
  if (!location) {
    owner_.on_read(slot.key, std::nullopt);
    release(slot);
    return;
  }
  slot.location = *location;
  slot.aligned = location->table->aligned(location->blocks);
  if (!owner_.admits(slot.key, slot.aligned.bytes)) {
    owner_.on_failure(slot.key, absl::CancelledError());
    release(slot);
  } else if (slot.aligned.bytes <= kSmallBytes) {
    issue(slot);
  } else {
    waiting_large_.push_back(&slot);
    issue_large();
  }
}

void PointReads::issue_large() {
  for (; !waiting_large_.empty(); waiting_large_.pop_front()) {
    Slot& slot = *waiting_large_.front();
    if (large_bytes_ > 0 && large_bytes_ + slot.aligned.bytes > kLargeBytesMax) return;
    large_bytes_ += slot.aligned.bytes;
    issue(slot);
  }
}

void PointReads::issue(Slot& slot) {
  ++disk_reads_;
  reader_->read(slot.location.table->file(), slot.aligned.offset, slot.aligned.bytes,
                [this, &slot](const Result<View>& bytes) { on_disk_read(slot, bytes); });
}

void PointReads::on_disk_read(Slot& slot, const Result<View>& bytes) {
  const auto [table, blocks] = slot.location;
  Search search{Search::kDamaged};
  if (bytes.ok() && slot.aligned.offset + bytes->size() >= blocks.end()) {
    const char* start = bytes->data() + (blocks.offset - slot.aligned.offset);
    search = search_blocks({start, blocks.bytes}, {table->id().number, blocks.offset}, slot.key.name, scratch_);
  }

  if (search.outcome == Search::kFound) owner_.on_read(slot.key, search.value);
  if (search.outcome == Search::kErased) owner_.on_read(slot.key, std::nullopt);
  if (search.outcome == Search::kDamaged) owner_.on_failure(slot.key, table->damage(blocks.offset, bytes.status()));
  if (slot.aligned.bytes > kSmallBytes) {
    large_bytes_ -= slot.aligned.bytes;
    issue_large();
  }
  if (search.outcome == Search::kMissing) {
    try_at(slot, locate(slot.older_runs, Point::of(slot.key)));
  } else {
    release(slot);
  }
}

void PointReads::release(Slot& slot) {
  slot.runs.reset();
  if (free_.empty() && !waiting_.empty()) dispatch_->this_turn();
  free_.push_back(&slot);
}

}  // namespace lockstep::store
