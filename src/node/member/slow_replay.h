// Finds out when a node that is applying a long history had better copy a peer, though the log still has all it needs.
//
// What a replay costs is known only by trying. So the node looks at its pace after one second, and goes on if the rest
// would take no more than twice as long as a copy. What is logged meanwhile does not count, since it has to be applied
// after a copy too. The node looks again after each such time, in case costlier entries have come.
//
// The node's own checkpoint may be one that trimming has counted on, so it is given up only if a majority of the nodes
// serves and has later ones. Otherwise it stays on disk until the copy is whole.
#pragma once

#include <optional>

#include "common/base/bytes.h"

namespace lockstep::node {

class SlowReplay {
 public:
  struct Progress {
    Position applied = 0;
    uint64_t entries_left = 0;
    Duration lag{0};
    uint64_t stored_bytes = 0;
  };

  bool is_slow(Instant now, const Progress& progress);  // call it often, while the node replays
  void end() { began_.reset(); }

 private:
  std::optional<Instant> began_;
  Position applied_ = 0;     // then
  bool has_looked_ = false;  // in this replay
};

}  // namespace lockstep::node
