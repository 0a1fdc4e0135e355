// The donor's side of comparing a few thousand consecutive records.
#pragma once

#include "node/storage/catchup/protocol.h"

namespace lockstep::catchup {

class Chunk {
 public:
  static constexpr size_t kBytesEnough = 256 * kKiB;

  void read(const store::Snapshot& snapshot, Slice slice, Point from, uint64_t salt);  // blocks

  const Status& status() const { return status_; }
  Point last() const { return last_; }
  size_t bytes() const { return records_.size(); }

  bool worth_grouping() const;  // its records are so small that their marks would be a large part of them
  Sums sums() const;
  bool narrow(const Groups& differing);  // to their records. False if those are not this chunk's groups
  Bytes marks() const;
  std::optional<Records> pick(const Want& want);  // once. None if it is not about this chunk

 private:
  struct Item {
    uint32_t start;
    uint32_t size;
    uint64_t hash;
    uint64_t sum;
    bool marked = true;  // false: its whole group is the same on both sides
  };

  size_t group_count() const;

  Status status_;
  Point last_ = kLastPoint;
  Bytes records_;
  std::vector<Item> items_;
};

}  // namespace lockstep::catchup
