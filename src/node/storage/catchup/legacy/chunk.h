// The donor's side of comparing a few thousand consecutive records.
#pragma once

#include "node/storage/catchup/protocol.h"

namespace lockstep::catchup::legacy {

class Chunk {
 public:
  static constexpr size_t kBytesEnough = 256 * kKiB;

  // Where a chunk begins. One cannot hold all the records of a hash if very many names share it, and a range cannot end
  // among them. So the rest go in the next chunks, behind their range: the receiver has erased what it had of them, and
  // takes whatever it is given.
  struct Start {
    Point range;
    Point records;
    std::optional<Bytes> after;  // the last name at `records` that has been read
  };

  void read(const store::Snapshot& snapshot, const Start& start, uint64_t salt);  // blocks
  std::optional<Start> next() const;

  const Status& status() const { return status_; }
  Point last() const { return last_; }
  size_t bytes() const { return records_.size(); }

  Bytes marks() const;
  std::optional<Records> pick(const Want& want);  // once. None if it is not about this chunk

 private:
  struct Item {
    uint32_t start;
    uint32_t size;
    uint64_t hash;
    uint64_t sum;
    bool wanted = false;
  };

  View name_of(const Item& item) const;

  Status status_;
  Point last_ = kLastPoint;
  std::optional<Start> behind_;  // the next chunk's start, if its records are behind its range
  Bytes records_;
  std::vector<Item> items_;
};

}  // namespace lockstep::catchup::legacy
