// Preloaded into a member, it has statx say what ext4 does with data=journal: O_DIRECT is taken, but not supported.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

extern "C" int statx(int dirfd, const char* path, int flags, unsigned mask, struct statx* buf) {
  const auto returned = static_cast<int>(syscall(SYS_statx, dirfd, path, flags, mask, buf));
  buf->stx_mask |= mask & STATX_DIOALIGN;
  buf->stx_dio_mem_align = buf->stx_dio_offset_align = 0;
  return returned;
}
