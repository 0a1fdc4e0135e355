// The store is a stack of runs, newest first, and a key's record is the one in the newest run that has it. A run is a
// series of tables in key order. Neither ever changes: a change makes a new one, so readers need no lock.
#pragma once

#include <map>
#include <span>

#include "node/storage/store/table.h"

namespace lockstep::store {

using Tables = std::vector<std::shared_ptr<Table>>;
using OpenTables = std::map<uint64_t, std::shared_ptr<Table>>;  // by number

// Of sorted numbers. Without branches: hashes are random, so half of them would be mispredicted.
inline size_t count_less(std::span<const uint64_t> sorted, uint64_t wanted) {
  size_t first = 0;
  for (size_t count = sorted.size(); count > 0; count /= 2) {
    first = __builtin_unpredictable(sorted[first + (count / 2)] < wanted) ? first + count - (count / 2) : first;
  }
  return first;
}

class Run {
 public:
  struct Contents {
    uint64_t id = 0;  // stays the same as the run grows or shrinks; not kept across restarts
    Tables tables;
    Point floor;                 // a merge has taken over what lies below
    std::vector<Space> dropped;  // void in this run
    Interval interval;
  };
  struct Part {
    const Table* table;
    const Segment* segment;
  };
  // What a lookup needs of a part in order to pass it by, so that it need not touch the segment.
  struct Filter {
    uint64_t first_hash;  // in force
    Bloom::Words bloom;
  };

  explicit Run(Contents contents);  // lets go of tables with nothing left in force

  const Contents& contents() const { return contents_; }
  uint64_t id() const { return contents_.id; }
  Point floor() const { return contents_.floor; }
  Interval interval() const { return contents_.interval; }
  std::span<const Part> parts() const { return parts_; }  // the segments in force
  uint64_t data_bytes() const { return data_bytes_; }     // of its tables, in force or not
  uint64_t index_bytes() const { return index_bytes_; }

  std::span<const Part> parts_from(Point point) const;  // those that end at or past it
  const Part* part_at(Point point) const;               // null if none spans it
  std::span<const Part> parts_of(Space space) const;
  // Of each part, side by side, so that a search touches little memory.
  std::span<const uint64_t> last_hashes() const { return last_hashes_; }
  std::span<const Filter> filters() const { return filters_; }

 private:
  Contents contents_;
  std::vector<Part> parts_;
  std::vector<uint64_t> last_hashes_;
  std::vector<Filter> filters_;
  std::vector<uint64_t> spaces_;         // in order
  std::vector<size_t> space_starts_{0};  // among the parts; one more, for their end
  uint64_t data_bytes_ = 0;
  uint64_t index_bytes_ = 0;
};

using RunSpan = std::span<const std::shared_ptr<const Run>>;

// A thread that serves uses a Locator for these, whose waits for memory overlap.
bool may_hold(RunSpan runs, Point point);

struct Location {
  const Table* table = nullptr;
  Extent blocks;
};
// Where the newest of `runs` that may hold the point does so. `runs` is left with the older ones.
std::optional<Location> locate(RunSpan& runs, Point point);

}  // namespace lockstep::store
