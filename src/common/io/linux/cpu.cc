#include "common/io/cpu.h"

#include <sched.h>
#include <sys/resource.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "common/io/linux/cgroups.h"

namespace lockstep::io {
namespace {

namespace fs = std::filesystem;

// Rounded up. Where there is no quota, version 2 says "max" and version 1 says -1.
size_t quota_in_cores(const fs::path& group) {
  int64_t quota = 0;
  int64_t period = 0;
  std::ifstream(group / "cpu.max") >> quota >> period;  // a group has only the files of its version
  std::ifstream(group / "cpu.cfs_quota_us") >> quota;
  std::ifstream(group / "cpu.cfs_period_us") >> period;
  return quota > 0 && period > 0 ? (quota + period - 1) / period : SIZE_MAX;
}

}  // namespace

size_t quota_cores() {
  size_t cores = SIZE_MAX;
  for (const fs::path& group : cgroups_for("cpu")) cores = std::min(cores, quota_in_cores(group));
  return cores;
}

size_t usable_cores() {
  cpu_set_t set;
  const size_t cores =
      sched_getaffinity(0, sizeof set, &set) == 0 ? CPU_COUNT(&set) : std::thread::hardware_concurrency();
  return std::min(cores, quota_cores());
}

CpuTime cpu_time() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  const auto duration_of = [](timeval time) { return time.tv_sec * 1s + time.tv_usec * 1us; };
  return {duration_of(usage.ru_utime), duration_of(usage.ru_stime)};
}

}  // namespace lockstep::io
