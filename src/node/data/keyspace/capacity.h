// How much the cluster may store. It follows from its members' smallest disk and memory, through the log.
#pragma once

#include "node/storage/cache/cache.h"

namespace lockstep::keyspace {

// Parts of the capacity, in 32nds. What FLUSHALL leaves behind comes to less than half, so it always makes room.
enum class Share : uint8_t {
  kOnceShelfSpace = 1,  // each of four
  kEvaluatedScripts = 1,
  kBriefOnceReplies = 1,
  kBriefOnceNumbers = 2,
  kScripts = 2,
  kFunctions = 2,
  kNewOnceIds = 3,
  kOnceIds = 4,
  kOldOnceRecords = 4,
  kOneWrite = 8,  // the records that an operation changes lie on disk beside their old versions for a while
  kCeiling = 34,  // a full cluster still takes commands that add a little, such as EXPIRE, up to here
};

// A smaller node could not hold its fixed buffers beside a largest request on its way through the log.
constexpr uint64_t kMemoryBytesMin = 64 * kMiB;

constexpr uint64_t kDefaultWorkBytes = 48 * kMiB;  // from behaviour 2. A reply may take half, as the client buffers can

// What one operation may be charged for on a node of this size: it can take two or three times as much. Only
// a simulated node can be smaller than the least, and its size bounds just its cache.
constexpr uint64_t work_bytes_in(uint64_t memory_bytes) {
  return memory_bytes < kMemoryBytesMin ? UINT64_MAX : (memory_bytes - 16 * kMiB) / 5;
}

// A node of this size refuses to hold a larger record, and none can be made in a cluster that has such a node.
constexpr uint64_t record_bytes_max(uint64_t memory_bytes) {
  constexpr uint64_t kSlackBytes = 512 * kKiB;  // for names, and for the records before a largest one in a chunk
  return (work_bytes_in(memory_bytes) / 2) + kSlackBytes;
}

struct Capacity {
  uint64_t stored_bytes = UINT64_MAX;
  uint64_t index_bytes = UINT64_MAX;   // of the store's index, which is in memory
  uint64_t memory_bytes = UINT64_MAX;  // of the smallest member

  void fit_disk(uint64_t disk_bytes);
  void fit_memory(uint64_t member_bytes);

  bool holds(cache::SpaceSize size) const {
    return size.stored_bytes() <= stored_bytes && size.index_bytes() <= index_bytes;
  }
  Capacity share(Share share) const {
    const auto of = [&](uint64_t whole) { return std::min(whole / 32, UINT64_MAX / 64) * static_cast<uint8_t>(share); };
    return {of(stored_bytes), of(index_bytes)};
  }
  // The stored bytes at which it is full. Once the index is half used, also if records stay as small as these.
  uint64_t limit_bytes(cache::SpaceSize size) const;
  // No checkpoint fits inside an entry, so all that one has changed lies on disk twice. This says when that is enough,
  // and the entry's other writes have to come again in a later one.
  bool needs_checkpoint(cache::SpaceSize size, uint64_t changed_bytes) const {
    return changed_bytes > stored_bytes / 16 && (size.stored_bytes() + changed_bytes) / 5 > stored_bytes / 4;
  }
  // Whether a change from `before` to `after` has added something that passes the ceiling.
  bool is_outgrown(cache::SpaceSize before, cache::SpaceSize after) const;
};

}  // namespace lockstep::keyspace
