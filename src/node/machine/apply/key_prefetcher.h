// Lists the keys of queued operations, looks them up a few dozen at a time, and brings what the next few operations will
// use into the processor's cache while the first runs. Nothing but speed depends on it.
#pragma once

#include "node/machine/apply/operation_queue.h"

namespace lockstep::machine {

class KeyPrefetcher {
 public:
  KeyPrefetcher(cache::Cache& cache, const keyspace::Catalog& catalog, OperationQueue& queue)
      : cache_(cache), catalog_(catalog), queue_(queue) {}

  void prefetch() {  // before the first operation runs
    const keyspace::Version first = queue_.front().version;
    for (Stage& stage : stages_) {
      while (stage.reached < std::min(first + stage.lead, queue_.last_version())) advance(stage);
    }
  }

  // Both tell whether all records that the operation names are known to be in memory. The first is for going through
  // the queue in order, and may go by an earlier lookup.
  bool are_cached(const QueuedOperation& queued);
  bool are_cached_now(const QueuedOperation& queued);

  size_t count_behind_first(View key);  // how often the next few thousand keys are that one
  size_t memory_bytes() const { return keys_.capacity() * sizeof(cache::Expected); }

 private:
  // Each takes a few operations at a time, so that their walks of the page tables overlap. The leads make them do so
  // by turns.
  struct Stage {
    cache::Expected::Step step;
    keyspace::Version lead;
    keyspace::Version reached = 0;
  };

  void advance(Stage& stage);
  void forget_applied();
  keyspace::Version look_up_batch(keyspace::Version first);  // returns its last operation
  QueuedOperation& listed(keyspace::Version version);
  void list(QueuedOperation& queued);
  std::span<cache::Expected> keys_from(const QueuedOperation& queued, size_t count) {
    return std::span(keys_).subspan(queued.first_key - first_key_, count);
  }

  cache::Cache& cache_;
  const keyspace::Catalog& catalog_;
  OperationQueue& queue_;
  std::vector<cache::Expected> keys_;
  uint64_t first_key_ = 0;  // the number of the first of them

  // The last operation that each step has reached.
  keyspace::Version listed_ = queue_.last_version();
  keyspace::Version looked_up_ = listed_;
  std::array<Stage, 3> stages_{
      {{cache::Expected::Step::kCell, 13}, {cache::Expected::Step::kHeader, 8}, {cache::Expected::Step::kRest, 3}}};
};

}  // namespace lockstep::machine
