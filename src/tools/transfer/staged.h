// A write that is too large for one transaction of a cluster is *staged*: its encoded commands are pushed onto a list,
// a piece in each transaction. LOCKSTEP COMMIT then runs them all at once, or none.
#pragma once

#include "tools/transfer/errand.h"

namespace lockstep::transfer {

constexpr size_t kStagedPieceBytes = kMiB;

// Passes on the whole pieces at the front of `encoded`, and with `is_last` also the rest. It removes what it passes on.
void take_pieces(Bytes& encoded, bool is_last, Visitor<void(View piece)> push);

bool is_error_of_size(View reply);  // a cluster has refused a request that it may take in smaller ones

// Says which limit of the cluster to raise, by the error with which it refused to stage or commit a write.
[[noreturn]] void fail_for_large_write(View address, View error);

}  // namespace lockstep::transfer
