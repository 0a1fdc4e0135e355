// Interns long strings by a hash of all their bytes.
//
// Lua's own hash looks at no more than 32 of them. Jobs that differ only in an id would then all share one chain, and a
// script that reads thousands of them would take quadratic time.
#pragma once

#include "node/script/vm/insides.h"

namespace lockstep::script {

constexpr size_t kLongStringBytesMin = 32;

const String* intern_long_string(lua_State* lua, View text);

}  // namespace lockstep::script
