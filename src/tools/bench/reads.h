// The game's reads: the command for each, and what a right reply looks like whatever has been written since loading.
#pragma once

#include "tools/bench/connection.h"
#include "tools/bench/ledger.h"

namespace lockstep::bench {

void write_read(const Dataset& data, Op& op, Request& request);

// Nothing if the reply cannot be right.
std::optional<Seen> check_read(const Dataset& data, const Op& op, Tokens reply);

std::optional<int64_t> integer_in(const resp::Token& token);
Bytes describe(Tokens reply);  // its beginning, for a message

}  // namespace lockstep::bench
