// Whether a replica's directory is where it was last used. If it is not, the machine that it came from may still hold a
// memento, which must expire before this replica begins a history that the other knows nothing of.
#pragma once

#include "common/io/env.h"
#include "log/replica/options.h"

namespace lockstep::log {

class MoveCheck {
 public:
  MoveCheck(io::Env& env, const Options& options, ClusterId cluster, Instant started);  // blocks

  Instant settled_at() const { return settled_at_; }

 private:
  Instant settled_at_;
  std::unique_ptr<io::Alarm> settle_;
  std::unique_ptr<io::Worker> writer_;
};

}  // namespace lockstep::log
