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

Heap::~Heap() {
  for (Class& size : classes_) {
    while (!size.open.empty()) release(size.open.front());
  }
}

void* Heap::allocate(size_t bytes) {
  Class& size = classes_.at(class_of(bytes));
  if (size.open.empty()) {
    size.heap = this;
    size.cell_bytes = static_cast<uint32_t>(bytes);
    size.cells_per_slab = static_cast<uint32_t>((kSlabBytes - kSlabHeaderBytes) / bytes);
    size.open.push_front(*new (::operator new(kSlabBytes, std::align_val_t(kSlabBytes))) Slab{.owner = &size});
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
  ASAN_UNPOISON_MEMORY_REGION(cell, bytes);
  return cell;
}

Item* Heap::make(const store::Key& key, size_t room_bytes) {
  const size_t bytes = size_class(sizeof(Item) + key.name.size() + room_bytes);
  const bool small = bytes <= kSmallItemBytes;
  Item* item = Item::make_in(small ? allocate(bytes) : ::operator new(bytes), key);
  item->in_slab = small;
  return item;
}

Item* Heap::copy(const Item& item) {
  Item* copy = make(item.key(), item.value_bytes);
  std::ranges::copy(item.value(), copy->value_data());
  copy->value_bytes = item.value_bytes;
  copy->present = item.present;
  return copy;
}

void Heap::free(Item* item) {
  if (item->in_slab == 0) return ::operator delete(item);
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  Slab& slab = *reinterpret_cast<Slab*>(reinterpret_cast<uintptr_t>(item) & ~(kSlabBytes - 1));
  Class& size = *slab.owner;
  item->in_slab = 0;  // which marks a hole
  item->hash = std::bit_cast<uint64_t>(std::exchange(slab.first_hole, item));
  ASAN_POISON_MEMORY_REGION(item + 1, size.cell_bytes - sizeof(Item));
  if (slab.is_emptied) return --slab.items == 0 ? release(slab) : void();
  if (slab.items-- == size.cells_per_slab) size.open.push_front(slab);
  size.count_holes(1);
  if (slab.items == 0 && size.holes > size.cells_per_slab) release(slab);
}

void Heap::release(Slab& slab) {
  if (!slab.is_emptied) slab.owner->count_holes(-static_cast<ptrdiff_t>(slab.owner->cells_per_slab));
  slab.~Slab();
  ASAN_UNPOISON_MEMORY_REGION(&slab, kSlabBytes);
  ::operator delete(&slab, std::align_val_t(kSlabBytes));
}

bool Heap::empty_a_slab(Visitor<bool(const Item&)> can_move, Visitor<void(Item*)> move) {
  Class& size = *std::ranges::max_element(classes_, {}, &Class::loose_slabs);
  CHECK(size.loose_slabs > 0);
  // New items go to the front, so the slabs at the back have been losing items for longest.
  Slab* slab = nullptr;
  for (size_t count = 0; count < kSlabsCompared; ++count) {
    Slab& last = size.open.back();
    if (slab == nullptr || last.items < slab->items) slab = &last;
    last.unlink();
    size.open.push_front(last);
  }
  std::vector<Item*> items;
  for (size_t index = 0; index < slab->cells_begun; ++index) {
    Item* item = slab->cell(index);
    if (item->in_slab != 0 && !can_move(*item)) return false;
    if (item->in_slab != 0) items.push_back(item);
  }
  slab->unlink();  // so that the copies go elsewhere
  slab->is_emptied = true;
  size.count_holes(std::ssize(items) - size.cells_per_slab);
  if (items.empty()) release(*slab);
  std::ranges::for_each(items, move);
  return true;
}

}  // namespace lockstep::cache
