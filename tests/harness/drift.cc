// Preloaded into a node, it stands for a bug by which that node's data drifts from the others': the node misreads one
// number.
#include <dlfcn.h>

#include <cstdlib>
#include <cstring>

extern "C" double strtod(const char* text, char** end) noexcept {
  static const auto parse = reinterpret_cast<decltype(&strtod)>(dlsym(RTLD_NEXT, "strtod"));
  const double number = parse(text, end);
  return std::strcmp(text, "4711.25") == 0 ? 0 : number;
}
