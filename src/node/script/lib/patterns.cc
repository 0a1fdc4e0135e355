// string.find, match, gmatch and gsub, on the metered matcher.
#include <absl/strings/ascii.h>

#include "node/script/lib/matcher.h"
#include "node/script/lib/modules.h"

namespace lockstep::script {
namespace {

void push_offset(lua_State* lua, size_t offset) { lua_pushnumber(lua, static_cast<double>(offset)); }

size_t start_offset(lua_State* lua, View subject) {
  const auto size = static_cast<int64_t>(subject.size());
  const int64_t position = luaL_optinteger(lua, 3, 1);
  return std::clamp<int64_t>(position < 0 ? size + position : position - 1, 0, size);
}

bool take_anchor(View& pattern) {
  const bool anchored = pattern.starts_with('^');
  if (anchored) pattern.remove_prefix(1);
  return anchored;
}

int find_plain(lua_State* lua, View subject, View text, size_t from) {
  const char* found = static_cast<const char*>(
      memmem(subject.data() + from, subject.size() - from, text.data(), text.size()));  // in linear time
  const size_t offset = found == nullptr ? subject.size() : found - subject.data();
  if (text.size() > 1) surcharge((offset - from) / 2);  // at worst, when much of the text is like it
  charge(8 + (offset - from + text.size()) / 8);
  if (found == nullptr) {
    lua_pushnil(lua);
    return 1;
  }
  push_offset(lua, offset + 1);
  push_offset(lua, offset + text.size());
  return 2;
}

int search(lua_State* lua, bool with_offsets) {
  const View subject = check_string(lua, 1);
  View pattern = check_string(lua, 2);
  size_t offset = start_offset(lua, subject);
  if (with_offsets) surcharge(pattern.size() / 4);
  if (with_offsets && (lua_toboolean(lua, 4) != 0 || std::strpbrk(pattern.data(), "^$*+?.([%-") == nullptr)) {
    return find_plain(lua, subject, pattern, offset);
  }
  const size_t last = take_anchor(pattern) ? offset : subject.size();
  for (Matcher matcher(lua, subject, pattern); offset <= last; ++offset) {
    const std::optional<size_t> end = matcher.match_at(offset);
    if (!end) continue;
    if (!with_offsets) return matcher.push_captures();
    push_offset(lua, offset + 1);
    push_offset(lua, *end);
    return 2 + (matcher.captures() == 0 ? 0 : matcher.push_captures());
  }
  lua_pushnil(lua);
  return 1;
}

// Its upvalues are the subject, the pattern and the offset at which to go on.
int next_match(lua_State* lua) {
  const View subject = view_at(lua, lua_upvalueindex(1));
  Matcher matcher(lua, subject, view_at(lua, lua_upvalueindex(2)));
  for (size_t offset = lua_tointeger(lua, lua_upvalueindex(3)); offset <= subject.size(); ++offset) {
    if (const std::optional<size_t> end = matcher.match_at(offset)) {
      push_offset(lua, std::max(*end, offset + 1));
      lua_replace(lua, lua_upvalueindex(3));
      return matcher.push_captures();
    }
  }
  return 0;
}

int gmatch(lua_State* lua) {
  check_string(lua, 1);
  check_string(lua, 2);
  lua_settop(lua, 2);
  push_offset(lua, 0);
  lua_pushcclosure(lua, next_match, 3);
  return 1;
}

void expand(lua_State* lua, View form, Matcher& matcher, View matched, Buffer& out) {
  charge(form.size());
  for (size_t i = 0; i < form.size(); ++i) {
    if (form[i] != '%') {
      out.add(form[i]);
      continue;
    }
    const char code = ++i < form.size() ? form[i] : '\0';
    if (!absl::ascii_isdigit(code)) {
      out.add(code);
    } else if (code == '0') {
      out.add(matched);
    } else {
      matcher.push_capture(code - '1');
      out.add(view_at(lua, -1));
      lua_pop(lua, 1);
    }
  }
}

void add_replacement(lua_State* lua, Matcher& matcher, View matched, Buffer& out) {
  if (lua_isstring(lua, 3) != 0) {
    expand(lua, view_at(lua, 3), matcher, matched, out);
    return;
  }
  charge(16);
  if (lua_istable(lua, 3)) {
    matcher.push_capture(0);
    lua_gettable(lua, 3);
  } else {
    lua_pushvalue(lua, 3);
    lua_call(lua, matcher.push_captures(), 1);
  }
  if (lua_toboolean(lua, -1) != 0 && lua_isstring(lua, -1) == 0) {
    raise(lua, "invalid replacement value (a {})", luaL_typename(lua, -1));
  }
  out.add(lua_toboolean(lua, -1) != 0 ? view_at(lua, -1) : matched);
  lua_pop(lua, 1);
}

int gsub(lua_State* lua) {
  const View subject = check_string(lua, 1);
  View pattern = check_string(lua, 2);
  const int most = luaL_optint(lua, 4, subject.size() + 1);
  luaL_argcheck(lua, lua_isstring(lua, 3) != 0 || lua_istable(lua, 3) || lua_isfunction(lua, 3), 3,
                "string/function/table expected");
  const size_t last = take_anchor(pattern) ? 0 : subject.size();
  Matcher matcher(lua, subject, pattern);
  Buffer out(lua);
  size_t copied = 0;
  int count = 0;
  for (size_t offset = 0; offset <= last && count < most;) {
    const std::optional<size_t> end = matcher.match_at(offset);
    if (end) {
      ++count;
      out.add(subject.substr(copied, offset - copied));
      add_replacement(lua, matcher, subject.substr(offset, *end - offset), out);
      copied = *end;
    }
    offset = std::max(end.value_or(0), offset + 1);
  }
  out.add(subject.substr(copied));
  push(lua, out.view());
  lua_pushinteger(lua, count);
  return 2;
}

}  // namespace

void open_patterns(lua_State* lua) {
  lua_getglobal(lua, "string");
  set_functions(lua, {{"find", [](lua_State* state) { return search(state, true); }},
                      {"match", [](lua_State* state) { return search(state, false); }},
                      {"gmatch", gmatch},
                      {"gfind", gmatch},
                      {"gsub", gsub}});
  lua_pop(lua, 1);
}

}  // namespace lockstep::script
