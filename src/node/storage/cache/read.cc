#include "node/storage/cache/read.h"

#include <absl/cleanup/cleanup.h>

#include "common/base/check.h"
#include "node/storage/cache/stub.h"

namespace lockstep::cache {

void Read::start(const WorkLimit& limit, Hold* hold) {
  CHECK(opened_.size() == 0);
  reset(limit);
  fetcher_.begin(hold);
  footprint_ = unnamed_ = nullptr;
  footprint_limit_ = nullptr;
  lookups_ = 0;
  streams_ = false;
  snapshot_->begin(opened_);
}

void Read::note_uses() {
  for (const Slot& slot : opened_.slots()) slot.original->note_use();
}

void Read::note_awaited() {
  for (const Slot& slot : opened_.slots()) slot.original->note_awaited();
}

void Read::finish() {
  fetcher_.end();
  snapshot_->end(opened_, lookups_);
  opened_.clear();
  if (working_set_.is_begun()) working_set_.end();
}

Slot& Read::open(Space space, View name, Lookup lookup) {
  charge(1);
  charge_pass(name.size());
  // Nothing with so long a name is ever written, and copying it would be work that nobody pays for.
  if (name.size() > kValueBytesMax) throw OverWorkLimit{};
  const store::Key key = store::Key::of(space, name);
  ++lookups_;
  if (working_set_.is_begun()) working_set_.shed_excess();
  if (Slot* slot = opened_.find(key)) return reopen(*slot);
  const auto [item, pinned_bytes, known_absent] = snapshot_->open(key, lookup, fetcher_);
  if (item == nullptr) {
    count_bytes(Slot::kChargedBytes + name.size());
    return opened_.nothing();
  }
  Slot& slot = opened_.add(item);
  slot.pinned_bytes = pinned_bytes;
  if (working_set_.is_begun()) working_set_.add(slot);
  if ((item->present | item->loading) != 0 && !known_absent) meet(item);
  count_bytes(Slot::kChargedBytes + name.size() + item->value_bytes);
  return slot;
}

// For a record that exists or is cold, which is one that some node may have to read from its disk.
inline void Read::meet(Item* item) {
  if (footprint_ != nullptr) footprint_->add(item->key());
  if (item->loading != 0) fetcher_.note_miss(item, opened_.size());
  count_records(1);
  if (footprint_limit() == nullptr) return;
  const size_t others = footprint_limit_->others().size();
  if (!footprint_limit_->allows(mark_of(item->key()))) exceed_records();
  if (unnamed_ != nullptr && footprint_limit_->others().size() > others) unnamed_->add_once(item->key());
}

std::optional<View> Read::peek(const store::Key& key) {
  const Slot* slot = opened_.find(key);
  const Item* item = slot != nullptr ? slot->item : snapshot_->peek(key);
  if (item == nullptr || item->loading != 0 || Stub::is(*item)) return std::nullopt;
  if (footprint_ != nullptr && slot == nullptr) footprint_->add_once(key);
  return item->value();
}

// Only a run whose charges do not count may open the record: one that is cold by it. A preflight's do count, since it
// must not reach the work limit before its write does.
View Read::glance(Space space, View name) {
  const store::Key key = store::Key::of(space, name);
  const auto opened_value = [&] { return open_needed(space, name, {}).item->value(); };
  if (Slot* slot = working_set_.is_begun() ? opened_.find(key) : nullptr) working_set_.shedder().restore(*slot);
  do {
    if (const std::optional<View> value = peek(key)) return *value;
    if (!snapshot_->may_load() || !snapshot_->is_cached(space)) return opened_value();
  } while (fetcher_.wait_to_glance(key));
  // The charge may pause, and the record arrive meanwhile. This run has still paid what a hot one does not.
  const absl::Cleanup is_cold = [this] { fetcher_.make_cold(); };
  return opened_value();
}

bool Read::read_ahead(Space space, View name, bool may_be_huge) {
  return snapshot_->may_load() &&
         fetcher_.read_ahead(store::Key::of(space, name),
                             may_be_huge ? Lookup::Expect::kMaybeHuge : Lookup::Expect::kUsual,
                             waits_at_misses() ? Fetcher::Urge::kAlways : Fetcher::Urge::kIfRoom);
}

void Read::stream() {
  if (!std::exchange(streams_, true)) working_set_.stop();
  set_limit({UINT64_MAX, limit().bytes});
}

void Read::let_go(Slot& slot) {
  if (working_set_.is_begun()) working_set_.let_go(slot);
  if (!gives_back() || --slot.handles > 0 || slot.original->loading != 0) return;
  refund_lasting_bytes(Slot::kChargedBytes + slot.item->name_bytes + slot.item->value_bytes);
  snapshot_->release(slot);
  opened_.remove(slot);
}

void Read::let_go_of_all() {
  if (!gives_back()) return;
  for (Slot& slot : opened_.slots()) snapshot_->release(slot);
  opened_.clear();
  refund_bytes(bytes());
  fetcher_.release_listings();
}

}  // namespace lockstep::cache
