#include "node/storage/cache/item.h"

#include "node/storage/cache/epochs.h"
#include "node/storage/cache/heap.h"

namespace lockstep::cache {

void Item::destroy(Item* item) {
  if (item->shared == 0) return Heap::free(item);
  item->shared = 0;
}

void Item::retire(Item* item, Epochs& epochs) {
  epochs.retire(item, item->allocation(), [](void* same) { destroy(static_cast<Item*>(same)); });
}

}  // namespace lockstep::cache
