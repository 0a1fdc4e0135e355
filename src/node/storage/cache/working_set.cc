#include "node/storage/cache/working_set.h"

#include "node/storage/cache/stub.h"

namespace lockstep::cache {
namespace {

constexpr uint64_t kUnitsPerDiskRead = 200;
constexpr uint64_t kOverflowBytesPerUnit = 256;
// So much of a value stays charged to the end, for its stub. A changed one has a second, and the commit's notes.
constexpr uint32_t kStubBytes = 96;
constexpr uint32_t kChangedStubBytes = 160;

}  // namespace

void WorkingSet::begin(const Room& room, Snapshot& snapshot, Write* write) {
  room_ = room;
  snapshot_ = &snapshot;
  write_ = write;
  begun_ = true;
  if (write != nullptr) write->keep_originals();
  shedder_.begin(snapshot, write);
  if (fetcher_.was_too_large_to_keep()) become_large();
}

void WorkingSet::stop() {
  stopped_ = begun_;
  idle_.clear();
  stowed_.clear();
  stowed_bytes_ = 0;
  meter_.set_idle_bytes(0);
  in_use_ = std::vector<Entry*>();
}

void WorkingSet::end() {
  stop();
  shedder_.end();
  entries_.clear();
  unused_entries_ = std::vector<uint32_t>();
  itinerary_.reset();
  begun_ = stopped_ = is_large_ = false;
  opened_bytes_ = overflow_bytes_ = 0;
}

void WorkingSet::add(Slot& slot) {
  if (stopped_) return;
  if (unused_entries_.empty()) {
    entries_.emplace_back();
    unused_entries_.push_back(entries_.size());
  }
  slot.entry = unused_entries_.back();
  unused_entries_.pop_back();
  Entry& entry = entry_of(slot);
  entry.slot = &slot;
  entry.state = State::kInUse;
  entry.bytes = slot.item->value_bytes;
  slot.charged_bytes = entry.bytes - std::min(entry.bytes, kStubBytes);
  in_use_.push_back(&entry);
  opened_bytes_ += Slot::kChargedBytes + slot.item->name_bytes + entry.bytes;
  if (!is_large_ && opened_bytes_ > fetcher_.kept_bytes_max()) become_large();
  if (slot.item->present == 0) return;
  if (!itinerary_) itinerary_ = fetcher_.itinerary();
  itinerary_->count(entry.bytes);
  if (!fetcher_.suspends_at_all_misses()) return;
  itinerary_->visit_near(
      [&](const store::Key& key) { fetcher_.read_ahead(key, Lookup::Expect::kUsual, Fetcher::Urge::kAlways); });
}

void WorkingSet::become_large() {
  is_large_ = true;
  fetcher_.on_too_large_to_keep();
  for (const Entry& entry : idle_) shedder_.shed_original(*entry.slot);
}

void WorkingSet::reopen(Slot& slot) {
  if (!stopped_ && entry_of(slot).state != State::kInUse) {
    Entry& entry = entry_of(slot);
    if (std::exchange(entry.state, State::kInUse) == State::kIdle) {
      end_idleness(entry);
    } else if (entry.bytes >= Stub::kValueBytesMin) {
      meter_.count_units(kUnitsPerDiskRead + (entry.bytes / kKiB));
    }
    in_use_.push_back(&entry);
    meter_.count_bytes(slot.charged_bytes = entry.bytes);
  }
  shedder_.restore(slot);
}

void WorkingSet::let_go(Slot& slot) {
  if (stopped_ || slot.entry == 0 || --slot.handles > 0) return;
  rest(entry_of(slot));
}

void WorkingSet::release(size_t mark) {
  if (stopped_) return;
  const auto leaves = [&](Entry* entry) {
    if (entry->state == State::kInUse) {
      entry->slot->handles = 0;
      if (!rest(*entry)) return false;
    }
    // A value that grew and shrank again while it was in use takes more than it now counts for.
    if (entry->state == State::kIdle && write_ != nullptr) write_->free_slack(*entry->slot);
    return true;
  };
  in_use_.erase(std::remove_if(in_use_.begin() + static_cast<ptrdiff_t>(mark), in_use_.end(), leaves), in_use_.end());
}

// Returns false if the record has to stay in use.
bool WorkingSet::rest(Entry& entry) {
  Slot& slot = *entry.slot;
  if (slot.change == 0 && slot.item->present == 0 && (slot.item->loading == 0 || !fetcher_.cold())) {
    forget(entry);
    return true;
  }
  if (write_ != nullptr && !write_->settle_undos(slot)) return false;
  meter_.refund_lasting_bytes(std::exchange(slot.charged_bytes, 0));
  entry.state = State::kIdle;
  entry.bytes = std::max<uint32_t>(entry.bytes, slot.item->value_bytes);
  idle_.push_back(entry);
  meter_.set_idle_bytes(meter_.idle_bytes() + entry.bytes);
  if (is_large_) shedder_.shed_original(slot);  // the cache likely keeps it, but is free to move it
  if (!is_changed(slot)) return true;
  // The notes of a change stay to the end, and take as much again as those of an open record.
  if (!std::exchange(entry.paid_for_change, true))
    meter_.add_bytes(Slot::kChargedBytes + slot.item->name_bytes + std::min(entry.bytes, kChangedStubBytes));
  return true;
}

// Scripts often try several keys that are absent for each one that exists, and nothing need be kept of those.
void WorkingSet::forget(Entry& entry) {
  Slot& slot = *entry.slot;
  meter_.refund_lasting_bytes(Slot::kChargedBytes + slot.item->name_bytes);
  entry.state = State::kShed;
  unused_entries_.push_back(slot.entry);
  snapshot_->release(slot);
  opened_.remove(slot);
}

void WorkingSet::end_idleness(Entry& entry) {
  auto& list = entry.is_stowed ? stowed_ : idle_;
  list.erase(list.iterator_to(entry));
  if (std::exchange(entry.is_stowed, false)) stowed_bytes_ -= entry.bytes;
  meter_.set_idle_bytes(meter_.idle_bytes() - entry.bytes);
}

void WorkingSet::shed_excess() {
  if (!is_large_ && !stopped_ && meter_.peak_bytes() > fetcher_.kept_bytes_max()) become_large();
  if (meter_.peak_bytes() > room_.memory_bytes / 2) fetcher_.unpin_earlier_reads();  // nothing charges for those
  // The rest of the room is slack, since what is held may take more than it is charged.
  const uint64_t idle_bytes_max = (room_.memory_bytes - std::min(room_.memory_bytes, meter_.bytes())) / 2;
  while (meter_.idle_bytes() > idle_bytes_max) {
    if (fetcher_.cold() && !fetcher_.explores()) throw OverWorkLimit{};  // the next run gets here warm
    if (!is_large_) become_large();
    Entry& entry = (stowed_.empty() ? idle_ : stowed_).front();
    end_idleness(entry);
    entry.state = State::kShed;
    if (is_changed(*entry.slot)) {
      const Item& item = *entry.slot->item;
      const uint64_t bytes = OverflowFile::Extent::of(0, item.name(), Stub::value_bytes_of(item)).bytes;
      meter_.count_units(bytes / kOverflowBytesPerUnit);
      overflow_bytes_ += bytes;
      if (overflow_bytes_ > room_.disk_bytes && !meter_.is_lifted()) throw OverWorkLimit{};
    }
    shedder_.shed(*entry.slot);
  }
  meter_.check_patience();
  stow_excess();
}

void WorkingSet::stow_excess() {
  while (meter_.idle_bytes() - stowed_bytes_ > cache_.idle_bytes_max() && !fetcher_.cold()) {
    if (!is_large_) become_large();
    Entry& entry = idle_.front();
    idle_.pop_front();
    stowed_.push_back(entry);
    stowed_bytes_ += entry.bytes;
    entry.is_stowed = true;
    shedder_.shed(*entry.slot);
  }
}

}  // namespace lockstep::cache
