// The prepare stage: it gets queued operations ready, so that apply seldom waits for memory or for the disk. It changes
// no outcome.
//
// Each operation is decoded, and its keys are looked up together with its neighbours'. If writes have lately met cold
// records, the stage goes far ahead of apply, and starts the reads of cold keys as soon as their entry arrives. The
// kinds of request that have lately needed more than their keys (a tree's pages, a script's other keys) are also run
// dry, the more readily the longer the queue is. An operation is prepared again when its reads land, so a chain of
// reads runs ahead too. Of such kinds, each write to one element of a large collection gets a lookahead, and a dry run
// only if that misses a page.
//
// A dry run sees the data as it is now, so it goes astray where an operation queued before it will change the way: the
// second increment of a score, or the second pop of a queue of jobs. When such stalls begin to add up, the queued
// operations like the stalled one are *rehearsed*: run dry together, each on top of the last.
#pragma once

#include "node/machine/admission/depths.h"
#include "node/machine/apply/counters.h"
#include "node/machine/apply/crash_suspects.h"
#include "node/machine/apply/key_prefetcher.h"
#include "node/machine/apply/page_finder.h"
#include "node/machine/run/dry_run.h"
#include "node/machine/run/plain_runner.h"

namespace lockstep::machine {

class Preparer {
 public:
  Preparer(const DryRun::Ground& ground, OperationQueue& queue, CrashSuspects& suspects, ApplyCounters& counters);
  Preparer(const Preparer&) = delete;
  Preparer& operator=(const Preparer&) = delete;
  ~Preparer() { cache_.on_read_ahead(nullptr); }

  void prefetch() { keys_.prefetch(); }  // before each attempt at the first operation
  bool prepare_ahead(Instant deadline);  // returns whether it ran out of time
  // Before a slice of apply, so that the disk works during it. The first operation is included unless it `has_begun`.
  void prepare_arrivals(Instant deadline, bool has_begun);
  // Before a plain run. A key is mostly read ahead without a hold, so the write gets one now if it has yet to come.
  // One that has been lost again must stall, so that those behind it are prepared anew.
  void await_key(QueuedOperation& first) {
    if (first.was_cold && !first.hold && first.plain.command != nullptr && pages_.is_loading(first)) load_key(first);
  }
  void rehearse_if_due();
  void start_afresh();  // and drop what has been asked for

  void follow_trails_after(keyspace::Version passed);  // while apply waits
  void on_loaded(keyspace::Version version);
  void on_entry_applied();
  // The first operation has met a cold record that nobody had asked for. Unless it `is_suspended`, it has been undone.
  void on_stall(bool is_suspended);
  void on_first_ready() {
    if (stalled_at_) end_stall();
  }

  size_t count_behind_first(View key) { return keys_.count_behind_first(key); }
  size_t memory_bytes() const { return keys_.memory_bytes(); }

 private:
  bool prepare_after(keyspace::Version passed, Instant deadline);
  void prepare(QueuedOperation& queued, bool has_keys);
  void prepare_plain(QueuedOperation& queued, bool has_key);
  bool read_key_ahead(const QueuedOperation& plain);  // returns whether it has begun a read, which needs no hold
  bool load_key(QueuedOperation& plain);              // returns whether it is in memory
  void on_key_read(keyspace::Version version, const cache::Item& item);
  void find_pages();
  void try_depth(QueuedOperation& plain, bool is_paged);
  Depths::Case case_of(const QueuedOperation& queued, const Request& request) const;
  bool is_paged(store::Space space, View key) const;
  uint16_t dry_runs_per_stall(bool is_dear) const;
  bool may_prepare(const QueuedOperation& queued) const;
  // Both return whether they have found anything new to read.
  bool run_dry(QueuedOperation& queued, const Operation& operation);
  bool run_plain_dry(QueuedOperation& queued);
  bool end_dry_run(QueuedOperation& queued, const cache::Cache::Counters& before, bool is_cold);
  Runner::Run dry_settings(const QueuedOperation& queued, const Request& request) const;
  void revisit_nearest(size_t count);
  void end_stall();

  io::Loop& loop_;
  cache::Cache& cache_;
  Runner& runner_;
  PlainRunner plain_runner_{runner_};
  PlainOperation plain_;
  Checkpoint& state_;
  OperationQueue& queue_;
  CrashSuspects& suspects_;
  ApplyCounters& counters_;

  KeyPrefetcher keys_{cache_, state_.catalog, queue_};
  PageFinder pages_{cache_, state_.catalog, suspects_, keys_};
  Depths depths_;
  keyspace::Version prepared_ = 0;  // the last operation that has had its first visit
  std::deque<keyspace::Version> to_revisit_;
  keyspace::Version expects_misses_until_ = 0;
  size_t mean_key_bytes_ = 0;  // of the records that have lately been read ahead

  std::optional<Instant> stalled_at_;
  Duration mean_stall_{0};
  keyspace::Version delayed_ = 0;  // the last operation that was queued at the latest stall
  bool rehearsal_due_ = false;
};

}  // namespace lockstep::machine
