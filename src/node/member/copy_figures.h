// What INFO and the metrics show of a node's copy of the data.
#pragma once

#include "node/machine/reads/cold_reads.h"
#include "node/member/copy.h"

namespace lockstep::node {

void add_copy_figures(Copy& copy, const machine::ColdReads::Shared& cold_reads, std::vector<machine::Figure>& figures);

}  // namespace lockstep::node
