// Names the records that are worth reading into a new cache.
#include "node/storage/cache/cache.h"

namespace lockstep::cache {

bool Cache::visit_hot(HotWalk& walk, size_t count, Visitor<void(const store::Key&)> visit) const {
  constexpr std::array kOrder{kMain, kProbation, kSpare};
  constexpr size_t kRecordBytesMax = 64 * kKiB;  // few larger ones fit, so their reads cannot add up to much
  for (; walk.queue < kOrder.size(); walk = {walk.queue + 1, 0}) {
    const std::deque<Item*>& items = queues_[kOrder[walk.queue]].items();
    for (; walk.passed < items.size(); ++walk.passed) {
      if (count-- == 0) return true;
      Item& item = *items[items.size() - 1 - walk.passed];
      const bool used = item.queue == kMain || std::atomic_ref(item.uses).load(std::memory_order_relaxed) > 0;
      if (used && item.present != 0 && item.allocation() <= kRecordBytesMax) visit(item.key());
    }
  }
  return false;
}

void Cache::count_as_hot(const store::Key& key) {
  if (Item* item = find(key)) item->note_use();
}

}  // namespace lockstep::cache
