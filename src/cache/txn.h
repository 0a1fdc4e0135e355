// The only way to replicated data: reads and undoable writes of records, which never wait for the disk.
//
// A record that is not in memory looks absent, and makes the transaction *cold*: its read is issued, the command runs
// on so that it meets its other cold records too, and then everything is undone and run again. So code on top must
// not crash or loop for ever when a record that "must" exist does not: it stops that step and goes on. Every loop
// charges work, and results from a cold transaction are never seen by anyone.
#pragma once

#include <deque>
#include <vector>

#include "cache/cache.h"
#include "cache/saved_words.h"

namespace lockstep::cache {

class Txn;

constexpr size_t kNameBytesMax = 64 * kKiB + 64;
constexpr size_t kValueBytesMax = 10 * kMiB;  // of one string or element; a record may add its framing

// What one command, transaction or script may do. It is counted from the log and the data alone, so it runs out at
// the same point on every node. A unit is about half a microsecond: an element handled, or a record looked up.
struct WorkLimit {
  uint64_t units = 1'000'000;
  uint64_t bytes = 32 * kMiB;  // of the distinct records touched, plus those written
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

 private:
  friend class Txn;
  Record(Txn* txn, Slot* slot) : txn_(txn), slot_(slot) {}
  Txn* txn_ = nullptr;
  Slot* slot_ = nullptr;
};

// One serves a cache for its whole life, running one transaction at a time.
class Txn {
 public:
  explicit Txn(Cache& cache) : cache_(cache) {}

  // `hold` is the one that an earlier, cold run of the same transaction waited with.
  void begin(const WorkLimit& limit, Hold* hold = nullptr);
  // Each of these ends it. A cold transaction cannot commit. Only a commit counts as a use of its records.
  void commit();
  void abort();
  void abort_and_wait(Hold& hold);

  // While this is set, a miss makes the transaction's hold wait and calls it, in place of running on cold. It returns
  // true once the hold is ready, or false to give up. Meanwhile nothing else may use the cache's records.
  using Suspend = Callback<bool()>;
  void suspend_with(Suspend suspend) { suspend_ = std::move(suspend); }

  Record find(Space space, View name, size_t expected_bytes = Table::kUsualBytes);  // a hint at how much will be read
  Record fresh(Space space, View name);  // for a name that the caller knows to be absent: never cold
  // For a later transaction: it is not charged, and leaves this one warm. Returns whether a read began.
  bool read_ahead(Space space, View name);
  bool cold() const { return cold_; }
  size_t misses() const { return missed_.size(); }     // distinct cold records met so far
  size_t records_met() const { return records_met_; }  // that were there before it, or are cold. Lasts until `begin`
  bool is_rerun() const { return hold_ != nullptr; }   // an earlier run was cold

  // Visits the records with hashes from `from` on, in order, about `count` of them: which ones depends on the data
  // alone. `head` is the start of the value, store::Listing::kHeadBytes at most. Returns where to go on, 0 at the end.
  uint64_t scan(Space space, uint64_t from, size_t count, Visitor<void(View name, View head)> visit);
  const Table& table_of(Space space) { return cache_.space(space).table; }  // only to prefetch from
  SpaceSize size(Space space) const;
  SpaceSize total() const { return cache_.total(); }
  uint64_t changed_bytes() const;  // of the records that it has written, as they are now
  // For a record that exists, with a value of that length. It is never cold. The caller never uses the name again.
  void erase_unread(Space space, View name, size_t value_bytes);
  void drop(Space space);  // in constant time. The caller never uses the space again

  void charge(uint64_t units) {
    units_ += units;
    if (units_ > next_look_) look_up_from_work();
  }
  void charge_bytes(uint64_t bytes) {  // for memory that a command takes besides records
    count_bytes(bytes);
    if (bytes > kQuietBytes) cache_.expect_growth(bytes);
    if (bytes_ > kQuietBytes) cache_.check_growth();
  }
  uint64_t units() const { return units_; }  // charged so far. Lasts until `begin`
  const WorkLimit& limit() const { return limit_; }
  void lift_limit() { set_limit({UINT64_MAX, UINT64_MAX}); }  // for bounded bookkeeping after the work is done
  void restart_limit(const WorkLimit& limit) {
    units_ = bytes_ = 0;
    set_limit(limit);
  }

  // Gives up after this many units unless it is cold by then: for a run that is only made to find cold records.
  void limit_while_warm(uint64_t units) { set_units_max(std::min(limit_.units, units)); }
  uint64_t units_until_cold() const { return units_until_cold_; }  // lasts until `begin`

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
  void save(std::span<std::byte> part) {
    words_.save(part);
  }  // replicated state that is not in records, for a rollback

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
  static constexpr uint64_t kUnitsBetweenLooks = 512;

  void set_limit(const WorkLimit& limit) {
    limit_ = limit;
    set_units_max(limit.units);
  }
  void set_units_max(uint64_t units) {
    units_max_ = units;
    next_look_ = std::min(units_max_, units_ + kUnitsBetweenLooks);
  }
  void look_up_from_work();
  size_t misses_max() const;
  void count_bytes(uint64_t bytes) {  // unlike `charge_bytes`, it evicts nothing
    bytes_ += bytes;
    if (bytes_ > limit_.bytes) throw OverWorkLimit{};
  }
  Record open(Space space, View name, bool known_absent, size_t expected_bytes);
  void write(Slot& slot, size_t offset, size_t removed, View head, View tail, bool present);
  void prepare_undo(Slot& slot, size_t offset, size_t removed, size_t inserted, bool moves);
  bool must_move(const Slot& slot, size_t size) const;
  void recount(Slot& slot, size_t size, bool present);
  void edit(Slot& slot, size_t offset, size_t removed, View head, View tail, bool present, bool moves);
  static void move_to(Slot& slot, size_t room_bytes, size_t kept_bytes);
  const Window* window_at(Space space, uint64_t hash) const;
  bool may_suspend() const { return suspend_ && !cold_; }
  void suspend();
  void turn_cold();
  void end(bool committed);

  Cache& cache_;
  Hold* hold_ = nullptr;
  uint64_t* fingerprint_ = nullptr;
  Suspend suspend_;
  WorkLimit limit_;
  uint64_t units_ = 0;
  uint64_t units_until_cold_ = 0;
  uint64_t units_max_ = 0;
  uint64_t next_look_ = 0;  // in units
  uint64_t bytes_ = 0;
  bool cold_ = false;

  std::deque<Slot> slots_;  // a deque, since handles point into it; the first `slot_count_` are in use
  uint32_t slot_count_ = 0;
  uint32_t records_met_ = 0;
  uint32_t stretch_ = 0;
  std::vector<Item*> missed_;
  std::vector<WantedListing> wanted_;
  std::deque<Undo> undo_;
  Bytes undo_bytes_;
  SavedWords words_;
  size_t marked_words_ = 0;  // at the latest savepoint that has not been released
  std::vector<Space> dropped_;
  std::vector<UnreadErasure> unread_;  // counted as erased, and carried out by the commit
};

}  // namespace lockstep::cache
