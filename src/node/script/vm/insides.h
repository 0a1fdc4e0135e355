// What the probes need to know of Lua's insides, which are those of 5.1.5, the last release of its line. Of most
// structures, only the beginning.
#pragma once

#include "node/script/vm/lua.h"

namespace lockstep::script {

static_assert(View(LUA_RELEASE) == "Lua 5.1.5");

struct Slot {
  double value;
  int type;

  template <typename Object>
  const Object* as() const {
    return std::bit_cast<const Object*>(value);
  }
};

struct Node {
  Slot value;
  Slot key;
  Node* next;
};

struct Table {
  void* next_object;
  uint8_t type;
  uint8_t marks;
  uint8_t absent_metamethods;
  uint8_t log2_nodes;
  Table* metatable;
  Slot* array;
  Node* nodes;
  Node* last_free;
  void* next_gray;
  int array_size;
};

struct String {
  const String* next;  // in its bucket
  uint8_t type;
  uint8_t marks;
  uint8_t reserved;
  uint32_t hash;
  size_t size;
};

struct Prototype {
  void* next_object;
  std::array<uint8_t, 2> type_marks;
  const Slot* constants;
  const uint32_t* code;
  std::array<void*, 5> inner_functions_and_names;
  std::array<int, 5> their_counts;
  int local_count;
  std::array<int, 2> first_and_last_line;
  void* next_gray;
  std::array<uint8_t, 3> upvalues_parameters_vararg;
  uint8_t frame_size;
};

struct Upvalue {
  void* next_object;
  std::array<uint8_t, 2> type_marks;
  const Slot* slot;
};

struct Closure {
  void* next_object;
  std::array<uint8_t, 2> type_marks;
  uint8_t is_c;
  uint8_t upvalue_count;
  void* next_gray;
  const Table* environment;
  const Prototype* prototype;  // this and the upvalues, unless it is in C

  std::span<const Upvalue* const> upvalues() const {
    return {reinterpret_cast<const Upvalue* const*>(this + 1), upvalue_count};
  }
};

// Null unless the value is a function that is written in Lua.
inline const Closure* lua_closure_in(const Slot& slot) {
  return slot.type == LUA_TFUNCTION && slot.as<Closure>()->is_c == 0 ? slot.as<Closure>() : nullptr;
}

struct Frame {
  Slot* base;
  const Slot* function;
};

struct Globals {
  const String* const* buckets;
  uint32_t strings;
  int bucket_count;
  std::array<void*, 2> allocator;
  uint8_t white;
  uint8_t collector_phase;  // 0 between two collections
};

struct Thread {
  void* next_object;
  std::array<uint8_t, 3> type_marks_status;
  Slot* top;
  Slot* base;
  Globals* globals;
  const Frame* frame;
  const uint32_t* next_instruction;
  std::array<void*, 4> stack_and_frames;
  std::array<int, 2> their_sizes;
  uint16_t c_calls;  // nested on the C stack, with the parser's levels
};

// A function that is being compiled.
struct Draft {
  std::array<void*, 2> prototype_and_constants;
  const Draft* outer;
  std::array<void*, 3> lexer_thread_block;
  std::array<int, 6> counts;
  int16_t local_count;
  uint8_t locals_in_scope;
};

struct Lexer {
  static constexpr int kName = 285;

  std::array<int, 3> character_and_lines;
  alignas(double) int token;
  std::array<double, 3> its_value_and_the_next;
  const Draft* draft;
};

inline const Thread& thread_of(lua_State* lua) { return *reinterpret_cast<const Thread*>(lua); }

}  // namespace lockstep::script
