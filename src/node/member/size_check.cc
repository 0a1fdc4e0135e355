#include "node/member/size_check.h"

#include "node/machine/capacity.h"

namespace lockstep::node {
namespace {

constexpr uint64_t kLargestRecordBytes = 12 * kMiB;  // of a request to the largest node
constexpr size_t kStepBytes = 16 * kMiB;

bool may_hold_too_large(cache::SpaceSize total, uint64_t memory_bytes) {
  return keyspace::record_bytes_max(memory_bytes) < std::min(total.bytes, kLargestRecordBytes);
}

}  // namespace

cache::SpaceSize total_of(const cache::SpaceSizes& sizes) {
  cache::SpaceSize total;
  for (const auto& [space, size] : sizes) total.add(size);
  return total;
}

bool index_fits(cache::SpaceSize total, uint64_t memory_bytes) {
  keyspace::Capacity own;
  own.fit_memory(memory_bytes);
  return memory_bytes < keyspace::kMemoryBytesMin || own.share(keyspace::Share::kCeiling).holds(total);
}

// Before behaviour 3 a disk counts as soon as its node joins.
bool would_overfill(const keyspace::Catalog& catalog, cache::SpaceSize total, uint64_t disk_bytes) {
  keyspace::Capacity own;
  own.fit_disk(disk_bytes);
  const uint64_t in_force = catalog.capacity.stored_bytes;
  return catalog.has(Feature::kDisksLogged) && own.stored_bytes < in_force &&
         !own.share(keyspace::Share::kCeiling).holds(total);
}

// The members' limits bound what they have stored, so only a node that is smaller than all can be too small.
// But before behaviour 2 no limit followed the memory.
bool SizeCheck::is_needed(const machine::Machine& machine, uint64_t memory_bytes) {
  const cache::SpaceSize total = total_of(machine.cache().sizes());
  if (!machine.state().catalog.has(Feature::kLimitsFollowMemory)) return may_hold_too_large(total, memory_bytes);
  if (!machine::is_smaller_than_all(machine.state(), memory_bytes)) return false;
  return !index_fits(total, memory_bytes) || may_hold_too_large(total, memory_bytes);
}

SizeCheck::SizeCheck(machine::Machine& machine, std::unique_ptr<io::Worker> worker, uint64_t memory_bytes,
                     Callback<void(const Status&)> done)
    : record_bytes_max_(keyspace::record_bytes_max(memory_bytes)), done_(std::move(done)), worker_(std::move(worker)) {
  const cache::SpaceSize total = total_of(machine.cache().sizes());
  if (machine.state().catalog.has(Feature::kLimitsFollowMemory) && !index_fits(total, memory_bytes)) {
    worker_->run(nullptr, [this] { done_(absl::OutOfRangeError("its index is too large")); });
  } else if (may_hold_too_large(total, memory_bytes)) {
    machine.checkpoint([this](const machine::Machine::SnapshotPtr& snapshot) { read(snapshot, {}); });
  } else {
    worker_->run(nullptr, [this] { done_({}); });
  }
}

void SizeCheck::read(const machine::Machine::SnapshotPtr& snapshot, store::Key from) {
  struct Step {
    Status status;
    std::optional<store::Key> next;  // without its name
  };
  auto step = std::make_shared<Step>();
  worker_->run(
      [step, snapshot, from, bytes_max = record_bytes_max_] {
        size_t bytes = 0;
        store::Key previous = from;
        const Status scanned = snapshot->scan(from.space, from.hash, [&](const store::Key& key, View value) {
          const store::Key here{key.space, key.hash};
          if (std::exchange(previous, here) != here && bytes >= kStepBytes) step->next = here;
          bytes += key.name.size() + value.size();
          if (key.name.size() + value.size() > bytes_max) step->status = absl::OutOfRangeError("a record is too large");
          return step->status.ok() && !step->next;
        });
        step->status.Update(scanned);
      },
      [this, step, snapshot] { step->status.ok() && step->next ? read(snapshot, *step->next) : done_(step->status); });
}

}  // namespace lockstep::node
