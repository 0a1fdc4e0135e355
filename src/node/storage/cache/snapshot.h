// The state that a transaction reads. A Read gets every record from here, and so knows nothing of how the cache keeps
// them, or of who else is using it. There are three kinds: LiveSnapshot below, RetainedSnapshot and SharedSnapshot.
#pragma once

#include <optional>
#include <vector>

#include "node/storage/cache/read_set.h"
#include "node/storage/cache/space.h"

namespace lockstep::cache {

class Cache;
class Fetcher;

// What the caller knows of a record that it opens.
struct Lookup {
  enum class Expect : uint8_t {
    kUsual,
    kAbsent,     // for certain, so it is never cold
    kMaybeHuge,  // such records are read from the disk a few at a time
  };
  Expect expect = Expect::kUsual;
  uint32_t bytes = HashIndex::kUsualBytes;  // a hint at how much of it will be read
};

class Snapshot {
 public:
  explicit Snapshot(Cache& cache) : cache_(cache) {}
  Snapshot(const Snapshot&) = delete;
  Snapshot& operator=(const Snapshot&) = delete;
  virtual ~Snapshot() = default;

  // Around each transaction. The items of its open records stay in memory, and as they are, until they are released or
  // it ends.
  virtual void begin(const ReadSet& /*opened*/) {}
  virtual void end(ReadSet& opened, uint64_t lookups);

  struct Found {
    Item* item = nullptr;  // if it is loading, it reads as absent; if it is null, there is nothing to keep open
    uint32_t pinned_bytes = 0;
    bool known_absent = false;  // else an item that is loading is a miss
  };
  // For a record that the transaction does not have open.
  virtual Found open(const store::Key& key, Lookup lookup, Fetcher& fetcher) = 0;
  // The record, if the snapshot has it in memory or is loading it. The item lasts until the next charge or lookup.
  virtual const Item* peek(const store::Key& key);
  virtual bool releases_records() const { return false; }  // whether a transaction may give some back before its end
  virtual void release(Slot& /*slot*/) {}

  struct Listed {
    uint64_t hash;
    View name;
    View head;  // the start of the value
  };
  struct Wanted {
    Space space;
    uint64_t from;  // these two are hashes, and both included
    uint64_t last;
    size_t records_from_disk;  // how many to ask the store for, if it has to be asked
  };
  struct Reach {
    uint64_t listed;  // the last hash of the part that has been listed
    uint64_t known;   // the last hash up to which the store need not be asked again
  };
  // Lists the first part of a range, in order and with the transaction's own writes, or makes the transaction cold. The
  // views last until the next charge or lookup.
  std::optional<Reach> list(const Wanted& wanted, const ReadSet& opened, Fetcher& fetcher,
                            std::vector<Listed>& records);

  SnapshotNumber number() const { return number_; }
  virtual SpaceSize size(Space space) const;
  virtual SpaceSize total() const;  // of all spaces
  bool is_cached(Space space) const;
  const HashIndex& table_of(Space space) const;  // only to prefetch from, until the next charge

  virtual bool may_load() const { return true; }  // whether its transactions may start disk reads
  virtual bool make_room(size_t bytes);           // see WorkMeter
  virtual void supersede() {}                     // its transaction is about to commit writes, and reads no more

 protected:
  Cache& cache() const { return cache_; }
  void set_number(SnapshotNumber number) { number_ = number; }

 private:
  virtual const SpaceState* state_of(Space space) const;  // if the cache has it
  // The cache's part of the space, or null if that is empty and must not be made.
  virtual SpaceState* cached_space(Space space, Fetcher& fetcher);
  [[noreturn]] virtual void fail(Fetcher& fetcher);  // the transaction wants what the store no longer has

  Cache& cache_;
  SnapshotNumber number_ = kLatest;
};

// The cache as it is, for the one transaction that runs to its end with nothing in between.
class LiveSnapshot final : public Snapshot {
 public:
  using Snapshot::Snapshot;

  void begin(const ReadSet& opened) override;
  void end(ReadSet& opened, uint64_t lookups) override;
  Found open(const store::Key& key, Lookup lookup, Fetcher& fetcher) override;
};

}  // namespace lockstep::cache
