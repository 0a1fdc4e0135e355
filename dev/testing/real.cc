#include "testing/real.h"

#include <cstdlib>
#include <filesystem>

#include "common/base/check.h"

namespace lockstep::testing {

namespace fs = std::filesystem;

bool run_until(io::System& system, Visitor<bool()> done, Duration limit) {
  io::Loop& loop = system.env().loop;
  const Instant end = loop.now() + limit;
  const std::unique_ptr<io::Alarm> pause = loop.alarm([&] { loop.stop(0); });
  while (!done()) {
    if (loop.now() >= end) return false;
    pause->after(1ms);
    system.run();
  }
  return true;
}

TemporaryDirectory::TemporaryDirectory(View parent)
    : path_((parent.empty() ? fs::temp_directory_path() : fs::path(parent)) / "lockstep-XXXXXX") {
  CHECK(mkdtemp(path_.data()) != nullptr);
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

}  // namespace lockstep::testing
