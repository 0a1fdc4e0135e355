// The memory of items. Small ones lie in slabs of one size class each, which the cache can empty by moving items.
//
// A general allocator cannot move anything, so evicting a fifth of the items leaves holes in every page and frees none.
// Here what is evicted can be turned into memory for any other use.
//
// Each size class also keeps a few *recycled* cells, which have just been freed and are taken first. A write that
// copies a record then fills memory that the processor has at hand, and touches no slab's header.
#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <vector>

#include "node/storage/cache/epochs.h"
#include "node/storage/cache/item.h"
#include "node/storage/cache/slab_pool.h"

namespace lockstep::cache {

// It ends after all of its items.
class Heap {
 public:
  explicit Heap(io::Loop* loop = nullptr) : pool_(loop) {}
  Heap(const Heap&) = delete;
  Heap& operator=(const Heap&) = delete;
  ~Heap();

  Item* make(const store::Key& key, size_t room_bytes);  // an absent record with room for a value
  Item* copy(const Item& item);
  static void free(Item* item);
  void recycle(Item* item);                 // a faster Item::destroy, for an item of this heap
  void retire(Item* item, Epochs& epochs);  // in its place, for one that an index has pointed to

  size_t loose_bytes() const { return loose_slabs_ * kSlabBytes; }  // that moving items could give back
  // Tries one slab of the class with the most holes. If all its items `can_move`, each is passed to `move`, which
  // replaces it with a copy and frees it, now or later. The slab counts as gone at once.
  bool empty_a_slab(Visitor<bool(const Item&)> can_move, Visitor<void(Item*)> move);

 private:
  static constexpr size_t kFetchedBytesMax = kKiB;
  static constexpr size_t kSlabBytes = SlabPool::kSlabBytes;

  struct Class;
  struct Slab : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Class* owner = nullptr;
    Item* first_hole = nullptr;
    uint32_t items = 0;
    uint32_t cells_begun = 0;
    bool is_emptied = false;  // its class no longer counts or fills its holes, and it ends with its last item

    Item* cell(size_t index);
  };
  struct Class {
    Heap* heap = nullptr;
    uint32_t cell_bytes = 0;
    uint32_t cells_per_slab = 0;
    size_t holes = 0;
    size_t loose_slabs = 0;
    boost::intrusive::list<Slab, boost::intrusive::constant_time_size<false>> open;  // slabs with holes
    Item* recycled = nullptr;  // a stack, linked as holes are. Their slabs count them as items
    uint32_t recycled_bytes = 0;
    uint32_t emptied_slabs = 0;  // that still have items

    void count_holes(ptrdiff_t change);
    Item* take_recycled();
    void free_recycled();
    void fetch_next_cell() const {
      if (recycled != nullptr) prefetch_to_write(recycled, std::min<size_t>(cell_bytes, kFetchedBytesMax));
    }
  };

  static Slab& slab_of(const Item* item);
  Item* allocate(Class& size, size_t bytes);
  static void release(Slab& slab);

  SlabPool pool_;
  std::array<Class, kSmallClasses> classes_;
  size_t loose_slabs_ = 0;
};

}  // namespace lockstep::cache
