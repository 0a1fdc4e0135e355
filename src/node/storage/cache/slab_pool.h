// Where the heap gets its slabs. Most lie in huge pages, which spare a cache miss most of its walk through the page
// tables (journal/huge-pages.md).
//
// Memory of a huge page goes back to the kernel only by splitting that page, and the cache's budget moves all the time.
// So some slabs always come from the allocator, and the heap empties those first. Pages are split only when the cache
// shrinks by more than that.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/intrusive/list.hpp>

#include "common/io/loop.h"
#include "common/io/memory.h"

namespace lockstep::cache {

// It ends after all of its slabs.
class SlabPool {
 public:
  static constexpr size_t kSlabBytes = 64 * kKiB;  // and each is aligned to that

  explicit SlabPool(io::Loop* loop) : loop_(loop) {}  // without one, it gets no huge pages

  void* allocate();
  void free(void* slab);
  bool is_in_huge_page(const void* slab) const;

  size_t huge_page_bytes() const { return huge_pages_ * io::HugePage::kBytes; }
  size_t unused_bytes() const { return unused_slabs_ * kSlabBytes; }  // of those: up to one page and a 64th

 private:
  static constexpr size_t kSlabsPerPage = io::HugePage::kBytes / kSlabBytes;

  struct Page : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    io::HugePage memory;
    uint32_t unused = UINT32_MAX;  // a bit for each slab
    bool is_split = false;         // its slabs are not used again, and it ends with the last
  };
  static_assert(kSlabsPerPage == 8 * sizeof(Page::unused));

  Page* page_of(const void* slab) const;
  bool wants_page() const;
  void request_page();
  void split_a_page();
  void give_back(Page& page, uint32_t slabs);

  io::Loop* loop_;
  boost::intrusive::list<Page, boost::intrusive::constant_time_size<false>> open_;  // huge, with unused slabs
  absl::flat_hash_map<uintptr_t, std::unique_ptr<Page>> pages_;                     // by number
  size_t huge_pages_ = 0;
  size_t unused_slabs_ = 0;
  size_t ordinary_slabs_ = 0;  // from the allocator, or in pages that have been split
  bool page_is_coming_ = false;
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace lockstep::cache
