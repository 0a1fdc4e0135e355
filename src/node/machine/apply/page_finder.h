// Finds out whether the pages that plain writes to large collections will need are in memory, with a Lookahead for each
// and a dozen at a time. That spares most of them a dry run. Nothing but speed depends on it.
#pragma once

#include "node/machine/apply/crash_suspects.h"
#include "node/machine/apply/key_prefetcher.h"

namespace lockstep::machine {

class PageFinder {
 public:
  PageFinder(cache::Cache& cache, const keyspace::Catalog& catalog, CrashSuspects& suspects, KeyPrefetcher& keys)
      : records_(cache), catalog_(catalog), suspects_(suspects), keys_(keys) {}

  // Both are about its key, and judge by the hash alone.
  bool is_loading(const QueuedOperation& plain) const;
  bool is_paged(const QueuedOperation& plain) const;

  // The queue must stay as it is until the next `find`, which is due once this returns true.
  bool add(QueuedOperation& plain) {
    added_.push_back(&plain);
    return added_.size() == kTogether;
  }
  // `on_doubt` is called for each that may need the disk. A lookahead has said so, or else none could be made.
  void find(Visitor<void(QueuedOperation&, bool has_looked)> on_doubt);

 private:
  static constexpr size_t kTogether = 12;  // about as many lines as a core can wait for

  const cache::Item* item_of(const QueuedOperation& plain) const;
  View record_of(const QueuedOperation& plain) const;
  const keyspace::Contents& database_of(const QueuedOperation& plain) const {
    return catalog_.databases[std::min(plain.plain.database, catalog_.database_count() - 1)];
  }
  bool begin(types::Lookahead& lookahead, const QueuedOperation& plain);

  cache::LiveSnapshot records_;
  const keyspace::Catalog& catalog_;
  CrashSuspects& suspects_;
  KeyPrefetcher& keys_;
  PlainOperation decoded_;
  std::vector<QueuedOperation*> added_;
  std::array<types::Lookahead, kTogether> lookaheads_;
};

}  // namespace lockstep::machine
