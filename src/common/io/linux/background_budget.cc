#include "common/io/linux/background_budget.h"

#include <algorithm>

namespace lockstep::io {
namespace {

constexpr int kPartsOfSharedCore = 6;
constexpr int kPartsOfSpareCore = 3;
constexpr int kPartsOfDisk = 3;
constexpr Duration kCountedUseMax = 2ms;  // or one stall would be followed by a longer rest
constexpr Duration kColdReadsLast = 50ms;

Duration scaled(Duration length, double factor) { return std::chrono::duration_cast<Duration>(length * factor); }

}  // namespace

Instant BackgroundBudget::charge(Instant& spent_until, const Use& use, int parts, size_t lanes) {
  const Duration counted = std::min(use.length, kCountedUseMax);
  const Duration rest = scaled(counted * (parts - 1), 1 - use.lateness);
  const Instant own_end = use.began + use.length + rest;
  const std::lock_guard lock(mutex_);
  spent_until = std::max(spent_until, use.began) + ((counted + rest) / static_cast<int>(lanes));
  return own_end + scaled(std::max(spent_until - own_end, 0us), 1 - use.lateness);
}

// Two jobs can meet on one core, so a further one may run only for every second core.
Instant BackgroundBudget::charge_processor(const Use& use, size_t cores, bool shares_core) {
  return charge(processor_spent_until_, use, shares_core ? kPartsOfSharedCore : kPartsOfSpareCore,
                std::max<size_t>(cores / 2, 1));
}

Instant BackgroundBudget::charge_disk(const Use& use) { return charge(disk_spent_until_, use, kPartsOfDisk, 1); }

// Most calls only read, so the loops do not fight over the cache line.
void BackgroundBudget::on_cold_read(Instant now) {
  if (!has_cold_reads(now + (kColdReadsLast / 2)))
    cold_reads_until_.store(now + kColdReadsLast, std::memory_order_relaxed);
}

}  // namespace lockstep::io
