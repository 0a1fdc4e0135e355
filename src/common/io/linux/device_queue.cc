#include "common/io/linux/device_queue.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

namespace lockstep::io {

namespace fs = std::filesystem;

void DeviceQueue::fit_to(int descriptor) {
  struct stat facts{};
  if (fstat(descriptor, &facts) != 0) return;
  std::error_code unknown;
  fs::path device = fmt::format("/sys/dev/block/{}:{}", major(facts.st_dev), minor(facts.st_dev));
  if (fs::exists(device / "partition", unknown)) device /= "..";
  size_t requests = 0;  // of each hardware queue
  std::ifstream(device / "queue/nr_requests") >> requests;
  size_t queues = 0;
  while (fs::exists(device / "mq" / std::to_string(queues), unknown)) ++queues;
  // The last quarter is left to writes and merges.
  if (requests * queues > 0) depth_ = std::clamp(requests * queues / 4 * 3, kDepthMin, kDepthMax);
}

size_t DeviceQueue::room(size_t own_reads) const {
  const size_t depth = depth_.load(std::memory_order_relaxed);
  const size_t share = std::max<size_t>(depth / (busy_rings_.load(std::memory_order_relaxed) + (own_reads == 0)), 1);
  const size_t unused = depth - std::min(depth, reads_.load(std::memory_order_relaxed));
  return std::max(unused, share - std::min(share, own_reads));
}

void DeviceQueue::note_change(size_t own_reads_before, size_t own_reads_after) {
  if (own_reads_before == own_reads_after) return;
  reads_.fetch_add(own_reads_after - own_reads_before, std::memory_order_relaxed);
  if (own_reads_before == 0) busy_rings_.fetch_add(1, std::memory_order_relaxed);
  if (own_reads_after == 0) busy_rings_.fetch_sub(1, std::memory_order_relaxed);
}

}  // namespace lockstep::io
