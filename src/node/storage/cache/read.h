// The reading half of a transaction: it opens and scans the records of a snapshot, charges for them, and never blocks.
//
// A record that is not in memory looks absent, and makes the run *cold*: its disk read is issued, the command runs on
// so that it meets its other cold records too, and then it is run again. So code on top must not crash or loop for
// ever when a record that "must" exist does not: it stops that step and goes on. Every loop charges work, and the
// results of a cold run are never seen by anyone.
#pragma once

#include "node/storage/cache/fetcher.h"
#include "node/storage/cache/snapshot.h"
#include "node/storage/cache/working_set.h"

namespace lockstep::cache {

constexpr size_t kNameBytesMax = 64 * kKiB + 64;
constexpr size_t kValueBytesMax = 10 * kMiB;  // of one string or element; a record may add its framing

// It makes one run at a time. It is the meter of that run too, since commands charge all their work to one object.
class Read : public WorkMeter {
 public:
  explicit Read(Cache& cache) : fetcher_(cache, *this), working_set_(cache, *this, fetcher_, opened_) {}

  void read_from(Snapshot* snapshot) { snapshot_ = snapshot; }  // between runs; it must outlast each
  // `hold` is the one that an earlier, cold run of the same transaction waited with.
  void start(const WorkLimit& limit, Hold* hold = nullptr);
  void note_uses();     // of its records, by which the cache chooses what to keep
  void note_awaited();  // its records are likely to stay in memory until a logged operation has run
  void finish();

  // The slot is the same for all openings of one record, and only the first is charged for its bytes.
  Slot& open(Space space, View name, Lookup lookup);
  // For records that a search only passes through, by the hundred. It is as cold as `open`, but the record is not kept
  // or counted, and the caller charges for the work. The view ends with the next charge or lookup, and `name` must
  // outlast those.
  View glance(Space space, View name);
  std::optional<View> peek(const store::Key& key);  // likewise, but it is nothing unless the record is in memory
  bool read_ahead(Space space, View name, bool may_be_huge = false);  // see Fetcher
  const HashIndex& table_of(Space space) const { return snapshot_->table_of(space); }
  SnapshotNumber snapshot_number() const { return snapshot_->number(); }  // to find with in that

  // Visits the records with hashes from `from` on, in order, about `count` of them: which ones depends on the data
  // alone. `head` is the start of the value, store::Listing::kHeadBytes at most. Returns where to go on, 0 at the end.
  uint64_t scan(Space space, uint64_t from, size_t count, Visitor<void(View name, View head)> visit);
  // Throws at once if such a scan would pass a limit, which by itself it finds only after the disk has been read.
  void expect_scan(Space space, uint64_t from, size_t count);
  virtual SpaceSize size(Space space) const { return snapshot_->size(space); }

  // From here on it is a read of any size: it has no limit on units, and records that it lets go stop counting.
  void stream();
  bool streams() const { return streams_; }
  // Then nobody finds its cold records by running on, so a walk does well to read ahead.
  bool waits_at_misses() const { return streams_ || fetcher_.suspends_at_all_misses(); }
  bool tracks_working_set() const {
    return working_set_.is_begun();
  }  // else `bytes` is at least all that it has touched
  void let_go(Slot& slot);  // undoes one opening
  void let_go_of_all();

  bool cold() const { return fetcher_.cold(); }
  size_t misses() const { return fetcher_.misses(); }
  bool is_rerun() const { return fetcher_.is_rerun(); }
  // Grows whenever the run goes on without a record that others depend on, or without a scan.
  uint64_t holes() const { return holes_ + fetcher_.listings_missed(); }
  Fetcher& fetcher() { return fetcher_; }

  // To its end, and unless its limit is lifted, meeting what that does not allow counts as meeting too many.
  void keep_to(FootprintLimit& limit) { footprint_limit_ = &limit; }
  FootprintLimit* footprint_limit() const { return limit().records != UINT64_MAX ? footprint_limit_ : nullptr; }
  void note_into(Footprint& footprint) { footprint_ = &footprint; }        // what it meets from here to its end
  void note_unnamed_into(Footprint& footprint) { unnamed_ = &footprint; }  // likewise, what its limit has not named

 protected:
  Slot& open_needed(Space space, View name, Lookup lookup) {  // as `open`, and a cold record is a hole
    Slot& slot = open(space, name, lookup);
    holes_ += slot.item->loading;
    return slot;
  }
  Snapshot& snapshot() const { return *snapshot_; }
  ReadSet& opened() { return opened_; }
  WorkingSet& working_set() { return working_set_; }
  Slot& reopen(Slot& slot) {
    if (working_set_.is_begun()) working_set_.reopen(slot);
    ++slot.handles;
    return slot;
  }

 private:
  bool make_room(size_t bytes) override { return snapshot_->make_room(bytes); }
  void on_bytes_charged() final {
    if (working_set_.is_begun()) working_set_.shed_excess();
  }
  void meet(Item* item);
  bool gives_back() const { return streams_ && snapshot_->releases_records(); }

  // In scan.cc.
  uint64_t expected_of_scan(Space space, uint64_t from, size_t count) const;  // records
  void announce_scan(Space space, uint64_t from, size_t count);

  Snapshot* snapshot_ = nullptr;
  Footprint* footprint_ = nullptr;
  Footprint* unnamed_ = nullptr;
  FootprintLimit* footprint_limit_ = nullptr;
  uint64_t lookups_ = 0;
  uint64_t holes_ = 0;
  bool streams_ = false;
  Fetcher fetcher_;
  ReadSet opened_;
  WorkingSet working_set_;
};

}  // namespace lockstep::cache
