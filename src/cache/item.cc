#include "cache/item.h"

#include "cache/heap.h"

namespace lockstep::cache {

void Item::destroy(Item* item) {
  if (item->shared == 0) return Heap::free(item);
  item->shared = 0;
}

}  // namespace lockstep::cache
