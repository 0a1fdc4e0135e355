#include "node/script/for_redis.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "node/script/variables.h"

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
Bytes stand_in_for(const Variable& global, View code_from_there) {
  if (global.name == "server") return "redis";
  if (!finds_globals(global.name) || global.names_function || code_from_there.starts_with(kGlobals)) return {};
  if (!global.field.empty() && global.field != "server" && !finds_globals(global.field)) return {};
  return Bytes(kGlobals).append(".").append(global.name);
}

}  // namespace

Bytes source_for_redis(View source) {
  const View code = source.substr(std::min(source.find('\n'), source.size()));
  const std::vector<Variable> variables = variables_in(code);
  absl::flat_hash_set<View> names;
  for (const Variable& variable : variables) names.insert(variable.name);
  // The stand-ins use these two globals, so locals that would hide them get a suffix that no other variable has.
  int number = 1;
  const auto renamed = [&](View local) { return Bytes(local) + "_" + std::to_string(number); };
  while (names.contains(renamed("redis")) || names.contains(renamed("loadstring"))) ++number;

  Bytes result;
  size_t copied = 0;
  bool has_stand_ins = false;
  for (const Variable& variable : variables) {
    const auto offset = static_cast<size_t>(variable.name.data() - source.data());
    const bool hides = variable.is_local && (variable.name == "redis" || variable.name == "loadstring");
    const Bytes text =
        variable.is_local ? (hides ? renamed(variable.name) : Bytes()) : stand_in_for(variable, source.substr(offset));
    if (text.empty()) continue;
    has_stand_ins = has_stand_ins || !hides;
    result.append(source.substr(copied, offset - copied)).append(text);
    copied = offset + variable.name.size();
  }
  return has_stand_ins ? result.append(source.substr(copied)) : Bytes(source);
}

}  // namespace lockstep::script
