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

// The most that the thread has allocated at once while `body` runs, beyond what it had. 0 unless costs are real.
inline size_t peak_bytes(Visitor<void()> body) {
#if COSTS_ARE_REAL
  mallctl("thread.peak.reset", nullptr, nullptr, nullptr, 0);
  body();
  size_t bytes = 0;
  size_t size = sizeof bytes;
  mallctl("thread.peak.read", &bytes, &size, nullptr, 0);
  return bytes;
#else
  body();
  return 0;
#endif
}

}  // namespace lockstep::testing
