// The disk reads of one client thread.
//
// A read that misses in the cache has its records read into the thread's own memory, and then runs again on the latest
// snapshot. Nothing of the cache is held meanwhile. A record counts only while no write to the store has ended since it
// was asked for, because until then a newer version would still be in the cache. Records are then offered to the cache,
// which drops them by the same rule. A read that meets anything unusual, such as a large record or damage, is left to
// the loop.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include "common/io/schedule.h"
#include "node/machine/backend.h"
#include "node/storage/cache/presence_guess.h"
#include "node/storage/cache/shared_snapshot.h"
#include "node/storage/store/point_reads.h"

namespace lockstep::machine {

class ColdReads final : public cache::ColdRecords, private store::PointReads::Owner {
  class Block;
  // A record that has been read, or its absence.
  struct Answer {
    cache::Item* item = nullptr;
    size_t bytes = 0;  // of the item
    uint64_t store_writes = 0;
    std::shared_ptr<Block> block;  // in which the item lies
  };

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
    void give_to(cache::Cache& cache) const;  // on the loop

   private:
    friend class ColdReads;

    absl::InlinedVector<Answer, 16> answers_;
  };

  // `loop` is the thread's own.
  ColdReads(io::Loop& loop, io::Env& env, std::shared_ptr<Shared> shared, Callback<void(Offer)> send);
  ~ColdReads() override;

  // Makes one run of a read, which looks for its cold records here and says whether it is done. Returns kDone, kCold or
  // kLong, as Backend::read_on_client_thread does.
  Backend::Read run(const store::Store& store, Backend::Waiter& waiter, Visitor<bool()> read);

 private:
  struct Wait;
  // One record that the store has been asked for. It is used again for another once the cache has had the answer.
  struct Fetch {
    Bytes name;
    store::Key key;
    Answer answer;  // still without an item after a read that has failed
    size_t charged_bytes = 0;
    bool being_read = false;
    absl::InlinedVector<Wait*, 1> waits;
  };
  // The records that one read has met, over all its runs.
  struct Wait final : ReadHold, io::ChainLink {
    struct Met {
      uint64_t hash = 0;
      Fetch* fetch = nullptr;  // until it has ended
      Answer answer;
    };

    ~Wait() override;
    bool waiting() const override { return missing > 0 || is_linked(); }

    Backend::Wake wake = nullptr;
    void* owner = nullptr;
    absl::InlinedVector<Met, 2> records;
    size_t missing = 0;
    int runs = 0;
    int fresh_starts = 0;  // for which its records were outdated
    bool has_failed = false;
    uint64_t store_writes = 0;
  };
  struct ByKey {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    static store::Key key_of(const store::Key& key) { return key; }
    static store::Key key_of(const Fetch* fetch) { return fetch->key; }
    size_t operator()(const auto& one) const { return key_of(one).hash; }
    bool operator()(const auto& one, const auto& other) const { return key_of(one) == key_of(other); }
  };

  cache::Item* find(const store::Key& key, cache::Lookup lookup, uint64_t store_writes) override;
  Wait& running_wait();
  std::optional<Wait::Met> ask_for(const store::Key& key, cache::Lookup lookup, uint64_t store_writes);  // given room
  bool refresh_runs(uint64_t store_writes);  // false: the store has no files
  Fetch* begin_fetch(const store::Key& key, uint64_t store_writes);
  void recycle(std::unique_ptr<Fetch> fetch);
  bool fill(Answer& answer, const store::Key& key, std::optional<View> value);  // false without room
  bool charge(Fetch& fetch, size_t buffer_bytes);  // in place of any earlier charge. Likewise
  bool has_room(size_t bytes);
  void count_own_bytes();

  std::shared_ptr<const store::Runs> runs_with(store::Space /*space*/) override { return runs_; }
  bool admits(const store::Key& key, size_t buffer_bytes) override;
  void on_read(const store::Key& key, std::optional<View> value) override;
  void on_failure(const store::Key& key, const Status& /*cause*/) override { end_read(fetch_of(key)); }
  Fetch& fetch_of(const store::Key& key) const { return **recent_.find(key); }
  void end_read(Fetch& fetch);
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

  // It owns those that are being read. The others are in `unoffered_` or `offered_`.
  absl::flat_hash_set<Fetch*, ByKey, ByKey> recent_;
  std::vector<std::unique_ptr<Fetch>> unoffered_;
  std::vector<std::unique_ptr<Fetch>> offered_;
  std::vector<std::unique_ptr<Fetch>> unused_;
  size_t being_read_ = 0;
  std::shared_ptr<Block> block_;  // that is being filled
  size_t own_bytes_ = 0;          // of the fetches
  size_t counted_own_bytes_ = 0;  // in Shared::used_bytes, which is too dear to change for each
  cache::PresenceGuess presence_;
  std::shared_ptr<const store::Runs> runs_;  // as of the last miss. They hold disk space, so only while needed
  uint64_t runs_store_writes_ = 0;           // under which they were got, if they are fresh enough for another miss
  io::Chain<Wait> ready_;
  Instant next_offer_;
  uint64_t uncounted_misses_ = 0;
  uint64_t counted_disk_reads_ = 0;
  std::unique_ptr<io::Alarm> waker_;
  std::unique_ptr<io::Alarm> offer_due_;
  std::optional<store::PointReads> reads_;  // it ends first, since it uses the fetches' names
};

}  // namespace lockstep::machine
