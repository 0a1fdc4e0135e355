#include "node/script/for_redis.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "node/script/variables.h"
#include "node/script/vm/insides.h"

namespace lockstep::script {
namespace {

// An expression that gives a copy of the globals, with `server`. Redis lets a function change neither its globals nor
// its environment, so text that is loaded gets these names as locals, unless it has no room for them.
constexpr View kGlobals =
    "loadstring[[local g = {} for k, v in pairs(_G) do g[k] = v end g.server, g._G = redis, g "
    "function g.loadstring(text, name) local f, problem = loadstring(text, name) if not f then return f, problem end "
    "local bind = loadstring('local server, _G, load, loadstring = ... return function(...) ' .. text .. '\\nend', "
    "name or text) return bind and bind(redis, g, g.load, g.loadstring) or f end "
    "function g.load(read, name) local parts = {} "
    "local f, problem = load(function() local part = read() parts[#parts + 1] = part return part end, name) "
    "if not f then return f, problem end return g.loadstring(table.concat(parts), name or '=(load)') end "
    "return setmetatable(g, getmetatable(_G))]]()";

bool finds_globals(View name) { return name == "_G" || name == "load" || name == "loadstring"; }

// What takes the place of a global. Empty if it stays.
Bytes stand_in_for(const Variable& global, View code_from_there, View globals) {
  if (global.name == "server") return "redis";
  if (!finds_globals(global.name) || global.names_function || code_from_there.starts_with(kGlobals)) return {};
  if (!global.field.empty() && global.field != "server" && !finds_globals(global.field)) return {};
  return Bytes(globals).append(".").append(global.name);
}

View code_of(View source) { return source.substr(std::min(source.find('\n'), source.size())); }

bool compiles(View code) {
  const Meter meter({.limit = {UINT32_MAX, UINT32_MAX}});
  Heap heap;
  lua_State* lua = lua_newstate(Heap::reallocate, &heap);
  return lua != nullptr && luaL_loadbuffer(lua, code.data(), code.size(), "") == 0;
}

// `shares`: one copy of the globals, kept by a new local, serves the whole library.
Bytes rewrite(View source, bool shares) {
  const std::vector<Variable> variables = variables_in(code_of(source));
  absl::flat_hash_set<View> names;
  for (const Variable& variable : variables) names.insert(variable.name);
  // The stand-ins use these two globals, so locals that would hide them get a suffix that no other variable has.
  int number = 1;
  const auto renamed = [&](View local) { return Bytes(local) + "_" + std::to_string(number); };
  while (names.contains(renamed("redis")) || names.contains(renamed("loadstring")) ||
         names.contains(renamed("globals")))
    ++number;
  const Bytes globals = shares ? renamed("globals") + "()" : Bytes(kGlobals);

  Bytes result;
  size_t copied = 0;
  bool has_stand_ins = false;
  bool uses_globals = false;
  for (const Variable& variable : variables) {
    const auto offset = static_cast<size_t>(variable.name.data() - source.data());
    const bool hides = variable.is_local && (variable.name == "redis" || variable.name == "loadstring");
    const Bytes text = variable.is_local ? (hides ? renamed(variable.name) : Bytes())
                                         : stand_in_for(variable, source.substr(offset), globals);
    if (text.empty()) continue;
    has_stand_ins = has_stand_ins || !hides;
    uses_globals = uses_globals || text.starts_with(globals);
    result.append(source.substr(copied, offset - copied)).append(text);
    copied = offset + variable.name.size();
  }
  if (shares && uses_globals) {
    result.insert(result.find('\n') + 1,
                  fmt::format("local {0} do local g function {0}() g = g or {1} return g end end; ", renamed("globals"),
                              kGlobals));
  }
  return has_stand_ins ? result.append(source.substr(copied)) : Bytes(source);
}

}  // namespace

// Lua limits a function's locals and upvalues. A library that has no room for one more gets a copy for each use.
Bytes source_for_redis(View source) {
  Bytes shared = rewrite(source, true);
  return shared == source || compiles(code_of(shared)) ? shared : rewrite(source, false);
}

}  // namespace lockstep::script
