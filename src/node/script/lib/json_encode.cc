#include <fmt/format.h>

#include <cmath>

#include "node/script/lib/json.h"

namespace lockstep::script {
namespace {

class Encoder {
 public:
  Encoder(lua_State* lua, const JsonOptions& options) : lua_(lua), options_(options), out_(lua) {}

  View text() const { return out_.view(); }

  // Of the value on top of the stack.
  void add_value() {
    charge(8);
    switch (lua_type(lua_, -1)) {
      case LUA_TSTRING:
        add_string(view_at(lua_, -1));
        break;
      case LUA_TNUMBER:
        add_number(-1);
        break;
      case LUA_TBOOLEAN:
        out_.add(lua_toboolean(lua_, -1) != 0 ? "true" : "false");
        break;
      case LUA_TTABLE:
        add_table(nesting_.enter());
        nesting_.leave();
        break;
      case LUA_TNIL:
      case LUA_TLIGHTUSERDATA:
        out_.add("null");
        break;  // cjson.null is the only one that a script can hold
      default:
        fail(-1, "type not supported");
    }
  }

 private:
  [[noreturn]] void fail(int index, View cause) {
    raise(lua_, "Cannot serialise {}: {}", luaL_typename(lua_, index), cause);
  }

  void add_string(View string) {
    constexpr View kSpecial = "\"\\/\b\f\n\r\t";
    constexpr View kEscaped = "\"\\/bfnrt";
    charge(string.size() / 2);
    out_.add('"');
    size_t copied = 0;
    for (size_t i = 0; i < string.size(); ++i) {
      const auto byte = static_cast<uint8_t>(string[i]);
      if (byte >= ' ' && byte != '"' && byte != '\\' && byte != '/' && byte != 0x7f) continue;
      charge(8);
      out_.add(string.substr(copied, i - copied));
      copied = i + 1;
      out_.add('\\');
      const size_t special = kSpecial.find(string[i]);
      special != View::npos ? out_.add(kEscaped[special]) : out_.add(fmt::format("u{:04x}", byte));
    }
    out_.add(string.substr(copied));
    out_.add('"');
  }

  void add_number(int index) {
    const double number = lua_tonumber(lua_, index);
    if (!std::isfinite(number) && options_.encode_invalid == 0) fail(index, "must not be NaN or Inf");
    if (!std::isfinite(number) && options_.encode_invalid == 2) return out_.add("null");
    if (std::isnan(number)) return out_.add("nan");
    surcharge(24);
    charge(32);
    std::array<char, 32> digits;
    out_.add(View(digits.data(), fmt::format_to(digits.data(), "{:.{}g}", number, options_.precision)));
  }

  // Zero unless the table is an array.
  int array_length() {
    double greatest = 0;
    double items = 0;
    for (lua_pushnil(lua_); lua_next(lua_, -2) != 0; lua_pop(lua_, 1)) {
      const double key = lua_type(lua_, -2) == LUA_TNUMBER ? lua_tonumber(lua_, -2) : 0;
      if (key < 1 || key != std::floor(key)) {
        lua_pop(lua_, 2);
        return 0;
      }
      greatest = std::max(greatest, key);
      ++items;
    }
    // In Redis such a key overflows the length, so tables by millisecond or by a large id have always been objects.
    if (greatest > INT32_MAX && Meter::current()->has(Feature::kRedisLuaDetails)) return 0;
    const bool sparse =
        options_.sparse_ratio > 0 && greatest > items * options_.sparse_ratio && greatest > options_.sparse_safe;
    if (!sparse && greatest < INT32_MAX) return static_cast<int>(greatest);
    if (options_.convert_sparse == 0) fail(-1, "excessively sparse array");
    return 0;
  }

  void add_table(int depth) {
    if (depth > std::min(options_.encode_depth, JsonOptions::kDepthMax) || lua_checkstack(lua_, 4) == 0) {
      raise(lua_, "Cannot serialise, excessive nesting ({})", depth);
    }
    const int length = array_length();
    if (length == 0) return add_object();
    for (int index = 1; index <= length; ++index, lua_pop(lua_, 1)) {
      out_.add(index == 1 ? '[' : ',');
      lua_rawgeti(lua_, -1, index);
      add_value();
    }
    out_.add(']');
  }

  void add_object() {
    out_.add('{');
    bool first = true;
    for (lua_pushnil(lua_); lua_next(lua_, -2) != 0; lua_pop(lua_, 1)) {
      if (!std::exchange(first, false)) out_.add(',');
      if (lua_type(lua_, -2) == LUA_TSTRING) {
        add_string(view_at(lua_, -2));
      } else if (lua_type(lua_, -2) == LUA_TNUMBER) {
        out_.add('"');
        add_number(-2);
        out_.add('"');
      } else {
        fail(-2, "table key must be a number or string");
      }
      out_.add(':');
      add_value();
    }
    out_.add('}');
  }

  lua_State* lua_;
  const JsonOptions& options_;
  Buffer out_;
  Nesting nesting_;
};

}  // namespace

void encode_json(lua_State* lua, const JsonOptions& options) {
  Encoder encoder(lua, options);
  encoder.add_value();
  push(lua, encoder.text());
}

}  // namespace lockstep::script
