// Lists the keys of queued operations, and looks them up a few dozen at a time, so that the processor's cache misses
// overlap. Nothing but speed depends on it.
#pragma once

#include "node/data/types/lookahead.h"
#include "node/machine/apply/operation_queue.h"

namespace lockstep::machine {

class KeyPrefetcher {
 public:
  KeyPrefetcher(cache::Cache& cache, const keyspace::Catalog& catalog, OperationQueue& queue)
      : cache_(cache), catalog_(catalog), queue_(queue) {}

  // Call this before the first operation runs. It keeps the whole records of the next ones in the processor's cache.
  void prefetch() {
    if (prefetched_ < std::min(queue_.front().version + kLead, queue_.last_version())) prefetch_batch();
  }

  void expect_pages(QueuedOperation& plain, const types::LastPages& pages);  // which are then fetched with its key

  // Both tell whether all records that the operation names are known to be in memory. The first is for going through
  // the queue in order, and may go by an earlier lookup.
  bool are_cached(const QueuedOperation& queued);
  bool are_cached_now(const QueuedOperation& queued);

  size_t count_behind_first(View key);  // how often the next few thousand keys are that one
  size_t memory_bytes() const { return keys_.capacity() * sizeof(cache::Expected); }

 private:
  static constexpr keyspace::Version kLead = 3;  // so that the last lines that were asked for have time to come

  static constexpr size_t kWritesWithPagesMax = 1024;

  void prefetch_batch();
  void prefetch_pages(keyspace::Version first, keyspace::Version last);
  void forget_applied();
  keyspace::Version look_up_batch(keyspace::Version first, cache::Expected::Use use);  // returns its last operation
  QueuedOperation& listed(keyspace::Version version);
  void list(QueuedOperation& queued);
  std::span<cache::Expected> keys_from(const QueuedOperation& queued, size_t count) {
    return std::span(keys_).subspan(queued.first_key - first_key_, count);
  }

  cache::Cache& cache_;
  const keyspace::Catalog& catalog_;
  OperationQueue& queue_;
  std::vector<cache::Expected> keys_;
  uint64_t first_key_ = 0;               // the number of the first of them
  std::vector<types::LastPages> pages_;  // a ring. A write whose place is taken again only fetches the wrong ones
  size_t pages_expected_ = 0;

  // The last operation that each step has reached.
  keyspace::Version listed_ = queue_.last_version();
  keyspace::Version looked_up_ = listed_;
  keyspace::Version prefetched_ = listed_;
};

}  // namespace lockstep::machine
