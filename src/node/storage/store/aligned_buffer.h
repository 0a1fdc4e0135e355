#pragma once

#include <boost/align/aligned_alloc.hpp>
#include <boost/align/aligned_delete.hpp>
#include <span>

#include "common/base/check.h"
#include "common/io/disk.h"

namespace lockstep::store {

// Uninitialized memory for direct access to a file.
class AlignedBuffer {
 public:
  AlignedBuffer() = default;
  explicit AlignedBuffer(size_t size)
      : bytes_(static_cast<char*>(boost::alignment::aligned_alloc(io::kBlockBytes, size))), size_(size) {
    CHECK(bytes_ != nullptr);
  }

  char* data() const { return bytes_.get(); }
  size_t size() const { return bytes_ ? size_ : 0; }
  std::span<char> first(size_t size) const { return {data(), size}; }

 private:
  std::unique_ptr<char, boost::alignment::aligned_delete> bytes_;
  size_t size_ = 0;
};

// `alignment` is a power of two.
inline uint64_t align_down(uint64_t value, uint64_t alignment) { return value & ~(alignment - 1); }
inline uint64_t align_up(uint64_t value, uint64_t alignment) { return align_down(value + alignment - 1, alignment); }

}  // namespace lockstep::store
