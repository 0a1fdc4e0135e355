// One log replica, from an empty directory or a used one until it stops.
#pragma once

#include "common/base/histogram.h"
#include "common/io/env.h"
#include "common/wire/link.h"
#include "log/raft/core.h"
#include "log/replica/admin_protocol.h"
#include "log/replica/options.h"

namespace lockstep::log {

class Replica {
 public:
  virtual ~Replica() = default;

  // Hands over if it leads, and then stops the loop with status 0.
  virtual void stop() = 0;
  virtual Standing standing(bool with_nodes) = 0;
  virtual const raft::Core* consensus() const = 0;  // null while it is empty
  virtual Histogram sync_times() const = 0;
};

// Reads the whole directory before it returns. The caller makes `endpoint` listen.
Result<std::unique_ptr<Replica>> open_replica(io::Env& env, wire::Endpoint& endpoint, Options options);

}  // namespace lockstep::log
