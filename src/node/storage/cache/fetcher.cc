#include "node/storage/cache/fetcher.h"

#include <absl/cleanup/cleanup.h>

#include "common/base/check.h"

namespace lockstep::cache {
namespace {

// A run may miss a multiple of the records that it has found in memory, so a large operation needs few runs.
constexpr size_t kMissesAlwaysAllowed = 4096;
constexpr size_t kMissesPerRecordFound = 32;
constexpr size_t kBudgetBytesPerMiss = kKiB;  // each takes about a quarter of that meanwhile
constexpr size_t kMissesMaxAtLeast = 32'768;
constexpr size_t kMissesKept = 1024;
constexpr uint32_t kUnforeseenMax = 16;
constexpr uint32_t kMissesBeforeExploring = 64;
constexpr int kRunsOnMax = 12;

}  // namespace

bool Fetcher::wait_for(const store::Key& key, Lookup::Expect expect) {
  const bool known_absent = expect == Lookup::Expect::kAbsent;
  const bool may_be_huge = expect == Lookup::Expect::kMaybeHuge;
  Load& load = cache_.loads_.of(key);
  if (in_apply_) ++misses_in_apply_;
  // Reads that were not foreseen are made one by one, and running on cold finds the rest sooner. But no hold keeps what
  // was only glanced at, so only waiting is sure to end.
  if (const int runs = hold_ != nullptr ? hold_->waits() : 0; reads_ahead_ && !load.issued && runs < kRunsOnMax)
    reads_ahead_ = runs == 0 && ++unforeseen_ <= kUnforeseenMax;
  if (may_explore_ && is_too_large_to_keep_ && !load.issued && may_suspend() && ++unforeseen_ > kMissesBeforeExploring)
    explores_ = cold_ = true;
  if (may_be_huge) cache_.loads_.queue().hold_back(load);
  const size_t at_once = !may_be_huge ? LoadQueue::kMissesAtOnce : in_apply_ ? 1 : 0;
  if (known_absent || missed_.size() < at_once) cache_.loads_.queue().issue(load);
  if (known_absent || !may_suspend()) return false;
  CHECK(hold_ != nullptr);
  // What the transaction has opened stays in memory without the hold. What earlier runs have found is still ahead of
  // it, and if it cannot wait at every miss, losing that would make it cold again.
  if (!hold_->waiting()) hold_->let_go(suspends_ == Suspends::kAlways ? Hold::Kept() : kept_at_start_);
  hold_->await(load);
  suspend();
  return true;
}

bool Fetcher::wait_to_glance(const store::Key& key) {
  const Item* item = cache_.find_or_admit(cache_.spaces_.find_or_make(key.space), key, {});
  return item->loading != 0 && may_suspend() && wait_for(key, Lookup::Expect::kUsual);
}

bool Fetcher::wait_for_listing(Space space, uint64_t from, size_t count) {
  if (!may_suspend()) {
    want_listing({space, from, count});
    return false;
  }
  hold_->await_listing(space, from, count);
  suspend();
  return true;
}

void Fetcher::wait_for_job(Visitor<void(Task done)> start) {
  const auto waiter = std::make_shared<Hold*>(hold_);
  ++hold_->missing_;
  const absl::Cleanup stops_waiting = [&] {
    if (Hold* hold = std::exchange(*waiter, nullptr)) --hold->missing_;
  };
  start([waiter] {
    if (Hold* hold = std::exchange(*waiter, nullptr)) hold->one_less();
  });
  while (*waiter != nullptr) suspend();
}

Itinerary Fetcher::itinerary() const {
  return Itinerary(in_apply_ ? cache_.heavy_write_footprint.lock() : hold_ != nullptr ? hold_->footprint : nullptr);
}

void Fetcher::on_too_large_to_keep() {
  is_too_large_to_keep_ = true;
  if (!cold()) suspends_ = Suspends::kAlways;
}

void Fetcher::unpin_earlier_reads() {
  if (hold_ != nullptr && !hold_->waiting() && suspends_at_all_misses()) hold_->let_go({});
}

void Fetcher::suspend() {
  if (!suspend_()) give_up();
}

void Fetcher::note_miss(Item* placeholder, size_t records_opened) {
  if (reads_ahead_ && !cold() && meter_.has_patience()) give_up();
  cold_ = true;
  missed_.push_back(placeholder);
  if (!explores_ && missed_.size() >= misses_max(records_opened)) throw OverWorkLimit{};  // the next run finds more
}

size_t Fetcher::misses_max(size_t records_opened) const {
  const bool urgent = hold_ != nullptr && hold_->urgent_;
  if (cache_.loads_.memory_bytes() > cache_.load_bytes_max() * (urgent ? 2 : 1)) return 1;
  return std::clamp(kMissesPerRecordFound * (records_opened - missed_.size()), kMissesAlwaysAllowed,
                    std::max(cache_.budget_bytes() / kBudgetBytesPerMiss, kMissesMaxAtLeast));
}

Item* Fetcher::make_placeholder(const store::Key& key) {
  Item* item = placeholders_.emplace_back(cache_.heap_.make(key, 0));
  item->loading = 1;
  return item;
}

void Fetcher::want_scan(const Footprint::Range& range) {
  const SpaceState* state = cache_.spaces_.find(range.space);
  if (state == nullptr || state->is_all_cached() || cache_.windows_.showing(range.space, range.from) != nullptr) return;
  want_listing({range.space, range.from, range.records_to_list()});
}

void Fetcher::want_listing(const WantedListing& listing) {
  wanted_.push_back(listing);
  cold_ = true;
}

void Fetcher::release_listings() {
  if (hold_ != nullptr && hold_->windows_.size() > 1)
    hold_->windows_.erase(hold_->windows_.begin(), hold_->windows_.end() - 1);
}

bool Fetcher::read_ahead(const store::Key& key, Lookup::Expect expect, Urge urge) {
  SpaceState* state = cache_.spaces_.find(key.space);
  if (state == nullptr || (cache_.much_is_held() && urge == Urge::kIfRoom)) return false;
  if (state->table.find(key.hash, key.name) != nullptr || cache_.admit(*state, key, false)->loading == 0) return false;
  Load& load = cache_.loads_.of(key);
  expect == Lookup::Expect::kMaybeHuge ? cache_.loads_.queue().hold_back(load) : cache_.loads_.queue().issue(load);
  return true;
}

View Fetcher::look_ahead(Space space, View name) {
  const store::Key key = store::Key::of(space, name);
  if (const Item* item = cache_.find(key)) return item->value();
  SpaceState* state = cache_.spaces_.find(space);
  if (state != nullptr && cache_.loads_.memory_bytes() < cache_.load_bytes_max() / 2) cache_.admit(*state, key, false);
  return {};
}

// A sweep has no limit of its own.
uint64_t Fetcher::kept_bytes_max() const {
  return std::min({meter_.limit().bytes, WorkLimit{}.bytes, cache_.work_bytes_});
}

void Fetcher::wait_with(Hold& hold, const ReadSet& opened) {
  hold.let_go({});
  hold.bytes_max_ = kept_bytes_max();
  hold.run_can_shed_ = meter_.prices().large_jobs;
  ++hold.waits_;
  if (explores_) return hold.wake_unless_waiting();
  hold.units_per_miss_ = meter_.units() / (1 + missed_.size() + wanted_.size());
  for (const Slot& slot : opened.slots()) {
    if (slot.original->loading == 0) hold.keep(slot.hash, slot.item->allocation());
  }
  for (const Item* item : missed_) {
    if (Load* load = cache_.loads_.find(item->key())) {
      hold.await(*load);
    } else if (const Item* arrived = cache_.find(item->key())) {  // during a pause
      hold.keep(arrived->hash, arrived->allocation());
    }
  }
  for (const auto& [space, from, count] : wanted_) hold.await_listing(space, from, count);
  hold.wake_unless_waiting();
}

void Fetcher::forget_misses() {
  missed_.clear();
  if (missed_.capacity() > kMissesKept) missed_.shrink_to_fit();
  wanted_.clear();
  std::ranges::for_each(std::exchange(placeholders_, {}), Item::destroy);
}

}  // namespace lockstep::cache
