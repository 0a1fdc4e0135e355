// The real disk's readers.
#pragma once

#include "common/io/disk.h"
#include "common/io/linux/device_queue.h"
#include "common/io/linux/event_loop.h"

namespace lockstep::io {

// A node that cannot read its copy replaces it, so a read fails only if its error lasts.
constexpr Duration kReadRetryPause = 10ms;
bool is_worth_retrying(int error, int retries);  // after that many

// Reads until `into` is full or the file ends. Returns the length, or an error number negated.
ssize_t read_fully(int descriptor, uint64_t offset, std::span<char> into);

// What the readers need of a file. They take no other kind.
class SystemFile : public File {
 public:
  SystemFile(Descriptor descriptor, View path) : descriptor_(std::move(descriptor)), path_(path) {}

  int number() const { return *descriptor_; }
  const Bytes& path() const { return path_; }
  // Of a read into `buffer` that returned a length, or an error number negated.
  Result<View> outcome_of_read(const char* buffer, ssize_t returned) const {
    if (returned < 0) return system_error("read", path_, static_cast<int>(-returned));
    return View(buffer, returned);
  }

 private:
  Descriptor descriptor_;
  Bytes path_;
};

Status try_io_uring();  // says why it cannot be used, if it cannot
std::unique_ptr<AsyncReader> make_ring_reader(EventLoop& loop, DeviceQueue& device);  // null then
std::unique_ptr<AsyncReader> make_thread_reader(EventLoop& loop);

}  // namespace lockstep::io
