// Reads and checks a whole replica directory, changing nothing.
#pragma once

#include <deque>

#include "log/raft/log.h"
#include "log/replica/layout.h"

namespace lockstep::log {

// Where to find entries: a sparse index, of one item for each run of frames.
class Extents {
 public:
  struct Extent {
    Position first = 0;
    Position end = 0;  // its frames may hold more, which were replaced
    Place place;
    size_t bytes = 0;
  };

  void add(const Frame& frame, uint64_t offset);
  const Extent* find(Position position) const;
  const Extent* first_after_segment(uint64_t segment) const;
  void drop_through(Position position);  // which ends an extent
  void clear() { extents_.clear(); }

 private:
  std::deque<Extent> extents_;
};

struct Contents {
  Root root;
  SavedHardState saved;
  raft::Log log{raft::Base{}};
  Extents extents;
  std::vector<uint64_t> segments;  // those that hold the log, oldest first
  std::vector<uint64_t> unused;    // trimmed, prepared ahead, or beyond damage
  Place end;                       // of the last good frame
  uint64_t last_checksum = 0;
  bool stragglers = false;  // whole frames lie beyond a torn one, with which they were in flight
  // What was found besides torn last writes, which are expected after a crash. The log ends before it.
  Bytes damage;
  raft::Stamp reached =
      raft::kAnyStamp;  // with damage: the log reached no further, as what is readable beyond it shows
};

// A directory that holds no replica gives cluster 0. `visit` sees every record read, also those later replaced.
Result<Contents> scan(io::Disk& disk, View directory, Visitor<void(const raft::LogRecord&)> visit);

}  // namespace lockstep::log
