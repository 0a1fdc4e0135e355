#include "common/io/directory_id.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>

#include "common/base/hash.h"
#include "common/io/linux/descriptor.h"

namespace lockstep::io {

Bytes boot_id() {
  Bytes boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return boot;
}

// A copy gets another inode, or at least another time of birth. Machines made from one image differ in their id. The
// device may get another number at each boot, so it serves only where the file system keeps no time of birth.
Result<uint64_t> directory_id(View directory, bool ends_with_boot) {
  struct statx facts{};
  if (statx(AT_FDCWD, Bytes(directory).c_str(), 0, STATX_INO | STATX_BTIME, &facts) != 0)
    return system_error("examine", directory);
  Bytes machine;
  std::ifstream("/etc/machine-id") >> machine;
  const Bytes boot = ends_with_boot ? boot_id() : Bytes();
  const Bytes origin = (facts.stx_mask & STATX_BTIME) != 0
                           ? fmt::format("{}.{}", facts.stx_btime.tv_sec, facts.stx_btime.tv_nsec)
                           : fmt::format("{}:{}", facts.stx_dev_major, facts.stx_dev_minor);
  return hash64(fmt::format("{} {} {} {}", machine, boot, facts.stx_ino, origin));
}

Result<uint64_t> lock_id(View directory) {
  const Result<uint64_t> id = directory_id(directory, /*ends_with_boot=*/true);
  RETURN_IF_ERROR(id.status());
  struct stat facts{};
  if (stat(Bytes(directory).c_str(), &facts) != 0) return system_error("examine", directory);
  return hash64(fmt::format("{} {}", *id, facts.st_dev));
}

}  // namespace lockstep::io
