// Reads and checks a replica's directory, changing nothing.
#pragma once

#include "log/replica/outline.h"

namespace lockstep::log {

struct Contents {
  Root root;
  SavedHardState saved;
  raft::Log log{raft::Base{}};
  Outline outline;
  Position unread_through = 0;  // the saved outline stood in for these entries
  size_t segments_read = 0;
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

enum class Reading : uint8_t { kAll, kAfterOutline };

// A directory that holds no replica gives cluster 0. `visit` sees every record read, also those later replaced.
Result<Contents> scan(io::Disk& disk, View directory, Visitor<void(const raft::LogRecord&)> visit,
                      Reading reading = Reading::kAll);

}  // namespace lockstep::log
