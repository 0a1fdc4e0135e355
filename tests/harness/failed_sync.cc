// Preloaded into a replica, whose writes it treats as cached. Once the file DOOM exists, the next frame never gets from
// the page cache to the disk. As in Linux, one sync of each descriptor is told, and reads show the frame until it is
// dropped from the cache. Meanwhile the file UNWRITTEN has its path, offset and length.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

namespace {

std::array<std::atomic<bool>, 1024> owes_error{};  // by descriptor
thread_local bool wrote_doomed_frame = false;

std::filesystem::path path_of(int descriptor) {
  std::error_code closed;
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), closed);
}

}  // namespace

extern "C" ssize_t pwrite(int fd, const void* buf, size_t n, off_t offset) {
  const bool is_frame = n >= 4 && std::string(static_cast<const char*>(buf), 4) == "LLOG";
  if (is_frame && unlink(secure_getenv("DOOM")) == 0) {
    std::ofstream(secure_getenv("UNWRITTEN")) << path_of(fd) << ' ' << offset << ' ' << n;
    for (size_t other = 0; other < owes_error.size(); ++other)
      owes_error[other] = path_of(static_cast<int>(other)) == path_of(fd);
    wrote_doomed_frame = true;
  }
  return syscall(SYS_pwrite64, fd, buf, n, offset);
}

// The frame's own sync lets any other go first, and the thread that gets the error is slow to act on it.
extern "C" int fdatasync(int fildes) {
  usleep(wrote_doomed_frame ? 200'000 : 2'000);  // only on a slow disk do frames overlap
  if (!owes_error.at(fildes).exchange(false)) return static_cast<int>(syscall(SYS_fdatasync, fildes));
  usleep(500'000);
  errno = EIO;
  return -1;
}

extern "C" int posix_fadvise(int fd, off_t /*offset*/, off_t /*len*/, int advise) {
  std::filesystem::path path;
  off_t offset = 0;
  size_t bytes = 0;
  std::ifstream(secure_getenv("UNWRITTEN")) >> path >> offset >> bytes;
  if (advise != POSIX_FADV_DONTNEED || path != path_of(fd)) return 0;
  syscall(SYS_pwrite64, fd, std::string(bytes, '\0').data(), bytes, offset);
  return unlink(secure_getenv("UNWRITTEN"));
}
