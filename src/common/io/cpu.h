#pragma once

#include "common/base/bytes.h"

namespace lockstep::io {

struct CpuTime {
  Duration user{};
  Duration system{};
};

CpuTime cpu_time();     // of all of this process's threads
size_t usable_cores();  // by this process's affinity, and the CPU quotas of its cgroups

}  // namespace lockstep::io
