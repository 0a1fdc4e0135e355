// Preloaded into a member, it sets the wall and boot clocks wrong by as many seconds as the link CLOCK_ERROR_LINK
// names. libfaketime would do the same, but hangs beside jemalloc.
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <map>
#include <mutex>
#include <thread>
#include <utility>

static long error_s() {
  std::array<char, 32> target{};
  const char* link = getenv("CLOCK_ERROR_LINK");
  return link != nullptr && readlink(link, target.data(), target.size() - 1) > 0 ? atol(target.data()) : 0;
}

// A step back from before the process began spares the boot clock, which could otherwise be negative.
static long boot_error_s() {
  static const long spared = std::min(error_s(), 0L);
  return error_s() - spared;
}

extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  const long result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += error_s();
  if (clock == CLOCK_BOOTTIME) time->tv_sec += boot_error_s();
  return static_cast<int>(result);
}

// The loop sets its timer only to absolute times.
static int set_timer(int timer, itimerspec wanted, itimerspec* before) {
  wanted.it_value.tv_sec -= boot_error_s();
  if (wanted.it_value.tv_sec < 1) wanted.it_value.tv_sec = 1;
  return static_cast<int>(syscall(SYS_timerfd_settime, timer, TFD_TIMER_ABSTIME, &wanted, before));
}

// As on a real clock, a timer that is set rings later after a step back.
class Timers {
 public:
  Timers() {
    std::thread([this] {
      for (long error = error_s();; usleep(1000)) {
        if (const long now = error_s(); std::exchange(error, now) > now) postpone();
      }
    }).detach();
  }
  int set(int timer, const itimerspec& wanted, itimerspec* before) {
    const std::lock_guard lock(mutex_);
    wanted_[timer] = wanted;
    return set_timer(timer, wanted, before);
  }

 private:
  void postpone() {
    const std::lock_guard lock(mutex_);
    for (const auto& [timer, wanted] : wanted_) set_timer(timer, wanted, nullptr);
  }

  std::mutex mutex_;
  std::map<int, itimerspec> wanted_;
};

static Timers& timers() {
  static auto* all = new Timers;  // its thread outlives static objects
  return *all;
}

extern "C" int timerfd_settime(int timer, int /*flags*/, const itimerspec* wanted, itimerspec* before) {
  return timers().set(timer, *wanted, before);
}
