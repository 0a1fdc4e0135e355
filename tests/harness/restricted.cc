// Preloaded into a member, it has the kernel refuse what WITHHELD names: "io_uring" as Docker does, and "direct_io" as
// some file systems do.
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <cerrno>
#include <cstddef>
#include <cstdlib>
#include <cstring>

namespace {

unsigned verdict_on(const char* feature, unsigned error) {
  const char* withheld = secure_getenv("WITHHELD");
  return withheld != nullptr && std::strstr(withheld, feature) != nullptr ? SECCOMP_RET_ERRNO | error
                                                                          : SECCOMP_RET_ALLOW;
}

[[gnu::constructor]] void restrict_calls() {
  std::array<sock_filter, 10> steps{{
      BPF_STMT(BPF_LD | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_io_uring_setup, 0, 1),
      BPF_STMT(BPF_RET, verdict_on("io_uring", EPERM)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_fcntl, 0, 5),
      BPF_STMT(BPF_LD | BPF_ABS, offsetof(seccomp_data, args[1])),
      BPF_JUMP(BPF_JMP | BPF_JEQ, F_SETFL, 0, 3),
      BPF_STMT(BPF_LD | BPF_ABS, offsetof(seccomp_data, args[2])),
      BPF_JUMP(BPF_JMP | BPF_JSET, O_DIRECT, 0, 1),
      BPF_STMT(BPF_RET, verdict_on("direct_io", EINVAL)),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog filter{steps.size(), steps.data()};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) != 0)
    std::abort();
}

}  // namespace
