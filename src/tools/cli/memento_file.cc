#include "tools/cli/memento_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <filesystem>

#include "common/base/hash.h"
#include "common/io/linux/descriptor.h"

namespace lockstep::cli {
namespace {

constexpr View kDirectory = "/dev/shm";

// Anyone can make files there.
io::Descriptor open_own(const Bytes& path, int flags) {
  io::Descriptor file(open(path.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct stat facts{};
  const bool own =
      file && fstat(*file, &facts) == 0 && S_ISREG(facts.st_mode) && facts.st_uid == geteuid() && facts.st_nlink == 1;
  return own ? std::move(file) : io::Descriptor();
}

// One that was never renewed may be a running replica's, which has yet to be trusted; so it is judged by its age.
void remove_expired(View prefix, UnixMs now) {
  namespace fs = std::filesystem;
  std::error_code error;
  for (fs::directory_iterator next(kDirectory, error); !error && next != fs::directory_iterator();
       next.increment(error)) {
    const Bytes path = next->path();
    std::error_code gone;
    if (!path.starts_with(prefix) || next->last_write_time(gone) > fs::file_time_type::clock::now() - log::kMementoLife)
      continue;
    const io::Descriptor file = open_own(path, O_RDONLY);
    log::Memento memento;
    if (file && read(*file, &memento, sizeof memento) >= 0 && memento.expired(now)) unlink(path.c_str());
  }
}

}  // namespace

log::Memento* map_memento(View address, UnixMs now) {
  const Bytes prefix = fmt::format("{}/lockstep-{}-", kDirectory, geteuid());
  remove_expired(prefix, now);
  const io::Descriptor file = open_own(fmt::format("{}{:016x}", prefix, hash64(address)), O_RDWR | O_CREAT);
  if (!file || posix_fallocate(*file, 0, sizeof(log::Memento)) != 0) return nullptr;
  void* memory = mmap(nullptr, sizeof(log::Memento), PROT_READ | PROT_WRITE, MAP_SHARED, *file, 0);
  return memory == MAP_FAILED ? nullptr : static_cast<log::Memento*>(memory);
}

}  // namespace lockstep::cli
