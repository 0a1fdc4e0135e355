// Where all clients' buffers are kept: the memory that they share, and the spool on disk.
#pragma once

#include "node/server/buffers/budget.h"
#include "node/server/buffers/spool.h"

namespace lockstep::server {

class BufferPool {
 public:
  BufferPool(io::Env& env, size_t memory_bytes, Bytes spool_path, uint64_t spool_bytes)
      : budget_(memory_bytes), spool_(env, *this, std::move(spool_path), spool_bytes) {}
  virtual ~BufferPool() = default;

  const Budget& budget() const { return budget_; }
  Spool& spool() { return spool_; }
  const Spool& spool() const { return spool_; }
  virtual void charge(size_t from_bytes, size_t to_bytes) { count(from_bytes, to_bytes); }
  // The same from any thread. What follows from it has to wait for the loop's next tick.
  void count(size_t from_bytes, size_t to_bytes) { budget_.change(from_bytes, to_bytes); }

 private:
  Budget budget_;
  Spool spool_;
};

}  // namespace lockstep::server
