// Ends the program with a clear error on a processor that lacks the instructions it was compiled for.
#ifdef __x86_64__
#include <unistd.h>

#include <cstdlib>

namespace {

[[gnu::target("arch=x86-64")]] void check_processor(int /*argc*/, char** /*argv*/, char** /*environment*/) {
  __builtin_cpu_init();
  if (__builtin_cpu_supports("x86-64-v2")) return;
  static constexpr char kError[] =
      "lockstep: this processor lacks x86-64-v2 (SSE4.2 and POPCNT). In a virtual machine, choose a newer CPU model\n";
  [[maybe_unused]] const ssize_t written = write(STDERR_FILENO, kError, sizeof kError - 1);
  _exit(EXIT_FAILURE);
}

// Before any constructor, since those may use such instructions too.
[[gnu::used, gnu::section(".preinit_array")]] const auto kCheckFirst = &check_processor;

}  // namespace
#endif
