// Which requests need room for a long reply before behaviour 3, when nothing bounces for lack of it.
#pragma once

#include "node/commands/arguments.h"
#include "node/machine/request.h"

namespace lockstep::machine {

// Any other has a short reply, or one that is about as long as itself.
inline bool may_return_data(const Step& step) {
  static constexpr std::array<View, 7> kTelltales{"get", "pop", "move", "read", "claim", "sort", "radius"};
  const commands::Command& command = *step.command;
  if (!command.has(commands::kWrite) || command.has(commands::kHidden)) return true;
  if (command.name == "set")
    return std::ranges::any_of(step.args.subspan(3), [](View option) { return commands::is_word(option, "get"); });
  return std::ranges::any_of(kTelltales, [&](View part) { return command.name.find(part) != View::npos; });
}

inline bool may_return_data(const Request& request) {
  return std::ranges::any_of(request.steps, [](const Step& step) { return may_return_data(step); });
}

}  // namespace lockstep::machine
