#include "io/memory.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <string_view>

#include "base/check.h"

#if !__has_feature(address_sanitizer)
#include <jemalloc/jemalloc.h>

// One arena, since records are made on one thread and freed memory should serve any other. Huge pages would make
// memory resident that nobody uses.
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

#if __has_feature(address_sanitizer)
size_t resident_bytes(size_t /*wanted_bytes*/) { return std::min(measure(), size_t{64} << 20); }  // mostly shadow
#else
// Purging takes milliseconds, and the pages must be faulted in again, so a small excess is left to the allocator.
size_t resident_bytes(size_t wanted_bytes) {
  if (const size_t resident = measure(); resident <= wanted_bytes + (wanted_bytes / 64)) return resident;
  mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);  // MALLCTL_ARENAS_ALL
  return measure();
}
#endif

}  // namespace lockstep::io
