// The bytes that a client has sent and that have not been dealt with. A request that must wait simply stays here and
// is parsed again, so waiting needs no queue of parsed requests. Offsets count from the start of the connection.
#pragma once

#include "common/base/bytes.h"

namespace lockstep::server {

class Inbox {
 public:
  static constexpr size_t kChunkBytes = 64 * kKiB;

  // `chunk` is only borrowed, if nothing is waiting, until `keep`. The first request will be `awaited_bytes` long.
  void add(View chunk, size_t awaited_bytes) {
    received_ += chunk.size();
    if (rest_.empty()) {
      rest_ = chunk;
    } else {
      append(chunk, awaited_bytes);
    }
  }
  void pass(size_t bytes) { received_ += bytes; }  // that were dealt with elsewhere, while it was empty
  void keep(size_t awaited_bytes) {
    if (!rest_.empty() || !buffer_.empty()) store(awaited_bytes);
  }

  View rest() const { return rest_; }
  void take(size_t bytes) { rest_.remove_prefix(bytes); }
  uint64_t offset() const { return received_ - rest_.size(); }
  uint64_t received() const { return received_; }
  size_t held_bytes() const { return buffer_.size(); }

 private:
  void append(View chunk, size_t awaited_bytes);
  void store(size_t awaited_bytes);

  View rest_;  // the end of `buffer_`, unless that is empty
  Bytes buffer_;
  uint64_t received_ = 0;
};

}  // namespace lockstep::server
