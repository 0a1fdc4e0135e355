// Walks through records in key order, with blocking reads. The runs must outlive their cursors.
#pragma once

#include "node/storage/store/block.h"
#include "node/storage/store/run.h"

namespace lockstep::store {

class RunCursor {
 public:
  RunCursor(const Run& run, Point from, Window window);

  void expect_end_near(uint64_t hash);  // before `next`, so that one read brings all that is wanted
  bool next();                          // to the first record, then on. False at the end, or on damage
  const Status& status() const { return status_; }
  uint64_t bytes_read() const { return window_.bytes_read(); }

  // All that these return lasts until `next`, and the calls that can fail set `status`.
  const Key& key() const { return key_; }
  const BlockEntry& record() const { return record_; }
  std::optional<View> value(Bytes& scratch);
  std::optional<View> head(Bytes& scratch);
  bool copy_outside(Visitor<void(View)> take);  // in pieces, and unchecked: the record carries their checksum
  bool append_outside(Bytes& out);              // checked

 private:
  bool next_block();
  bool fail();
  std::optional<View> read(Extent extent);

  std::span<const Run::Part> parts_;
  Point from_;
  Window window_;
  uint64_t offset_ = 0;  // of the next block
  Decoder block_{{}};
  Key key_;
  BlockEntry record_;
  Bytes record_copy_;  // of one whose value is outside, since reading that moves the window
  Status status_;
};

// One for each run, of about `buffer_bytes` together, shared out so that the reads are fewest.
std::vector<Window> windows_for(RunSpan runs, size_t buffer_bytes, size_t least_bytes_each = 64 * kKiB);

// Gives each key's newest record, erasures included.
class MergedCursor {
 public:
  MergedCursor(RunSpan runs, Point from, std::vector<Window> windows);

  void expect_end_near(uint64_t hash);
  RunCursor* next();  // null at the end, or on damage
  Status status() const;
  uint64_t bytes_read() const;

 private:
  bool advance(size_t place);

  std::vector<std::unique_ptr<RunCursor>> cursors_;
  struct Entry {
    __uint128_t point;  // of the cursor's key, as one number: that decides nearly every comparison
    RunCursor* cursor;
    size_t age;

    bool is_at_key_of(const Entry& other) const { return point == other.point && cursor->key() == other.cursor->key(); }
    bool comes_before(const Entry& other) const;
  };
  std::vector<Entry> order_;  // by key, then newest first
  bool started_ = false;
};

}  // namespace lockstep::store
