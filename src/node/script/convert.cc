#include "node/script/convert.h"

#include "common/base/check.h"
#include "common/base/numbers.h"
#include "node/resp/reply_parser.h"

namespace lockstep::script {
namespace {

constexpr int kDepthMax = 1000;
constexpr int kReplyStackMax = 128;  // far deeper than any whole reply
constexpr size_t kErrorBytesMax = 64 * kKiB;
constexpr uint64_t kValueTicks = 8;

View before_zero(View text) { return text.substr(0, text.find('\0')); }

// Replaces the value on top of the stack by a table that holds it under `name`.
void box(lua_State* lua, const char* name) {
  lua_createtable(lua, 0, 1);
  lua_insert(lua, -2);
  lua_setfield(lua, -2, name);
}

class Reader {
 public:
  Reader(lua_State* lua, View reply, resp::Protocol spoken) : lua_(lua), rest_(reply), spoken_(spoken) {}

  void push_value() {
    resp::Token token;
    // A command that met a cold record may leave its reply unfinished. The missing values then read as nulls.
    if (lua_gettop(lua_) > kReplyStackMax || resp::next_token(rest_, token) != resp::Parse::kDone) token = {};
    charge(kValueTicks);
    switch (token.type) {
      case resp::Type::kBulk:
        push(lua_, token.text);
        break;
      case resp::Type::kInteger:
        lua_pushnumber(lua_, static_cast<double>(token.number));
        break;
      case resp::Type::kBoolean:
        lua_pushboolean(lua_, static_cast<int>(token.number));
        break;
      case resp::Type::kNull:
        spoken_ == resp::Protocol::kResp2 ? lua_pushboolean(lua_, 0) : lua_pushnil(lua_);
        break;
      case resp::Type::kError:
        push_error(lua_, token.text);
        break;
      case resp::Type::kStatus:
        push_boxed(token.text, "ok");
        break;
      case resp::Type::kBigNumber:
        push_boxed(token.text, "big_number");
        break;
      case resp::Type::kReal:
        lua_pushnumber(lua_, parse_double(token.text).value_or(std::numeric_limits<double>::quiet_NaN()));
        box(lua_, "double");
        break;
      case resp::Type::kVerbatim:
        push_boxed(token.text.substr(4), "string");
        push(lua_, token.text.substr(0, 3));
        lua_setfield(lua_, -2, "format");
        box(lua_, "verbatim_string");
        break;
      case resp::Type::kArray:
      case resp::Type::kPush:
        push_array(count_of(token));
        break;
      case resp::Type::kSet:
      case resp::Type::kMap:
        push_keyed(count_of(token), token.type == resp::Type::kMap);
        break;
    }
  }

 private:
  int count_of(const resp::Token& token) {
    luaL_checkstack(lua_, 8, "nested reply");
    return static_cast<int>(std::min<uint64_t>(token.number, rest_.size()));
  }

  void push_boxed(View text, const char* name) {
    push(lua_, text);
    box(lua_, name);
  }

  void push_array(int count) {
    lua_createtable(lua_, count, 0);
    for (int index = 1; index <= count; ++index) {
      push_value();
      lua_rawseti(lua_, -2, index);
    }
  }

  void push_keyed(int count, bool with_values) {
    lua_newtable(lua_);  // grown step by step, since the order of a traversal follows from that
    for (int done = 0; done < count; ++done) {
      push_value();
      with_values ? push_value() : lua_pushboolean(lua_, 1);
      lua_rawset(lua_, -3);
    }
    box(lua_, with_values ? "map" : "set");
  }

  lua_State* lua_;
  View rest_;
  resp::Protocol spoken_;
};

class Writer {
 public:
  Writer(lua_State* lua, resp::Protocol spoken, resp::Reply& reply) : lua_(lua), spoken_(spoken), reply_(reply) {}

  void pop_value(int depth) {
    const int index = lua_gettop(lua_);
    charge(kValueTicks);
    switch (lua_type(lua_, index)) {
      case LUA_TSTRING:
        reply_.bulk(text_at(index));
        break;
      case LUA_TNUMBER:
        reply_.integer(truncated(lua_tonumber(lua_, index)));
        break;
      case LUA_TBOOLEAN:
        write_boolean(lua_toboolean(lua_, index) != 0);
        break;
      case LUA_TTABLE:
        write_table(index, depth + 1);
        break;
      default:
        reply_.null();
    }
    lua_settop(lua_, index - 1);
  }

 private:
  // The reply is made while the script's heap is still there, so they share one budget.
  View text_at(int index) {
    const View text = view_at(lua_, index);
    Meter::current()->charge_memory(text.size());
    return text;
  }

  void write_boolean(bool value) {
    if (spoken_ == resp::Protocol::kResp3) return reply_.boolean(value);
    value ? reply_.integer(1) : reply_.null();
  }

  // If the table has such a field, it is left on top of the stack.
  bool has(int table, View name, int type) {
    if (push_raw_field(lua_, table, name) == type) return true;
    lua_pop(lua_, 1);
    return false;
  }

  void write_table(int table, int depth) {
    if (depth > kDepthMax || lua_checkstack(lua_, 8) == 0) return reply_.error("ERR reached lua stack limit");
    if (has(table, "err", LUA_TSTRING)) return reply_.error(error_line(text_at(-1)));
    if (has(table, "ok", LUA_TSTRING)) return reply_.status(before_zero(text_at(-1)));
    if (has(table, "double", LUA_TNUMBER)) return reply_.real(lua_tonumber(lua_, -1));
    if (has(table, "big_number", LUA_TSTRING)) return write_big_number(Bytes(text_at(-1)));
    if (has(table, "verbatim_string", LUA_TTABLE) && has(-1, "format", LUA_TSTRING) && has(-2, "string", LUA_TSTRING)) {
      return reply_.verbatim(text_at(-1), fmt::format("{:3}", before_zero(view_at(lua_, -2)).substr(0, 3)));
    }
    if (has(table, "map", LUA_TTABLE)) return write_keyed(true, depth);
    if (has(table, "set", LUA_TTABLE)) return write_keyed(false, depth);
    write_array(table, depth);
  }

  void write_big_number(Bytes digits) {
    charge(digits.size() / 8);
    std::replace_if(digits.begin(), digits.end(), [](char byte) { return byte == '\r' || byte == '\n'; }, ' ');
    reply_.big_number(digits);
  }

  void write_array(int table, int depth) {
    int count = 0;
    for (lua_rawgeti(lua_, table, 1); !lua_isnil(lua_, -1); lua_rawgeti(lua_, table, ++count + 1)) lua_pop(lua_, 1);
    reply_.array(count);
    for (int index = 1; index <= count; ++index) {
      lua_rawgeti(lua_, table, index);
      pop_value(depth);
    }
  }

  void write_keyed(bool with_values, int depth) {
    const int table = lua_gettop(lua_);
    size_t count = 0;
    for (lua_pushnil(lua_); lua_next(lua_, table) != 0; lua_pop(lua_, 1)) ++count;
    with_values ? reply_.map(count) : reply_.set(count);
    for (lua_pushnil(lua_); lua_next(lua_, table) != 0;) {
      lua_pushvalue(lua_, -2);
      pop_value(depth);
      with_values ? pop_value(depth) : lua_pop(lua_, 1);
    }
  }

  lua_State* lua_;
  resp::Protocol spoken_;
  resp::Reply& reply_;
};

}  // namespace

void push_reply(lua_State* lua, View reply, resp::Protocol spoken) { Reader(lua, reply, spoken).push_value(); }

void pop_reply(lua_State* lua, resp::Protocol spoken, resp::Reply& reply) {
  lua_gc(lua, LUA_GCSTOP, 0);  // or a weak table could shrink after its size was sent
  Writer(lua, spoken, reply).pop_value(0);
}

void push_error(lua_State* lua, View text) {
  push(lua, text);
  box(lua, "err");
}

View error_line(View text) {
  text = before_zero(text.substr(0, kErrorBytesMax));
  text.remove_prefix(std::min(text.find_first_not_of("\r\n"), text.size()));
  return text.substr(0, text.find_last_not_of("\r\n") + 1);
}

}  // namespace lockstep::script
