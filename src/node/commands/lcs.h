#pragma once

#include "node/commands/command.h"

namespace lockstep::commands {

void lcs(Call& call);

}  // namespace lockstep::commands
