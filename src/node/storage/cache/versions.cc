#include "node/storage/cache/versions.h"

namespace lockstep::cache {
namespace {

constexpr size_t kFetchedTogether = 16;

size_t bytes_of(const OldVersion& version) { return sizeof version + version.item.load()->allocation(); }

}  // namespace

void Versions::add(RetainedSnapshot& snapshot) {
  snapshot.set_number(++last_number_);
  snapshots_.push_back(&snapshot);
  numbers_.push_back(last_number_);
}

void Versions::remove(RetainedSnapshot& snapshot) {
  for (const uint64_t hash : std::exchange(snapshot.resting_on_, {})) {
    auto& snapshots = resting_.at(hash);
    snapshots.erase(std::ranges::find(snapshots, &snapshot));
    if (snapshots.empty()) resting_.erase(hash);
  }
  const ptrdiff_t place = count_before(snapshot.number());
  if (place == std::ssize(snapshots_) || snapshots_[place] != &snapshot) return;
  snapshots_.erase(snapshots_.begin() + place);
  numbers_.erase(numbers_.begin() + place);
  unsettled_.splice_after(unsettled_.last(), snapshot.kept_);
}

void Versions::rest(RetainedSnapshot& snapshot, std::span<const uint64_t> hashes) {
  remove(snapshot);
  snapshot.set_number(kLatest);
  snapshot.resting_on_.assign(hashes.begin(), hashes.end());
  for (const uint64_t hash : hashes) resting_[hash].push_back(&snapshot);
}

// What it wants has not changed since it was made, so it may as well be made now.
void Versions::wake(uint64_t hash) {
  for (auto found = resting_.find(hash); found != resting_.end(); found = resting_.find(hash)) {
    RetainedSnapshot& snapshot = *found->second.front();
    remove(snapshot);
    add(snapshot);
  }
}

void Versions::keep(HashIndex& table, Item* item) {
  auto* version = new OldVersion(item, next_number());
  table.link(version);
  snapshots_.back()->kept_.push_back(*version);
  bytes_ += bytes_of(*version);
}

void Versions::fill(OldVersion& version, Item* item) {
  bytes_ -= bytes_of(version);
  heap_.retire(version.item.exchange(item), epochs_);
  bytes_ += bytes_of(version);
}

// Removing a version writes to its item and to its cell in the index, and readers may have taken both to their cores.
void Versions::fetch_unsettled() {
  absl::InlinedVector<const Item*, kFetchedTogether> items;
  for (auto next = unsettled_.begin(); next != unsettled_.end() && items.size() < kFetchedTogether; ++next)
    prefetch_to_write(items.emplace_back(next->item.load()));
  for (const Item* item : items) {
    if (const SpaceState* space = find_space_(item->space)) space->table.fetch_cell_to_write(item->hash);
  }
}

void Versions::settle(size_t count) {
  size_t fetched = 0;
  for (size_t settled = 0; settled < count && !unsettled_.empty(); ++settled) {
    OldVersion& version = unsettled_.front();
    const bool is_unseen = snapshots_.empty() || numbers_.front() >= version.until;
    if (is_unseen && settled >= fetched) {
      fetch_unsettled();
      fetched = settled + kFetchedTogether;
    }
    unsettled_.pop_front();
    if (is_unseen) {
      erase(&version);
      continue;
    }
    RetainedSnapshot& heir = *snapshots_[count_before(version.until) - 1];
    const OldVersion* older = version.older.load();
    older == nullptr || older->until <= heir.number() ? heir.kept_.push_back(version) : erase(&version);
  }
}

void Versions::erase(OldVersion* version) {
  Item* item = version->item.load();
  OldVersion* older = version->older.load();
  if (older != nullptr) older->newer = version->newer;
  if (version->newer != nullptr) {
    version->newer->older.store(older, std::memory_order_release);
  } else if (SpaceState* space = find_space_(item->space)) {
    space->table.unlink(version);
  }
  const size_t bytes = bytes_of(*version);
  bytes_ -= bytes;
  const auto free = [](void* same, void* heap) {
    static_cast<Heap*>(heap)->recycle(std::unique_ptr<OldVersion>(static_cast<OldVersion*>(same))->item.load());
  };
  epochs_.retire(version, bytes, free, &heap_);
}

void Versions::limit_to(size_t bytes) {
  if (bytes_ > bytes) epochs_.await_readers();  // which ends the snapshots that have been retired
  while (bytes_ > bytes) {
    if (!is_settled()) {
      settle(1);
    } else if (!snapshots_.front()->revoked() && !snapshots_.front()->is_spared()) {
      snapshots_.front()->revoke();
    } else {
      return;  // its reader is about to end
    }
  }
}

}  // namespace lockstep::cache
