#include "node/storage/cache/versions.h"

namespace lockstep::cache {
namespace {

constexpr size_t kMadeTogether = 16;
constexpr size_t kSettledTogether = 32;
constexpr size_t kUsuallyKept = 32;  // by one snapshot

size_t bytes_of(const OldVersion& version) { return sizeof version + version.item.load()->allocation(); }

void add_to(std::vector<OldVersion*>& kept, OldVersion* version) {
  if (kept.empty()) kept.reserve(kUsuallyKept);
  kept.push_back(version);
}

void prefetch_last(std::span<OldVersion* const> versions) {
  for (const OldVersion* version : versions.last(std::min(versions.size(), kSettledTogether)))
    prefetch_bytes(version, sizeof *version);
}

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
  if (snapshot.kept_.empty()) return;
  prefetch_last(snapshot.kept_);
  unsettled_.push_back({snapshot.number(), std::exchange(snapshot.kept_, {})});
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

// The allocator gives memory that readers have just had. The waits for it overlap if several are made at once.
void Versions::make_blanks() {
  while (blank_.size() < kMadeTogether)
    prefetch_to_write(blank_.emplace_back(std::make_unique<OldVersion>()).get(), sizeof(OldVersion));
}

void Versions::keep(HashIndex& table, Item* item) {
  if (blank_.empty()) make_blanks();
  OldVersion* version = blank_.back().release();
  blank_.pop_back();
  version->item.store(item, std::memory_order_relaxed);
  version->until = next_number();
  table.link(version);
  add_to(snapshots_.back()->kept_, version);
  bytes_ += bytes_of(*version);
}

void Versions::fill(OldVersion& version, Item* item) {
  bytes_ -= bytes_of(version);
  heap_.retire(version.item.exchange(item), epochs_);
  bytes_ += bytes_of(version);
}

void Versions::settle(size_t count) {
  absl::InlinedVector<OldVersion*, 2 * kSettledTogether> unseen;
  while (count > 0 && !unsettled_.empty()) {
    auto& [ended, versions] = unsettled_.back();
    const ptrdiff_t older = count_before(ended);
    for (size_t left = std::min({count, versions.size(), kSettledTogether}); left > 0; --left, --count) {
      OldVersion* version = versions.back();
      versions.pop_back();
      const bool is_seen = older > 0 && version->since <= numbers_[older - 1];
      is_seen ? add_to(snapshots_[older - 1]->kept_, version) : unseen.push_back(version);
    }
    versions.empty() ? unsettled_.pop_back() : prefetch_last(versions);
    if (unseen.size() < kSettledTogether) continue;
    erase_together(unseen);
    unseen.clear();
  }
  erase_together(unseen);
}

// Removing a version writes to its item and to what points to it, and readers may have taken those to their cores.
void Versions::erase_together(std::span<OldVersion* const> versions) {
  for (const OldVersion* version : versions) {
    prefetch_to_write(version->item.load(), sizeof(Item));
    if (const OldVersion* older = version->older.load()) prefetch_to_write(older, sizeof *older);
    if (version->newer != nullptr) prefetch_to_write(&version->newer->older);
  }
  for (const OldVersion* version : versions) {
    const Item& item = *version->item.load();
    if (const SpaceState* space = version->newer == nullptr ? find_space_(item.space) : nullptr)
      space->table.fetch_cell_to_write(item.hash);
  }
  for (OldVersion* version : versions) erase(version);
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
    } else if (!snapshots_.front()->revoked()) {
      snapshots_.front()->revoke();
    } else {
      return;  // its reader is about to end
    }
  }
}

}  // namespace lockstep::cache
