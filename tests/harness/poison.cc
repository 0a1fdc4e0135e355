// Preloaded into a program, it stands for a bug in one operation: the program ends or hangs when it logs a certain
// word.
#include <dlfcn.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string_view>

constexpr time_t kCpuSecondsMax = 3;

extern "C" size_t fwrite(const void* bytes, size_t size, size_t count, FILE* file) {
  static const auto write_out = reinterpret_cast<decltype(&fwrite)>(dlsym(RTLD_NEXT, "fwrite"));
  const size_t written = write_out(bytes, size, count, file);
  const std::string_view line(static_cast<const char*>(bytes), size * count);
  const char* chosen = getenv("POISON_EFFECT");
  if (chosen == nullptr || line.find("poisoned") == std::string_view::npos) return written;
  const std::string_view effect = chosen;
  if (effect == "abort") abort();
  if (effect == "kill") kill(getpid(), SIGKILL);  // as the kernel does when memory runs out
  while (effect == "spin") getppid();
  while (effect == "sleep") pause();
  return written;
}

// Spares a test most of the minute after which the program takes an operation to hang.
extern "C" int setitimer(int which, const itimerval* wanted, itimerval* before) {
  itimerval shorter = *wanted;
  if (shorter.it_value.tv_sec > kCpuSecondsMax) shorter.it_value.tv_sec = kCpuSecondsMax;
  return static_cast<int>(syscall(SYS_setitimer, which, &shorter, before));
}
