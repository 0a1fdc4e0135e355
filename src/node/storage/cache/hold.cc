#include "node/storage/cache/hold.h"

#include "node/storage/cache/cache.h"
#include "node/storage/cache/footprint.h"

namespace lockstep::cache {
namespace {

constexpr int kFetchedAtOnce = 4096;  // about a millisecond of lookups
constexpr size_t kArrivalsToJudgeBy = 64;

}  // namespace

Hold::~Hold() {
  let_go({});
  cache_.holds_.remove_bytes(listed_bytes_, false);
  cache_.holds_.forget(*this);
}

View Hold::fetch(View footprint) {
  // A write that needs more reads the rest as it runs.
  bytes_max_ = std::max(cache_.work_bytes_ / 3 * 2, cache_.budget_bytes() / 6);
  if (bytes_ >= bytes_max_) return {};
  const auto on_record = [&](const store::Key& key) {
    SpaceState* space = cache_.spaces_.find(key.space);
    if (space == nullptr) return;
    const Item* item = cache_.find_or_admit(*space, key, {});
    if (item->loading == 0) return keep(item->hash, item->allocation());
    Load& load = cache_.loads_.of(key);
    if (std::ranges::count(load.waiters, this, &Load::Waiter::hold) > 0) return;
    if (missing_ < int{LoadQueue::kMissesAtOnce}) cache_.loads_.queue().issue(load);
    await(load);
  };
  const auto on_range = [&](const Footprint::Range& range) {
    const SpaceState* space = cache_.spaces_.find(range.space);
    if (space == nullptr || space->is_all_cached() || windows_are_crowded()) return;
    await_listing(range.space, range.from, range.records_to_list());
  };
  for (int left = kFetchedAtOnce; left > 0 && !footprint.empty() && bytes_ < bytes_max_; --left) {
    footprint = Footprint::read(footprint, on_record, on_range);
    if (missing_ > 0 && cache_.loads_.memory_bytes() > cache_.load_bytes_max()) break;
  }
  return footprint;
}

void Hold::let_go(Kept except) {
  for (Load*& load : loads_) {
    if (load != nullptr) forsake(load);
  }
  loads_.clear();
  unpin(except);
  arrived_bytes_ = 0;
}

void Hold::unpin(Kept except) {
  for (; pins_.size() > except.pins; pins_.pop_back()) cache_.pins_.remove(pins_.back());
  const size_t kept_bytes = std::min(bytes_, except.bytes);  // it may have lost those since
  cache_.holds_.remove_bytes(std::exchange(bytes_, kept_bytes) - kept_bytes, apart_);
}

void Hold::make_urgent() {
  if (std::exchange(urgent_, true) || missing_ == 0) return;
  if (!loads_.empty() && loads_[0] != nullptr) cache_.loads_.queue().issue(*loads_[0]);
  cache_.store_.hurry_reads();
}

void Hold::forsake(Load*& load) {
  load->waiters.erase(std::ranges::find(load->waiters, this, &Load::Waiter::hold));
  load->forsaken = true;
  load = nullptr;
  --missing_;
}

void Hold::keep(uint64_t hash, size_t bytes) {
  // Many large cold reads at once would hold more than there is. One of them goes on, and the others take their chance.
  if (!urgent_ && cache_.holds_.bytes() + bytes > cache_.held_bytes_max() && !cache_.holds_.favours(*this)) return;
  if ((!urgent_ || apart_) && !pins_.empty() && !cache_.has_room_to_hold(bytes)) {
    lost_records_ = true;
    return;
  }
  if (urgent_ && !apart_ && bytes_ > cache_.held_bytes_max()) cache_.make_room_for_apply(bytes);
  cache_.pins_.add(hash);
  pins_.push_back(hash);
  bytes_ += bytes;
  cache_.holds_.add_bytes(bytes, apart_);
}

void Hold::await(Load& load) {
  if (missing_ == 0) loads_.clear();  // a suspended transaction waits again and again, each time for a first miss
  if (urgent_) cache_.store_.hurry_reads();
  load.waiters.push_back({this, loads_.size()});
  loads_.push_back(&load);
  ++missing_;
}

bool Hold::windows_are_crowded() const { return cache_.windows_.claimed_bytes() > cache_.held_bytes_max(); }

// A transaction that suspends at its misses needs only one window at a time, and no more is granted when they crowd.
void Hold::await_listing(Space space, uint64_t from, size_t count) {
  if (windows_are_crowded() && !windows_.empty()) {
    lost_windows_ = true;
    if (listings_missing_ > 0) return;
    windows_.clear();
    cache_.holds_.remove_bytes(std::exchange(listed_bytes_, 0), false);
  }
  // Counted before it is read, or dry runs would ask for thousands while the operation ahead of them waits.
  const size_t bytes = urgent_ ? 0 : std::min(count, Windows::kListedMax) * Windows::kBytesPerListed;
  listed_bytes_ += bytes;
  cache_.holds_.add_bytes(bytes, false);
  ++missing_;
  ++listings_missing_;
  const auto urgency = [this] { return logged_ ? 1 + int{urgent_} : 0; };
  windows_.push_back(cache_.windows_.open(space, from, count, urgency, [this] { listed(); }));
}

void Hold::listed() {
  if (--listings_missing_ > 0 && windows_are_crowded()) {
    lost_windows_ = true;
    std::erase_if(windows_, [](const auto& claim) { return !claim->window->ready; });
    missing_ -= std::exchange(listings_missing_, 0);
  }
  one_less();
}

// The first miss is the only one that the transaction is sure to need, so keeping it guarantees progress.
void Hold::arrived(const Load& load, size_t bytes) {
  const size_t place = std::ranges::find(load.waiters, this, &Load::Waiter::hold)->place;
  loads_[place] = nullptr;
  // Of the rest it needs the earliest, as many as it can touch before it reaches its limit.
  const size_t needed_bytes = bytes_max_ / 3 * 4;
  arrived_bytes_ += bytes;
  size_t wanted_bytes = needed_bytes;
  // A run that is too large to be kept whole lets go of them at half of its limit (WorkingSet::shed_excess).
  if (run_can_shed_ && !apart_ && expected_bytes() > needed_bytes)
    wanted_bytes = std::min(std::max(bytes_max_, cache_.budget_bytes()) / 2, needed_bytes);
  if (place == 0 || std::max(bytes_ + bytes, (place + 1) * bytes) <= wanted_bytes) keep(load.item->hash, bytes);
  if (arrived_bytes_ > needed_bytes && arrived_bytes_ - bytes <= needed_bytes) {
    lost_records_ = true;
    for (Load*& later : loads_) {
      if (later != nullptr && !later->issued) forsake(later);
    }
  }
  one_less();
}

// Of all that it has waited for, going by what has arrived so far. That includes the load which is arriving.
size_t Hold::expected_bytes() const {
  const size_t arrived = loads_.size() - std::min<size_t>(missing_ - 1, loads_.size());
  return arrived < kArrivalsToJudgeBy ? 0 : arrived_bytes_ / arrived * loads_.size();
}

void Hold::one_less() {
  --missing_;
  wake_unless_waiting();
}

void Hold::wake_unless_waiting() {
  if (!waiting()) cache_.holds_.wake_later(*this);
}

bool Hold::Group::favours(Hold& hold) {
  if (favoured_ == nullptr) favoured_ = &hold;
  return favoured_ == &hold;
}

bool Hold::Group::unpin_favoured(size_t bytes_allowed) {
  if (favoured_ == nullptr || favoured_->urgent_ || favoured_->bytes_ <= bytes_allowed) return false;
  favoured_->unpin({});
  return true;
}

void Hold::Group::wake_later(Hold& hold) {
  hold.queued_ = true;
  woken_.push_back(&hold);
  waker_->this_turn();
}

void Hold::Group::forget(Hold& hold) {
  if (hold.queued_) std::ranges::replace(woken_, &hold, nullptr);
  if (favoured_ == &hold) favoured_ = nullptr;
}

void Hold::Group::wake_all() {
  for (size_t index = 0; index < woken_.size(); ++index) {  // NOLINT(modernize-loop-convert): waking may add more
    Hold* hold = std::exchange(woken_[index], nullptr);
    if (hold == nullptr) continue;
    hold->queued_ = false;
    if (hold->missing_ == 0) hold->wake_();
  }
  woken_.clear();
}

}  // namespace lockstep::cache
