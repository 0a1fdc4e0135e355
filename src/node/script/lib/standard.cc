// Lua's standard libraries, with the functions replaced that could escape the meter or show more than the log holds.
#include <absl/strings/ascii.h>

#include <cmath>

#include "common/base/check.h"
#include "node/script/lib/modules.h"
#include "node/script/vm/instructions.h"
#include "node/script/vm/probes.h"

extern "C" {
#include <lua5.1/lua-bitop.h>
}

namespace lockstep::script {
namespace {

constexpr uint64_t kCaughtErrorTicks = 16 * kTicksPerUnit;  // an error is a C++ exception
constexpr uint64_t kCompileTicksPerByte = 8;
constexpr uint64_t kNumberTextTicks = 64;

int checked_status(int status) {
  Meter::current()->check();
  CHECK(status >= 0);  // else Lua swallowed an exception that the meter never saw
  if (status != 0) charge(kCaughtErrorTicks);
  return status;
}

// The parser keeps pending jumps in lists, and walks one for each jump that it adds. At worst they are all in one.
uint64_t jump_ticks(View source) {
  uint64_t jumps = 0;
  for (size_t start = 0, end = 0; start < source.size(); start = ++end) {
    while (end < source.size() && absl::ascii_isalpha(source[end])) ++end;
    const View word = source.substr(start, end - start);
    jumps += word == "or" || word == "and" || word == "elseif" || word == "break" ? 1 : 0;
  }
  return jumps * jumps / 2;
}

// Redis's pcall gives the text of an error that is a table with `err`.
int pcall(lua_State* lua) {
  luaL_checkany(lua, 1);
  lua_pushboolean(lua, 1);
  lua_insert(lua, 1);
  if (protected_call(lua, lua_gettop(lua) - 2, LUA_MULTRET, 0) == 0) return lua_gettop(lua);
  if (lua_istable(lua, 2)) {
    lua_getfield(lua, 2, "err");
    if (lua_isstring(lua, 3) != 0) lua_replace(lua, 2);
  }
  lua_settop(lua, 2);
  lua_pushboolean(lua, 0);
  lua_replace(lua, 1);
  return 2;
}

// For xpcall and coroutine.resume, whose first result tells whether they caught something.
int catching(lua_State* lua) {
  const int results = call_wrapped(lua);
  surcharge(48);
  charge(16 + results);
  checked_status(lua_toboolean(lua, -results) != 0 ? 0 : LUA_ERRRUN);
  return results;
}

// It may end before any of its instructions has been looked at, and they may all be slow ones.
void charge_coroutine() {
  surcharge(8 * kInstructionsPerCharge);
  charge(kInstructionsPerCharge);
}

int create_coroutine(lua_State* lua) {
  charge_coroutine();
  return call_wrapped(lua);
}

// Its upvalues are Lua's own coroutine.resume and the coroutine.
int resume_or_raise(lua_State* lua) {
  lua_pushvalue(lua, lua_upvalueindex(2));
  lua_insert(lua, 1);
  const int results = catching(lua);
  if (lua_toboolean(lua, -results) != 0) return results - 1;
  if (lua_isstring(lua, -1) != 0) raise(lua, "{}", view_at(lua, -1));
  raise_top(lua);
}

int wrap_coroutine(lua_State* lua) {
  luaL_argcheck(lua, lua_isfunction(lua, 1) && lua_iscfunction(lua, 1) == 0, 1, "Lua function expected");
  charge_coroutine();
  lua_pushvalue(lua, lua_upvalueindex(1));
  lua_State* coroutine = lua_newthread(lua);
  lua_pushvalue(lua, 1);
  lua_xmove(lua, coroutine, 1);
  lua_pushcclosure(lua, resume_or_raise, 2);
  return 1;
}

int load_failure(lua_State* lua) {
  lua_pushnil(lua);
  lua_insert(lua, -2);
  return 2;
}

int load_results(lua_State* lua, View source, const char* name) {
  return load_source(lua, source, name) == 0 ? 1 : load_failure(lua);
}

int loadstring(lua_State* lua) {
  const View source = check_string(lua, 1);
  return load_results(lua, source, luaL_optstring(lua, 2, source.data()));
}

int load(lua_State* lua) {
  constexpr View kNoString = "reader function must return a string";
  const char* name = luaL_optstring(lua, 2, "=(load)");
  luaL_checktype(lua, 1, LUA_TFUNCTION);
  Buffer source(lua);
  for (;; lua_pop(lua, 1)) {
    lua_pushvalue(lua, 1);
    charge(16);
    if (!Meter::current()->has(Feature::kRedisLuaDetails)) {
      lua_call(lua, 0, 1);
    } else if (protected_call(lua, 0, 1, 0) != 0) {
      return load_failure(lua);
    }
    if (!lua_isnil(lua, -1) && lua_isstring(lua, -1) == 0) {
      if (!Meter::current()->has(Feature::kRedisLuaDetails)) raise(lua, kNoString);
      luaL_where(lua, 1);
      push(lua, kNoString);
      lua_concat(lua, 2);
      return load_failure(lua);
    }
    if (view_at(lua, -1).empty()) return load_results(lua, source.view(), name);
    source.add(view_at(lua, -1));
  }
}

// Shows a place in the heap, which is the same on every node, where Lua would show an address.
int tostring(lua_State* lua) {
  const void* object = lua_topointer(lua, 1);
  if (object == nullptr) return call_wrapped(lua);
  if (luaL_callmeta(lua, 1, "__tostring") == 0) {
    push(lua, fmt::format("{}: {:#010x}", luaL_typename(lua, 1), heap_of(lua).offset_of(object)));
  }
  return 1;
}

// With a base, Lua reads the digits by a way that has no probe.
int tonumber(lua_State* lua) {
  if (lua_gettop(lua) > 1 && lua_type(lua, 1) == LUA_TSTRING) charge(lua_objlen(lua, 1));
  return call_wrapped(lua);
}

int setmetatable(lua_State* lua) {
  if (lua_istable(lua, 1)) check_writable(lua, lua_topointer(lua, 1));
  return call_wrapped(lua);
}

// The collector's pace stays as it is, since the price of an allocation includes its share of collecting.
int collectgarbage(lua_State* lua) {
  const View option = luaL_optstring(lua, 1, "collect");
  if (option == "setpause" || option == "setstepmul") {
    lua_pushinteger(lua, 200);
    return 1;
  }
  if (option != "count") {
    surcharge(heap_of(lua).collection_ticks());
    charge(heap_of(lua).image().size() / 8);
  }
  if (option == "step") {
    lua_gc(lua, LUA_GCCOLLECT, 0);
    lua_pushboolean(lua, 1);
    return 1;
  }
  return call_wrapped(lua);
}

// Lua's own overflows on a wide range.
int unpack(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  const int64_t first = luaL_optint(lua, 2, 1);
  const int64_t last = luaL_optint(lua, 3, lua_objlen(lua, 1));
  if (first > last) return 0;
  const int64_t count = last - first + 1;
  if (count > LUAI_MAXCSTACK || lua_checkstack(lua, static_cast<int>(count)) == 0) {
    raise(lua, "too many results to unpack");
  }
  for (int64_t index = first; index <= last; ++index) lua_rawgeti(lua, 1, static_cast<int>(index));
  return static_cast<int>(count);
}

int repeat(lua_State* lua) {
  const View piece = check_string(lua, 1);
  const size_t bytes = piece.size() * std::max(luaL_checkint(lua, 2), 0);
  Buffer result(lua);
  char* out = result.extend(bytes);
  if (bytes != 0) std::memcpy(out, piece.data(), piece.size());
  for (size_t done = piece.size(); done < bytes; done *= 2) std::memcpy(out + done, out, std::min(done, bytes - done));
  push(lua, result.view());
  return 1;
}

// For a function that builds its result a byte at a time.
int bytewise(lua_State* lua) {
  const int results = call_wrapped(lua);
  charge(lua_objlen(lua, -1) / 2);
  return results;
}

// Printing or dividing a number takes a step for each bit of its exponent.
void charge_magnitude(lua_State* lua, int index) {
  int exponent = 0;
  std::frexp(lua_tonumber(lua, index), &exponent);
  charge(2 * std::abs(exponent));
}

int fmod(lua_State* lua) {
  charge_magnitude(lua, 1);
  charge_magnitude(lua, 2);
  return call_wrapped(lua);
}

// Its arguments may be long strings of which it keeps little, and numbers are slow to print.
int format(lua_State* lua) {
  for (int index = lua_gettop(lua); index > 0; --index) {
    charge(kNumberTextTicks + (lua_type(lua, index) == LUA_TSTRING ? lua_objlen(lua, index) / 32 : 0));
    if (lua_type(lua, index) == LUA_TNUMBER) charge_magnitude(lua, index);
  }
  return bytewise(lua);
}

int many_results(lua_State* lua) {
  const int results = call_wrapped(lua);
  charge(results);
  return results;
}

// The library overflows a buffer on the least width.
int tohex(lua_State* lua) {
  if (!lua_isnoneornil(lua, 2)) {
    const auto width = static_cast<int32_t>(truncated(luaL_checknumber(lua, 2)));
    lua_pushinteger(lua, std::clamp(width, -8, 8));
    lua_replace(lua, 2);
  }
  return call_wrapped(lua);
}

// The script's own work so far, at the nominal half a microsecond a unit.
int clock(lua_State* lua) {
  Meter::current()->settle();
  lua_pushnumber(lua, static_cast<double>(Meter::current()->units()) / 2e6);
  return 1;
}

// Leaves the library's table on the stack.
void open(lua_State* lua, lua_CFunction opener) {
  lua_pushcfunction(lua, opener);
  lua_call(lua, 0, 1);
}

}  // namespace

int protected_call(lua_State* lua, int arguments, int results, int handler) {
  return checked_status(lua_pcall(lua, arguments, results, handler));
}

int load_source(lua_State* lua, View source, const char* name) {
  if (source.starts_with(LUA_SIGNATURE[0])) {
    push(lua, "bytecode is not accepted");
    return LUA_ERRSYNTAX;
  }
  charge(source.size() * kCompileTicksPerByte + jump_ticks(source));
  return checked_status(luaL_loadbuffer(lua, source.data(), source.size(), name));
}

void open_standard(lua_State* lua) {
  const int top = lua_gettop(lua);
  open(lua, luaopen_base);
  for (const char* name : {"dofile", "loadfile", "print", "newproxy"}) {
    lua_pushnil(lua);
    lua_setglobal(lua, name);
  }
  set_functions(lua, {{"pcall", pcall}, {"loadstring", loadstring}, {"load", load}, {"unpack", unpack}});
  wrap_functions(lua, {{"xpcall", catching},
                       {"tostring", tostring},
                       {"tonumber", tonumber},
                       {"setmetatable", setmetatable},
                       {"collectgarbage", collectgarbage}});

  lua_getglobal(lua, "coroutine");
  lua_getfield(lua, -1, "resume");
  lua_pushcclosure(lua, wrap_coroutine, 1);
  lua_setfield(lua, -2, "wrap");
  wrap_functions(lua, {{"create", create_coroutine}, {"resume", catching}});

  open(lua, luaopen_string);
  set_functions(lua, {{"rep", repeat}});
  wrap_functions(lua, {{"upper", bytewise},
                       {"lower", bytewise},
                       {"reverse", bytewise},
                       {"dump", bytewise},
                       {"format", format},
                       {"byte", many_results}});

  open(lua, luaopen_table);
  wrap_functions(lua, {{"concat", bytewise}});
  open(lua, luaopen_math);
  wrap_functions(lua, {{"fmod", fmod}, {"mod", fmod}});
  open(lua, luaopen_bit);
  wrap_functions(lua, {{"tohex", tohex}});
  lua_createtable(lua, 0, 1);
  set_functions(lua, {{"clock", clock}});
  lua_setglobal(lua, "os");
  lua_settop(lua, top);
}

}  // namespace lockstep::script
