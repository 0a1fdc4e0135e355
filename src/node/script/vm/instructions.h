// Charges the current meter for the instructions of Lua's virtual machine.
#pragma once

#include "node/script/vm/lua.h"

namespace lockstep::script {

// The most that may run between two charges. A new coroutine pays for as many in advance.
constexpr int kInstructionsPerCharge = 256;

void count_instructions(lua_State* lua);

}  // namespace lockstep::script
