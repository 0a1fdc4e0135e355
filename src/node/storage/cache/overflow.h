// Makes a cache's overflow files, and *drains* those of committed transactions into the store.
//
// From a commit until the end of its drain, the newest values of some records are neither in the cache nor in the
// store, so what the store says of them is *stale*. Reads of those records wait, and are then made again. A drain comes
// before all later changes in the order of the store's writes, so each checkpoint has all of the transaction or none of
// it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "node/storage/cache/overflow_file.h"

namespace lockstep::cache {

class Overflow {
 public:
  Overflow(io::Env& env, store::Store& store, Callback<void(const Status&)> on_damage);

  bool has_disk() const { return !store_.directory().empty(); }
  std::unique_ptr<OverflowFile> make_file();
  uint64_t disk_bytes() const { return ground_.bytes; }
  uint64_t bytes_written() const { return ground_.bytes_written; }

  // A commit gives its file, and then each record whose newest value lies there.
  void add_file(std::unique_ptr<OverflowFile> file);
  void add_record(const store::Key& key, OverflowFile::Extent extent);

  size_t files_to_drain() const { return committed_.size(); }
  bool store_is_stale() const { return store_is_stale_.load(); }  // for any thread
  bool is_stale(const store::Key& key) const {
    return std::ranges::any_of(committed_, [&](const Committed& each) { return each.hashes.contains(key.hash); });
  }

  // Writes the oldest file to the store, which has no other write under way, in batches of about that size.
  void drain_first(size_t batch_bytes, Task done);
  void forget_first();  // once that is done

 private:
  struct Committed {
    std::unique_ptr<OverflowFile> file;
    std::deque<OverflowFile::Extent> extents;  // that have yet to be drained
    absl::flat_hash_set<uint64_t> hashes;
  };

  void drain_on();

  io::Loop& loop_;
  store::Store& store_;
  OverflowFile::Ground ground_;
  std::vector<Committed> committed_;
  std::atomic<bool> store_is_stale_ = false;
  // Of the drain under way.
  size_t batch_bytes_ = 0;
  store::OwnedBatch batch_;
  Task drained_;
};

}  // namespace lockstep::cache
