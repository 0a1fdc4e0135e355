// How a client thread reads, while the writer goes on. It changes nothing in the cache but the items' counts of uses,
// and never waits: a run that meets anything unusual gives up, and is left to the loop.
#pragma once

#include "node/storage/cache/retained_snapshot.h"

namespace lockstep::cache {

// What a client thread has read from the store for itself.
class ColdRecords {
 public:
  virtual ~ColdRecords() = default;
  // The record or its absence, if that is known at once or was asked for under the same Cache::store_writes. Null makes
  // the run cold. The item must outlast the run.
  virtual Item* find(const store::Key& key, Lookup lookup, uint64_t store_writes) = 0;
};

class SharedSnapshot final : public Snapshot {
 public:
  explicit SharedSnapshot(Cache& cache);

  // Between runs. The epochs must be open, and each run needs an Epochs::Guard under which `retained` was seen not to
  // be revoked. With no `retained` it reads the latest state and needs none of that, which only the writer's thread may
  // do. With no `cold_records`, every miss is just cold. Returns false if `retained` is of an earlier generation.
  bool read_from(const RetainedSnapshot* retained, ColdRecords* cold_records = nullptr) {
    retained_ = retained;
    cold_records_ = cold_records;
    set_number(retained != nullptr ? retained->number() : kLatest);
    takes_locks_ = retained != nullptr && retained->generation();
    was_overtaken_ = takes_locks_ && !locks_.begin(*retained->generation());
    return !was_overtaken_;
  }
  // These two are of the last run, if that took locks. It has given up for a write that came in its way; or else what
  // it has read is the state after the later of `retained` and this operation.
  bool was_overtaken() const { return was_overtaken_; }
  uint64_t version_seen() const { return takes_locks_ ? locks_.version() : 0; }

  void expect(Space space, std::span<const uint64_t> hashes) const;  // lets the processor fetch them side by side

  void end(ReadSet& /*opened*/, uint64_t /*lookups*/) override { locks_.end(); }
  Found open(const store::Key& key, Lookup lookup, Fetcher& fetcher) override;
  const Item* peek(const store::Key& key) override;
  SpaceSize size(Space space) const override {
    return retained_ != nullptr ? retained_->size(space) : Snapshot::size(space);
  }
  SpaceSize total() const override { return retained_ != nullptr ? retained_->total() : Snapshot::total(); }
  bool may_load() const override { return false; }
  bool make_room(size_t bytes) override { return bytes == 0; }

 private:
  const SpaceState* state_of(Space space) const override;
  SpaceState* cached_space(Space space, Fetcher& fetcher) override;
  Item* find(const store::Key& key, Lookup lookup, Fetcher& fetcher);  // null: it is absent, or the run is cold
  bool is_empty(Space space) const { return takes_locks_ ? state_of(space) == nullptr : size(space).records == 0; }
  Item* probe(const store::Key& key, Lookup lookup, Fetcher& fetcher) const;  // null: only the store has it

  const RetainedSnapshot* retained_ = nullptr;
  ColdRecords* cold_records_ = nullptr;
  bool takes_locks_ = false;
  bool was_overtaken_ = false;
  KeyLocks::Reader locks_;
};

}  // namespace lockstep::cache
