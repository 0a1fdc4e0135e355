// Holds a node back from serving until the log's trimming takes its copy into account.
//
// The log may be about to trim on checkpoints that were made without this node, or on one of its own that it has since
// lost. So the node first reports some checkpoint, which makes the leader count it from then on. The barrier that
// carried the report is past all that could be trimmed before, and the node must checkpoint that too.
#pragma once

#include <algorithm>
#include <optional>

#include "log/raft/types.h"

namespace lockstep::feed {

class TrimGate {
 public:
  void on_checkpoint(Position position) {
    checkpoint_ = position;
    highest_ = std::max(highest_, position);
    if (position == 0) ask_.reset();
  }
  // A recovery may drop entries that no node has seen, the barrier's among them. Returns whether it starts over.
  bool on_epoch(uint32_t epoch) {
    if (std::exchange(epoch_, epoch) == epoch || !barrier_ || highest_ >= *barrier_) return false;
    barrier_.reset();
    return true;
  }

  bool has_news() const { return !barrier_ && !ask_ && checkpoint_ > 0; }
  void on_reported(uint64_t ask) { ask_ = ask; }
  void on_asks_lost() { ask_.reset(); }
  void on_answer(uint64_t ask, Position commit) {
    if (!ask_ || ask < *ask_) return;
    ask_.reset();
    barrier_ = commit;
  }

  // The position to checkpoint next, for a node that joined at `joined`.
  Position checkpoint_wanted(Position joined) const {
    if (barrier_) return std::max(*barrier_, highest_);
    return checkpoint_ == 0 ? joined : 0;
  }
  bool admits(Position checkpoint) const { return barrier_ && checkpoint >= std::max(*barrier_, highest_); }

 private:
  Position checkpoint_ = 0;
  Position highest_ = 0;         // the log may count on it even after that copy is discarded
  std::optional<uint64_t> ask_;  // that carries the report
  std::optional<Position> barrier_;
  uint32_t epoch_ = 0;
};

}  // namespace lockstep::feed
