#include "common/io/linux/background_budget.h"

#include <algorithm>
#include "common/base/trace.h"

namespace lockstep::io {
namespace {

constexpr int kPartsOfSharedCore = 6;
constexpr int kPartsOfSpareCore = 3;
constexpr int kPartsOfDisk = 3;
constexpr Duration kCountedUseMax = 2ms;  // or one stall would be followed by a longer rest
constexpr Duration kColdReadsLast = 50ms;
constexpr Duration kQueueMax = 200ms;  // a longer one is an overload, during which jobs have to keep up
constexpr Duration kQueueLasts = 1ms;  // about a turn
constexpr int kExtraRestsMax = 3;      // so that one queue after another cannot stop a job

Duration scaled(Duration length, double factor) { return std::chrono::duration_cast<Duration>(length * factor); }

// Most calls only read, so the loops do not fight over the cache line.
void renew(std::atomic<Instant>& until, Instant now, Duration lasts) {
  if (until.load(std::memory_order_relaxed) < now + (lasts / 2)) until.store(now + lasts, std::memory_order_relaxed);
}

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

void BackgroundBudget::on_cold_read(Instant now) { renew(cold_reads_until_, now, kColdReadsLast); }

void BackgroundBudget::on_turn(Instant now, Instant last_sleep) {
  if (now - last_sleep > Duration(trace::knob(trace::kQueueUs)) && trace::knob(trace::kQueueUs) && now - last_sleep < kQueueMax) renew(queue_until_, now, kQueueLasts);
}

bool BackgroundBudget::extends_rest(Instant now, Instant began, Instant end) const {
  return now < queue_until_.load(std::memory_order_relaxed) && now < end + ((end - began) * kExtraRestsMax);
}

}  // namespace lockstep::io
