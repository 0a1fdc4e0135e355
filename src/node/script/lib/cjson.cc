// The `cjson` table.
#include "node/script/lib/json.h"
#include "node/script/lib/modules.h"

namespace lockstep::script {
namespace {

JsonOptions& options_of(lua_State* lua) { return *static_cast<JsonOptions*>(lua_touserdata(lua, lua_upvalueindex(1))); }

int encode(lua_State* lua) {
  luaL_argcheck(lua, lua_gettop(lua) == 1, 1, "expected 1 argument");
  encode_json(lua, options_of(lua));
  return 1;
}

int decode(lua_State* lua) {
  luaL_argcheck(lua, lua_gettop(lua) == 1, 1, "expected 1 argument");
  decode_json(lua, options_of(lua), check_string(lua, 1));
  return 1;
}

// A function for settings takes each as an optional argument, and returns them all.

void take_arguments(lua_State* lua, int count) {
  luaL_argcheck(lua, lua_gettop(lua) <= count, count + 1, "found too many arguments");
  lua_settop(lua, count);
}

void exchange_number(lua_State* lua, int argument, int& setting, int least, int most) {
  if (!lua_isnil(lua, argument)) {
    const int value = luaL_checkint(lua, argument);
    if (value < least || value > most) {
      luaL_argerror(lua, argument, fmt::format("expected integer between {} and {}", least, most).c_str());
    }
    setting = value;
  }
  lua_pushinteger(lua, setting);
}

void exchange_switch(lua_State* lua, int argument, int& setting, bool may_be_null) {
  const std::array<const char*, 4> names = {"off", "on", may_be_null ? "null" : nullptr, nullptr};
  if (lua_isboolean(lua, argument)) {
    setting = lua_toboolean(lua, argument);
  } else if (!lua_isnil(lua, argument)) {
    setting = luaL_checkoption(lua, argument, nullptr, names.data());
  }
  setting <= 1 ? lua_pushboolean(lua, setting) : push(lua, "null");
}

template <int JsonOptions::* kSetting, int kMost>
int number_setting(lua_State* lua) {
  take_arguments(lua, 1);
  exchange_number(lua, 1, options_of(lua).*kSetting, 1, kMost);
  return 1;
}

template <int JsonOptions::* kSetting, bool kMayBeNull = false>
int switch_setting(lua_State* lua) {
  take_arguments(lua, 1);
  exchange_switch(lua, 1, options_of(lua).*kSetting, kMayBeNull);
  return 1;
}

int sparse_settings(lua_State* lua) {
  JsonOptions& options = options_of(lua);
  take_arguments(lua, 3);
  exchange_switch(lua, 1, options.convert_sparse, false);
  exchange_number(lua, 2, options.sparse_ratio, 0, INT32_MAX);
  exchange_number(lua, 3, options.sparse_safe, 0, INT32_MAX);
  return 3;
}

int push_module(lua_State* lua) {
  lua_createtable(lua, 0, 16);
  new (lua_newuserdata(lua, sizeof(JsonOptions))) JsonOptions;
  set_closures(lua, {{"encode", encode},
                     {"decode", decode},
                     {"encode_sparse_array", sparse_settings},
                     {"encode_max_depth", number_setting<&JsonOptions::encode_depth, INT32_MAX>},
                     {"decode_max_depth", number_setting<&JsonOptions::decode_depth, INT32_MAX>},
                     {"encode_number_precision", number_setting<&JsonOptions::precision, 14>},
                     {"encode_keep_buffer", switch_setting<&JsonOptions::keep_buffer>},
                     {"encode_invalid_numbers", switch_setting<&JsonOptions::encode_invalid, true>},
                     {"decode_invalid_numbers", switch_setting<&JsonOptions::decode_invalid>},
                     {"new", push_module}});
  lua_pushlightuserdata(lua, nullptr);
  lua_setfield(lua, -2, "null");
  push(lua, "cjson");
  lua_setfield(lua, -2, "_NAME");
  push(lua, "2.1.0");
  lua_setfield(lua, -2, "_VERSION");
  return 1;
}

}  // namespace

void open_cjson(lua_State* lua) {
  push_module(lua);
  lua_setglobal(lua, "cjson");
}

}  // namespace lockstep::script
