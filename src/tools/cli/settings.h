// The configuration file: flags without their dashes, one `name = value` a line. Those after a line such as `[node]`
// are for that subcommand; those before any such line are for every subcommand that has the flag.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/base/status.h"

namespace lockstep::cli {

using FlagNames = std::map<Bytes, std::set<Bytes>, std::less<>>;  // by subcommand

// The flags that the file gives to `verb`. The whole file is checked, other subcommands' parts too.
Result<std::vector<Bytes>> read_settings(View path, View verb, const FlagNames& known);

}  // namespace lockstep::cli
