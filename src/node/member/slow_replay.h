// Finds out when a node that is applying a long history had better copy a peer, though the log still has all it needs.
//
// What a replay costs is known only by trying. So the node looks at its pace after one second, and goes on if the rest
// would take no more than twice as long as a copy. It looks again after each such time, in case costlier entries have
// come. The node's own checkpoint may be one that trimming has counted on, so it is given up only if
// a majority of the nodes serves and has later ones. Otherwise it stays on disk until the copy is whole.
#pragma once

#include "node/member/other_copies.h"

namespace lockstep::node {

class SlowReplay {
 public:
  struct Progress {
    uint64_t entries_left = 0;
    Duration lag{0};
    uint64_t stored_bytes = 0;
  };

  SlowReplay(io::Loop& loop, OtherCopies& other_copies, Callback<void(OtherCopies::Count)> on_slow)
      : loop_(loop), other_copies_(other_copies), on_slow_(std::move(on_slow)) {}

  void watch(const Progress& progress, const std::vector<Bytes>& replicas);  // often, while it replays
  void end() { began_.reset(); }

 private:
  io::Loop& loop_;
  OtherCopies& other_copies_;
  Callback<void(OtherCopies::Count)> on_slow_;
  std::optional<Instant> began_;
  uint64_t entries_left_ = 0;  // then
  bool has_looked_ = false;    // in this replay
};

}  // namespace lockstep::node
