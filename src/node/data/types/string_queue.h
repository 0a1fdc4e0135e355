// Many strings, packed into small blocks. Unlike one buffer, it never holds them twice: neither when it grows, nor
// while they are passed on from its front.
#pragma once

#include <deque>
#include <vector>

#include "common/base/bytes.h"

namespace lockstep::types {

class StringQueue {
 public:
  size_t size() const { return bounds_.size() - 1; }
  // Views end with the next change.
  View operator[](size_t index) const {
    auto bound = bounds_.begin() + static_cast<ptrdiff_t>(index);
    const Bound before = *bound;
    const Bound end = *++bound;
    const uint32_t start = before.block == end.block ? before.offset : 0;
    return {blocks_[end.block].data() + start, end.offset - start};
  }

  void push_back(View head, View tail = {}) {
    if (blocks_.empty() || blocks_.back().size() + head.size() + tail.size() > kBlockBytes) {
      if (!blocks_.empty()) blocks_.back().shrink_to_fit();
      blocks_.emplace_back();
    }
    const size_t offset = blocks_.back().append(head).append(tail).size();
    bounds_.push_back({static_cast<uint32_t>(blocks_.size() - 1), static_cast<uint32_t>(offset)});
  }
  void pop_front() {
    if (bounds_[0].block != bounds_[1].block) Bytes().swap(blocks_[bounds_[0].block]);
    bounds_.pop_front();
  }

 private:
  static constexpr size_t kBlockBytes = (64 * kKiB) - 1;  // but for one that holds a single longer string

  struct Bound {
    uint32_t block = 0;
    uint32_t offset = 0;
  };

  std::vector<Bytes> blocks_;
  std::deque<Bound> bounds_{Bound()};  // where each string ends, after where the last one to be removed did
};

}  // namespace lockstep::types
