#include "node/storage/cache/slab_pool.h"

#include <bit>
#include <new>

namespace lockstep::cache {
namespace {

constexpr size_t kOrdinaryBytesMin = 12 * kMiB;  // so a small cache has no huge page, and wastes no part of one
constexpr size_t kHugeBytesPerOrdinaryByte = 8;  // beyond that
constexpr size_t kUnusedShare = 64;

uintptr_t page_number(const void* address) { return reinterpret_cast<uintptr_t>(address) / io::HugePage::kBytes; }

}  // namespace

void* SlabPool::allocate() {
  if (open_.empty()) {
    ++ordinary_slabs_;
    if (loop_ != nullptr && !page_is_coming_ && wants_page()) request_page();
    return ::operator new(kSlabBytes, std::align_val_t(kSlabBytes));
  }
  Page& page = open_.front();
  const size_t place = std::countr_zero(page.unused);
  page.unused &= page.unused - 1;
  if (page.unused == 0) page.unlink();
  --unused_slabs_;
  return page.memory.data() + (place * kSlabBytes);
}

void SlabPool::free(void* slab) {
  Page* page = page_of(slab);
  if (page == nullptr || page->is_split) --ordinary_slabs_;
  if (page == nullptr) return ::operator delete(slab, std::align_val_t(kSlabBytes));
  const uint32_t bit = uint32_t{1} << ((static_cast<char*>(slab) - page->memory.data()) / kSlabBytes);
  page->unused |= bit;
  if (page->is_split) return give_back(*page, bit);
  if (!page->is_linked()) open_.push_back(*page);
  ++unused_slabs_;
  while (unused_bytes() > io::HugePage::kBytes + (huge_page_bytes() / kUnusedShare)) split_a_page();
}

bool SlabPool::is_in_huge_page(const void* slab) const {
  const Page* page = page_of(slab);
  return page != nullptr && !page->is_split;
}

SlabPool::Page* SlabPool::page_of(const void* slab) const {
  const auto found = pages_.find(page_number(slab));
  return found != pages_.end() ? found->second.get() : nullptr;
}

bool SlabPool::wants_page() const {
  return ordinary_slabs_ * kSlabBytes > kOrdinaryBytesMin + (huge_page_bytes() / kHugeBytesPerOrdinaryByte);
}

// The kernel may take milliseconds to find and clear one, which no client should wait for.
void SlabPool::request_page() {
  page_is_coming_ = true;
  if (!worker_) worker_ = loop_->worker("huge-pages", io::Urgency::kPrompt);
  auto made = std::make_shared<std::unique_ptr<Page>>();
  worker_->run([made] { *made = std::make_unique<Page>(); },
               [this, made] {
                 Page& page = **made;
                 pages_[page_number(page.memory.data())] = std::move(*made);
                 open_.push_back(page);
                 ++huge_pages_;
                 unused_slabs_ += kSlabsPerPage;
                 page_is_coming_ = false;
               });
}

// The first has been losing slabs for longest.
void SlabPool::split_a_page() {
  Page& page = open_.front();
  page.unlink();
  page.is_split = true;
  --huge_pages_;
  const size_t unused = std::popcount(page.unused);
  unused_slabs_ -= unused;
  ordinary_slabs_ += kSlabsPerPage - unused;
  give_back(page, page.unused);
}

void SlabPool::give_back(Page& page, uint32_t slabs) {
  for (; slabs != 0; slabs &= slabs - 1) page.memory.give_back(std::countr_zero(slabs) * kSlabBytes, kSlabBytes);
  if (page.unused == UINT32_MAX) pages_.erase(page_number(page.memory.data()));
}

}  // namespace lockstep::cache
