// Sizes as Redis writes them: "1k" is 1000 bytes and "1kb" is 1024, and so on for m, g and t, in either case.
#pragma once

#include "common/base/status.h"

namespace lockstep {

Result<uint64_t> parse_size(View text);
Bytes format_size(uint64_t bytes);  // exactly, in the largest unit that divides it
Bytes rough_size(uint64_t bytes);   // for people: "1.5 GB"

}  // namespace lockstep
