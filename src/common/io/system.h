// The real Env: Linux's clocks, threads, sockets and files. Whatever was made from it must be destroyed before it.
#pragma once

#include "common/io/cpu.h"
#include "common/io/env.h"

namespace lockstep::io {

class System {
 public:
  virtual ~System() = default;

  virtual Env& env() = 0;
  // Runs the loop on this thread, which made the system, until `Loop::stop`. It may be run again afterwards.
  virtual int run() = 0;
  // From now on the signal runs `task` on the loop. Signals belong to the process, so only one system may take them.
  virtual void on_signal(int signal, Task task) = 0;
};

struct SystemOptions {
  bool io_uring = true;           // where the kernel allows it
  size_t cores = usable_cores();  // see Loop::cores
};

std::unique_ptr<System> make_system(const SystemOptions& options = {});

}  // namespace lockstep::io
