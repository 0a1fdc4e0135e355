// Starts loading memory into the processor's cache, so that several waits for it overlap.
#pragma once

#include <cstddef>

namespace lockstep {

constexpr size_t kCacheLineBytes = 64;

inline void prefetch_bytes(const void* start, size_t bytes) {
  const char* first = static_cast<const char*>(start);
  for (size_t at = 0; at < bytes; at += kCacheLineBytes) __builtin_prefetch(first + at);
  if (bytes > 0) __builtin_prefetch(first + bytes - 1);
}

}  // namespace lockstep
