// The memory that all clients' buffers share, and the rules for taking more of it. A large request that arrives while
// large replies are leaving can take it a quarter over for that long, and so can the replies to writes.
#pragma once

#include <algorithm>

#include "common/base/bytes.h"
#include "common/base/relaxed.h"

namespace lockstep::server {

class Budget {
 public:
  static constexpr size_t kLeastBytes = kKiB;          // every connection may hold this much, whatever the others do
  static constexpr size_t kSmallBytes = 16 * kKiB;     // a reply that a socket will most likely take at once
  static constexpr size_t kUncountedBytes = 2 * kKiB;  // so little is not worth following

  explicit Budget(size_t bytes) : total_(bytes) {}

  size_t total() const { return total_; }
  size_t used() const { return used_; }
  void change(size_t from_bytes, size_t to_bytes) { used_ += to_bytes - from_bytes; }

  // What one connection may hold before it has to wait: a multiple of what is free, as in a switch's shared packet
  // buffer. One connection alone gets most of the pool, and any number of them leave some for a newcomer. The pool is
  // half of the total, which keeps the other half for one request or reply of the largest size.
  size_t allowance() const { return std::max(kLeastBytes, 4 * (total_ / 2 - std::min(used(), total_ / 2))); }

  // For what can wait: a read's reply. It is no use waiting for the input behind that read to go.
  bool admits(size_t bytes, size_t own_input_bytes = 0) const {
    if (bytes <= kSmallBytes) return bytes <= kLeastBytes || !exhausted();
    return used_ <= total_ / 4 + own_input_bytes || !crowded(bytes);
  }
  // For a reply that will most likely leave at once. Replies to writes keep the buffers crowded for as long as the
  // spool's disk is behind, so it does not wait for those `unwritten_bytes`, but takes of the last quarter.
  bool admits_past_spool(size_t bytes, size_t unwritten_bytes) const {
    return bytes <= total_ / 4 && used_ <= total_ / 8 * 7 && used_ + bytes <= total_ / 4 * 3 + unwritten_bytes;
  }
  // For what cannot wait: a published message.
  bool fits(size_t bytes) const { return bytes <= kLeastBytes || calm() || used_ + bytes <= total_; }
  // What is left before even the quarter over is gone, which only replies from the log may take.
  size_t overdraft() const { return total_ + (total_ / 4) - std::min(used(), total_ + (total_ / 4)); }
  // For a client that frees its replies' memory only once the rest of its pipeline has been taken. It may never read,
  // so those that it has already may take only a small part of what is left.
  bool takes_refusals(size_t held_bytes) const { return used_ + 32 * held_bytes < total_ / 2 * 5; }

  bool idle() const { return used_ <= total_ / 8; }
  bool calm() const { return used_ <= total_ / 4; }
  bool crowded(size_t more_bytes = 0) const { return used_ + more_bytes > total_ / 4 * 3; }
  bool exhausted() const { return used_ >= total_; }

 private:
  size_t total_;
  Relaxed<size_t> used_;
};

}  // namespace lockstep::server
