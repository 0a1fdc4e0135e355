// What a piece of code really takes.
#pragma once

#include <cstdlib>
#include <ctime>

#include "common/base/bytes.h"

#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
#define COSTS_ARE_REAL 0  // the sanitizers have their own allocators, and slow some code far more than other
#else
#define COSTS_ARE_REAL 1
#include <jemalloc/jemalloc.h>
#endif

namespace lockstep::testing {

// For making a search longer or stricter.
inline int from_environment(const char* name, int otherwise) {
  const char* wanted = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return wanted != nullptr ? std::stoi(wanted) : otherwise;
}

// Of this thread, so other processes hardly count.
inline double processor_microseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

// Follows what this thread has allocated beyond what it had at first. It gives 0 unless costs are real.
class AllocationGauge {
 public:
  AllocationGauge() { take_peak(); }

  int64_t take_peak() {  // the most since the last call
    const int64_t peak = last_ - first_ + figure("thread.peak.read");
#if COSTS_ARE_REAL
    mallctl("thread.peak.reset", nullptr, nullptr, nullptr, 0);
#endif
    last_ = allocated();
    return peak;
  }

 private:
  static int64_t figure([[maybe_unused]] const char* name) {
    int64_t bytes = 0;
#if COSTS_ARE_REAL
    size_t size = sizeof bytes;
    mallctl(name, &bytes, &size, nullptr, 0);
#endif
    return bytes;
  }
  static int64_t allocated() { return figure("thread.allocated") - figure("thread.deallocated"); }

  int64_t first_ = allocated();
  int64_t last_ = first_;
};

// The most that the thread has allocated at once while `body` runs, beyond what it had.
inline size_t peak_bytes(Visitor<void()> body) {
  AllocationGauge gauge;
  body();
  return gauge.take_peak();
}

}  // namespace lockstep::testing
