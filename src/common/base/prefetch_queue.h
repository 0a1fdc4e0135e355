// Memory that will be needed soon, and is brought into the processor's cache a few lines at a time.
//
// A core can wait for only about a dozen lines at once. Each further prefetch stalls it until one has come, so a burst
// of them costs a tenth as much as the misses that it avoids. Spread between pieces of other work, they cost nothing.
#pragma once

#include <algorithm>
#include <array>

#include "common/base/prefetch.h"

namespace lockstep {

class PrefetchQueue {
 public:
  // The memory is never read, so it may be freed meanwhile.
  void add(const void* start, size_t bytes) {
    const auto first = reinterpret_cast<uintptr_t>(start);
    const size_t lines = std::min(((first % kCacheLineBytes) + bytes + kCacheLineBytes - 1) / kCacheLineBytes, kLinesMax);
    if (size() + lines > kLinesMax) fetch(size() + lines - kLinesMax);
    for (size_t line = 0; line < lines; ++line) lines_[(end_ + line) % kLinesMax] = first + (line * kCacheLineBytes);
    end_ += lines;
  }
  // Call this every few hundred instructions.
  void fetch_some() {
    if (size() > 0) fetch(std::min(size(), kLinesAtOnce + (size() / kLinesPerExtraLine)));
  }
  size_t size() const { return end_ - front_; }  // in lines

 private:
  static constexpr size_t kLinesMax = 256;
  static constexpr size_t kLinesAtOnce = 8;
  static constexpr size_t kLinesPerExtraLine = 16;  // or a long queue would bring them too late

  void fetch(size_t lines) {
    for (size_t line = 0; line < lines; ++line)
      __builtin_prefetch(reinterpret_cast<const void*>(lines_[(front_ + line) % kLinesMax]));  // NOLINT(*-no-int-to-ptr)
    front_ += lines;
  }

  size_t front_ = 0;
  size_t end_ = 0;
  std::array<uintptr_t, kLinesMax> lines_{};
};

}  // namespace lockstep
