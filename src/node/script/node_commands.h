// What a script is told by the commands that a node otherwise answers for itself. The answers follow from the data and
// the log alone, so that they are the same on every node.
#pragma once

#include "node/commands/command.h"

namespace lockstep::script {

constexpr View kRedisVersion = "7.2.4";  // whose commands and replies these are

using NodeCommand = void (*)(commands::Call&);
NodeCommand node_command_for(const commands::Command& command);  // null if a script cannot call it

// Counts for one run of a script, in which subscribers neither come nor go.
class Receivers {
 public:
  uint64_t of(const commands::Command& publish, View channel, keyspace::Context& context);

 private:
  const commands::Command* command_ = nullptr;  // the latest question, as loops tend to repeat it
  Bytes channel_;
  uint64_t count_ = 0;
};

}  // namespace lockstep::script
