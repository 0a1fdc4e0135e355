// The `cmsgpack` table: Lua values as MessagePack and back, by the choices that Redis makes.
#include <msgpack.hpp>

#include "common/base/codec.h"
#include "node/script/lib/modules.h"

namespace lockstep::script {
namespace {

constexpr int kPackDepthMax = 16;  // a table that lies deeper becomes nil, which ends cycles
constexpr uint32_t kGrownPairsMax = 256;
constexpr uint64_t kValueTicks = 10;

class Packer {
 public:
  explicit Packer(lua_State* lua) : lua_(lua), out_(lua), packer_(*this) {}

  View bytes() const { return out_.view(); }
  void write(const char* data, size_t size) { out_.add({data, size}); }

  void pop_value(int depth) {
    charge(kValueTicks);
    const int type = lua_type(lua_, -1);
    if (type == LUA_TSTRING) {
      const View text = view_at(lua_, -1);
      packer_.pack_str(text.size()).pack_str_body(text.data(), text.size());
    } else if (type == LUA_TNUMBER) {
      add_number(lua_tonumber(lua_, -1));
    } else if (type == LUA_TBOOLEAN) {
      lua_toboolean(lua_, -1) != 0 ? packer_.pack_true() : packer_.pack_false();
    } else if (type == LUA_TTABLE && depth < kPackDepthMax) {
      add_table(depth + 1);
    } else {
      packer_.pack_nil();
    }
    lua_pop(lua_, 1);
  }

 private:
  void add_number(double number) {
    const int64_t whole = truncated(number);
    if (static_cast<double>(whole) == number) {
      packer_.pack_int64(whole);
    } else if (static_cast<float>(number) == number) {
      add_real('\xca', __builtin_bswap32(std::bit_cast<uint32_t>(static_cast<float>(number))));
    } else {
      add_real('\xcb', __builtin_bswap64(std::bit_cast<uint64_t>(number)));
    }
  }

  // The library would turn some reals into integers.
  void add_real(char marker, auto bits) {
    out_.add(marker);
    out_.add(bytes_of(bits));
  }

  void add_table(int depth) {
    luaL_checkstack(lua_, 4, "in function mp_encode_lua_table");
    int count = 0;
    int64_t greatest = 0;
    bool indexed = true;
    for (lua_pushnil(lua_); lua_next(lua_, -2) != 0; lua_pop(lua_, 1), ++count) {
      const double key = lua_type(lua_, -2) == LUA_TNUMBER ? lua_tonumber(lua_, -2) : 0;
      indexed = indexed && key >= 1 && static_cast<double>(truncated(key)) == key;
      greatest = std::max(greatest, truncated(key));
    }
    if (indexed && greatest == count) {
      packer_.pack_array(count);
      for (int index = 1; index <= count; ++index) {
        lua_rawgeti(lua_, -1, index);
        pop_value(depth);
      }
      return;
    }
    packer_.pack_map(count);
    for (lua_pushnil(lua_); lua_next(lua_, -2) != 0;) {
      lua_pushvalue(lua_, -2);
      pop_value(depth);
      pop_value(depth);
    }
  }

  lua_State* lua_;
  Buffer out_;
  msgpack::packer<Packer> packer_;
};

// Pushes what the library's parser finds. An array that is being filled has its next index above it on the stack.
class Pusher : public msgpack::null_visitor {
 public:
  Pusher(lua_State* lua, size_t input_bytes) : lua_(lua), input_bytes_(input_bytes) {}

  bool visit_nil() { return after(lua_pushnil); }
  bool visit_boolean(bool value) { return after(lua_pushboolean, value ? 1 : 0); }
  bool visit_positive_integer(uint64_t value) { return visit_float64(static_cast<double>(value)); }
  bool visit_negative_integer(int64_t value) { return visit_float64(static_cast<double>(value)); }
  bool visit_float32(float value) { return visit_float64(value); }
  bool visit_float64(double value) { return after(lua_pushnumber, value); }
  bool visit_str(const char* data, uint32_t size) { return after(push, View(data, size)); }
  bool visit_bin(const char* /*data*/, uint32_t /*size*/) { parse_error(0, 0); }
  bool visit_ext(const char* /*data*/, uint32_t /*size*/) { parse_error(0, 0); }

  // A small map grows as it does in Redis, and so is traversed in the same order.
  bool start_map(uint32_t pairs) { return push_table(0, pairs > kGrownPairsMax ? pairs : 0); }
  bool end_map_value() { return after(lua_rawset, -3); }
  bool start_array(uint32_t items) { return push_table(items, 0) && after(lua_pushinteger, 1); }
  bool end_array_item() {
    const lua_Integer index = lua_tointeger(lua_, -2);
    lua_rawset(lua_, -3);
    return after(lua_pushinteger, index + 1);
  }
  bool end_array() { return after(lua_settop, -2); }

  [[noreturn]] void parse_error(size_t /*parsed*/, size_t /*at*/) { raise(lua_, "Bad data format in input."); }
  [[noreturn]] void insufficient_bytes(size_t /*parsed*/, size_t /*at*/) { raise(lua_, "Missing bytes in input."); }

 private:
  bool push_table(uint32_t items, uint32_t pairs) {
    if (items + pairs > input_bytes_) insufficient_bytes(0, 0);
    luaL_checkstack(lua_, 4, "too deeply nested");
    return after(lua_createtable, static_cast<int>(items), static_cast<int>(pairs));
  }

  bool after(auto step, auto... args) {
    charge(kValueTicks);
    step(lua_, args...);
    return true;
  }

  lua_State* lua_;
  size_t input_bytes_;
};

int pack(lua_State* lua) {
  const int count = lua_gettop(lua);
  if (count == 0) luaL_argerror(lua, 0, "MessagePack pack needs input.");
  Packer packer(lua);
  for (int index = 1; index <= count; ++index) {
    lua_pushvalue(lua, index);
    packer.pop_value(0);
  }
  push(lua, packer.bytes());
  return 1;
}

// Pushes up to `limit` values from `offset` on. Unless both are 0, which means all, the next offset goes before them.
int unpack_values(lua_State* lua, int64_t limit, int64_t offset) {
  const View input = check_string(lua, 1);
  if (offset < 0 || limit < 0)
    raise(lua, "Invalid request to unpack with offset of {} and limit of {}.", offset, limit);
  if (offset > std::ssize(input)) raise(lua, "Start offset {} greater than input length {}.", offset, input.size());
  const bool all = limit == 0 && offset == 0;
  lua_settop(lua, 1);
  size_t at = offset;
  for (Pusher pusher(lua, input.size()); at < input.size() && (all || lua_gettop(lua) <= limit);) {
    luaL_checkstack(lua, 4, "too many return values at once; use unpack_one or unpack_limit instead.");
    charge(32);
    msgpack::parse(input.data(), input.size(), at, pusher);
  }
  if (!all) {
    lua_pushinteger(lua, at == input.size() ? -1 : static_cast<lua_Integer>(at));
    lua_insert(lua, 2);
  }
  return lua_gettop(lua) - 1;
}

}  // namespace

void open_cmsgpack(lua_State* lua) {
  lua_createtable(lua, 0, 4);
  set_functions(lua,
                {{"pack", pack},
                 {"unpack", [](lua_State* state) { return unpack_values(state, 0, 0); }},
                 {"unpack_one", [](lua_State* state) { return unpack_values(state, 1, luaL_optinteger(state, 2, 0)); }},
                 {"unpack_limit", [](lua_State* state) {
                    const lua_Integer limit = luaL_checkinteger(state, 2);
                    return unpack_values(state, limit, luaL_optinteger(state, 3, 0));
                  }}});
  lua_setglobal(lua, "cmsgpack");
}

}  // namespace lockstep::script
