// The keys that may be wrong in a target. It expires keys by its own clock, so a command that comes late can build on a
// key that is gone there, such as one whose deadline the command was to extend.
#pragma once

#include <set>

#include "node/data/keyspace/effects.h"

namespace lockstep::follow {

class StaleKeys {
 public:
  using Keys = std::set<std::pair<int, Bytes>>;  // with their databases

  // For each command in order, with the target's time after it. Returns whether it may have gone wrong.
  bool note(const keyspace::Effects::Command& command, UnixMs ran_by);
  bool empty() const { return keys_.empty(); }
  Keys take() { return std::exchange(keys_, {}); }

 private:
  void swap_databases(int first, int second);

  Keys keys_;
};

}  // namespace lockstep::follow
