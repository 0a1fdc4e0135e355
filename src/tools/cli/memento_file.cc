#include "tools/cli/memento_file.h"

#include <fcntl.h>
#include <sys/file.h>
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

template <typename T>
T* map(const io::Descriptor& file) {
  if (posix_fallocate(*file, 0, sizeof(T)) != 0) return nullptr;
  void* memory = mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED, *file, 0);
  return memory == MAP_FAILED ? nullptr : static_cast<T*>(memory);
}

UnixMs touched_at(const io::Descriptor& file) {
  struct stat facts{};
  return fstat(*file, &facts) == 0 ? UnixMs{facts.st_mtim.tv_sec} * 1000 : 0;
}

// A replica touches its file when it starts, and locks it while it runs.
void remove_expired(View prefix, UnixMs now) {
  namespace fs = std::filesystem;
  std::error_code error;
  for (fs::directory_iterator next(kDirectory, error); !error && next != fs::directory_iterator();
       next.increment(error)) {
    const Bytes path = next->path();
    if (!path.starts_with(prefix)) continue;
    const io::Descriptor file = open_own(path, O_RDONLY);
    if (!file || touched_at(file) > now - (log::kMementoLife / 1ms) || flock(*file, LOCK_EX | LOCK_NB) != 0) continue;
    log::Memento memento;
    if (read(*file, &memento, sizeof memento) >= 0 && memento.expired(now)) unlink(path.c_str());
  }
}

}  // namespace

log::Memento* map_memento(View address) {
  const Bytes prefix = fmt::format("{}/lockstep-{}-", kDirectory, geteuid());
  struct stat network{};  // containers that share the directory may each have that address
  stat("/proc/self/ns/net", &network);
  static const io::Descriptor file =
      open_own(fmt::format("{}{:016x}", prefix, hash64(address, network.st_ino)), O_RDWR | O_CREAT);
  if (!file || futimens(*file, nullptr) != 0 || flock(*file, LOCK_SH) != 0) return nullptr;
  remove_expired(prefix, touched_at(file));  // the kernel's time: this process alone may have been given another
  return map<log::Memento>(file);
}

feed::Promise::Memento& map_node_memento(uint64_t directory_id) {
  static feed::Promise::Memento blank;
  const io::Descriptor file =
      open_own(fmt::format("{}/lockstep-node-{}-{:016x}", kDirectory, geteuid(), directory_id), O_RDWR | O_CREAT);
  auto* mapped = file ? map<feed::Promise::Memento>(file) : nullptr;
  return mapped != nullptr ? *mapped : blank;
}

}  // namespace lockstep::cli
