#include "node/storage/cache/txn.h"

#include <absl/cleanup/cleanup.h>

#include "common/base/check.h"
#include "common/base/logging.h"
#include "common/base/random.h"

namespace lockstep::cache {
namespace {

constexpr size_t kBytesPerWrite = 24;
constexpr size_t kPaidBytesBeforeSavingWhole = 192;
constexpr size_t kSavedWholeBytesMax = 128 * kKiB;
constexpr size_t kCopiedBytesMax = 4 * kKiB;
constexpr size_t kFreeRecordBytesMax = 64 * kKiB;  // reading less takes about as long as reading nothing
constexpr size_t kBytesMovedPerUnit = 8 * kKiB;
// A run may miss a multiple of the records that it has found in memory, so a large operation needs few runs.
constexpr size_t kMissesAlwaysAllowed = 4096;
constexpr size_t kMissesPerRecordFound = 32;
constexpr size_t kBudgetBytesPerMiss = kKiB;  // each takes about a quarter of that meanwhile
constexpr size_t kMissesMaxAtLeast = 32'768;
constexpr size_t kUndosBetweenPauses = 1024;
constexpr size_t kSlotsKept = 1024;
constexpr uint32_t kUnforeseenMax = 16;
constexpr int kRunsOnMax = 12;
constexpr uint64_t kScatteredRecordsFree = 8;
constexpr uint64_t kUnitsPerScatteredRecord = 32;  // so the log holds about 4,096

bool overlaps(View bytes, const Item& item) {
  const auto start = reinterpret_cast<uintptr_t>(&item);
  return reinterpret_cast<uintptr_t>(bytes.data()) - start < item.allocation() && !bytes.empty();
}

}  // namespace

void Record::assign(View head, View tail) { txn_->write(*slot_, 0, value().size(), head, tail, true); }

void Record::splice(size_t offset, size_t removed, View inserted) {
  const size_t size = value().size();
  if (!exists() || offset > size || removed > size - offset) {
    CHECK(txn_->cold());
    return;
  }
  txn_->write(*slot_, offset, removed, inserted, {}, true);
}

void Record::erase() {
  if (exists()) txn_->write(*slot_, 0, value().size(), {}, {}, false);
}

void Txn::begin(const WorkLimit& limit, Hold* hold) {
  CHECK(slot_count_ == 0);
  hold_ = hold;
  fingerprint_ = nullptr;
  patience_ = {UINT64_MAX, UINT64_MAX};
  restart_limit(limit);
  footprint_ = nullptr;
  tether_ = nullptr;
  unforeseen_ = 0;
  cold_ = gave_up_ = streams_ = reads_ahead_ = false;
  if (kind_ != Kind::kAside) return;
  own_total_ = version_->total_;
  kept_at_start_ = hold != nullptr ? hold->kept() : Hold::Kept();
}

Record Txn::find(Space space, View name, size_t expected_bytes) {
  const Record record = open(space, name, false, expected_bytes);
  holes_ += record.slot_->item->loading;
  return record;
}

Record Txn::find_optional(Space space, View name) { return open(space, name, false, HashIndex::kUsualBytes); }

Record Txn::find_maybe_huge(Space space, View name) {
  const absl::Cleanup ends = [this] { opens_huge_ = false; };
  opens_huge_ = true;
  const uint64_t met = records_met_;
  const Record record = find(space, name);
  if (huge_records_cost_ && records_met_ > met && record.value().size() > kFreeRecordBytesMax)
    charge_pass(record.value().size());
  return record;
}

void Txn::charge_scattered(uint64_t met_before) {
  const uint64_t met = records_met_ - met_before;
  if (huge_records_cost_ && met > kScatteredRecordsFree)
    charge_allowance((met - kScatteredRecordsFree) * kUnitsPerScatteredRecord);
}

Record Txn::fresh(Space space, View name) { return open(space, name, true, 0); }

bool Txn::read_ahead(Space space, View name, bool may_be_huge) {
  const store::Key key = store::Key::of(space, name);
  if (kind_ == Kind::kShared || cache_.find_space(space) == nullptr) return false;
  if ((cache_.much_is_held() && !streams_) || cache_.find(key) != nullptr ||
      cache_.admit(cache_.space(space), key, false)->loading == 0)
    return false;
  Load& load = cache_.loads_.find(key)->second;
  may_be_huge ? cache_.trickle_.hold_back(load) : cache_.trickle_.issue(load);
  return true;
}

View Txn::look_ahead(Space space, View name) {
  const store::Key key = store::Key::of(space, name);
  if (const Item* item = cache_.find(key)) return item->value();
  SpaceState* state = cache_.find_space(space);
  if (state != nullptr && cache_.load_bytes_ < cache_.load_bytes_max() / 2) cache_.admit(*state, key, false);
  return {};
}

Record Txn::open(Space space, View name, bool known_absent, size_t expected_bytes) {
  charge(1);
  charge_pass(name.size());
  // Nothing with so long a name is ever written, and copying it would be work that nobody pays for.
  if (name.size() > kValueBytesMax) throw OverWorkLimit{};
  const store::Key key = store::Key::of(space, name);
  if (kind_ == Kind::kShared) return open_shared(key, expected_bytes);
  ++cache_.counters_.lookups;
  if (kind_ == Kind::kAside) return open_aside(key, known_absent);
  SpaceState& state = cache_.space(space);
  Item* item = nullptr;
  for (;; suspend()) {
    item = state.table.find(key.hash, name, expected_bytes);
    if (item == nullptr) item = cache_.admit(state, key, known_absent);
    if (item->loading == 0 || item->slot != 0 || !await_load(key, known_absent)) break;
  }
  if (item->slot != 0) return {this, &slots_[item->slot - 1]};
  cache_.history_.wake_for(key.hash);
  Slot& slot = add_slot(item, &state);
  item->slot = slot_count_;
  return note_opened(slot, known_absent);
}

// Starts the read, and returns whether to suspend for it.
bool Txn::await_load(const store::Key& key, bool known_absent) {
  Load& load = cache_.loads_.find(key)->second;
  if (fingerprint_ != nullptr) ++misses_in_turn_;
  // Reads that were not foreseen are made one by one, and running on cold finds the rest sooner. But no hold keeps what
  // was only glanced at, so only waiting is sure to end.
  if (const int runs = hold_ != nullptr ? hold_->waits() : 0; reads_ahead_ && !load.issued && runs < kRunsOnMax)
    reads_ahead_ = runs == 0 && ++unforeseen_ <= kUnforeseenMax;
  if (opens_huge_) cache_.trickle_.hold_back(load);
  const size_t at_once = !opens_huge_ ? Trickle::kMissesAtOnce : fingerprint_ != nullptr ? 1 : 0;
  if (known_absent || missed_.size() < at_once) cache_.trickle_.issue(load);
  if (known_absent || !may_suspend()) return false;
  // The transaction pins what it has opened. What earlier runs have found is still ahead of it, and if it cannot wait
  // at every miss, losing that would make it cold again.
  if (kind_ == Kind::kAside && !hold_->waiting()) hold_->let_go(suspends_always_ ? Hold::Kept() : kept_at_start_);
  hold_->await(load);
  return true;
}

Slot& Txn::add_slot(Item* item, SpaceState* space) {
  Slot* slot = nullptr;
  if (free_slots_.empty()) [[likely]] {
    if (slot_count_ == slots_.size()) slots_.emplace_back();
    slot = &slots_[slot_count_++];
  } else {
    slot = free_slots_.back();
    free_slots_.pop_back();
  }
  return *slot = {.item = item, .cached = item, .space = space, .allocation = item->allocation()};
}

Record Txn::note_opened(Slot& slot, bool known_absent) {
  Item* item = slot.item;
  if (fingerprint_ != nullptr) cache_.changed_.staying.fetch_place_of(item);
  const bool met = (item->present | item->loading) != 0 && !known_absent;
  if (met && footprint_ != nullptr) footprint_->add(item->key());
  if (item->loading != 0 && !known_absent) {
    if (reads_ahead_ && !cold_ && patience_.units != UINT64_MAX) give_up();
    cold_ = true;
    missed_.push_back(item);
    if (missed_.size() >= misses_max()) throw OverWorkLimit{};  // enough for this run; the next finds more
  }
  if (met && ++records_met_ > limit_.records) throw OverWorkLimit{};
  if (met && tether() != nullptr && !tether_->allows(mark_of(item->key()))) pass_records_max();
  count_bytes(kBytesPerRecordTouched + item->name_bytes + item->value_bytes);
  return {this, &slot};
}

Slot* Txn::slot_of(const store::Key& key) {
  if (kind_ == Kind::kAside) return own_slots_.contains(key) ? own_slots_.at(key) : nullptr;
  const Item* item = cache_.find(key);
  return item != nullptr && item->slot != 0 ? &slots_[item->slot - 1] : nullptr;
}

void Txn::visit_records(Visitor<void(const store::Key&, bool)> visit) const {
  for (const Slot& slot : slots_ | std::views::take(slot_count_)) {
    visit(slot.cached->key(), (slot.cached->present | slot.cached->loading) != 0);
  }
}

const HashIndex& Txn::table_of(Space space) const {
  static const HashIndex kEmpty;
  const SpaceState* state = cache_.find_space(space);
  return state != nullptr ? state->table : kEmpty;
}

size_t Txn::misses_max() const {
  const bool urgent = hold_ != nullptr && hold_->urgent_;
  if (cache_.load_bytes_ > cache_.load_bytes_max() * (urgent ? 2 : 1)) return 1;
  return std::clamp(kMissesPerRecordFound * (slot_count_ - missed_.size()), kMissesAlwaysAllowed,
                    std::max(cache_.budget_bytes_ / kBudgetBytesPerMiss, kMissesMaxAtLeast));
}

void Txn::look_up_from_work() {
  if (units_ > units_max_) throw OverWorkLimit{};
  if (units_ > patience_.units) give_up();
  set_units_max(units_max_);
  if (kind_ == Kind::kShared) return;
  cache_.check_growth();
  pause();
}

void Txn::pause() {
  if (pause_ && !gave_up_ && !pause_()) give_up();
}

void Txn::grow(size_t bytes) {
  expect_growth(bytes);  // Lua has a heap of its own, which the allocator does not count
  pause();
}

void Txn::pass_bytes_max() {
  if (bytes_ <= limit_.bytes) give_up();
  throw OverWorkLimit{};
}

void Txn::pass_records_max() {
  records_met_ = limit_.records + 1;
  throw OverWorkLimit{};
}

void Txn::expect_growth(size_t bytes) {
  if (kind_ == Kind::kShared) give_up();
  cache_.expect_growth(bytes);
  cache_.check_growth();
}

void Txn::give_up() {
  abandon();
  throw OverWorkLimit{};
}

void Txn::suspend() {
  if (!suspend_()) give_up();
}

void Txn::write(Slot& slot, size_t offset, size_t removed, View head, View tail, bool present) {
  CHECK(kind_ != Kind::kShared);
  const Item& item = *slot.item;
  if (overlaps(head, item) || overlaps(tail, item)) {
    write(slot, offset, removed, Bytes(head).append(tail), {}, present);
    return;
  }
  const size_t inserted = head.size() + tail.size();
  charge((inserted + (inserted != removed ? item.value_bytes - offset - removed : 0)) / kBytesMovedPerUnit);
  charge_pass(inserted);
  count_for_disk(inserted);
  // To keep a large value for an undo, it is cheaper to leave it where it is.
  const bool moves = (slot.item == slot.cached && removed == item.value_bytes && removed > kCopiedBytesMax) ||
                     must_move(slot, item.value_bytes + inserted - removed);
  if (moves && item.value_bytes + inserted - removed > kQuietBytes)
    cache_.expect_growth(item.value_bytes + inserted - removed);
  prepare_undo(slot, offset, removed, inserted, moves);
  if (fingerprint_ != nullptr) {
    const uint64_t contents = hash64(head) + (tail.empty() ? 0 : hash64(tail) * 3);
    *fingerprint_ = Rng(*fingerprint_ + item.hash + contents + (offset << 32 | removed))();
  }
  edit(slot, offset, removed, head, tail, present, moves);
}

// A command with many elements edits the same pages over and over. Saving such a page once keeps the undo log, and what
// is charged for it, in proportion to the records touched.
void Txn::prepare_undo(Slot& slot, size_t offset, size_t removed, size_t inserted, bool moves) {
  const Item& item = *slot.item;
  if (slot.stretch != stretch_) {
    slot.stretch = stretch_;
    slot.saved_whole = false;
    slot.paid_bytes = 0;
  }
  const auto save = [&](size_t from, size_t size, size_t replaced_by) {
    const bool leaves_cached = moves && slot.item == slot.cached;
    undo_.push_back({&slot, static_cast<uint32_t>(from), static_cast<uint32_t>(size),
                     static_cast<uint32_t>(replaced_by), item.present != 0, leaves_cached});
    if (!leaves_cached) undo_bytes_.append(item.value().substr(from, size));
    ++slot.writes;
  };
  if (!slot.saved_whole) {
    if (slot.paid_bytes < kPaidBytesBeforeSavingWhole + item.value_bytes / 4 ||
        item.value_bytes > kSavedWholeBytesMax) {
      charge_bytes(kBytesPerWrite + inserted);
      slot.paid_bytes += kBytesPerWrite + inserted;
      save(offset, removed, inserted);
      return;
    }
    charge_bytes(kBytesPerWrite + item.value_bytes);
    save(0, item.value_bytes, Undo::kAll);
    slot.saved_whole = true;
    slot.paid_bytes = item.value_bytes;
  }
  const size_t size = std::max(slot.paid_bytes, item.value_bytes + inserted - removed);
  charge_bytes(size - slot.paid_bytes);
  slot.paid_bytes = size;
}

bool Txn::must_move(const Slot& slot, size_t size) const {
  const size_t allocation = slot.item->allocation_for(size);
  // A copy of the transaction's own never shrinks, so that a value which hovers at a class's edge is not copied again.
  if (slot.item != slot.cached) return allocation > slot.allocation;
  return allocation != slot.allocation || slot.item->loading != 0 || cache_.frozen(slot.item) ||
         kind_ == Kind::kAside || cache_.history_.is_seen(*slot.item);
}

void Txn::edit(Slot& slot, size_t offset, size_t removed, View head, View tail, bool present, bool moves) {
  const size_t old_size = slot.item->value_bytes;
  const size_t rest = old_size - offset - removed;
  const size_t size = offset + head.size() + tail.size() + rest;
  if (moves) move_to(slot, rest > 0 ? std::max(size, old_size) : size, rest > 0 ? old_size : offset);
  if (slot.item == slot.cached) slot.cached_was_changed = true;

  Item& item = *slot.item;
  char* at = item.value_data() + offset;
  if (size != old_size && rest > 0) std::memmove(at + head.size() + tail.size(), at + removed, rest);
  std::ranges::copy(tail, std::ranges::copy(head, at).out);
  if (size == old_size && present == (item.present != 0)) return;
  recount(slot, size, present);
  item.present = present;
  item.value_bytes = static_cast<uint32_t>(size);
}

// For the slot's record, which is about to change so.
void Txn::recount(Slot& slot, size_t size, bool present) {
  const Item& item = *slot.item;
  for (SpaceSize* total : {&slot.space->size, &counted_total()}) {
    if (item.present != 0) total->subtract({1, item.name().size() + item.value_bytes});
    if (present) total->add({1, item.name_bytes + size});
  }
  slot.space->cached_records = slot.space->cached_records + (present ? 1 : 0) - item.present;
}

void Txn::move_to(Slot& slot, size_t room_bytes, size_t kept_bytes) {
  Item* copy = cache_.heap_.make(slot.item->key(), room_bytes);
  std::memcpy(copy->value_data(), slot.item->value().data(), kept_bytes);
  copy->present = slot.item->present;
  copy->value_bytes = slot.item->value_bytes;
  if (slot.item != slot.cached) Item::destroy(slot.item);
  slot.item = copy;
  slot.allocation = copy->allocation_for(room_bytes);
}

SpaceState& Txn::counted_space(Space space) {
  if (kind_ != Kind::kAside) return cache_.space(space);
  std::unique_ptr<SpaceState>& own = own_spaces_[space];
  if (!own) own = std::make_unique<SpaceState>(SpaceState{.size = version_->size(space)});
  return *own;
}

SpaceSize Txn::size(Space space) const {
  if (kind_ == Kind::kAside) return own_spaces_.contains(space) ? own_spaces_.at(space)->size : version_->size(space);
  const SpaceState* state = cache_.find_space(space);
  return state != nullptr ? state->size : SpaceSize{};
}

uint64_t Txn::changed_bytes() const {
  uint64_t bytes = 0;
  for (uint32_t index = 0; index < slot_count_; ++index) {
    const Item& item = *slots_[index].item;
    if (slots_[index].writes > 0 && item.present != 0) bytes += item.name_bytes + item.value_bytes;
  }
  return bytes;
}

void Txn::erase_unread(Space space, View name, size_t value_bytes) {
  charge(1);
  const store::Key key = store::Key::of(space, name);
  if (Slot* slot = slot_of(key)) return Record(this, slot).erase();
  charge_bytes(kBytesPerRecordTouched + name.size());
  if (fingerprint_ != nullptr) *fingerprint_ = Rng(*fingerprint_ + key.hash + value_bytes)();
  const SpaceSize size{1, name.size() + value_bytes};
  counted_space(space).size.subtract(size);
  counted_total().subtract(size);
  unread_.push_back({space, Bytes(name), size});
}

void Txn::drop(Space space) { dropped_.push_back(space); }

void Txn::rollback(Savepoint savepoint) {
  ++stretch_;
  words_.restore_to(marked_words_ = savepoint.words);
  dropped_.resize(savepoint.drops);
  while (!warnings_.empty() && warnings_.back().first > savepoint.records) warnings_.pop_back();
  for (; unread_.size() > savepoint.erasures; unread_.pop_back()) {
    counted_space(unread_.back().space).size.add(unread_.back().size);
    counted_total().add(unread_.back().size);
  }
  for (; undo_.size() > savepoint.records; undo_.pop_back()) {
    if (undo_.size() % kUndosBetweenPauses == 0 && pause_) pause_();  // giving up can wait
    const Undo& undo = undo_.back();
    Slot& slot = *undo.slot;
    --slot.writes;
    if (undo.moved) {
      recount(slot, slot.cached->value_bytes, slot.cached->present != 0);
      Item::destroy(std::exchange(slot.item, slot.cached));
      slot.allocation = slot.item->allocation();
      continue;
    }
    const size_t start = undo_bytes_.size() - undo.removed;
    const size_t inserted = undo.inserted == Undo::kAll ? slot.item->value_bytes : undo.inserted;
    const bool moves = must_move(slot, slot.item->value_bytes + undo.removed - inserted);
    edit(slot, undo.offset, inserted, View(undo_bytes_).substr(start), {}, undo.was_present, moves);
    undo_bytes_.resize(start);
  }
}

void Txn::commit() {
  CHECK(!cold_);
  for (const auto& [undos, line] : warnings_) log_line(Severity::kWarning, line);
  end(true);
}

// Aside, the copies are just thrown away.
void Txn::undo_all() {
  if (kind_ == Kind::kAside) undo_.clear();
  rollback({});
}

void Txn::abort() {
  undo_all();
  end(false);
}

void Txn::abort_and_wait(Hold& hold) {
  CHECK(cold_ && kind_ != Kind::kShared);
  undo_all();
  hold.let_go({});
  hold.bytes_max_ = std::min({limit_.bytes, WorkLimit{}.bytes, cache_.work_bytes_});  // a sweep has no limit of its own
  ++hold.waits_;
  hold.units_per_miss_ = units_ / (1 + missed_.size() + wanted_.size());
  for (uint32_t index = 0; index < slot_count_; ++index) {
    const Item& item = *slots_[index].item;
    if (slots_[index].cached->loading == 0) hold.keep(item.hash, item.allocation());
  }
  for (const Item* item : missed_) {
    if (const auto load = cache_.loads_.find(item->key()); load != cache_.loads_.end()) {
      hold.await(load->second);
    } else if (const Item* arrived = cache_.find(item->key())) {  // during a pause
      hold.keep(arrived->hash, arrived->allocation());
    }
  }
  for (const auto& [space, from, count] : wanted_) hold.await_listing(space, from, count);
  hold.wake_unless_waiting();
  end(false);
}

void Txn::install(Slot& slot, SpaceState& space, Item* cached) {
  if (slot.allocation != slot.item->allocation()) move_to(slot, slot.item->value_bytes, slot.item->value_bytes);
  cache_.keep_for_versions(cached, true);
  cache_.replace(space, cached, slot.item);
}

void Txn::end_main(bool committed) {
  for (Slot& slot : slots()) {
    slot.cached->slot = 0;
    if (slot.item != slot.cached && slot.writes == 0 && !slot.cached_was_changed) {
      Item::destroy(std::exchange(slot.item, slot.cached));
    } else if (slot.item != slot.cached) {
      install(slot, *slot.space, slot.cached);
    }
    if (slot.writes > 0 && !cache_.changed_.holds(slot.item)) cache_.changed_.staying.add(slot.item);
    if (committed) slot.item->note_use();
  }
}

void Txn::end(bool committed) {
  if (kind_ == Kind::kMain) {
    end_main(committed);
  } else if (kind_ == Kind::kAside) {
    end_aside(committed);
  } else if (committed) {
    for (const Slot& slot : slots()) slot.item->note_use();
  }
  for (const UnreadErasure& each : std::exchange(unread_, {})) cache_.erase(store::Key::of(each.space, each.name));
  for (const Space space : dropped_) cache_.drop(space);
  const bool was_large = slot_count_ > kSlotsKept || undo_bytes_.size() + undo_.size() * sizeof(Undo) > 256 * kKiB;
  slot_count_ = 0;
  dropped_.clear();
  warnings_.clear();
  missed_.clear();
  wanted_.clear();
  undo_.clear();
  undo_bytes_.clear();
  words_.clear();
  marked_words_ = 0;
  if (was_large || undo_bytes_.capacity() > kMiB) {
    slots_ = {};
    missed_ = std::vector<Item*>();
    Bytes().swap(undo_bytes_);
  }
  if (kind_ == Kind::kShared) return;
  cache_.check_growth();
  cache_.shrink();
}

}  // namespace lockstep::cache
