// Shares the block device's queue among the rings of a process. A read that finds that queue full is handed to a thread
// of the kernel, which takes five times the processor time and reads no faster. So the excess waits in the rings.
#pragma once

#include <atomic>
#include <cstddef>

namespace lockstep::io {

// Any thread may call it.
class DeviceQueue {
 public:
  static constexpr size_t kDepthMin = 192;
  static constexpr size_t kDepthMax = 4096;

  explicit DeviceQueue(size_t depth = kDepthMax) : depth_(depth) {}

  void fit_to(int descriptor);  // the device of this file, if it has one. It blocks

  // How many more a ring with so many reads under way may add. It can always have an equal share, so a ring never
  // depends on another one to wake it.
  size_t room(size_t own_reads) const;
  void note_change(size_t own_reads_before, size_t own_reads_after);

 private:
  std::atomic<size_t> depth_;
  std::atomic<size_t> reads_ = 0;
  std::atomic<size_t> busy_rings_ = 0;
};

}  // namespace lockstep::io
