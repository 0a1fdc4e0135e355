// The flags of the verbs that follow the log on a copy of their own.
#pragma once

#include "tools/cli/skipping.h"
#include "tools/follow/follower.h"

namespace lockstep::cli {

inline void declare_following(Flags& flags, follow::Options& options) {
  flags.path("--dir", options.directory,
             "Keeps the copy of the data on which the log is followed, for later runs too.");
  flags.size("--memory", options.memory_bytes, "For the hot part of that copy.", 64 * kMiB);
  declare_skip(flags, options.skipped, "Operations that the nodes were told to skip.");
}

}  // namespace lockstep::cli
