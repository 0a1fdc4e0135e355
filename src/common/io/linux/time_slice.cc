#include "common/io/linux/time_slice.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace lockstep::io {
namespace {

// See sched_setattr(2). The C library declares neither it nor its calls.
struct SchedulingAttributes {
  uint32_t size = 0;
  uint32_t policy = 0;
  uint64_t flags = 0;
  int32_t niceness = 0;
  uint32_t priority = 0;
  uint64_t runtime_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

}  // namespace

void ask_for_time_slice(Duration length) {
  SchedulingAttributes attributes;
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0 || attributes.policy != SCHED_OTHER) return;
  attributes.runtime_ns = length / 1ns;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace lockstep::io
