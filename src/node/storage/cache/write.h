// The writing half of a transaction: it changes open records, keeps the undo log, and commits.
//
// This class has all that decides what a write is charged. Its two kinds differ only in where the changes lie until
// the commit: DirectWrite and DeferredWrite.
#pragma once

#include <vector>

#include "node/storage/cache/cache.h"
#include "node/storage/cache/saved_words.h"
#include "node/storage/cache/undo_log.h"
#include "node/storage/cache/work_meter.h"

namespace lockstep::cache {

struct Savepoint {
  size_t undo = 0;  // grows with every write of any kind
  size_t records = 0;
  size_t words = 0;
  size_t drops = 0;
  size_t erasures = 0;
  uint32_t stretch = 0;
  uint32_t outer_stretch = 0;  // these two are of the savepoint before it
  size_t outer_words = 0;
  uint64_t scratch_bytes = 0;  // see WorkMeter
  size_t in_use = 0;           // see WorkingSet::mark
};

class Write {
 public:
  Write(const Write&) = delete;
  Write& operator=(const Write&) = delete;
  virtual ~Write() = default;

  // `snapshot` is the one that the transaction reads.
  virtual void begin(Snapshot& /*snapshot*/) {}
  // A transaction ends with `commit`, or with `undo_all` and then `discard`. In between, its slots are still whole.
  void commit();
  virtual void undo_all() { rollback({}); }
  void discard();

  // Puts `head` and `tail` in place of `removed` bytes at `offset`. The views may point anywhere.
  void splice(Slot& slot, size_t offset, size_t removed, View head, View tail);
  // The same for a number in place of one of its size, which is most edits, and takes a quarter of the time.
  template <std::unsigned_integral Number>
  void overwrite(Slot& slot, size_t offset, Number number);
  void erase(Slot& slot);
  // See Txn for these.
  void erase_unread(const store::Key& key, size_t value_bytes);  // of a record that is not open
  void drop(Space space) { dropped_.push_back(space); }
  void note_swap() { cache_.locks_.begin_generation(); }
  void save(std::span<std::byte> part) { words_.save(part); }
  void warn_on_commit(Bytes line) { warnings_.emplace_back(undo_.size(), std::move(line)); }
  void fingerprint_into(uint64_t& sum) { fingerprint_ = &sum; }
  void note_changes(uint64_t version, Visitor<bool(Space)> is_asked_about);
  uint64_t changed_bytes() const;
  size_t changed_records() const;

  // Both include its own changes.
  virtual SpaceSize size(Space space) const = 0;
  SpaceSize total() const { return total_; }

  Savepoint mark() {
    ++stretch_;
    return {undo_.size() + words_.size() + dropped_.size() + unread_.size(),
            undo_.size(),
            words_.size(),
            dropped_.size(),
            unread_.size(),
            stretch_,
            std::exchange(marked_stretch_, stretch_),
            std::exchange(marked_words_, words_.size())};
  }
  void rollback(Savepoint savepoint);
  void release(const Savepoint& savepoint) {
    marked_stretch_ = savepoint.outer_stretch;
    words_.forget_repeats_after(marked_words_ = savepoint.outer_words);
  }

  // These are for a WorkingSet. If a record was first written after the latest savepoint, any rollback takes it back to
  // its original, which needs neither its value nor its later undos.
  void keep_originals() { keeps_originals_ = true; }  // to the transaction's end: it edits only copies
  bool has_changed(const Slot& slot) const { return slot.change != 0 && changes_[slot.change - 1].writes > 0; }
  bool settle_undos(const Slot& slot);                  // returns false if a rollback may yet need its value
  void drop_needless_undos(const Savepoint& released);  // of those that were made since
  void free_slack(const Slot& slot);  // of a copy whose value has shrunk. It ends all views of the record
  // These are for a Shedder, and a record whose item is a copy.
  bool may_shed(const Slot& slot) const { return changes_[slot.change - 1].writes == 1; }
  void replace_copy(Slot& slot, Item* item) {  // with its stub, or the other way round
    Item::destroy(std::exchange(slot.item, item));
    changes_[slot.change - 1].allocation = item->allocation();
  }

 protected:
  // One record that it has written, though perhaps undone since.
  struct Change {
    Slot* slot;
    SpaceState* space;           // which counts it
    size_t allocation;           // of the slot's item
    uint32_t writes = 0;         // that have undos
    uint32_t first_stretch = 0;  // of the first of those
    bool is_revised = false;     // a rollback may have to undo a later one, and not the first
    bool edited_original = false;
    bool has_erased = false;
    // Since the last savepoint or rollback, which `stretch` counts.
    bool saved_whole = false;  // one undo holds all of its value, so further writes need none
    uint32_t stretch = 0;
    size_t paid_bytes = 0;  // for undos; once saved whole, the greatest size that the value has had
  };

  // It keeps `total` equal to the size of all spaces.
  Write(Cache& cache, ReadSet& opened, WorkMeter& meter, SpaceSize& total)
      : cache_(cache), opened_(opened), meter_(meter), total_(total) {}

  Cache& cache() const { return cache_; }
  const ReadSet& opened() const { return opened_; }
  bool has_effect() const { return !undo_.empty() || !dropped_.empty() || !unread_.empty(); }
  void forget_undos() { undo_.clear(); }
  // In the order in which their records were opened.
  void visit_changes(auto visit) {
    if (changes_.empty()) return;
    for (const Slot& slot : opened_.slots()) {
      if (slot.change != 0) visit(changes_[slot.change - 1]);
    }
  }
  // Puts the change's copy into the cache, in place of `cached`.
  void install(Change& change, SpaceState& space, Item* cached);
  void mark_dirty(Item* item);  // the store has yet to be given it
  static void drop_copy(Slot& slot) { Item::destroy(std::exchange(slot.item, slot.original)); }

 private:
  struct Edit {
    size_t offset;
    size_t removed;
    View head;
    View tail;
    bool present;  // afterwards

    size_t inserted() const { return head.size() + tail.size(); }
  };
  struct UnreadErasure {
    Space space;
    Bytes name;
    SpaceSize size;
  };

  virtual SpaceState& counted_space(Space space) = 0;     // where its changes to the space's size go
  virtual bool may_edit(const Change& change) const = 0;  // its original, in place
  virtual void settle_changes(bool committed) = 0;        // installs or frees each copy

  Change& change_of(Slot& slot) { return slot.change != 0 ? changes_[slot.change - 1] : add_change(slot); }
  Change& add_change(Slot& slot);
  void write(Slot& slot, const Edit& edit);
  void prepare_undo(Change& change, const Edit& edit, bool moves);
  void prepare_whole_undo(Change& change, size_t size, bool moves);
  void charge_for_undo(Slot& slot, size_t bytes);
  void save_undo(Change& change, size_t offset, size_t removed, size_t inserted, bool moves);
  bool must_move(const Change& change, size_t size) const;
  void apply(Change& change, const Edit& edit, bool moves);
  void recount(Change& change, size_t size, bool present);
  void move_to(Change& change, size_t room_bytes, size_t kept_bytes);
  void clear();

  Cache& cache_;
  ReadSet& opened_;
  WorkMeter& meter_;
  SpaceSize& total_;
  uint64_t* fingerprint_ = nullptr;
  bool keeps_originals_ = false;
  uint32_t stretch_ = 0;
  uint32_t marked_stretch_ = 0;  // that began at the latest savepoint that has not been released
  std::vector<Change> changes_;
  UndoLog undo_;
  SavedWords words_;
  size_t marked_words_ = 0;  // at the latest savepoint that has not been released
  std::vector<Space> dropped_;
  std::vector<UnreadErasure> unread_;               // counted as erased, and carried out by the commit
  std::vector<std::pair<size_t, Bytes>> warnings_;  // each with the number of undos before it
};

}  // namespace lockstep::cache
