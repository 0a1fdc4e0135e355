#pragma once

#include <functional>

#include "common/io/cpu.h"
#include "node/server/limits.h"
#include "node/server/port.h"

namespace lockstep::server {

struct Options {
  PortAddresses listen;
  PortAddresses advertised;  // by which clients reach those ports
  // One user a line (see users.h), read again while the node runs. If empty, everyone is an administrator.
  Bytes password_file;
  size_t memory_bytes = 256 * kMiB;  // the whole process's, as INFO and CONFIG GET report it
  resp::RequestLimits request_limits = kRequestLimits;
  resp::RequestLimits transaction_limits = kRequestLimits;
  size_t buffer_bytes = 24 * kMiB;  // for all clients' requests and replies together
  Bytes spool_path;                 // see Spool
  uint64_t spool_bytes = 0;
  size_t log_replicas = 3;  // how many there are, for WAITAOF
  size_t connections_max = 16384;
  // Called, between operations, when clients have taken notably more memory or connections have gone. It is told what
  // they cost beyond the process's resident memory: their sockets in the kernel, and room for large values to pass.
  std::function<void(size_t unseen_bytes)> on_memory;
  std::function<io::CpuTime()> cpu_time = [] { return io::CpuTime{}; };  // for INFO
};

}  // namespace lockstep::server
