// Whole operations made of random commands: alone, in watched transactions, in scripts and under ONCE, and sweeps.
#pragma once

#include "node/machine/checkpoint.h"
#include "node/machine/request.h"

namespace lockstep::testing {

// `choose(n)` gives a number below n. Watches are dated shortly before `state`. A null request is a sweep.
void random_operation(Visitor<uint64_t(uint64_t bound)> choose, const machine::Checkpoint& state,
                      Visitor<void(const machine::Request*)> use);

}  // namespace lockstep::testing
