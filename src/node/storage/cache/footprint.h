// The records that a transaction has met, by name, and the ranges that it has scanned. Records have the same names on
// every node, so another can fetch them side by side (Hold::fetch). docs/formats/operations.md has the bytes.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "node/storage/cache/footprint_limit.h"

namespace lockstep::cache {

class Footprint {
 public:
  static constexpr size_t kBytesMax = 8 * kMiB;  // it leaves out what does not fit

  struct Range {
    Space space = 0;
    uint64_t from = 0;  // a hash
    uint64_t records = 0;

    uint64_t records_to_list() const { return records + records / 8 + 32; }  // the store may have more
  };

  void add(const store::Key& key);
  void add_once(const store::Key& key);         // unless this call has added it before
  void add(const Range& range, uint64_t next);  // `next` is where a scan would go on
  size_t bytes() const { return bytes_.size(); }
  Bytes take();
  void add(Mark mark) { marks_.push_back(mark); }  // of a scan
  std::span<const Mark> marks() const { return marks_; }

  // Visits the first thing in `bytes`, and returns the rest. Safe on any input.
  static View read(View bytes, Visitor<void(const store::Key&)> on_record, Visitor<void(const Range&)> on_range);

 private:
  void end_range();

  Bytes bytes_;
  std::vector<Mark> marks_;
  absl::flat_hash_set<Mark> added_once_;
  std::optional<Range> range_;
  uint64_t next_ = 0;
};

}  // namespace lockstep::cache
