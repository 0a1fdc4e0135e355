#include "node/member/memory_budget.h"

namespace lockstep::node {
namespace {

constexpr size_t kCacheShareMin = 16;
constexpr int kFitRoundsMax = 3;
constexpr size_t kBytesBetweenFits = 2 * kMiB;
// More tend to follow a large entry, and can then be in the backlog, the ring and a link at once.
constexpr size_t kCopiesOfLargeEntry = 3;
constexpr size_t kTicksOfLargeEntry = 64;

}  // namespace

bool MemoryBudget::is_fit_due() const { return bytes_since_fit_ > kBytesBetweenFits; }

void MemoryBudget::on_entry(size_t bytes) {
  bytes_since_fit_ += bytes;
  on_large_message(bytes);
}

void MemoryBudget::on_tick() { large_entry_bytes_ -= large_entry_bytes_ / kTicksOfLargeEntry; }

void MemoryBudget::fit(machine::Machine* machine, size_t coming_bytes) {
  memory_peak_ = std::max(memory_peak_, memory_in_use_);
  bytes_since_fit_ = 0;
  if (machine == nullptr) {
    // There is no cache to shrink, but the allocator can give back what the last one and a fetch have freed.
    if (options_.memory_in_use) memory_in_use_ = options_.memory_in_use(options_.memory_bytes / 2);
    return;
  }
  const store::Usage usage = machine->usage();
  const auto counted = [&] {
    return machine->cache().memory_bytes() + usage.memory_bytes + machine->applier().backlog_bytes();
  };
  if (!options_.memory_in_use) {
    memory_in_use_ = counted();
    return machine->set_memory(options_.memory_bytes);
  }
  // Left free for what can arrive between two measurements: a largest value, at several stages of its way.
  const size_t headroom = std::min(options_.memory_bytes / 3, 28 * kMiB + options_.memory_bytes / 64);
  coming_bytes += std::max(unseen_bytes_, kCopiesOfLargeEntry * large_entry_bytes_);
  const size_t wanted = options_.memory_bytes - headroom - std::min(coming_bytes, options_.memory_bytes / 2);
  const size_t least = counted() - machine->cache().memory_bytes() + options_.memory_bytes / kCacheShareMin;
  // Evicting megabytes at once would hold up every client, so it may take a few turns unless something large is coming.
  const size_t leeway = headroom / 4 - std::min(coming_bytes, headroom / 4);
  // Evicting gives back only whole pages, so when much is at stake it is measured again.
  for (int round = 0; round < kFitRoundsMax; ++round) {
    memory_in_use_ = options_.memory_in_use(wanted);
    const size_t beside_cache = memory_in_use_ - std::min<size_t>(memory_in_use_, machine->cache().memory_bytes());
    const size_t recurring = std::min(reserve_.update(loop_.now(), beside_cache), headroom / 3);
    const size_t taken = memory_in_use_ + recurring - std::min(recurring, coming_bytes);
    machine->set_memory(std::max(counted() + wanted, taken + least) - taken, leeway);
    if (memory_in_use_ < wanted + headroom / 4) break;
  }
}

}  // namespace lockstep::node
