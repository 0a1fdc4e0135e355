#include "common/io/memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <new>
#include <string_view>

#include "common/base/check.h"

#define SANITIZED (__has_feature(address_sanitizer) || __has_feature(thread_sanitizer))

#if !SANITIZED
#include <jemalloc/jemalloc.h>

// One arena, since records are made on one thread and freed memory should serve any other. Huge pages for all of it
// would make memory resident that nobody uses.
const char* malloc_conf = "narenas:1,thp:never,dirty_decay_ms:2000,muzzy_decay_ms:0";
#endif

namespace lockstep::io {
namespace {

size_t measure() {
  static const int kStatm = ::open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 128> buffer{};
  const ssize_t size = ::pread(kStatm, buffer.data(), buffer.size(), 0);
  CHECK(size > 0);
  const std::string_view text(buffer.data(), size);
  size_t pages = 0;
  std::from_chars(text.data() + text.find(' ') + 1, text.data() + text.size(), pages);
  return pages * static_cast<size_t>(::getpagesize());
}

}  // namespace

// Any of this advice may be refused, and the memory is then of ordinary pages.
HugePage::HugePage() : data_(static_cast<char*>(::operator new(kBytes, std::align_val_t(kBytes)))) {
  ::madvise(data_, kBytes, MADV_DONTNEED);  // the allocator may have used a part of it before
  ::madvise(data_, kBytes, MADV_HUGEPAGE);
  for (size_t at = 0; at < kBytes; at += ::getpagesize()) data_[at] = 0;
  ::madvise(data_, kBytes, MADV_NOHUGEPAGE);  // or the kernel would in time fill in what is given back
}

HugePage::~HugePage() { ::operator delete(data_, std::align_val_t(kBytes)); }

// With the second call alone, the kernel would keep the whole page until it ran short of memory.
void HugePage::give_back(size_t offset, size_t bytes) const {
  ::madvise(data_ + offset, bytes, MADV_FREE);
  ::madvise(data_ + offset, bytes, MADV_DONTNEED);
}

#if SANITIZED
size_t resident_bytes(size_t /*wanted_bytes*/) { return std::min(measure(), size_t{64} << 20); }  // mostly shadow
bool allocated_much() { return false; }
#else
namespace {

template <typename T = size_t>
T allocator_figure(const char* name) {
  T figure{};
  size_t size = sizeof(T);
  CHECK(mallctl(name, static_cast<void*>(&figure), &size, nullptr, 0) == 0);
  return figure;
}

void refresh_figures() {
  uint64_t epoch = 1;
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof epoch);
}

// Otherwise freed pages go back to the kernel on whichever thread allocates, which takes it milliseconds, and an idle
// process keeps them for good.
int start_background_purging() {
  bool enabled = true;
  return mallctl("background_thread", nullptr, nullptr, &enabled, sizeof enabled);
}

// Whole pages that are free, and that a purge would give back.
size_t freed_bytes() { return allocator_figure("stats.arenas.4096.pdirty") * allocator_figure("arenas.page"); }

// Free places in the allocator's pages, beyond the share that it always has.
size_t hole_bytes() {
  const size_t allocated = allocator_figure("stats.allocated");
  const size_t active = allocator_figure("stats.active");
  return active - std::min(active, allocated + (allocated / 16));
}

}  // namespace

size_t resident_bytes(size_t wanted_bytes) {
  [[maybe_unused]] static const int kStarted = start_background_purging();
  // Purging takes milliseconds, and the pages must be faulted in again, so a small excess is left to the allocator.
  const size_t slack = wanted_bytes / 64;
  size_t resident = measure();
  if (resident + slack < wanted_bytes) return resident;
  if (resident > wanted_bytes + (2 * slack)) {
    mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);  // MALLCTL_ARENAS_ALL
    resident = measure();
  }
  refresh_figures();
  // What was evicted for an excess stays resident for a while, and must not be taken for the same excess again.
  if (resident > wanted_bytes) resident -= std::min(freed_bytes(), resident - wanted_bytes);
  // Evicting leaves holes and frees few pages. If those counted in full, the cache would never grow back into them.
  return resident - std::min({hole_bytes() / 4, slack, resident});
}

bool allocated_much() {
  constexpr uint64_t kMuchBytes = uint64_t{1} << 20;
  thread_local const auto* allocated = allocator_figure<const uint64_t*>("thread.allocatedp");
  thread_local uint64_t reported = 0;
  if (*allocated - reported < kMuchBytes) return false;
  reported = *allocated;
  return true;
}
#endif

}  // namespace lockstep::io
