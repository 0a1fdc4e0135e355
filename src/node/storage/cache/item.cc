#include "node/storage/cache/item.h"

#include "node/storage/cache/heap.h"

namespace lockstep::cache {

Item* Item::make_in(void* memory, const store::Key& key) {
  key.name.copy(static_cast<char*>(memory) + sizeof(Item), key.name.size());
  return new (memory) Item{.hash = key.hash, .space = key.space, .name_bytes = static_cast<uint32_t>(key.name.size())};
}

void Item::set_value(std::optional<View> value) {
  const View contents = value.value_or(View());
  contents.copy(value_data(), contents.size());
  value_bytes = static_cast<uint32_t>(contents.size());
  present = value.has_value();
}

LoneItem make_lone_item(const store::Key& key, std::optional<View> value) {
  // A write may take the item for its copy, and then grows it in place up to its `allocation`.
  const size_t bytes = size_class(sizeof(Item) + key.name.size() + value.value_or(View()).size());
  LoneItem item(Item::make_in(::operator new(bytes), key));
  item->set_value(value);
  return item;
}

void Item::destroy(Item* item) {
  if (item->shared == 0) return Heap::free(item);
  item->shared = 0;
}

}  // namespace lockstep::cache
