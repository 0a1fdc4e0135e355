// The only way to replicated data: a Read (read.h) that may also write (write.h), and undo what it has written.
//
// A cold run is undone and made again. What a command has written around a cold record, a *hole*, is undone at that
// command's end (commands::run), so the next one meets only records that are sound or missing.
#pragma once

#include "common/base/check.h"
#include "node/storage/cache/read.h"
#include "node/storage/cache/write.h"

namespace lockstep::cache {

class Txn;

// A handle, valid until the transaction ends, or a savepoint from before it is released, as at a command's end. All
// handles to one record agree, also after a rollback.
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
  // This handle, and every view from it, will not be used again. A long transaction gets its memory back.
  void let_go();

 private:
  friend class Txn;
  Record(Txn* txn, Slot& slot) : txn_(txn), slot_(&slot) {}
  Txn* txn_ = nullptr;
  Slot* slot_ = nullptr;
};

// It runs one transaction at a time.
class Txn final : public Read {
 public:
  // Each kind is a choice of parts. All charge and behave alike.
  enum class Kind : uint8_t {
    kLive,      // a LiveSnapshot and a DirectWrite; a cache runs one such transaction at a time
    kRetained,  // the RetainedSnapshot that `read_from` is given, and a DeferredWrite
    kShared,    // a SharedSnapshot, and no write
  };
  using Savepoint = cache::Savepoint;

  explicit Txn(Cache& cache, Kind kind = Kind::kLive);
  Kind kind() const { return kind_; }

  // `hold` is the one that an earlier, cold run of the same transaction waited with.
  void begin(const WorkLimit& limit, Hold* hold = nullptr);
  // Just after that: it is charged only for the records that it is using, and others may leave memory.
  void track_working_set(const WorkingSet::Room& room) { working_set().begin(room, snapshot(), write_.get()); }
  // The cache cannot evict during a commit, so a large one needs this first. It may pause, and give up.
  void make_room_to_commit();
  // Each of these ends it. A cold transaction cannot commit. Only a commit counts as a use of its records.
  void commit();
  void abort();
  void abort_and_wait(Hold& hold);

  // `expected_bytes` is a hint at how much will be read.
  Record find(Space space, View name, size_t expected_bytes = HashIndex::kUsualBytes) {
    return {this, open_needed(space, name, {.bytes = static_cast<uint32_t>(expected_bytes)})};
  }
  // For one that nothing else depends on, so it is never a hole.
  Record find_optional(Space space, View name) { return {this, open(space, name, {})}; }
  // For one that may take megabytes. Such records are read a few at a time, and count as work by their size.
  Record find_maybe_huge(Space space, View name);
  // For a name that the caller knows to be absent: it is never cold.
  Record fresh(Space space, View name) { return {this, open(space, name, {Lookup::Expect::kAbsent, 0})}; }
  void create(Space space, View name, View value) {  // likewise, for a record that the command will not use again
    Record record = fresh(space, name);
    record.assign(value);
    record.let_go();
  }

  // Both include its own writes.
  SpaceSize size(Space space) const override { return write_ ? write_->size(space) : Read::size(space); }
  SpaceSize total() const { return write_ ? write_->total() : snapshot().total(); }
  SpaceSize total_before() const { return snapshot().total(); }  // for before it begins
  // Of the records that it has written, as they are now.
  uint64_t changed_bytes() const { return write_ ? write_->changed_bytes() : 0; }

  // For a record that exists, with a value of that length. It is never cold. The caller never uses the name again.
  void erase_unread(Space space, View name, size_t value_bytes);
  void drop(Space space) { write().drop(space); }  // in constant time. The caller never uses the space again
  void note_swap() { write().note_swap(); }        // it is about to give spaces other parts to play
  // For replicated state that is not in records: a rollback restores it.
  void save(std::span<std::byte> part) { write().save(part); }
  // A warning about what it has just written, for the process's log. A rollback takes it back.
  void warn_on_commit(Bytes line) { write().warn_on_commit(std::move(line)); }
  // It is the log's next operation. Each write from here to its end is folded into `sum`, by which nodes compare what
  // they did.
  void fingerprint_into(uint64_t& sum);
  // Just before its commit, for RecentChanges. If it has written anything, all that it has opened counts as changed,
  // since a key's pages may change while its own record does not.
  void note_changes(uint64_t version, Visitor<bool(Space)> is_asked_about) {
    write().note_changes(version, is_asked_about);
  }

  Savepoint mark() {
    Savepoint savepoint = write_ ? write_->mark() : Savepoint();
    savepoint.in_use = working_set().mark();
    savepoint.scratch_bytes = scratch_bytes();
    return savepoint;
  }
  void rollback(Savepoint savepoint) {
    if (write_) write_->rollback(savepoint);
  }
  // Promises no rollback to it or to a later one, and no further use of the handles, views and charged memory that were
  // got since.
  void release(const Savepoint& savepoint) {
    if (write_) write_->release(savepoint);
    free_scratch_since(savepoint.scratch_bytes);
    if (working_set().is_begun()) release_records(savepoint);
  }
  // Runs one part of a long command, none of whose handles or views outlast it.
  void run_part(Visitor<void()> part);
  void run_in_parts(size_t steps, Visitor<void(size_t index)> step);

 private:
  friend class Record;
  // Only `begin` and the three ends may call these, which leave the write out.
  using Read::finish;
  using Read::note_uses;
  using Read::start;

  void release_records(const Savepoint& savepoint);
  Write& write() {
    CHECK(write_ != nullptr);
    return *write_;
  }

  const Kind kind_;
  std::unique_ptr<Snapshot> own_snapshot_;
  std::unique_ptr<Write> write_;  // null if it can only read
};

}  // namespace lockstep::cache
