#include "node/storage/cache/write.h"

#include "common/base/logging.h"
#include "common/base/random.h"
#include "node/storage/cache/stub.h"

namespace lockstep::cache {
namespace {

constexpr size_t kBytesPerWrite = 24;
constexpr size_t kPaidBytesBeforeSavingWhole = 192;
constexpr size_t kSavedWholeBytesMax = 128 * kKiB;
constexpr size_t kCopiedBytesMax = 4 * kKiB;
constexpr size_t kUnannouncedBytesMax = 256 * kKiB;  // of a copy; the cache is told before a larger one is made
constexpr size_t kBytesMovedPerUnit = 8 * kKiB;
constexpr size_t kUndosBetweenPauses = 1024;
constexpr size_t kBytesInSlabsMax = 8 * kMiB;
constexpr size_t kChangesKept = 1024;

bool overlaps(View bytes, const Item& item) {
  const auto start = reinterpret_cast<uintptr_t>(&item);
  return reinterpret_cast<uintptr_t>(bytes.data()) - start < sizeof(Item) + item.name_bytes + item.value_bytes &&
         !bytes.empty();
}

}  // namespace

Write::Change& Write::add_change(Slot& slot) {
  cache_.changed_.staying.fetch_place_of(slot.item);  // for `mark_dirty`
  SpaceState* space = &counted_space(slot.item->space);
  Change& change = changes_.emplace_back();
  change.slot = &slot;
  change.space = space;
  change.allocation = slot.item->allocation();
  slot.change = static_cast<uint32_t>(changes_.size());
  return change;
}

// `write` and its steps are inlined into each of these three, so that each keeps only what its edits can need.
void Write::splice(Slot& slot, size_t offset, size_t removed, View head, View tail) {
  if (overlaps(head, *slot.item) || overlaps(tail, *slot.item)) [[unlikely]]
    return splice(slot, offset, removed, Bytes(head).append(tail), {});
  write(slot, {offset, removed, head, tail, true});
}

template <std::unsigned_integral Number>
void Write::overwrite(Slot& slot, size_t offset, Number number) {
  write(slot, {offset, sizeof number, bytes_of(number), {}, true});
}
template void Write::overwrite(Slot&, size_t, uint16_t);
template void Write::overwrite(Slot&, size_t, uint32_t);
template void Write::overwrite(Slot&, size_t, uint64_t);

void Write::erase(Slot& slot) {
  if (slot.item->present != 0) write(slot, {0, slot.item->value_bytes, {}, {}, false});
}

[[gnu::always_inline]] inline void Write::write(Slot& slot, const Edit& edit) {
  const Item& item = *slot.item;
  const size_t inserted = edit.inserted();
  const size_t shifted = inserted != edit.removed ? item.value_bytes - edit.offset - edit.removed : 0;
  meter_.charge((inserted + shifted) / kBytesMovedPerUnit);
  meter_.charge_pass(inserted);
  meter_.count_disk_bytes(inserted);

  Change& change = change_of(slot);
  const size_t size = item.value_bytes + inserted - edit.removed;
  if (!edit.present && !std::exchange(change.has_erased, true)) meter_.count_erasure(item.space);
  // To keep a large value for an undo, it is cheaper to leave it where it is.
  const bool moves =
      (edit.removed > kCopiedBytesMax && slot.item == slot.original && edit.removed == item.value_bytes) ||
      must_move(change, size);
  if (moves && size > kUnannouncedBytesMax) cache_.expect_growth(size);
  prepare_undo(change, edit, moves);
  if (fingerprint_ != nullptr) {
    const uint64_t contents = hash64(edit.head) + (edit.tail.empty() ? 0 : hash64(edit.tail) * 3);
    *fingerprint_ = Rng(*fingerprint_ + item.hash + contents + (edit.offset << 32 | edit.removed))();
  }
  apply(change, edit, moves);
}

// A command with many elements edits the same pages over and over. Saving such a page once keeps the undo log, and what
// is charged for it, in proportion to the records touched.
//
// A charge may throw, so all come before `save_undo`. An undo of a move that was never made would free the original.
[[gnu::always_inline]] inline void Write::prepare_undo(Change& change, const Edit& edit, bool moves) {
  if (change.stretch != stretch_) {
    change.stretch = stretch_;
    change.saved_whole = false;
    change.paid_bytes = 0;
  }
  const size_t old_size = change.slot->item->value_bytes;
  if (change.saved_whole ||
      (change.paid_bytes >= kPaidBytesBeforeSavingWhole + old_size / 4 && old_size <= kSavedWholeBytesMax)) [[unlikely]]
    return prepare_whole_undo(change, old_size + edit.inserted() - edit.removed, moves);
  charge_for_undo(*change.slot, kBytesPerWrite + edit.inserted());
  change.paid_bytes += kBytesPerWrite + edit.inserted();
  save_undo(change, edit.offset, edit.removed, edit.inserted(), moves);
}

void Write::prepare_whole_undo(Change& change, size_t size, bool moves) {
  const size_t old_size = change.slot->item->value_bytes;
  if (!change.saved_whole) charge_for_undo(*change.slot, kBytesPerWrite + old_size);
  const size_t paid_bytes = change.saved_whole ? change.paid_bytes : old_size;
  charge_for_undo(*change.slot, std::max(paid_bytes, size) - paid_bytes);
  change.paid_bytes = std::max(paid_bytes, size);
  if (!std::exchange(change.saved_whole, true)) save_undo(change, 0, old_size, Undo::kAll, moves);
}

[[gnu::always_inline]] inline void Write::charge_for_undo(Slot& slot, size_t bytes) {
  slot.charged_bytes += bytes;
  meter_.charge_lasting_bytes(bytes);
}

[[gnu::always_inline]] inline void Write::save_undo(Change& change, size_t offset, size_t removed, size_t inserted,
                                                    bool moves) {
  if (keeps_originals_ && change.writes > 0 && change.first_stretch >= marked_stretch_) {
    change.is_revised = true;
    return;  // the undo of its first write does for this one too
  }
  Slot& slot = *change.slot;
  undo_.push(slot, offset, removed, inserted, moves && slot.item == slot.original);
  change.is_revised = change.writes++ > 0;
  if (!change.is_revised) change.first_stretch = stretch_;
}

[[gnu::always_inline]] inline bool Write::must_move(const Change& change, size_t size) const {
  const Slot& slot = *change.slot;
  const bool resizes = size != slot.item->value_bytes;
  // No write shrinks the transaction's own copy, so that a value which hovers at a class's edge is not copied again.
  if (slot.item != slot.original) return resizes && slot.item->allocation_for(size) > change.allocation;
  if (resizes && slot.item->allocation_for(size) != change.allocation) return true;
  // An original that has been edited is the transaction's own: nobody can come to see it before the end.
  return keeps_originals_ || !(change.edited_original || may_edit(change));
}

[[gnu::always_inline]] inline void Write::apply(Change& change, const Edit& edit, bool moves) {
  Slot& slot = *change.slot;
  const size_t old_size = slot.item->value_bytes;
  const size_t rest = old_size - edit.offset - edit.removed;
  const size_t size = old_size + edit.inserted() - edit.removed;
  if (moves) move_to(change, rest > 0 ? std::max(size, old_size) : size, rest > 0 ? old_size : edit.offset);
  if (slot.item == slot.original) change.edited_original = true;

  Item& item = *slot.item;
  const bool recounts = size != old_size || edit.present != (item.present != 0);
  char* at = item.value_data() + edit.offset;
  if (size != old_size && rest > 0) std::memmove(at + edit.inserted(), at + edit.removed, rest);
  if (!edit.head.empty()) std::memcpy(at, edit.head.data(), edit.head.size());
  if (!edit.tail.empty()) std::memcpy(at + edit.head.size(), edit.tail.data(), edit.tail.size());
  if (!recounts) return;
  recount(change, size, edit.present);
  item.present = edit.present;
  item.value_bytes = static_cast<uint32_t>(size);
}

// For the change's record, which is about to become so. The differences may wrap around.
void Write::recount(Change& change, size_t size, bool present) {
  const Item& item = *change.slot->item;
  const uint64_t records = uint64_t{present} - item.present;
  const uint64_t bytes =
      (present ? item.name_bytes + size : 0) - (item.present != 0 ? item.name_bytes + Stub::value_bytes_of(item) : 0);
  change.space->size.bytes += bytes;
  total_.bytes += bytes;
  if (records == 0) return;
  change.space->size.records += records;
  change.space->cached_records += records;
  total_.records += records;
}

void Write::move_to(Change& change, size_t room_bytes, size_t kept_bytes) {
  Slot& slot = *change.slot;
  // The cache cannot move a transaction's copies, so many of them in its slabs would keep it from shrinking.
  const bool is_apart = keeps_originals_ && meter_.peak_bytes() > kBytesInSlabsMax;
  Item* copy = is_apart ? Item::make_in(::operator new(slot.item->allocation_for(room_bytes)), slot.item->key())
                        : cache_.heap_.make(slot.item->key(), room_bytes);
  std::memcpy(copy->value_data(), slot.item->value().data(), kept_bytes);
  copy->present = slot.item->present;
  copy->value_bytes = slot.item->value_bytes;
  if (slot.item != slot.original) Item::destroy(slot.item);
  slot.item = copy;
  change.allocation = copy->allocation_for(room_bytes);
}

void Write::erase_unread(const store::Key& key, size_t value_bytes) {
  const auto [space, hash, name] = key;
  meter_.charge_lasting_bytes(Slot::kChargedBytes + name.size());
  if (fingerprint_ != nullptr) *fingerprint_ = Rng(*fingerprint_ + hash + value_bytes)();
  const SpaceSize size{1, name.size() + value_bytes};
  counted_space(space).size.subtract(size);
  total_.subtract(size);
  unread_.push_back({space, Bytes(name), size});
}

void Write::note_changes(uint64_t version, Visitor<bool(Space)> is_asked_about) {
  if (!has_effect()) return;
  cache_.locks_.set_version(version);
  RecentChanges& recent = cache_.recent_changes();
  if (!dropped_.empty()) recent.note_all(version);
  for (const Slot& slot : opened_.slots()) {
    if (is_asked_about(slot.item->space)) recent.note(slot.hash, version);
  }
}

uint64_t Write::changed_bytes() const {
  uint64_t bytes = 0;
  for (const Change& change : changes_) {
    const Item& item = *change.slot->item;
    if (change.writes > 0 && item.present != 0) bytes += item.name_bytes + Stub::value_bytes_of(item);
  }
  return bytes;
}

size_t Write::changed_records() const {
  return std::ranges::count_if(changes_, [](const Change& change) { return change.writes > 0; });
}

bool Write::settle_undos(const Slot& slot) {
  if (!has_changed(slot)) return true;
  Change& change = changes_[slot.change - 1];
  if (change.first_stretch >= marked_stretch_) change.is_revised = false;
  return !change.is_revised;
}

void Write::drop_needless_undos(const Savepoint& released) {
  undo_.erase_if(released.records, [&](const Undo& undo) {
    Change& change = change_of(*undo.slot);
    const bool is_needless = !undo.moved && change.first_stretch >= marked_stretch_;
    if (is_needless) --change.writes;
    return is_needless;
  });
}

void Write::free_slack(const Slot& slot) {
  if (slot.item == slot.original) return;
  Change& change = changes_[slot.change - 1];
  const size_t needed = slot.item->allocation();
  if (change.allocation > needed + (needed / 4)) move_to(change, slot.item->value_bytes, slot.item->value_bytes);
}

void Write::rollback(Savepoint savepoint) {
  ++stretch_;
  marked_stretch_ = savepoint.stretch;
  words_.restore_to(marked_words_ = savepoint.words);
  dropped_.resize(savepoint.drops);
  while (!warnings_.empty() && warnings_.back().first > savepoint.records) warnings_.pop_back();
  for (; unread_.size() > savepoint.erasures; unread_.pop_back()) {
    counted_space(unread_.back().space).size.add(unread_.back().size);
    total_.add(unread_.back().size);
  }
  for (; undo_.size() > savepoint.records; undo_.pop()) {
    if (undo_.size() % kUndosBetweenPauses == 0) meter_.pause_and_carry_on();
    const Undo& undo = undo_.last();
    Slot& slot = *undo.slot;
    Change& change = change_of(slot);
    --change.writes;
    if (undo.moved) {
      recount(change, Stub::value_bytes_of(*slot.original), slot.original->present != 0);
      drop_copy(slot);
      change.allocation = slot.item->allocation();
      continue;
    }
    const size_t inserted = undo.inserted == Undo::kAll ? slot.item->value_bytes : undo.inserted;
    const bool moves = must_move(change, slot.item->value_bytes + undo.removed - inserted);
    apply(change, {undo.offset, inserted, undo_.bytes_of_last(), {}, undo.was_present}, moves);
  }
}

void Write::install(Change& change, SpaceState& space, Item* cached) {
  const Slot& slot = *change.slot;
  if (change.allocation != slot.item->allocation()) move_to(change, slot.item->value_bytes, slot.item->value_bytes);
  cache_.change(space, cached, slot.item);
}

void Write::mark_dirty(Item* item) {
  item->awaited = 0;
  cache_.changed_.note_change(item);
}

void Write::commit() {
  for (const auto& [undos, line] : warnings_) log_line(Severity::kWarning, line);
  settle_changes(true);
  if (!unread_.empty()) {
    for (const UnreadErasure& each : std::exchange(unread_, {})) cache_.erase(store::Key::of(each.space, each.name));
  }
  for (const Space space : dropped_) cache_.drop(space);
  clear();
}

void Write::discard() {
  settle_changes(false);
  clear();
}

void Write::clear() {
  fingerprint_ = nullptr;
  keeps_originals_ = false;
  dropped_.clear();
  warnings_.clear();
  words_.clear();
  marked_words_ = 0;
  stretch_ = marked_stretch_ = 0;
  if (changes_.empty()) return;
  changes_.clear();
  undo_.clear();
  if (changes_.capacity() > kChangesKept) changes_.shrink_to_fit();
}

}  // namespace lockstep::cache
