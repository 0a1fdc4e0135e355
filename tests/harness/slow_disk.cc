// Preloaded into a member, it makes each of its threads write files at 20 MB a second at most.
#include <sys/syscall.h>
#include <unistd.h>

constexpr size_t kBytesPerMicrosecond = 20;

extern "C" ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
  usleep(static_cast<useconds_t>(size / kBytesPerMicrosecond));
  return syscall(SYS_pwrite64, file, bytes, size, offset);
}
