// What a script is told by the commands that a node otherwise answers for itself. The answers follow from the data and
// the log alone, so that they are the same on every node.
#pragma once

#include "node/commands/command.h"

namespace lockstep::script {

constexpr View kRedisVersion = "7.2.4";  // whose commands and replies these are

using NodeCommand = void (*)(commands::Call&);
NodeCommand node_command_for(const commands::Command& command);  // null if a script cannot call it

}  // namespace lockstep::script
