// Looks ahead (types/lookahead.h) for plain writes to large collections, a dozen at a time, and brings the pages that
// it found into the processor's cache just before each write runs. Nothing but speed depends on it.
#pragma once

#include "node/data/types/lookahead.h"
#include "node/machine/apply/crash_suspects.h"
#include "node/machine/apply/operation_queue.h"

namespace lockstep::machine {

class PagePrefetcher {
 public:
  enum class Report : uint8_t { kAllInMemory, kMayNeedDisk, kUnforeseen };

  PagePrefetcher(cache::Cache& cache, const keyspace::Catalog& catalog, OperationQueue& queue, CrashSuspects& suspects)
      : records_(cache), catalog_(catalog), queue_(queue), suspects_(suspects) {}

  bool is_paged(const QueuedOperation& plain) const;  // its key, if that is in memory

  // The queue must stay as it is until the next `find`, which is due once this returns true.
  bool add(QueuedOperation& plain) {
    added_.push_back(&plain);
    return added_.size() == kTogether;
  }
  void find(Visitor<void(QueuedOperation&, Report)> report);

  void prefetch() {  // before the first operation runs
    if (next_hint_ < hints_.size() && hints_[next_hint_].version <= queue_.front().version + kLead) fetch_hinted();
  }
  size_t memory_bytes() const { return hints_.capacity() * sizeof(Hint); }

 private:
  static constexpr size_t kTogether = 12;  // about as many lines as a core can wait for
  static constexpr keyspace::Version kLead = 8;

  struct Hint {
    keyspace::Version version;
    store::Space space;
    tree::PageHint page;
  };

  View record_of(const QueuedOperation& plain) const;
  const keyspace::Contents& database_of(const QueuedOperation& plain) const {
    return catalog_.databases[std::min(plain.plain.database, catalog_.database_count() - 1)];
  }
  bool begin(types::Lookahead& lookahead, const QueuedOperation& plain);
  void keep_hints(const QueuedOperation& plain, const tree::PageHints& pages);
  void fetch_hinted();

  cache::LiveSnapshot records_;
  const keyspace::Catalog& catalog_;
  OperationQueue& queue_;
  CrashSuspects& suspects_;
  PlainOperation decoded_;
  std::vector<QueuedOperation*> added_;
  std::array<types::Lookahead, kTogether> lookaheads_;
  std::vector<Hint> hints_;  // in the order of their operations
  size_t next_hint_ = 0;
};

}  // namespace lockstep::machine
