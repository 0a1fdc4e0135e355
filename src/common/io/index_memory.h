// Memory in huge pages for the small arrays that every lookup reads at a random place: the cells of the cache's index,
// and the store's filters. A wait for memory takes half as long there (journal/cold-records.md).
//
// No caller waits for the kernel to make a page. A thread of its own does that, and until it has, or once the limit is
// reached, the memory comes from the ordinary allocator.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "common/io/memory.h"

namespace lockstep::io {

// Any thread may call it. It ends after all that it has given out.
class IndexMemory {
 public:
  static constexpr size_t kArrayBytesMax = HugePage::kBytes / 4;  // a larger one is always ordinary

  static IndexMemory& of_process();

  IndexMemory() = default;
  IndexMemory(const IndexMemory&) = delete;
  IndexMemory& operator=(const IndexMemory&) = delete;
  ~IndexMemory() { await_page(); }

  // Of all its pages. It is 0 at first. Those are resident however little of them is in use.
  void set_limit(size_t bytes);

  void* allocate(size_t bytes);  // aligned as by `new`
  void free(void* array, size_t bytes);

  void await_page();  // if one is being made
  size_t page_bytes() const;
  bool is_in_page(const void* array) const;

 private:
  void add_hole(char* start, size_t bytes);
  void remove_hole(char* start, size_t bytes);
  void request_page_if_short();

  mutable std::mutex mutex_;
  size_t limit_bytes_ = 0;
  size_t given_bytes_ = 0;  // in arrays that could lie in a page, whether they do or not
  size_t hole_bytes_ = 0;
  std::map<const char*, std::unique_ptr<HugePage>> pages_;
  std::map<char*, size_t> holes_;
  std::set<std::pair<size_t, char*>> holes_by_size_;
  bool page_is_coming_ = false;
  std::condition_variable page_has_come_;
};

template <typename T>
struct IndexAllocator {
  using value_type = T;  // NOLINT(readability-identifier-naming)

  T* allocate(size_t count) { return static_cast<T*>(IndexMemory::of_process().allocate(count * sizeof(T))); }
  void deallocate(T* array, size_t count) { IndexMemory::of_process().free(array, count * sizeof(T)); }
  bool operator==(const IndexAllocator&) const = default;
};

}  // namespace lockstep::io
