// How the process's descriptors are shared between files and connections.
#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <atomic>

#include "common/base/check.h"

namespace lockstep::io {

// Raises the process's limit as far as it goes, and returns it.
inline int claim_descriptors() {
  rlimit limit{};
  CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return getdtablesize();
}

inline std::atomic<int> descriptors_kept_for_files = 0;  // see Disk::reserve_files

}  // namespace lockstep::io
