// The way past an operation that crashes whatever applies it: the crash names it, and --skip leaves it out.
#pragma once

#include "node/machine/applier.h"
#include "tools/cli/flags.h"

namespace lockstep::cli {

Result<machine::Spot> parse_spot(View text);  // POSITION.INDEX

void declare_skip(Flags& flags, std::set<machine::Spot>& spots, View help);
void explain_crashes();

}  // namespace lockstep::cli
