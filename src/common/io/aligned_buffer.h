#pragma once

#include <boost/align/aligned_alloc.hpp>
#include <boost/align/aligned_delete.hpp>
#include <span>

#include "common/base/check.h"
#include "common/io/disk.h"

namespace lockstep::io {

// Uninitialized memory for direct access to a file.
class AlignedBuffer {
 public:
  AlignedBuffer() = default;
  explicit AlignedBuffer(size_t size)
      : bytes_(static_cast<char*>(boost::alignment::aligned_alloc(kBlockBytes, size))), size_(size) {
    CHECK(bytes_ != nullptr);
  }

  char* data() const { return bytes_.get(); }
  size_t size() const { return bytes_ ? size_ : 0; }
  std::span<char> first(size_t size) const { return {data(), size}; }

 private:
  std::unique_ptr<char, boost::alignment::aligned_delete> bytes_;
  size_t size_ = 0;
};

}  // namespace lockstep::io
