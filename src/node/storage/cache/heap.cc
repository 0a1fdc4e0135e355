#include "node/storage/cache/heap.h"

#include <sanitizer/asan_interface.h>

#include <algorithm>
#include <cstring>
#include <new>

#include "common/base/check.h"

namespace lockstep::cache {
namespace {

constexpr size_t kSlabHeaderBytes = 64;
constexpr size_t kSlabsCompared = 8;
constexpr size_t kRecycledBytesMax = 48 * kKiB;  // of each class

size_t class_of(size_t bytes) {
  if (bytes <= kEvenClassBytes) return bytes / kItemAlignment;
  const size_t doublings = std::bit_width(bytes - 1) - std::bit_width(kEvenClassBytes);
  const size_t step = std::max(std::bit_floor(bytes - 1), kEvenClassBytes) / kClassesPerDoubling;
  return (kEvenClassBytes / kItemAlignment) + (doublings * kClassesPerDoubling) + (bytes / step) - kClassesPerDoubling;
}

}  // namespace

Item* Heap::Slab::cell(size_t index) {
  return reinterpret_cast<Item*>(reinterpret_cast<char*>(this) + kSlabHeaderBytes + (index * owner->cell_bytes));
}

// One slab's worth of holes stays, so that a class at the edge of a slab does not make and empty it over and over.
void Heap::Class::count_holes(ptrdiff_t change) {
  holes += change;
  if (holes >= (loose_slabs + 2) * cells_per_slab) {
    ++loose_slabs;
    ++heap->loose_slabs_;
  } else if (loose_slabs > 0 && holes < (loose_slabs + 1) * cells_per_slab) {
    --loose_slabs;
    --heap->loose_slabs_;
  }
}

Item* Heap::Class::take_recycled() {
  recycled_bytes -= cell_bytes;
  count_holes(-1);
  return std::exchange(recycled, std::bit_cast<Item*>(recycled->hash));
}

void Heap::Class::free_recycled() {
  while (recycled != nullptr) free(take_recycled());
}

Heap::Slab& Heap::slab_of(const Item* item) {
  return *reinterpret_cast<Slab*>(reinterpret_cast<uintptr_t>(item) & ~(kSlabBytes - 1));  // NOLINT(*-no-int-to-ptr)
}

Heap::~Heap() {
  for (Class& size : classes_) {
    size.free_recycled();
    while (!size.open.empty()) release(size.open.front());
  }
}

Item* Heap::allocate(Class& size, size_t bytes) {
  if (size.open.empty()) {
    size.heap = this;
    size.cell_bytes = static_cast<uint32_t>(bytes);
    size.cells_per_slab = static_cast<uint32_t>((kSlabBytes - kSlabHeaderBytes) / bytes);
    size.open.push_front(*new (pool_.allocate()) Slab{.owner = &size});
    size.count_holes(size.cells_per_slab);
  }
  Slab& slab = size.open.front();
  Item* cell = slab.first_hole;
  if (cell != nullptr) {
    slab.first_hole = std::bit_cast<Item*>(cell->hash);
  } else {
    cell = slab.cell(slab.cells_begun++);
  }
  if (++slab.items == size.cells_per_slab) slab.unlink();
  size.count_holes(-1);
  return cell;
}

Item* Heap::make(const store::Key& key, size_t room_bytes) {
  const size_t bytes = size_class(sizeof(Item) + key.name.size() + room_bytes);
  if (bytes > kSmallItemBytes) return Item::make_in(::operator new(bytes), key);
  const size_t number = class_of(bytes);
  Class& size = classes_.at(number);
  Item* cell = size.recycled != nullptr ? size.take_recycled() : allocate(size, bytes);
  size.fetch_next_cell();
  ASAN_UNPOISON_MEMORY_REGION(cell, bytes);
  Item* item = Item::make_in(cell, key);
  item->slab_class = number;
  return item;
}

Item* Heap::copy(const Item& item) {
  Item* copy = make(item.key(), item.value_bytes);
  item.value().copy(copy->value_data(), item.value_bytes);
  copy->value_bytes = item.value_bytes;
  copy->present = item.present;
  return copy;
}

void Heap::free(Item* item) {
  if (item->slab_class == 0) return ::operator delete(item);
  Slab& slab = slab_of(item);
  Class& size = *slab.owner;
  item->slab_class = 0;  // which marks a hole
  item->hash = std::bit_cast<uint64_t>(std::exchange(slab.first_hole, item));
  ASAN_POISON_MEMORY_REGION(item + 1, size.cell_bytes - sizeof(Item));
  if (slab.is_emptied) return --slab.items == 0 ? release(slab) : void();
  if (slab.items-- == size.cells_per_slab) size.open.push_front(slab);
  size.count_holes(1);
  if (slab.items == 0 && size.holes > size.cells_per_slab) release(slab);
}

void Heap::recycle(Item* item) {
  Class& size = classes_.at(item->slab_class);
  const bool has_room = item->slab_class != 0 && size.recycled_bytes < kRecycledBytesMax;
  if (!has_room || item->shared != 0 || (size.emptied_slabs > 0 && slab_of(item).is_emptied))
    return Item::destroy(item);
  item->hash = std::bit_cast<uint64_t>(std::exchange(size.recycled, item));
  size.recycled_bytes += size.cell_bytes;
  size.count_holes(1);
  ASAN_POISON_MEMORY_REGION(item + 1, size.cell_bytes - sizeof(Item));
}

void Heap::retire(Item* item, Epochs& epochs) {
  const auto recycle = [](void* same, void* heap) { static_cast<Heap*>(heap)->recycle(static_cast<Item*>(same)); };
  epochs.retire(item, item->allocation(), recycle, this);
}

void Heap::release(Slab& slab) {
  if (slab.is_emptied) {
    --slab.owner->emptied_slabs;
  } else {
    slab.owner->count_holes(-static_cast<ptrdiff_t>(slab.owner->cells_per_slab));
  }
  SlabPool& pool = slab.owner->heap->pool_;
  slab.~Slab();
  ASAN_UNPOISON_MEMORY_REGION(&slab, kSlabBytes);
  pool.free(&slab);
}

bool Heap::empty_a_slab(Visitor<bool(const Item&)> can_move, Visitor<void(Item*)> move) {
  Class& size = *std::ranges::max_element(classes_, {}, &Class::loose_slabs);
  CHECK(size.loose_slabs > 0);
  size.free_recycled();
  if (size.loose_slabs == 0) return true;
  // New items go to the front, so the slabs at the back have been losing items for longest.
  const auto cost = [&](const Slab& slab) { return std::pair(pool_.is_in_huge_page(&slab), slab.items); };
  Slab* slab = nullptr;
  for (size_t count = 0; count < kSlabsCompared; ++count) {
    Slab& last = size.open.back();
    if (slab == nullptr || cost(last) < cost(*slab)) slab = &last;
    last.unlink();
    size.open.push_front(last);
  }
  std::vector<Item*> items;
  for (size_t index = 0; index < slab->cells_begun; ++index) {
    Item* item = slab->cell(index);
    if (item->slab_class != 0 && !can_move(*item)) return false;
    if (item->slab_class != 0) items.push_back(item);
  }
  slab->unlink();  // so that the copies go elsewhere
  slab->is_emptied = true;
  ++size.emptied_slabs;
  size.count_holes(std::ssize(items) - size.cells_per_slab);
  if (items.empty()) release(*slab);
  std::ranges::for_each(items, move);
  return true;
}

}  // namespace lockstep::cache
