// Preloaded into a backup. Its first write to a log file finds the disk full, and its snapshot waits until then.
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <filesystem>
#include <string>

extern "C" ssize_t pwrite(int fd, const void* buf, size_t n, off_t offset) {
  static std::atomic<bool> has_failed = false;
  const auto extension = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd)).extension();
  if (extension == ".log" && !has_failed.exchange(true)) {
    errno = ENOSPC;
    return -1;
  }
  while (extension == ".table" && !has_failed) usleep(1000);
  return syscall(SYS_pwrite64, fd, buf, n, offset);
}
