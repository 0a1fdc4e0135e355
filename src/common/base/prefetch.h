// Starts loading memory into the processor's cache, so that several waits for it overlap.
#pragma once

#include <cstddef>
#include <cstdint>

namespace lockstep {

constexpr size_t kCacheLineBytes = 64;

inline void prefetch_bytes(const void* start, size_t bytes) {
  const char* first = static_cast<const char*>(start);
  for (size_t at = 0; at < bytes; at += kCacheLineBytes) __builtin_prefetch(first + at);
  if (bytes > 0) __builtin_prefetch(first + bytes - 1);
}

// The same for memory that is about to be written. If other cores have read it, a plain prefetch only gets a shared
// copy, and the write then waits as long again to take the line from them.
inline void prefetch_to_write(const void* start, size_t bytes = 1) {
  const auto first = reinterpret_cast<uintptr_t>(start);
  for (uintptr_t line = first & ~(kCacheLineBytes - 1); line < first + bytes; line += kCacheLineBytes) {
#ifdef __x86_64__
    asm volatile("prefetchw (%0)" : : "r"(line));  // the compiler emits it only for newer targets than ours
#else
    __builtin_prefetch(reinterpret_cast<const void*>(line), 1);  // NOLINT(performance-no-int-to-ptr)
#endif
  }
}

}  // namespace lockstep
