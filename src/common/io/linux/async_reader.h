// The real disk's readers.
#pragma once

#include "common/io/disk.h"
#include "common/io/linux/device_queue.h"
#include "common/io/linux/event_loop.h"
#include "common/io/linux/kernel_queue.h"

namespace lockstep::io {

// A node that cannot read its copy replaces it, so a read fails only if its error lasts.
constexpr Duration kReadRetryPause = 10ms;

// Reads until `into` is full or the file ends. Returns the length, or an error number negated.
ssize_t read_fully(int descriptor, uint64_t offset, std::span<char> into);

// What the readers need of a file. They take no other kind.
class SystemFile : public File {
 public:
  SystemFile(Descriptor descriptor, View path) : descriptor_(std::move(descriptor)), path_(path) {}

  int number() const { return *descriptor_; }
  const Bytes& path() const { return path_; }

 private:
  Descriptor descriptor_;
  Bytes path_;
};

std::unique_ptr<AsyncReader> make_batching_reader(EventLoop& loop, DeviceQueue& device,
                                                  std::unique_ptr<KernelQueue> queue);
std::unique_ptr<AsyncReader> make_thread_reader(EventLoop& loop);

}  // namespace lockstep::io
