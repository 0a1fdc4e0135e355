// The kernel's buffers for this process's client sockets. A cgroup is charged for them, but they are no part of the
// resident memory. All calls are for any thread.
#pragma once

#include <cstddef>

namespace lockstep::io {

size_t socket_memory_bytes();  // as lately measured

// While the sockets hold more than this that their peers have no room for, each takes only a few kilobytes more than
// its peer has. The rest stays in its output, where its owner bounds it. One turn's sends can pass the limit,
// since they may be made together. There is none at first.
void limit_unsent_bytes(size_t bytes);

}  // namespace lockstep::io
