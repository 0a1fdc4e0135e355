// The kernel's ways to read files without blocking: one system call hands over a batch, and results come later.
#pragma once

#include <span>

#include "common/base/status.h"

namespace lockstep::io {

// For one thread at a time. Destroying it waits for its reads.
class KernelQueue {
 public:
  static constexpr size_t kBatchMax = 128;

  struct Read {
    int descriptor = -1;
    uint64_t offset = 0;
    std::span<char> into;
  };
  using Finish = Visitor<void(Read& read, ssize_t returned)>;  // a length, or an error number negated

  virtual ~KernelQueue() = default;
  virtual int descriptor() const = 0;                // is readable while there are results to collect
  virtual void pin(std::span<char> /*memory*/) {}    // a hint, given once, that many reads will go there
  virtual size_t room() const = 0;                   // for one batch
  virtual bool has_unsent() const { return false; }  // for lack of the kernel's memory. Any batch takes them along

  // The reads must last until they are finished. One that is `refused` would have blocked, or is faulty.
  virtual void submit(std::span<Read* const> reads, Finish refused) = 0;
  virtual size_t collect(Finish finish) = 0;  // returns how many it has finished
};

Result<std::unique_ptr<KernelQueue>> make_io_uring_queue();
// Linux's older interface, which containers allow. It takes two more system calls for each batch of results.
Result<std::unique_ptr<KernelQueue>> make_aio_queue();

}  // namespace lockstep::io
