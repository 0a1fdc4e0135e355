// The way past an operation that crashes whatever applies it: the crash names it, and --skip leaves it out.
#pragma once

#include "node/member/options.h"
#include "tools/cli/flags.h"

namespace lockstep::cli {

Result<machine::OperationId> parse_operation_id(View text);  // POSITION.INDEX

void declare_skip(Flags& flags, std::set<machine::OperationId>& operation_ids, View help);
void declare_give_up(Flags& flags, node::SkipOptions& skips);
void explain_crashes();

// Before the process has threads. Runs the node in one child process after another, until none has an operation left
// to try, and notes those that crashed it. Returns a status if the program is to end with that. Otherwise the caller,
// who may now be such a child, runs the node with `skips`.
Result<std::optional<int>> try_skips(node::SkipOptions& skips);

}  // namespace lockstep::cli
