#include "common/io/room.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "common/io/linux/cgroups.h"

namespace lockstep::io {

Result<uint64_t> room_for(View directory) {
  try {
    uint64_t bytes = std::filesystem::space(directory).available;
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      if (entry.is_regular_file()) bytes += entry.file_size();
    }
    return bytes;
  } catch (const std::filesystem::filesystem_error& error) {
    return failure("cannot measure the room in {}: {}", directory, error.code().message());
  }
}

Result<uint64_t> file_system_bytes(View directory) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory, error);
  if (error) return failure("cannot measure the file system of {}: {}", directory, error.message());
  return space.capacity - (space.free - space.available);
}

uint64_t memory_limit_bytes() {
  uint64_t least = UINT64_MAX;
  for (const std::filesystem::path& group : cgroups_for("memory")) {
    for (const View name : {"memory.max", "memory.limit_in_bytes"}) {  // versions 2 and 1. The first may say "max"
      if (uint64_t bytes = 0; std::ifstream(group / name) >> bytes) least = std::min(least, bytes + getpagesize() - 1);
    }
  }
  return least;
}

}  // namespace lockstep::io
