#pragma once

#include "common/base/bytes.h"

#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)
#include <jemalloc/jemalloc.h>
#endif

namespace lockstep::testing {

// The most that the thread has allocated at once while `body` runs, beyond what it had. The sanitizers' allocators do
// not tell, and give 0.
inline size_t peak_bytes(Visitor<void()> body) {
  size_t bytes = 0;  // NOLINT(misc-const-correctness)
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  body();
#else
  mallctl("thread.peak.reset", nullptr, nullptr, nullptr, 0);
  body();
  size_t size = sizeof bytes;
  mallctl("thread.peak.read", &bytes, &size, nullptr, 0);
#endif
  return bytes;
}

}  // namespace lockstep::testing
