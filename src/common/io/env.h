// The one seam to the outside world. Shipped code runs unchanged on the real thing (src/common/io) and on the
// simulator's fakes (dev/sim), so nothing above this layer reads a clock, starts a thread or makes a system call.
#pragma once

#include "common/io/disk.h"
#include "common/io/loop.h"
#include "common/io/network.h"

namespace lockstep::io {

// Forces rare but legal paths, and plants bugs, in tests. In production every answer is no: see base/planted.h.
class Chaos {
 public:
  virtual ~Chaos() = default;
  virtual bool sometimes(View /*path*/) { return false; }
  virtual bool planted(View /*bug*/) { return false; }  // fixed for a process's life: ask once, at construction
};

struct Env {
  Loop& loop;
  Network& network;
  Disk& disk;
  Chaos& chaos;
};

}  // namespace lockstep::io
