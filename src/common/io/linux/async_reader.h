// Disk reads that leave the loop free.
#pragma once

#include "common/io/linux/crew.h"

namespace lockstep::io {

// A node that cannot read its copy replaces it, so a read fails only if its error lasts.
constexpr Duration kReadRetryPause = 10ms;
bool is_worth_retrying(int error, int retries);  // after that many

// Reads until `into` is full or the file ends. Returns the length, or an error number negated.
ssize_t read_fully(int descriptor, uint64_t offset, std::span<char> into);

class AsyncReader {
 public:
  using Done = Callback<void(Result<size_t>)>;

  // A file being read. `reads` is the reader's to keep.
  struct Source {
    Descriptor descriptor;
    Bytes path;
    size_t reads = 0;
  };

  virtual ~AsyncReader() = default;
  virtual void read(Source& source, uint64_t offset, std::span<char> into, Done done) = 0;  // callers bound these
  virtual void hurry() {}
  // Blocks until the source's buffers are no longer written to, and drops its callbacks.
  virtual void abandon(Source& source) = 0;
};

std::unique_ptr<AsyncReader> make_ring_reader(EventLoop& loop, Crew& crew);  // null where io_uring is forbidden
std::unique_ptr<AsyncReader> make_thread_reader(EventLoop& loop);

}  // namespace lockstep::io
