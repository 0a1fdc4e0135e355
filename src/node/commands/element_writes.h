// Which element of a collection a command writes, for a lookahead to go by. A wrong answer costs only time.
#pragma once

#include "node/commands/command.h"
#include "node/data/types/lookahead.h"

namespace lockstep::commands {

// Nothing unless it is one of the usual writes, and names one element.
std::optional<types::ElementWrite> element_written(const Command& command, Args args);

}  // namespace lockstep::commands
