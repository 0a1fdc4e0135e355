// The store is a stack of runs, newest first, and a key's record is the one in the newest run that has it. A run is a
// series of tables in key order. Neither ever changes: a change makes a new one, so readers need no lock.
#pragma once

#include <map>
#include <span>

#include "node/storage/store/table.h"

namespace lockstep::store {

using Tables = std::vector<std::shared_ptr<Table>>;
using OpenTables = std::map<uint64_t, std::shared_ptr<Table>>;  // by number

class Run {
 public:
  struct Contents {
    uint64_t id = 0;  // stays the same as the run grows or shrinks; not kept across restarts
    Tables tables;
    Point floor;                 // a merge has taken over what lies below
    std::vector<Space> dropped;  // void in this run
    Interval interval;
    uint64_t written_bytes = 0;  // by the store since it was opened, up to this run's newest batch
  };
  struct Part {
    const Table* table;
    const Segment* segment;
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
  // Start loading what those two need first, and then next.
  void prefetch() const { prefetch_bytes(this, sizeof *this); }
  void prefetch_parts() const {
    __builtin_prefetch(parts_.data() + (parts_.size() / 2));
    __builtin_prefetch(last_points_.data() + (last_points_.size() / 2));
  }

 private:
  Contents contents_;
  std::vector<Part> parts_;
  std::vector<__uint128_t> last_points_;  // of each part, side by side for a search that touches little memory
  uint64_t data_bytes_ = 0;
  uint64_t index_bytes_ = 0;
};

using RunSpan = std::span<const std::shared_ptr<const Run>>;

// Has the loads of the lookups below overlap. Waiting for memory is most of their cost.
void prefetch(RunSpan runs, Point point);
bool may_hold(RunSpan runs, Point point);

// Many lookups taken through their first steps together, so that their loads from memory overlap. Each is left with
// the runs from the first whose filter it passes, and with what `locate` needs of that one on its way.
struct Lookup {
  static constexpr size_t kTogetherMax = 16;

  Point point;
  RunSpan runs;
};
void pass_filters(RunSpan runs, std::span<Lookup> lookups);

struct Location {
  const Table* table = nullptr;
  Extent blocks;
};
// Where the newest of `runs` that may hold the point does so. `runs` is left with the older ones.
std::optional<Location> locate(RunSpan& runs, Point point);

}  // namespace lockstep::store
