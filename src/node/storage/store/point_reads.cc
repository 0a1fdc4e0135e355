#include "node/storage/store/point_reads.h"

#include <utility>

#include "node/storage/store/block.h"

namespace lockstep::store {

PointReads::PointReads(io::Loop& loop, Owner& owner, Duration delay)
    : loop_(loop), owner_(owner), delay_(delay), dispatch_(loop.alarm([this] { dispatch(); })) {}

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
  std::array<Slot*, Lookup::kTogetherMax> slots{};
  std::array<Lookup, Lookup::kTogetherMax> lookups;
  for (size_t count = 1; count > 0;) {
    for (count = 0; count < slots.size() && can_start(now); ++count) {
      std::shared_ptr<const Runs> runs = owner_.runs_with(waiting_.front().key.space);
      if (count > 0 && runs != slots[0]->runs) break;
      Slot& slot = *(slots[count] = take_slot());
      slot.key = waiting_.front().key;
      slot.runs = std::move(runs);
      lookups[count].point = Point::of(slot.key);
      waiting_.pop_front();
    }
    if (count > 0) pass_filters(*slots[0]->runs, std::span(lookups).first(count));
    for (size_t index = 0; index < count; ++index) {
      slots[index]->older_runs = lookups[index].runs;
      try_next_run(*slots[index]);
    }
  }
  if (!waiting_.empty() && waiting_.front().due > now) dispatch_->after(waiting_.front().due - now);
}

bool PointReads::can_start(Instant now) const {
  return !waiting_.empty() && waiting_.front().due <= now && (!free_.empty() || slots_.size() < kSlots);
}

PointReads::Slot* PointReads::take_slot() {
  if (free_.empty()) return &slots_.emplace_back(Slot{.buffer = AlignedBuffer(kSlotBytes)});
  Slot* slot = free_.back();
  free_.pop_back();
  return slot;
}

void PointReads::try_next_run(Slot& slot) {
  const std::optional<Location> location = locate(slot.older_runs, Point::of(slot.key));
  if (!location) {
    owner_.on_read(slot.key, std::nullopt);
    release(slot);
    return;
  }
  slot.location = *location;
  slot.aligned = location->table->aligned(location->blocks);
  if (slot.aligned.bytes <= kSlotBytes) {
    issue(slot, slot.buffer);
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
    slot.large_buffer = AlignedBuffer(slot.aligned.bytes);
    issue(slot, slot.large_buffer);
  }
}

void PointReads::issue(Slot& slot, const AlignedBuffer& buffer) {
  ++disk_reads_;
  slot.location.table->file().read_async(slot.aligned.offset, buffer.first(slot.aligned.bytes),
                                         [this, &slot](const Result<size_t>& size) { on_disk_read(slot, size); });
}

void PointReads::on_disk_read(Slot& slot, const Result<size_t>& size) {
  const auto [table, blocks] = slot.location;
  const bool large = slot.large_buffer.size() > 0;
  Search search{Search::kDamaged};
  if (size.ok() && slot.aligned.offset + *size >= blocks.end()) {
    const char* start = (large ? slot.large_buffer : slot.buffer).data() + (blocks.offset - slot.aligned.offset);
    search = search_blocks({start, blocks.bytes}, {table->id().number, blocks.offset}, slot.key.name, scratch_);
  }

  if (search.outcome == Search::kFound) owner_.on_read(slot.key, search.value);
  if (search.outcome == Search::kErased) owner_.on_read(slot.key, std::nullopt);
  if (search.outcome == Search::kDamaged) owner_.on_damage(table->damage(blocks.offset, size.status()));
  if (large) {
    large_bytes_ -= std::exchange(slot.large_buffer, {}).size();
    issue_large();
  }
  if (search.outcome == Search::kMissing) {
    try_next_run(slot);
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
