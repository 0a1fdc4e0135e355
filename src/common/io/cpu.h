#pragma once

#include "common/base/bytes.h"

namespace lockstep::io {

struct CpuTime {
  Duration user{};
  Duration system{};
};

CpuTime cpu_time();     // of all of this process's threads
size_t quota_cores();   // by the CPU quotas of this process's cgroups, or SIZE_MAX
size_t usable_cores();  // by those and its affinity

}  // namespace lockstep::io
