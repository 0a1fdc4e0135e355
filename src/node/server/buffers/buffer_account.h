// How much of the clients' memory one connection holds, and whether it is still putting that to use. It does no I/O.
#pragma once

#include "node/server/buffers/buffer_pool.h"

namespace lockstep::server {

class BufferAccount {
 public:
  explicit BufferAccount(BufferPool& pool) : pool_(pool) {}
  BufferAccount(const BufferAccount&) = delete;
  BufferAccount& operator=(const BufferAccount&) = delete;
  ~BufferAccount() { pool_.charge(bytes_, 0); }

  size_t bytes() const { return bytes_; }
  bool is_counted() const { return bytes_ > Budget::kUncountedBytes; }
  void set(size_t bytes, Visitor<Instant()> now);
  void set_on_loop(bool on_loop) { on_loop_ = on_loop; }

  struct Sample {
    uint64_t received = 0;  // in all
    size_t unsent = 0;
    bool held_up = false;  // by the node, so its client is not to blame
  };
  void sample(const Sample& sample, Instant now);  // at each tick
  // It holds memory, and for that long its client has sent and read next to nothing.
  bool is_stalled(Instant now, Duration length) const { return is_counted() && now - moved_at_ >= length; }

 private:
  BufferPool& pool_;
  bool on_loop_ = true;
  size_t bytes_ = 0;
  Instant moved_at_;
  uint64_t received_then_ = 0;
  size_t most_unsent_since_ = 0;
};

}  // namespace lockstep::server
