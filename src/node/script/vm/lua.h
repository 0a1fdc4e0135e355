// Lua's C API in this project's vocabulary.
#pragma once

#include <fmt/core.h>
#include <lua5.1/lauxlib.h>
#include <lua5.1/lua.h>
#include <lua5.1/lualib.h>

#include <cstring>
#include <span>

#include "node/script/vm/heap.h"
#include "node/script/vm/meter.h"

namespace lockstep::script {

inline void push(lua_State* lua, View text) { lua_pushlstring(lua, text.empty() ? "" : text.data(), text.size()); }

// Empty unless the value is a string or a number, which becomes a string in its place. A zero byte follows the view.
inline View view_at(lua_State* lua, int index) {
  size_t size = 0;
  const char* data = lua_tolstring(lua, index, &size);
  return data == nullptr ? View("") : View(data, size);
}

inline View check_string(lua_State* lua, int argument) {
  size_t size = 0;
  const char* data = luaL_checklstring(lua, argument, &size);
  return {data, size};
}

// Truncates. What is out of range gives the least integer, as the conversion does on x86-64.
inline int64_t truncated(double value) {
  return value >= -0x1p63 && value < 0x1p63 ? static_cast<int64_t>(value) : INT64_MIN;
}

[[noreturn]] inline void raise_top(lua_State* lua) {
  lua_error(lua);
  __builtin_unreachable();
}

// A script chooses the names that an error repeats, and this copy lies outside its heap, where nothing charges it.
template <typename... Args>
Bytes error_format(fmt::format_string<Args...> format, Args&&... args) {
  constexpr size_t kBytesMax = kMiB;
  Bytes text;
  fmt::format_to_n(std::back_inserter(text), Meter::current()->has(Feature::kLuaErrorsCut) ? kBytesMax : SIZE_MAX,
                   format, std::forward<Args>(args)...);
  return text;
}

// Raises an error that starts with the place of the call in the script.
template <typename... Args>
[[noreturn]] void raise(lua_State* lua, fmt::format_string<Args...> format, Args&&... args) {
  luaL_where(lua, 1);
  push(lua, error_format(format, std::forward<Args>(args)...));
  lua_concat(lua, 2);
  raise_top(lua);
}

// Pushes a field of a table without asking its metatable, and returns its type.
inline int push_raw_field(lua_State* lua, int table, View name) {
  push(lua, name);
  lua_rawget(lua, table < 0 ? table - 1 : table);
  return lua_type(lua, -1);
}

inline Heap& heap_of(lua_State* lua) {
  void* heap = nullptr;
  lua_getallocf(lua, &heap);
  return *static_cast<Heap*>(heap);
}

// Sets fields of the table on top of the stack.
inline void set_functions(lua_State* lua, std::initializer_list<luaL_Reg> functions) {
  for (const luaL_Reg& function : functions) {
    lua_pushcfunction(lua, function.func);
    lua_setfield(lua, -2, function.name);
  }
}

// The same for the table below the top. The value on top is popped, and becomes the upvalue of each function.
inline void set_closures(lua_State* lua, std::initializer_list<luaL_Reg> functions) {
  for (const luaL_Reg& function : functions) {
    lua_pushvalue(lua, -1);
    lua_pushcclosure(lua, function.func, 1);
    lua_setfield(lua, -3, function.name);
  }
  lua_pop(lua, 1);
}

// Replaces functions in the table on top of the stack by ones that can reach them through `call_wrapped`.
inline void wrap_functions(lua_State* lua, std::initializer_list<luaL_Reg> wrappers) {
  for (const luaL_Reg& wrapper : wrappers) {
    lua_getfield(lua, -1, wrapper.name);
    lua_pushcclosure(lua, wrapper.func, 1);
    lua_setfield(lua, -2, wrapper.name);
  }
}
inline int call_wrapped(lua_State* lua) { return lua_tocfunction(lua, lua_upvalueindex(1))(lua); }

// A string being built, in the script's own metered memory. Unlike luaL_Buffer it takes little of the C stack.
class Buffer {
 public:
  explicit Buffer(lua_State* lua) : heap_(heap_of(lua)) {}
  ~Buffer() { Heap::reallocate(&heap_, data_, capacity_, 0); }
  Buffer(const Buffer&) = delete;
  Buffer& operator=(const Buffer&) = delete;

  char* extend(size_t bytes) {
    if (size_ + bytes > capacity_) {
      const size_t capacity = std::max({size_ + bytes, capacity_ + capacity_ / 2, kFirstBytes});
      data_ = static_cast<char*>(Heap::reallocate(&heap_, data_, capacity_, capacity));
      capacity_ = capacity;
    }
    return data_ + std::exchange(size_, size_ + bytes);
  }
  void add(char character) { *extend(1) = character; }
  void add(View text) {
    if (!text.empty()) std::memcpy(extend(text.size()), text.data(), text.size());
  }
  void clear() { size_ = 0; }
  View view() const { return {data_, size_}; }

 private:
  static constexpr size_t kFirstBytes = 256;

  Heap& heap_;
  char* data_ = nullptr;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace lockstep::script
