#include "common/io/index_memory.h"

#include <pthread.h>
#include <sanitizer/asan_interface.h>

#include <cstdint>
#include <system_error>
#include <thread>

namespace lockstep::io {
namespace {

constexpr size_t kArrayBytesMin = 256;  // smaller ones can be very many, and each hole would take more than it holds
constexpr size_t kStepBytes = 64;
constexpr size_t kSpareBytes = HugePage::kBytes / 4;  // with less in holes, the next page is made
constexpr size_t kBytesWorthAPage = HugePage::kBytes / 4;

bool may_lie_in_page(size_t bytes) { return bytes >= kArrayBytesMin && bytes <= IndexMemory::kArrayBytesMax; }
size_t rounded(size_t bytes) { return (bytes + kStepBytes - 1) / kStepBytes * kStepBytes; }
size_t offset_in_page(const void* address) { return reinterpret_cast<uintptr_t>(address) % HugePage::kBytes; }
const char* page_of(const void* address) { return static_cast<const char*>(address) - offset_in_page(address); }

}  // namespace

IndexMemory& IndexMemory::of_process() {
  static auto* const kMemory = new IndexMemory;  // threads may use it while the process exits
  return *kMemory;
}

void IndexMemory::set_limit(size_t bytes) {
  const std::lock_guard lock(mutex_);
  limit_bytes_ = bytes;
}

void* IndexMemory::allocate(size_t bytes) {
  if (may_lie_in_page(bytes)) {
    const std::lock_guard lock(mutex_);
    const size_t taken = rounded(bytes);
    given_bytes_ += taken;
    request_page_if_short();
    if (const auto fit = holes_by_size_.lower_bound({taken, nullptr}); fit != holes_by_size_.end()) {
      const auto [hole_bytes, start] = *fit;
      remove_hole(start, hole_bytes);
      if (hole_bytes > taken) add_hole(start + taken, hole_bytes - taken);
      ASAN_UNPOISON_MEMORY_REGION(start, bytes);
      return start;
    }
  }
  return ::operator new(bytes);
}

void IndexMemory::free(void* array, size_t bytes) {
  if (!may_lie_in_page(bytes)) return ::operator delete(array);
  std::unique_ptr<HugePage> emptied;  // it ends without the lock
  std::unique_lock lock(mutex_);
  bytes = rounded(bytes);
  given_bytes_ -= bytes;
  const auto page = pages_.find(page_of(array));
  if (page == pages_.end()) {
    lock.unlock();
    return ::operator delete(array);
  }
  ASAN_POISON_MEMORY_REGION(array, bytes);
  char* start = static_cast<char*>(array);
  if (const auto after = holes_.find(start + bytes); after != holes_.end() && offset_in_page(after->first) != 0) {
    bytes += after->second;
    remove_hole(after->first, after->second);
  }
  if (auto before = holes_.lower_bound(start); before != holes_.begin() && offset_in_page(start) != 0) {
    if (const auto [first, size] = *--before; first + size == start) {
      remove_hole(start = first, size);
      bytes += size;
    }
  }
  const bool is_needed = given_bytes_ >= kBytesWorthAPage / 2 && hole_bytes_ < 2 * kSpareBytes;
  if (bytes < HugePage::kBytes || is_needed) return add_hole(start, bytes);
  ASAN_UNPOISON_MEMORY_REGION(start, bytes);
  emptied = std::move(pages_.extract(page).mapped());
}

void IndexMemory::add_hole(char* start, size_t bytes) {
  holes_.emplace(start, bytes);
  holes_by_size_.emplace(bytes, start);
  hole_bytes_ += bytes;
}

void IndexMemory::remove_hole(char* start, size_t bytes) {
  holes_.erase(start);
  holes_by_size_.erase({bytes, start});
  hole_bytes_ -= bytes;
}

void IndexMemory::request_page_if_short() {
  const bool has_large_hole = !holes_by_size_.empty() && holes_by_size_.rbegin()->first >= kSpareBytes;
  if (has_large_hole || page_is_coming_ || given_bytes_ < kBytesWorthAPage ||
      (pages_.size() + 1) * HugePage::kBytes > std::min(limit_bytes_, (2 * given_bytes_) + HugePage::kBytes)) {
    return;
  }
  try {
    std::thread([this] {
      pthread_setname_np(pthread_self(), "huge-pages");
      auto page = std::make_unique<HugePage>();
      char* start = page->data();
      const std::lock_guard lock(mutex_);
      add_hole(start, HugePage::kBytes);
      pages_.emplace(start, std::move(page));
      page_is_coming_ = false;
      page_has_come_.notify_all();
    }).detach();
    page_is_coming_ = true;
  } catch (const std::system_error&) {
    limit_bytes_ = 0;  // the process may have no more threads, so ordinary pages have to do
  }
}

void IndexMemory::await_page() {
  std::unique_lock lock(mutex_);
  page_has_come_.wait(lock, [this] { return !page_is_coming_; });
}

size_t IndexMemory::page_bytes() const {
  const std::lock_guard lock(mutex_);
  return pages_.size() * HugePage::kBytes;
}

bool IndexMemory::is_in_page(const void* array) const {
  const std::lock_guard lock(mutex_);
  return pages_.contains(page_of(array));
}

}  // namespace lockstep::io
