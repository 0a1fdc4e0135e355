// The way past an operation that crashes whatever applies it: the crash names it, and --skip leaves it out.
#pragma once

#include "node/machine/applier.h"
#include "tools/cli/flags.h"

namespace lockstep::cli {

Result<machine::OperationId> parse_operation_id(View text);  // POSITION.INDEX

void declare_skip(Flags& flags, std::set<machine::OperationId>& operation_ids, View help);
void explain_crashes();

}  // namespace lockstep::cli
