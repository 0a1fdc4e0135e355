#include "node/storage/cache/eviction_queues.h"

namespace lockstep::cache {
namespace {

// On probation, where a record has had one for coming in. A bulk load leaves a cache full of such records.
constexpr uint8_t kUsesOfHot = 2;

}  // namespace

bool EvictionQueues::visit_hot(HotWalk& walk, size_t count, Visitor<void(const store::Key&)> visit) const {
  constexpr std::array kOrder{kMain, kProbation, kSpare};
  constexpr size_t kRecordBytesMax = 64 * kKiB;  // few larger ones fit, so their reads cannot add up to much
  for (; walk.queue < kOrder.size(); walk = {walk.queue + 1, 0}) {
    const Queue& items = queues_[kOrder[walk.queue]];
    for (; walk.passed < items.size(); ++walk.passed) {
      if (count-- == 0) return true;
      Item& item = *items[items.size() - 1 - walk.passed];
      const bool used = item.queue == kMain || item.count_uses() >= (item.queue == kProbation ? kUsesOfHot : 1);
      if (used && item.present != 0 && item.allocation() <= kRecordBytesMax) visit(item.key());
    }
  }
  return false;
}

void EvictionQueues::count_as_hot(Item& item) {
  while (item.count_uses() < kUsesOfHot) item.note_use();
}

}  // namespace lockstep::cache
