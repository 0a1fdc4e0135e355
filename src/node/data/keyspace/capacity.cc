#include "node/data/keyspace/capacity.h"

namespace lockstep::keyspace {
namespace {

constexpr uint64_t kProgramBytes = 24 * kMiB;
constexpr uint64_t kIndexBytesMin = 4 * kMiB;

}  // namespace

// The other half is for replaced records, merges and snapshots.
void Capacity::fit_disk(uint64_t disk_bytes) { stored_bytes = std::min(stored_bytes, disk_bytes / 100 * 50); }

// The other half is for the cache and the largest operation.
void Capacity::fit_memory(uint64_t member_bytes) {
  memory_bytes = std::min(memory_bytes, member_bytes);
  const uint64_t spare = memory_bytes - std::min(memory_bytes, kProgramBytes);
  index_bytes = std::max(spare / 2, kIndexBytesMin);
}

uint64_t Capacity::limit_bytes(cache::SpaceSize size) const {
  if (size.index_bytes() <= index_bytes / 2) return stored_bytes;
  return std::min<__uint128_t>(stored_bytes, __uint128_t{size.stored_bytes()} * index_bytes / size.index_bytes());
}

bool Capacity::is_outgrown(cache::SpaceSize before, cache::SpaceSize after) const {
  const Capacity ceiling = share(Share::kCeiling);
  return after.stored_bytes() > std::max(before.stored_bytes(), ceiling.stored_bytes) ||
         after.index_bytes() > std::max(before.index_bytes(), ceiling.index_bytes);
}

}  // namespace lockstep::keyspace
