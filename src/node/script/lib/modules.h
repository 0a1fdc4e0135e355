// The libraries that scripts see. Each function sets globals in a new state. All that they keep lies in the Lua heap,
// and all that they do is charged to the current meter.
#pragma once

#include "node/script/vm/lua.h"

namespace lockstep::script {

void open_standard(lua_State* lua);  // Lua's own, less what reaches outside; and `bit`
void open_patterns(lua_State* lua);  // replaces the pattern functions of `string`
void open_math(lua_State* lua);      // replaces the functions of `math` whose results vary between machines
void open_cjson(lua_State* lua);
void open_cmsgpack(lua_State* lua);
void open_struct(lua_State* lua);

// As lua_pcall, but what stops the script is not caught.
int protected_call(lua_State* lua, int arguments, int results, int handler);
// As luaL_loadbuffer, but it takes no bytecode.
int load_source(lua_State* lua, View source, const char* name);

}  // namespace lockstep::script
