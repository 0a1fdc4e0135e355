#include "common/base/check.h"

#include <cstdlib>

#include "common/base/logging.h"

namespace lockstep {

void die(std::string_view cause, const char* file, int line) {
  log_line(Severity::kFatal, fmt::format("{} ({}:{})", cause, file, line));
  std::abort();
}

}  // namespace lockstep
