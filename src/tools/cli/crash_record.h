// The file `crashes` in a node's directory: which of its starts ended in which operation. The log cannot tell a start
// that crashed from one that survived, answered and was then killed, so --skip goes by this
// (machine/skip/skip_agreement.h).
#pragma once

#include "common/io/disk.h"
#include "node/member/options.h"

namespace lockstep::cli {

// Gives `skips` the earlier crashes, and has it say which start this is. What is lost or damaged is left out, which can
// only make --skip refuse.
void keep_crash_record(io::Disk& disk, View directory, node::SkipOptions& skips);

// This process will answer nothing, however it ends. So it is recorded as it joins, as ended before every operation.
void record_as_watched_child();

// Safe in a signal handler. Does nothing unless this process keeps a record, and its node has joined.
void record_crash(machine::OperationId operation_id);

}  // namespace lockstep::cli
