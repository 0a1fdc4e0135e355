#include "common/io/linux/cgroups.h"

#include <absl/strings/str_split.h>

#include <fstream>

namespace lockstep::io {

namespace fs = std::filesystem;

std::vector<fs::path> cgroups_for(View controller) {
  std::vector<fs::path> folders;
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    const std::string& controllers = fields.at(1);  // none in version 2
    if (!controllers.empty() && ("," + controllers + ",").find("," + Bytes(controller) + ",") == Bytes::npos) continue;
    for (fs::path group = fs::path(fields.at(2)).relative_path();; group = group.parent_path()) {
      folders.push_back("/sys/fs/cgroup" / (controllers / group));
      if (group.empty()) break;
    }
  }
  return folders;
}

}  // namespace lockstep::io
