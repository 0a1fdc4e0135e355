// Preloaded into a member, it sets the wall and boot clocks wrong by as many seconds as the link CLOCK_ERROR_LINK
// names. libfaketime would do the same, but hangs beside jemalloc.
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

static long error_s() {
  std::array<char, 32> target{};
  const char* link = getenv("CLOCK_ERROR_LINK");
  return link != nullptr && readlink(link, target.data(), target.size() - 1) > 0 ? atol(target.data()) : 0;
}

extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  const long result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME) time->tv_sec += error_s();
  return static_cast<int>(result);
}

// The loop sets its timer only to absolute times.
extern "C" int timerfd_settime(int timer, int flags, const itimerspec* wanted, itimerspec* before) {
  itimerspec on_true_clock = *wanted;
  on_true_clock.it_value.tv_sec -= error_s();
  if (on_true_clock.it_value.tv_sec < 1) on_true_clock.it_value.tv_sec = 1;
  return static_cast<int>(syscall(SYS_timerfd_settime, timer, flags, &on_true_clock, before));
}
