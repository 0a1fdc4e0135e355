#include "cache/item.h"

#include <algorithm>
#include <new>

namespace lockstep::cache {

Item* Item::make(const store::Key& key, size_t room_bytes) {
  char* memory = static_cast<char*>(::operator new(size_class(sizeof(Item) + key.name.size() + room_bytes)));
  std::ranges::copy(key.name, memory + sizeof(Item));
  return new (memory) Item{.hash = key.hash, .space = key.space, .name_bytes = static_cast<uint32_t>(key.name.size())};
}

void Item::destroy(Item* item) {
  if (item->shared == 0) return ::operator delete(item);
  item->shared = 0;
}

}  // namespace lockstep::cache
