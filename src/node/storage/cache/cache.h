// A write-back cache of whole records over the store. Transactions (txn.h) are the way in.
//
// Its parts keep the state: SpaceTable finds an item, EvictionQueues says which is next to leave, Pins which may not,
// LoadTable has the reads from the store, and WriteQueue the writes to it. This class moves items between them, and
// shares out one budget of memory.
//
// Changed records may take only a part of the cache. Those that change most stay so, and reach the disk once a
// checkpoint; the others are spilled (changes.h).
#pragma once

#include "node/storage/cache/eviction_queues.h"
#include "node/storage/cache/expected.h"
#include "node/storage/cache/hold.h"
#include "node/storage/cache/load_table.h"
#include "node/storage/cache/recent_changes.h"
#include "node/storage/cache/removals.h"
#include "node/storage/cache/streaks.h"
#include "node/storage/cache/write_queue.h"

namespace lockstep::cache {

// The store must end first, since it may be reading the cache's items. It is for one thread, the *writer*, except where
// it says otherwise. Other threads read through a SharedSnapshot.
class Cache final : private store::Store::Reader {
 public:
  struct Counters {
    uint64_t lookups = 0;
    uint64_t misses = 0;
    uint64_t offers = 0;  // of records that client threads have missed
    uint64_t evictions = 0;
  };

  // `sizes` are those of the store's checkpoint.
  Cache(io::Env& env, store::Store& store, const SpaceSizes& sizes, Callback<void(const Status&)> on_damage);
  Cache(const Cache&) = delete;
  Cache& operator=(const Cache&) = delete;
  ~Cache() override;

  // An excess of up to `leeway_bytes` is worked off over the next turns of the loop, and only the rest at once.
  void set_budget(size_t bytes, size_t leeway_bytes = 0);
  void cap_budget(size_t bytes) { budget_bytes_max_ = bytes; }  // from the next `set_budget` on
  // The most that one operation may be charged for. The room that is kept for one, and for its reads, follows it.
  void set_work_bytes(size_t bytes) {
    idle_bytes_max_ = bytes;
    loads_.queue().set_work_bytes(work_bytes_ = std::min(bytes, kWorkBytesMax));
  }
  size_t idle_bytes_max() const { return idle_bytes_max_; }  // see WorkingSet
  size_t work_bytes() const { return work_bytes_; }
  // Says which operation may hold much memory, as only one at a time may. All caches of a node share it.
  std::shared_ptr<const void*> large_operation = std::make_shared<const void*>();
  std::weak_ptr<const Bytes> heavy_write_footprint;  // of the one that is about to be applied
  size_t budget_bytes() const { return budget_bytes_; }
  size_t memory_bytes() const { return used_bytes() + heap_.loose_bytes() + epochs_.retired_bytes(); }
  // Whether it is well over its budget, and only the end of a write can help that.
  bool awaits_write() const;

  // One operation can take tens of megabytes between two turns of the loop. `listener` is told before a large
  // allocation, and with 0 whenever `allocated_much` says so. It may lower the budget, also inside a transaction.
  void on_growth(Callback<void(size_t coming_bytes)> listener) { on_growth_ = std::move(listener); }
  void watch_allocations(bool (*allocated_much)()) { allocated_much_ = allocated_much; }
  void expect_growth(size_t bytes);
  void check_growth() {
    if (allocated_much_ != nullptr && allocated_much_()) on_growth_(0);
  }

  // Takes a record as the store has it now, unless it knows of that one already. Not inside a live transaction.
  void adopt(const store::Key& key, View value);
  // Likewise for one that a client thread has read and used, unless the store has been written to since it asked.
  void adopt(const store::Key& key, std::optional<View> value, uint64_t store_writes);
  void prefetch_places(store::Point point);  // into the processor's cache: those that adopting or evicting it changes

  // These three are for any thread. The count changes with each write to the store, before what that wrote can be
  // evicted. No two caches ever have the same.
  uint64_t store_writes() const { return store_writes_.load(std::memory_order_acquire); }
  Epochs& epochs() { return epochs_; }
  KeyLocks& locks() { return locks_; }

  // Call this after a snapshot has been retired. The old versions that only it saw are still in the processor's cache,
  // so freeing them now costs far less than it would later. A very few are not worth disturbing the readers for.
  void on_snapshot_retired() {
    if (outdated_bytes() < outdated_bytes_kept_ + kBytesWorthCollecting) return;
    reclaim();
    outdated_bytes_kept_ = outdated_bytes();
  }

  // A spill writes the changes that are `leaving`, and a checkpoint all of them, as they are at the call.
  // Not inside a transaction. Writes queue up, each holding its records' memory, so keep them few.
  size_t writes_under_way() const { return batches_.size(); }
  bool wants_write() const;
  // Change no more until a write is done. Each write costs a sync, so however small the budget it waits for a fair
  // amount.
  bool congested() const { return unwritten_share() > 1 || unsaved_share() > 1 || overflow_.files_to_drain() > 1; }
  bool nearly_congested() const { return unwritten_share() > kUnwrittenToWait || unsaved_share() > kUnsavedToWait; }
  // Change no more until a spared snapshot has ended, and keep asking. Not inside a transaction.
  bool awaits_snapshot() {
    return (removals_.are_held_back() && congested()) ||
           (versions_.memory_bytes() > version_bytes_max() && spares_versions());
  }
  // From 0 to 1, as the write under way keeps more memory waiting. It is 1 before the cache is nearly congested.
  double write_lateness() const;
  void write(std::optional<Bytes> checkpoint, Task done);

  bool has_space(Space id) const { return spaces_.is_live(id); }  // else it is empty, or has been dropped
  // Whether holds keep so much that what is read ahead now might be gone before its turn.
  bool much_is_held() const {
    return holds_.bytes() > held_bytes_max() / 2 || loads_.memory_bytes() > load_bytes_max() / 2;
  }

  // The operation being applied is large, and takes so many bytes that no hold counts yet. It cannot wait for room, so
  // a hold that is in its way loses its records, and reads them again later.
  void make_room_for_apply(size_t bytes);

  void submit_reads() { store_.submit_reads(); }  // not inside a transaction

  // The record as this cache knows it, without counting as a use. Null if it is cold.
  const Item* peek(const store::Key& key) const;
  bool is_known_absent(const store::Key& key) const;  // without the disk. Not inside a live transaction
  // Brings into the processor's cache what using these records will need, and notes which are in memory. After a
  // kLookup those are likely to stay until they are written. It is fastest with a few dozen.
  void warm(std::span<Expected> records, Expected::Use use);
  // For a logged operation that will write the record, and outside any transaction. Returns whether it is in memory. If
  // not, its disk read begins, and the listener gets the first caller's `tag` when it has come. The listener may only
  // take notes, and its item is still `loading` if a write has come first. Nothing holds the record, but it is likely
  // to stay until it is written.
  bool read_ahead(const store::Key& key, uint64_t tag);
  void on_read_ahead(Callback<void(uint64_t tag, const Item& item)> listener) { on_read_ahead_ = std::move(listener); }
  using HotWalk = EvictionQueues::HotWalk;  // of the records that are worth reading into a new cache
  bool visit_hot(HotWalk& walk, size_t count, Visitor<void(const store::Key&)> visit) const {
    return queues_.visit_hot(walk, count, visit);
  }
  void count_as_hot(const store::Key& key);  // if it is here
  // Visits the records that are supposed to equal the store's, in the first part of a range of hashes. Returns the last
  // hash of that part.
  uint64_t visit_unchanged(Space space, uint64_t from, uint64_t last, Visitor<void(const Item&)> visit) const;

  RecentChanges& recent_changes() { return recent_changes_; }  // see Txn::note_changes

  SpaceSizes sizes() const { return spaces_.sizes(); }
  SpaceSize total() const { return spaces_.total(); }  // of all spaces, with the running transaction's writes
  uint64_t stored_bytes() const { return total().stored_bytes(); }
  uint64_t cold_records() const { return spaces_.cold_records(); }
  const Overflow& overflow() const { return overflow_; }
  const Counters& counters() const { return counters_; }

  void evict_all();  // that can go; for tests of cold paths

 private:
  // The parts of a transaction.
  friend class Snapshot;
  friend class LiveSnapshot;
  friend class RetainedSnapshot;
  friend class SharedSnapshot;
  friend class Fetcher;
  friend class Hold;
  friend class Shedder;
  friend class Write;
  friend class DeferredWrite;
  friend class DirectWrite;

  static constexpr size_t kSlackShare = 48;  // of the budget: an excess that is worked off a little at a time
  static constexpr size_t kLooseShare = 128;
  static constexpr size_t kWorkBytesMax = 48 * kMiB;  // the default limit

  // Shares of the memory that changed records may take. Each one that stays saves a write whenever it changes again, so
  // most of it is theirs. The rest is for a spill as it gathers, and for what changes while that is written.
  static constexpr double kUnsavedStaying = 0.57;
  static constexpr double kUnsavedOnTime = 0.74;  // at which a spill begins at the latest
  static constexpr double kUnsavedLate = 0.88;
  static constexpr double kUnsavedToWait = 0.95;  // clients' writes
  // Likewise, of the memory for those that cannot leave the cache until they are written.
  static constexpr double kUnwrittenOnTime = 0.5;
  static constexpr double kUnwrittenLate = 0.7;
  static constexpr double kUnwrittenToWait = 0.75;

  static constexpr size_t kBytesBetweenCollections = 64 * kKiB;
  static constexpr size_t kBytesWorthCollecting = 12 * kKiB;

  struct PlantedBugs {
    bool late_reads_win;  // each read lands a second time, after the next one
    bool probes_once;
    bool evicts_chains;
  };

  void drop(Space id);
  void forget_dropped(Space id);
  Item* find(const store::Key& key) const;

  // For a record that is not in memory: a known absence, or a placeholder for a load. That joins the load queue,
  // so it is read even if the caller does not issue it.
  Item* admit(SpaceState& space, const store::Key& key, bool known_absent);
  Item* find_or_admit(SpaceState& space, const store::Key& key, Lookup lookup) {
    Item* item = space.table.find(key.hash, key.name, lookup.bytes);
    return item != nullptr ? item : admit(space, key, lookup.expect == Lookup::Expect::kAbsent);
  }
  Load& begin_load(Item* placeholder);
  OldVersion* loadable_version(const Item& named) const;  // an `unread` one that the store still has
  bool load_erased(const Item& named);                    // returns whether there is one
  bool is_open(const Item& item) const { return live_read_set_ != nullptr && live_read_set_->has_original(item); }
  bool forget(Load& load);
  Item* make_item(const store::Key& key, std::optional<View> value);
  Item* insert(const store::Key& key, std::optional<View> value);  // null if it is not wanted
  Item* install(Item* old, std::optional<View> value);
  void erase(const store::Key& key);  // whether it is in memory or not. The caller counts it
  void keep_unread_version(SpaceState& space, const store::Key& key);  // before a change, if the record is cold
  bool may_edit(SpaceState& space, const Item& item);         // in place, by the live transaction and to its end
  void change(SpaceState& space, Item* old, Item* item);      // which a write has made of it
  void replace(SpaceState& space, Item* old, Item* item);     // with no regard for snapshots
  bool take_place(SpaceState& space, Item* old, Item* item);  // likewise. Returns whether `old` has no owner left
  void write_first_batch();
  void count_store_write();
  void on_read(const store::Key& key, std::optional<View> value) override;
  void on_damage(const Status& cause) override { on_damage_(cause); }

  // In draining.cc. A commit gives its overflow file, and then the stub of each record that it has left there.
  void take_overflow(std::unique_ptr<OverflowFile> file);
  void outdate(SpaceState& space, const Item& stub);
  void drain_first_overflow();

  size_t unwritten_bytes_max() const { return std::max(budget_bytes_ / 4, 512 * kKiB); }
  // Changed records cannot be dropped, so their share leaves the largest operation its room at any moment.
  size_t unsaved_bytes() const { return changed_.total_bytes() + batches_.frozen_bytes(); }
  size_t unsaved_bytes_max() const;
  static double share(size_t bytes, size_t most) { return static_cast<double>(bytes) / static_cast<double>(most); }
  double unwritten_share() const { return share(queues_.unwritten_bytes(), unwritten_bytes_max()); }
  double unsaved_share() const { return share(unsaved_bytes(), unsaved_bytes_max()); }
  size_t spill_bytes() const;
  void limit_staying_changes();
  bool has_room_to_hold(size_t bytes) const;
  size_t operation_bytes() const { return work_bytes_ / 3 * 4; }  // beyond the headroom that the node leaves for it
  size_t room_to_hold_bytes() const { return std::max(budget_bytes_ / 3 * 2, operation_bytes()); }
  size_t version_bytes_max() const { return std::max(budget_bytes_ / 4, std::min(16 * kMiB, work_bytes_ / 3 * 2)); }
  size_t load_bytes_max() const { return std::max(budget_bytes_ / 8, work_bytes_ / 6); }
  size_t held_bytes_max() const { return std::max(budget_bytes_ / 6, 2 * kMiB); }

  size_t used_bytes() const;
  size_t used_bytes_max() const;
  size_t slack_bytes() const { return (budget_bytes_ / kSlackShare) + leeway_bytes_; }
  size_t outdated_bytes() const { return versions_.memory_bytes() + epochs_.retired_bytes(); }
  void shrink();
  void shrink_at_leisure();
  void reclaim();          // frees what only snapshots and readers have kept
  bool spares_versions();  // past their limit
  bool shrink_to(size_t bytes, size_t slack_bytes, size_t steps_at_leisure);
  bool compact(int slabs_at_leisure);
  size_t spare_bytes() const;
  void prepare_steps(const Queue& from);
  void step(Queue& from);
  void evict(Item* item);

  Epochs epochs_;
  KeyLocks locks_;
  std::atomic<uint64_t> store_writes_;
  const PlantedBugs planted_;
  io::Loop& loop_;
  Heap heap_;
  store::Store& store_;
  const uint64_t batch_bytes_max_ = store_.batch_bytes_max();
  Callback<void(const Status&)> on_damage_;
  Callback<void(uint64_t, const Item&)> on_read_ahead_;
  Task late_read_;
  size_t budget_bytes_ = 0;
  size_t leeway_bytes_ = 0;
  size_t leisurely_steps_left_ = 0;
  size_t budget_bytes_max_ = SIZE_MAX;
  size_t work_bytes_ = kWorkBytesMax;
  size_t idle_bytes_max_ = SIZE_MAX;
  Callback<void(size_t)> on_growth_;
  bool (*allocated_much_)() = nullptr;
  size_t grown_bytes_ = 0;

  SpaceTable spaces_;
  EvictionQueues queues_;

  const ReadSet* live_read_set_ = nullptr;  // of the live transaction, which pins nothing since it never waits
  Versions versions_{epochs_, heap_, [this](Space id) { return spaces_.find(id); }};
  size_t outdated_bytes_left_ = 0;  // by the last collection
  size_t outdated_bytes_kept_ = 0;  // the least since the last one that followed a snapshot's end
  Removals removals_{loop_, versions_};
  std::unique_ptr<io::Alarm> held_back_poll_;
  std::unique_ptr<io::Alarm> shrinker_;
  RecentChanges recent_changes_;
  Changes changed_;
  Overflow overflow_;
  WriteQueue batches_;

  Pins pins_;
  LoadTable loads_;
  Streaks streaks_;
  size_t stuck_bytes_ = 0;  // what was left, and pinned, if the last shrinking fell short
  size_t stuck_pins_ = 0;
  size_t immovable_bytes_ = 0;  // the loose bytes that were left, if the last compaction fell short
  size_t immovable_pins_ = 0;
  Windows windows_{store_};
  Hold::Group holds_{loop_};
  Counters counters_;
};

}  // namespace lockstep::cache
