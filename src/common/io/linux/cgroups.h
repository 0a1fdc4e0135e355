#pragma once

#include <filesystem>
#include <vector>

#include "common/base/bytes.h"

namespace lockstep::io {

// The folders of the cgroups that may limit this process's use of "cpu" or "memory": its own and those above it, of
// versions 1 and 2. In a container some do not exist.
std::vector<std::filesystem::path> cgroups_for(View controller);

}  // namespace lockstep::io
