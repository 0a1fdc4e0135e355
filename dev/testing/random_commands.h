// Commands of every family in the table, made from their syntax lines, with arguments that often meet.
#pragma once

#include <vector>

#include "node/commands/command.h"

namespace lockstep::testing {

// `choose(n)` gives a number below n. Never a local command or a script; often a malformed one.
std::vector<Bytes> random_command(Visitor<uint64_t(uint64_t bound)> choose);
// All that a call may repeat is there so many times, and the names and values in it are made longer by so much.
struct Repeats {
  size_t times = 0;
  size_t padding_bytes = 0;
};
std::vector<Bytes> random_call(View group, const commands::Command& command, Visitor<uint64_t(uint64_t bound)> choose,
                               std::optional<Repeats> repeats = std::nullopt);

}  // namespace lockstep::testing
