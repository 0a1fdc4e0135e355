// The only way to replicated data: reads and undoable writes of records, which never wait for the disk.
//
// A record that is not in memory looks absent, and makes the transaction *cold*: its read is issued, the command runs
// on so that it meets its other cold records too, and then everything is undone and run again. So code on top must
// not crash or loop for ever when a record that "must" exist does not: it stops that step and goes on. Every loop
// charges work, and results from a cold transaction are never seen by anyone. What a command has written around such a
// *hole* is undone at its end (commands::run), so the next one meets only records that are sound or missing.
//
// Transactions come in three kinds, which charge and behave alike:
// - The *main* one edits records in place, and runs to its end with nothing in between.
// - One that runs *aside* reads a pinned version and writes to copies of its own, so it may pause at any charge while
//   others run. It may commit writes only if nobody else has since the version was pinned.
// - *Shared* ones only read what is in memory, and start no disk read. Several threads may each run one at once, while
//   nothing else uses the cache.
#pragma once

#include <deque>
#include <ranges>
#include <vector>

#include "node/storage/cache/cache.h"
#include "node/storage/cache/footprint.h"
#include "node/storage/cache/saved_words.h"

namespace lockstep::cache {

class Txn;

constexpr size_t kNameBytesMax = 64 * kKiB + 64;
constexpr size_t kValueBytesMax = 10 * kMiB;  // of one string or element; a record may add its framing

// What one command, transaction or script may do. It is counted from the log and the data alone, so it runs out at
// the same point on every node. A unit is about half a microsecond: an element handled, or a record looked up.
struct WorkLimit {
  uint64_t units = 1'000'000;
  uint64_t bytes = 32 * kMiB;        // of the distinct records touched, plus those written
  uint64_t records = UINT64_MAX;     // see Txn::records_met
  uint64_t disk_units = UINT64_MAX;  // see Txn::disk_units
};
struct OverWorkLimit {};  // thrown; only the outermost runner catches it

// One record that the running transaction has touched.
struct Slot {
  Item* item;    // as the transaction sees it: the cached item, changed in place, or a copy of its own
  Item* cached;  // what the table points to
  SpaceState* space;
  size_t allocation;  // of `item`
  uint32_t writes = 0;
  bool cached_was_changed = false;
  bool pinned = false;  // these two are for transactions that run aside
  uint32_t handles = 1;
  // Since the last savepoint or rollback, which `stretch` counts.
  bool saved_whole = false;  // one undo holds all of its value, so further writes need none
  uint32_t stretch = 0;
  size_t paid_bytes = 0;  // for undos; once saved whole, the greatest size that the value has had
};

// A handle, valid until the transaction ends. All handles to one record agree, also after a rollback.
class Record {
 public:
  Record() = default;
  bool exists() const { return slot_->item->present != 0; }
  View value() const { return slot_->item->value(); }  // empty if absent; ends with the next write to this record
  View name() const { return slot_->item->name(); }    // likewise

  // The views may point anywhere, this record included.
  void assign(View head, View tail = {});
  // Replaces `removed` bytes at `offset` of an existing record, in place: its cost is the bytes after `offset`, and
  // nothing at all for those if the size stays. Prefer it to `assign`.
  void splice(size_t offset, size_t removed, View inserted);
  void erase();
  // This handle, and every view from it, will not be used again. A read that streams gets its memory back.
  void let_go();

 private:
  friend class Txn;
  Record(Txn* txn, Slot* slot) : txn_(txn), slot_(slot) {}
  Txn* txn_ = nullptr;
  Slot* slot_ = nullptr;
};

// It runs one transaction at a time. A cache has one of the main kind.
class Txn {
 public:
  enum class Kind : uint8_t { kMain, kAside, kShared };
  explicit Txn(Cache& cache, Kind kind = Kind::kMain) : cache_(cache), kind_(kind) {}
  Kind kind() const { return kind_; }
  void read_from(Version* version) { version_ = version; }  // aside, before `begin`

  // `hold` is the one that an earlier, cold run of the same transaction waited with.
  void begin(const WorkLimit& limit, Hold* hold = nullptr);
  // Each of these ends it. A cold transaction cannot commit. Only a commit counts as a use of its records.
  void commit();
  void abort();
  void abort_and_wait(Hold& hold);

  // While this is set, a miss makes the transaction's hold wait and calls it, in place of running on cold. It returns
  // true once the hold is ready, or false to give up.
  using Suspend = Callback<bool()>;
  void suspend_with(Suspend suspend, bool only_if_read_ahead = false) {
    suspend_ = std::move(suspend);
    suspends_always_ = !only_if_read_ahead;
  }
  // Meanwhile the caller reads ahead for all that it will need, so a write does better to wait at a miss than to run
  // again. One that cannot wait gives up at its first miss, if it is allowed to.
  void set_reads_ahead(bool reads_ahead) { reads_ahead_ = reads_ahead && fingerprint_ != nullptr; }
  // Aside, this is called every few hundred units, and may let others run. It returns false to give up.
  void pause_with(Suspend pause) { pause_ = std::move(pause); }
  void pause();  // for long work that was charged beforehand
  // From here on it is a read of any size: it has no limit on units, and records that it lets go stop counting.
  void stream() {
    streams_ = true;
    set_limit({UINT64_MAX, limit_.bytes});
  }
  bool streams() const { return streams_; }
  void let_go_of_all();  // as Record::let_go, for every handle

  // Past this much work, hot or cold, it gives up, whatever its limit. That lasts until `begin`.
  void give_up_past(const WorkLimit& patience) {
    patience_ = patience;
    set_limit(limit_);
  }
  [[noreturn]] void give_up();  // throws OverWorkLimit; nothing that it has made means anything, and it must abort
  void abandon() { gave_up_ = cold_ = true; }  // the same without throwing
  bool gave_up() const { return gave_up_; }

  Record find(Space space, View name,
              size_t expected_bytes = HashIndex::kUsualBytes);  // a hint at how much will be read
  Record find_optional(Space space, View name);  // for one that nothing else depends on, so it is never a hole
  // For one that may take megabytes. Such records are read a few at a time, and count as work by their size.
  Record find_maybe_huge(Space space, View name);
  Record fresh(Space space, View name);  // for a name that the caller knows to be absent: never cold
  // For records that a search only passes through, by the hundred. It is as cold as `find`, but the record is not kept
  // or counted, and the caller charges for the work. The view ends with the next charge or lookup, and `name` must
  // outlast those.
  View glance(Space space, View name);
  std::optional<View> peek(const store::Key& key);  // likewise, but it is nothing unless the record is in memory
  // For a later transaction: it is not charged, and leaves this one warm. Returns whether a read began.
  bool read_ahead(Space space, View name, bool may_be_huge = false);
  // The same for operations that are in the log already, however much scouts hold. Gives the value if it is in memory,
  // as it is now whatever this transaction sees. The view ends with the next charge or lookup.
  View look_ahead(Space space, View name);
  size_t looks_ahead_max() const { return cache_.budget_bytes() / kBudgetBytesPerLookAhead; }  // that the cache keeps
  size_t huge_reads_at_once() const { return cache_.trickle_.huge_at_once(); }
  uint64_t misses_in_turn() const { return misses_in_turn_; }        // grows when the log has to wait for a record
  uint64_t loads_begun() const { return cache_.counters().misses; }  // by anybody
  Streaks& streaks() { return cache_.streaks_; }
  bool cold() const { return cold_; }
  uint64_t holes() const { return holes_ + wanted_.size(); }  // grows whenever it is given one, or a scan is cold
  size_t misses() const { return missed_.size(); }            // distinct cold records met so far
  // That were there before it, or are cold; one that a scan only lists counts for a fraction. Lasts until `begin`.
  uint64_t records_met() const { return records_met_; }
  // What its writes and scans may cost the disk, if none of it is in memory. The work limit does not count it.
  // Likewise.
  uint64_t disk_units() const { return disk_bytes_ / kDiskBytesPerUnit; }
  void charge_allowance(uint64_t units) { count_for_disk(units * kDiskBytesPerUnit); }  // other work that counts so
  // For the records met since `records_met` was so, if they lie apart and the write before decides which they are.
  void charge_scattered(uint64_t met_before);
  // To its end, and unless its limit is lifted, meeting what that does not allow counts as meeting too many.
  void keep_to(Tether& tether) { tether_ = &tether; }
  Tether* tether() const { return limit_.records != UINT64_MAX ? tether_ : nullptr; }
  void note_into(Footprint& footprint) { footprint_ = &footprint; }  // what it meets from here to its end
  bool is_rerun() const { return hold_ != nullptr; }                 // an earlier run was cold

  // Visits the records with hashes from `from` on, in order, about `count` of them: which ones depends on the data
  // alone. `head` is the start of the value, store::Listing::kHeadBytes at most. Returns where to go on, 0 at the end.
  uint64_t scan(Space space, uint64_t from, size_t count, Visitor<void(View name, View head)> visit);
  // Throws at once if such a scan would pass a limit, which by itself it finds only after the disk has been read.
  void expect_scan(Space space, uint64_t from, size_t count);
  void want_scan(const Footprint::Range& range);  // makes it cold, unless that scan can begin without the disk
  const HashIndex& table_of(Space space) const;   // only to prefetch from, until the next charge
  SpaceSize size(Space space) const;
  SpaceSize total() const { return kind_ == Kind::kAside ? own_total_ : cache_.total(); }
  // Those that it has touched, whether they were cold or not.
  void visit_records(Visitor<void(const store::Key& key, bool present_or_cold)> visit) const;
  uint64_t changed_bytes() const;  // of the records that it has written, as they are now
  // For a record that exists, with a value of that length. It is never cold. The caller never uses the name again.
  void erase_unread(Space space, View name, size_t value_bytes);
  void drop(Space space);  // in constant time. The caller never uses the space again

  void charge(uint64_t units) {
    units_ += units;
    if (units_ > next_look_) look_up_from_work();
  }
  // For copying, hashing or comparing so many bytes. Older behaviour versions do that for nothing.
  void charge_pass(uint64_t bytes) {
    if (bytes >= kBytesPassedPerUnit && passes_cost_) charge(bytes / kBytesPassedPerUnit);
  }
  void set_passes_cost(bool cost) { passes_cost_ = cost; }
  bool huge_records_cost() const { return huge_records_cost_; }
  void set_huge_records_cost(bool cost) { huge_records_cost_ = cost; }  // from behaviour 3
  void charge_bytes(uint64_t bytes) {  // for memory that a command takes besides records
    charge_pass(bytes);
    count_bytes(bytes);
    if (bytes_ > kQuietBytes) grow(bytes);
  }
  void refund_bytes(uint64_t bytes) { bytes_ -= bytes; }  // that were charged so, and have been freed
  void expect_growth(size_t bytes);                       // of memory that is not charged
  uint64_t units() const { return units_; }               // charged so far. Lasts until `begin`
  // How far a scan gets past the limit depends on what is in memory, so that must not be counted.
  void forget_units_past_limit() { units_ = units_ > limit_.units ? limit_.units + 1 : units_; }
  uint64_t bytes() const { return bytes_; }
  const WorkLimit& limit() const { return limit_; }
  void lift_limit() { set_limit({UINT64_MAX, UINT64_MAX}); }  // for bounded bookkeeping after the work is done
  void restart_limit(const WorkLimit& limit) {
    units_ = bytes_ = records_met_ = disk_bytes_ = 0;
    set_limit(limit);
  }

  // Folds each write from here to the end of the transaction into `sum`, by which nodes compare what they did.
  void fingerprint_into(uint64_t& sum) { fingerprint_ = &sum; }

  struct Savepoint {
    size_t undo = 0;  // grows with every write of any kind
    size_t records = 0;
    size_t words = 0;
    size_t drops = 0;
    size_t erasures = 0;
    size_t outer_words = 0;  // of the savepoint before it
  };
  Savepoint mark() {
    ++stretch_;
    return {undo_.size() + words_.size() + dropped_.size() + unread_.size(),
            undo_.size(),
            words_.size(),
            dropped_.size(),
            unread_.size(),
            std::exchange(marked_words_, words_.size())};
  }
  void rollback(Savepoint savepoint);
  // Promises no rollback to it, or to a later one, which may save memory.
  void release(Savepoint savepoint) { words_.forget_repeats_after(marked_words_ = savepoint.outer_words); }
  // For replicated state that is not in records: a rollback restores it.
  void save(std::span<std::byte> part) { words_.save(part); }
  // A warning about what it has just written, for the process's log. A rollback takes it back.
  void warn_on_commit(Bytes line) { warnings_.emplace_back(undo_.size(), std::move(line)); }

 private:
  friend class Record;

  // Puts `removed` bytes from the end of `undo_bytes_` in place of `inserted` bytes.
  struct Undo {
    static constexpr uint32_t kAll = UINT32_MAX;
    Slot* slot = nullptr;
    uint32_t offset = 0;
    uint32_t removed = 0;
    uint32_t inserted = 0;
    bool was_present = false;
    bool moved = false;  // instead, the write left the cached item as it was, and the slot only has to go back to it
  };
  struct UnreadErasure {
    Space space;
    Bytes name;
    SpaceSize size;
  };
  struct WantedListing {
    Space space;
    uint64_t from;
    size_t count;
  };

  static constexpr size_t kQuietBytes = 256 * kKiB;
  static constexpr size_t kBytesPerRecordTouched = 128;  // its header and the transaction's notes of it
  static constexpr uint64_t kBytesPassedPerUnit = kKiB;
  static constexpr uint64_t kDiskBytesPerUnit = 128;
  static constexpr size_t kBudgetBytesPerLookAhead = 24 * kKiB;
  static constexpr uint64_t kUnitsBetweenLooks = 512;

  void set_limit(const WorkLimit& limit) {
    limit_ = limit;
    bytes_max_ = std::min(limit.bytes, patience_.bytes);
    set_units_max(limit.units);
  }
  void set_units_max(uint64_t units) {
    units_max_ = units;
    next_look_ = std::min({units_max_, patience_.units, units_ + kUnitsBetweenLooks});
  }
  void look_up_from_work();
  size_t misses_max() const;
  void count_bytes(uint64_t bytes) {  // unlike `charge_bytes`, it evicts nothing
    bytes_ += bytes;
    if (bytes_ > bytes_max_) pass_bytes_max();
  }
  void count_for_disk(uint64_t bytes) {
    disk_bytes_ += bytes;
    if (disk_units() > limit_.disk_units) throw OverWorkLimit{};
  }
  uint64_t expected_of_scan(Space space, uint64_t from, size_t count) const;  // records
  void announce_scan(Space space, uint64_t from, size_t count);
  [[noreturn]] void pass_bytes_max();
  [[noreturn]] void pass_records_max();
  void grow(size_t bytes);
  void undo_all();
  Record open(Space space, View name, bool known_absent, size_t expected_bytes);
  bool await_load(const store::Key& key, bool known_absent);
  Slot& add_slot(Item* item, SpaceState* space);
  Record note_opened(Slot& slot, bool known_absent);
  Slot* slot_of(const store::Key& key);
  auto slots() { return slots_ | std::views::take(slot_count_); }
  SpaceState& counted_space(Space space);
  SpaceSize& counted_total() { return kind_ == Kind::kAside ? own_total_ : cache_.total_; }
  void write(Slot& slot, size_t offset, size_t removed, View head, View tail, bool present);
  void prepare_undo(Slot& slot, size_t offset, size_t removed, size_t inserted, bool moves);
  bool must_move(const Slot& slot, size_t size) const;
  void recount(Slot& slot, size_t size, bool present);
  void edit(Slot& slot, size_t offset, size_t removed, View head, View tail, bool present, bool moves);
  void move_to(Slot& slot, size_t room_bytes, size_t kept_bytes);
  bool may_suspend() const { return suspend_ && !cold_ && (suspends_always_ || reads_ahead_); }
  void suspend();
  void end(bool committed);
  void end_main(bool committed);
  void install(Slot& slot, SpaceState& space, Item* cached);
  const Item* seen(const store::Key& key, const Item* cached) const;

  // In txn_aside.cc.
  Record open_shared(const store::Key& key, size_t expected_bytes);
  Record open_aside(const store::Key& key, bool known_absent);
  void pin(Slot& slot);
  void unpin(Slot& slot);
  void let_go(Slot& slot);
  SpaceState& cached_space(Space space);
  [[noreturn]] void lose_version();
  const Item* seen_aside(const store::Key& key) const;
  void end_aside(bool committed);

  Cache& cache_;
  const Kind kind_;
  Hold* hold_ = nullptr;
  uint64_t* fingerprint_ = nullptr;
  Footprint* footprint_ = nullptr;
  Tether* tether_ = nullptr;
  Suspend suspend_;
  Suspend pause_;
  WorkLimit limit_;
  WorkLimit patience_;
  uint64_t units_ = 0;
  uint64_t units_max_ = 0;
  uint64_t next_look_ = 0;  // in units
  uint64_t bytes_ = 0;
  uint64_t bytes_max_ = 0;
  uint64_t records_met_ = 0;
  uint64_t disk_bytes_ = 0;
  uint64_t holes_ = 0;
  uint64_t misses_in_turn_ = 0;
  bool cold_ = false;
  bool gave_up_ = false;
  bool streams_ = false;
  bool suspends_always_ = false;
  bool reads_ahead_ = false;
  uint32_t unforeseen_ = 0;  // misses meanwhile
  bool passes_cost_ = true;
  bool huge_records_cost_ = false;
  bool opens_huge_ = false;  // perhaps

  std::deque<Slot> slots_;  // a deque, since handles point into it; the first `slot_count_` are in use
  uint32_t slot_count_ = 0;
  uint32_t stretch_ = 0;
  std::vector<Item*> missed_;
  std::vector<WantedListing> wanted_;
  std::deque<Undo> undo_;
  Bytes undo_bytes_;
  SavedWords words_;
  size_t marked_words_ = 0;  // at the latest savepoint that has not been released
  std::vector<Space> dropped_;
  std::vector<UnreadErasure> unread_;               // counted as erased, and carried out by the commit
  std::vector<std::pair<size_t, Bytes>> warnings_;  // each with the number of undos before it

  Version* version_ = nullptr;
  Hold::Kept kept_at_start_;
  absl::flat_hash_map<store::Key, Slot*, Cache::KeyHash> own_slots_;
  absl::flat_hash_map<Space, std::unique_ptr<SpaceState>> own_spaces_;  // for their sizes
  SpaceSize own_total_;
  std::vector<Item*> placeholders_;
  std::vector<Slot*> free_slots_;
  Item nothing_{};
};

}  // namespace lockstep::cache
