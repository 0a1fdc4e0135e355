// Lua's count hook sees instructions, but one instruction or library call can do any amount of work. So the linker
// sends the calls that Lua's own files make to a few of its inner functions through probes (`--wrap` in
// CMakeLists.txt), which charge the current meter, and refuse changes to the tables in a sealed heap.
#pragma once

#include "node/script/vm/lua.h"

// Declares one of Lua's functions as `real_NAME`, and begins the definition of the probe that stands in for it.
// It must be one that calls other files: its own file's calls of a leaf assume that most registers survive.
#define PROBE(result, name, symbol, ...)                  \
  result real_##name(__VA_ARGS__) asm("__real_" symbol);  \
  result probe_##name(__VA_ARGS__) asm("__wrap_" symbol); \
  [[gnu::used]] result probe_##name(__VA_ARGS__)

namespace lockstep::script {

// Raises an error if the table belongs to the libraries.
void check_writable(lua_State* lua, const void* table);

// Sizes the table of interned strings, so that short scripts need not grow it. `count` is a power of two.
void reserve_strings(lua_State* lua, int count);

}  // namespace lockstep::script
