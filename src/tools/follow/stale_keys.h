// The keys and libraries that may be wrong in a target. A command may have failed there while its reply was lost. And
// outside import mode the target expires keys by its own clock, so a command that comes late can build on a key that is
// gone there, such as one whose deadline the command was to extend.
#pragma once

#include <set>

#include "node/data/keyspace/effects.h"
#include "tools/follow/vitals.h"

namespace lockstep::follow {

// Whether it can fail in a transaction that runs, on data that is the cluster's.
bool may_fail_alone(const keyspace::Effects::Command& command);
bool may_have_failed(const keyspace::Effects::Command& command, Failures failures);

class StaleKeys {
 public:
  using Keys = std::set<std::pair<int, Bytes>>;  // with their databases

  // For each command in order, with the time up to which the target may have expired keys after it. Returns whether it
  // may have gone wrong.
  bool note(const keyspace::Effects::Command& command, UnixMs ran_by);
  void add(const keyspace::Effects::Command& command);  // instead, if all that it writes is in doubt

  bool empty() const { return keys_.empty() && !libraries_; }
  Keys take() { return std::exchange(keys_, {}); }
  bool take_libraries() { return std::exchange(libraries_, false); }

 private:
  void swap_databases(int first, int second);

  Keys keys_;
  bool libraries_ = false;
};

}  // namespace lockstep::follow
