#include "tools/cli/crash_record.h"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <cstring>

#include "common/base/hash.h"
#include "common/io/files.h"

namespace lockstep::cli {
namespace {

struct Record {
  uint64_t cluster = 0;
  uint64_t incarnation = 0;
  uint64_t position = 0;
  uint64_t index = 0;
  uint64_t checksum = 0;

  uint64_t sum() const {
    const auto bytes = std::bit_cast<std::array<char, sizeof(Record)>>(*this);
    return hash64(View(bytes.data(), bytes.size() - sizeof checksum));
  }
};

// What the signal handler needs to know.
struct Start {
  Bytes path;
  bool is_watched_child = false;
  std::atomic<ClusterId> cluster = 0;
  std::atomic<feed::Incarnation> incarnation = 0;
  std::atomic<Position> passed = 0;  // by copies that have been closed. The next may apply the same entries again
};

Start& this_start() {
  static Start start;
  return start;
}

void append(const Start& start, machine::OperationId operation_id) {
  Record record{start.cluster, start.incarnation, operation_id.position, operation_id.index};
  record.checksum = record.sum();
  const int file = ::open(start.path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  std::ignore = ::write(file, &record, sizeof record);
  ::close(file);
}

std::vector<node::Crash> crashes_in(View file) {
  std::vector<node::Crash> crashes;
  for (Record record; file.size() >= sizeof record;) {
    std::memcpy(static_cast<void*>(&record), file.data(), sizeof record);
    const bool is_whole = record.checksum == record.sum();
    if (is_whole)
      crashes.push_back({record.cluster, record.incarnation, {record.position, static_cast<uint32_t>(record.index)}});
    file.remove_prefix(is_whole ? sizeof record : 1);
  }
  return crashes;
}

}  // namespace

void keep_crash_record(io::Disk& disk, View directory, node::SkipOptions& skips) {
  Start& start = this_start();
  start.path = fmt::format("{}/crashes", directory);
  if (!skips.crashed.empty()) skips.earlier_crashes = crashes_in(io::read_file(disk, start.path).value_or(""));
  skips.on_joined = [&start](ClusterId cluster, feed::Incarnation incarnation) {
    start.cluster = cluster;
    start.incarnation = incarnation;
    if (start.is_watched_child) append(start, {});
  };
  skips.on_copy_closed = [&start](Position applied) { start.passed = std::max(start.passed.load(), applied); };
}

void record_as_watched_child() { this_start().is_watched_child = true; }

void record_crash(machine::OperationId operation_id) {
  const Start& start = this_start();
  if (start.incarnation != 0 && operation_id.position > start.passed) append(start, operation_id);
}

}  // namespace lockstep::cli
