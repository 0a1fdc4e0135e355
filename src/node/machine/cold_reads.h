// The disk reads of one client thread.
//
// A read that misses in the cache has its records read into the thread's own memory, and then runs again on the latest
// snapshot. Nothing of the cache is held meanwhile. A record counts only while no write to the store has ended since it
// was asked for, because until then a newer version would still be in the cache. Records are then offered to the cache,
// which drops them by the same rule. A read that meets anything unusual, such as a large record or damage, is left to
// the loop.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "common/io/schedule.h"
#include "node/machine/backend.h"
#include "node/storage/cache/presence_guess.h"
#include "node/storage/cache/shared_snapshot.h"
#include "node/storage/store/point_reads.h"

namespace lockstep::machine {

class ColdReads final : public cache::ColdRecords, private store::PointReads::Owner {
  struct Record;
  using RecordPtr = std::shared_ptr<Record>;

 public:
  // What the threads of a node have in common.
  struct Shared {
    size_t memory_bytes = 0;  // the node's
    Duration read_delay{0};
    std::atomic<size_t> used_bytes = 0;  // by records and their buffers, also those on their way to the loop
    std::atomic<uint64_t> misses = 0;
    std::atomic<uint64_t> disk_reads = 0;
  };

  class Offer {
   public:
    explicit Offer(std::vector<RecordPtr> records) : records_(std::move(records)) {}
    void give_to(cache::Cache& cache) const;  // on the loop

   private:
    std::vector<RecordPtr> records_;
  };

  // `loop` is the thread's own.
  ColdReads(io::Loop& loop, io::Env& env, std::shared_ptr<Shared> shared, Callback<void(Offer)> send);
  ~ColdReads() override;

  // Makes one run of a read, which looks for its cold records here and says whether it is done. Returns kDone, kCold or
  // kLong, as Backend::read_aside does.
  Backend::Read run(const store::Store& store, Backend::Waiter& waiter, Visitor<bool()> read);

 private:
  // The records that one read has met, over all its runs.
  struct Wait final : ReadHold, io::ChainLink {
    ~Wait() override;
    bool waiting() const override { return missing > 0 || is_linked(); }

    Backend::Wake wake = nullptr;
    void* owner = nullptr;
    absl::InlinedVector<std::pair<uint64_t, RecordPtr>, 2> records;  // with their hashes
    size_t missing = 0;
    int runs = 0;
    int fresh_starts = 0;  // for which its records were outdated
    uint64_t store_writes = 0;
  };
  struct KeyHash {
    size_t operator()(const store::Key& key) const { return key.hash; }
  };

  cache::Item* find(const store::Key& key, cache::Lookup lookup, uint64_t store_writes) override;
  Wait& running_wait();
  RecordPtr ask_for(const store::Key& key, cache::Lookup lookup, uint64_t store_writes);  // null without room

  std::shared_ptr<const store::Runs> runs_with(store::Space /*space*/) override { return runs_; }
  bool admits(const store::Key& key, size_t buffer_bytes) override;
  void on_read(const store::Key& key, std::optional<View> value) override;
  void on_failure(const store::Key& key, const Status& /*cause*/) override { end_read(recent_.at(key)); }
  void end_read(const RecordPtr& record);
  void wake_ready();
  void offer();

  io::Loop& loop_;
  const std::shared_ptr<Shared> shared_;
  Callback<void(Offer)> send_;
  const bool keeps_old_runs_;  // a planted bug

  // Of the run in progress.
  const store::Store* store_ = nullptr;
  Backend::Waiter* waiter_ = nullptr;
  bool needs_loop_ = false;

  absl::flat_hash_map<store::Key, RecordPtr, KeyHash> recent_;  // being read, or in one of the two lists below
  size_t being_read_ = 0;
  cache::PresenceGuess presence_;
  std::shared_ptr<const store::Runs> runs_;  // as of the last miss. They hold disk space, so only while needed
  io::Chain<Wait> ready_;
  std::vector<RecordPtr> unoffered_;
  std::vector<RecordPtr> offered_;
  Instant next_offer_;
  uint64_t uncounted_misses_ = 0;
  uint64_t counted_disk_reads_ = 0;
  std::unique_ptr<io::Alarm> waker_;
  std::unique_ptr<io::Alarm> offer_due_;
  store::PointReads reads_;
};

}  // namespace lockstep::machine
