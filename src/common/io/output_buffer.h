// What a socket has yet to send. An idle one holds no memory: it borrows from a pool that its thread shares.
#pragma once

#include <utility>
#include <vector>

#include "common/base/bytes.h"

namespace lockstep::io {

class BufferPool {
 public:
  Bytes take() {
    if (spare_.empty()) return {};
    Bytes buffer = std::move(spare_.back());
    spare_.pop_back();
    spare_bytes_ -= buffer.capacity();
    return buffer;
  }

  void give(Bytes buffer) {
    if (buffer.capacity() > kBufferBytesMax || spare_bytes_ + buffer.capacity() > kSpareBytesMax) return;
    buffer.clear();
    spare_bytes_ += buffer.capacity();
    spare_.push_back(std::move(buffer));
  }

 private:
  static constexpr size_t kBufferBytesMax = 256 * kKiB;
  static constexpr size_t kSpareBytesMax = 2 * kMiB;

  std::vector<Bytes> spare_;
  size_t spare_bytes_ = 0;
};

class OutputBuffer {
 public:
  explicit OutputBuffer(BufferPool& pool) : pool_(pool) {}

  Bytes& tail() {
    if (!borrowed_ && bytes_.empty()) bytes_ = pool_.take();
    borrowed_ = true;
    return bytes_;
  }
  View unsent() const { return View(bytes_).substr(sent_); }

  // Takes all that is unsent, and puts it in front again.
  Bytes release() {
    borrowed_ = false;
    return std::exchange(bytes_.erase(0, std::exchange(sent_, 0)), {});
  }
  void put_back(Bytes earlier) {
    bytes_ = std::move(earlier.append(unsent()));
    sent_ = 0;
    borrowed_ = true;
  }

  void consume(size_t length) {
    sent_ += length;
    if (sent_ == bytes_.size()) {
      if (std::exchange(borrowed_, false)) pool_.give(std::exchange(bytes_, {}));
      bytes_.clear();
      sent_ = 0;
    } else if (sent_ > bytes_.size() / 2) {
      bytes_ = bytes_.substr(std::exchange(sent_, 0));
    }
  }

  // Gives up all that is unsent.
  void drop() {
    dropped_ += unsent().size();
    consume(unsent().size());
  }
  uint64_t dropped() const { return dropped_; }  // in all

 private:
  BufferPool& pool_;
  Bytes bytes_;
  size_t sent_ = 0;
  uint64_t dropped_ = 0;
  bool borrowed_ = false;
};

}  // namespace lockstep::io
