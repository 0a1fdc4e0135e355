// Reads, for a peer, the records of a range that have changed since some position. Only the runs that are newer than
// that are read, and records stay as they lie on disk, so nothing is decompressed. inflow.h is the other end.
#pragma once

#include "node/storage/store/run.h"

namespace lockstep::store {

std::unique_ptr<Outflow> make_outflow(io::Disk& disk, RunSpan runs, const Range& range, Since since,
                                      size_t ahead_bytes);

}  // namespace lockstep::store
