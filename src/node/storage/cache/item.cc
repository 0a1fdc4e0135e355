#include "node/storage/cache/item.h"

#include "node/storage/cache/heap.h"

namespace lockstep::cache {

void Item::destroy(Item* item) {
  if (item->shared == 0) return Heap::free(item);
  item->shared = 0;
}

}  // namespace lockstep::cache
