// What a replica knows of its segments without reading them: where the entries are, and those that consensus needs.
// It is saved now and then, so that a start reads only the newest segments.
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
    FIELDS(first, end, place, bytes)
  };

  void add(const Frame& frame, uint64_t offset);
  const Extent* find(Position position) const;
  const Extent* first_after_segment(uint64_t segment) const;
  void drop_through(Position position);  // which ends an extent

 private:
  friend struct Serial<Extents>;
  FIELDS(extents_)

  std::vector<Extent> extents_;
};

// Taken together, the frames up to some place.
class Outline {
 public:
  // The saved one, as trimmed to `root`. Nothing if there is none, or if it is not of the frames that are there now.
  static std::optional<Outline> load(io::Disk& disk, View directory, const Root& root);
  static Status save(io::Disk& disk, View directory, View serialized);
  static Status discard(io::Disk& disk, View directory);

  void add(const Frame& frame, uint64_t offset);
  void drop_through(Position position);  // which ends an extent
  void clear();

  const Extents& extents() const { return extents_; }
  raft::Log log_after(raft::Base base) const;
  Place end() const { return {last_frame_.segment, last_frame_.offset + last_frame_bytes_}; }
  uint64_t last_checksum() const { return last_checksum_; }

 private:
  // An entry without its body.
  struct Landmark {
    raft::Stamp stamp;
    UnixMs time = 0;
    Bytes control;
    FIELDS(stamp, time, control)
  };
  friend struct Serial<Outline>;
  FIELDS(extents_, landmarks_, last_entry_, last_frame_, last_frame_bytes_, last_checksum_)

  Extents extents_;
  std::vector<Landmark> landmarks_;  // each term's first entry, every control entry, and others at intervals
  Landmark last_entry_;
  Place last_frame_;
  uint64_t last_frame_bytes_ = 0;
  uint64_t last_checksum_ = 0;
};

}  // namespace lockstep::log
