// What a socket has yet to send. An idle one holds no memory: it borrows from a pool that its thread shares.
#pragma once

#include <utility>
#include <vector>

#include "common/base/bytes.h"

namespace lockstep::io {

class BufferPool {
 public:
  static BufferPool& of_this_thread() {
    thread_local BufferPool pool;
    return pool;
  }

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
  static constexpr size_t kSpareBytesMax = kMiB;

  std::vector<Bytes> spare_;
  size_t spare_bytes_ = 0;
};

class OutputBuffer {
 public:
  Bytes& tail() {
    if (!borrowed_ && bytes_.empty()) bytes_ = BufferPool::of_this_thread().take();
    borrowed_ = true;
    return bytes_;
  }
  View unsent() const { return View(bytes_).substr(sent_); }

  void consume(size_t length) {
    sent_ += length;
    if (sent_ == bytes_.size()) {
      if (std::exchange(borrowed_, false)) BufferPool::of_this_thread().give(std::exchange(bytes_, {}));
      bytes_.clear();
      sent_ = 0;
    } else if (sent_ > bytes_.size() / 2) {
      bytes_ = bytes_.substr(std::exchange(sent_, 0));
    }
  }

  // Removes what is unsent past `kept` bytes, which it must have, and frees its memory.
  Bytes take_back(size_t kept) {
    Bytes all = std::exchange(bytes_, {});
    Bytes(all, sent_, kept).swap(bytes_);
    all.erase(0, std::exchange(sent_, 0) + kept);
    all.shrink_to_fit();
    return all;
  }

  // Gives up all that is unsent.
  void drop() {
    dropped_ += unsent().size();
    consume(unsent().size());
  }
  uint64_t dropped() const { return dropped_; }  // in all

 private:
  Bytes bytes_;
  size_t sent_ = 0;
  uint64_t dropped_ = 0;
  bool borrowed_ = false;
};

}  // namespace lockstep::io
