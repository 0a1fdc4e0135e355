// What it costs to reach a place in a large heap. One miss of the processor's cache takes as long as dozens of
// instructions, but real misses differ from node to node. This model of a cache goes by offsets in the heap, which do
// not.
#pragma once

#include <algorithm>
#include <array>

#include "common/base/bytes.h"

namespace lockstep::script {

class CacheModel {
 public:
  static constexpr size_t kBytes = kMiB;
  static constexpr uint32_t kMissTicks = 20;

  uint64_t ticks_to_reach(uint32_t offset) {
    const uint32_t line = offset / kLineBytes;
    const auto tag = static_cast<uint16_t>(line / kLines + 1);
    return std::exchange(tags_[line % kLines], tag) == tag ? 0 : ticks_to_fetch(line);
  }

 private:
  static constexpr uint32_t kLineBytes = 64;
  static constexpr uint32_t kLines = kBytes / kLineBytes;
  static constexpr uint32_t kStreamedLineTicks = 4;

  // A processor reads ahead for a few walks that each go from line to line.
  uint64_t ticks_to_fetch(uint32_t line) {
    for (uint32_t& last : streams_) {
      const uint32_t ticks = kStreamedLineTicks * (std::max(last, line) - std::min(last, line));
      if (ticks >= kMissTicks) continue;
      last = line;
      return 1 + ticks;
    }
    streams_[misses_++ % streams_.size()] = line;
    return kMissTicks;
  }

  std::array<uint16_t, kLines> tags_{};
  std::array<uint32_t, 8> streams_{};
  uint32_t misses_ = 0;
};

}  // namespace lockstep::script
