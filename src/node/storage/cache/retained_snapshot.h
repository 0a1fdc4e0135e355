// The state between two transactions, kept for readers while others commit.
//
// A write leaves the item that a snapshot sees as it is, and that item becomes an old version (versions.h). Records
// that have not changed are read from the cache and the store as usual, so a snapshot keeps nothing on the disk.
#pragma once

#include <absl/container/inlined_vector.h>

#include "node/storage/cache/key_locks.h"
#include "node/storage/cache/snapshot.h"

namespace lockstep::cache {

// It is made outside a live transaction, and ends or is detached before the cache ends. All this is for the writer's
// thread, where its readers may pause, and so pin what they open. Other threads read it through a SharedSnapshot.
class RetainedSnapshot final : public Snapshot {
 public:
  // `on_revoked` may be called inside some transaction. It must see to it that a paused reader ends soon, though not in
  // the call.
  RetainedSnapshot(Cache& cache, Task on_revoked);
  // This one keeps no old versions, and is only for a SharedSnapshot, which then reads the latest records under their
  // keys' locks. It lasts for one generation of those, and its sizes are as of now.
  RetainedSnapshot(Cache& cache, Visitor<bool(Space)> has_keys, KeyLocks& locks);
  ~RetainedSnapshot() override { detach(); }
  void detach();  // revokes it silently, while it has no reader

  // Just after it is made. Its reader will open only records with these hashes, and others that nobody changes without
  // first opening one of them, as the pages of a key. It may not scan. The snapshot then *rests*: it keeps nothing
  // until a writer opens one of those.
  void rest(std::span<const uint64_t> hashes);
  // What is dropped or erased unread stays readable until the store is told. For this snapshot's sake that is put off,
  // by a few seconds at most. For long enough to make a short read it is also *spared*: if memory is short, writes wait
  // for it to end.
  void hold_back_removals();
  bool holds_back_removals() const { return spared_until_.has_value(); }
  bool is_spared() const;
  void lose_space(Space space);  // that has been dropped, before the store is told

  // It kept too much memory from others, or its reader wanted what the store has removed.
  bool revoked() const { return revoked_.load(std::memory_order_acquire); }

  std::optional<uint64_t> generation() const { return generation_; }  // none if it keeps old versions

  void begin(const ReadSet& /*opened*/) override { ++readers_; }
  void end(ReadSet& opened, uint64_t lookups) override;
  Found open(const store::Key& key, Lookup lookup, Fetcher& fetcher) override;
  bool releases_records() const override { return true; }
  void release(Slot& slot) override;
  SpaceSize size(Space space) const override;
  SpaceSize total() const override { return total_; }
  void supersede() override;

 private:
  friend class SharedSnapshot;
  friend class Versions;

  struct SeenSpace {
    const SpaceState* state() const { return std::atomic_ref(state_until_lost).load(std::memory_order_acquire); }

    Space id;
    SpaceSize size;
    mutable const SpaceState* state_until_lost;
    bool has_keys = false;
  };

  const SeenSpace* find_space(Space space) const {  // null if it was empty
    const auto* found = std::ranges::lower_bound(spaces_, space, {}, &SeenSpace::id);
    return found != spaces_.end() && found->id == space ? found : nullptr;
  }
  SpaceState* cached_space(Space space, Fetcher& fetcher) override;
  Found locate(const store::Key& key, Lookup lookup, Fetcher& fetcher);
  void revoke();
  [[noreturn]] void fail(Fetcher& fetcher) override;

  std::atomic<bool> revoked_ = false;
  absl::InlinedVector<SeenSpace, 8> spaces_;  // by id
  SpaceSize total_;
  std::optional<uint64_t> generation_;
  Task on_revoked_;
  OldVersions kept_;  // that no later snapshot sees
  absl::InlinedVector<uint64_t, 2> resting_on_;
  int readers_ = 0;
  std::optional<Instant> spared_until_;
  bool detached_ = false;
};

}  // namespace lockstep::cache
