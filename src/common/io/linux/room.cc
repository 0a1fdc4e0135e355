#include "common/io/room.h"

#include <filesystem>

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

}  // namespace lockstep::io
