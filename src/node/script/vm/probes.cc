// The only file that knows anything of Lua's insides, which are those of 5.1.5, the last release of its line.
#include "node/script/vm/probes.h"

#include <absl/strings/ascii.h>

namespace lockstep::script {

static_assert(View(LUA_RELEASE) == "Lua 5.1.5");

struct Slot {
  double value;
  int type;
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

void run_error(lua_State* lua, const char* format, ...) asm("_Z13luaG_runerrorP9lua_StatePKcz");
void resize_strings(lua_State* lua, int count) asm("_Z11luaS_resizeP9lua_Statei");
const Slot* find_slot(Table* table, const Slot* key) asm("_Z8luaH_getP5TablePK10lua_TValue");

inline const char* next_in_chain(const char* string) { return *reinterpret_cast<const char* const*>(string); }

// Every string is made here, also one that exists already and so allocates nothing. Lua hashes at most 32 of its
// bytes, so similar long strings share a chain, which a new string has walked from end to end. And this is the only
// sign that a number was printed, which is slow, so whatever looks like one pays for that.
PROBE(const char*, intern, "_Z12luaS_newlstrP9lua_StatePKcm", lua_State* lua, const char* data, size_t size) {
  const char* string = real_intern(lua, data, size);
  uint64_t ticks = 8 + size / 32;
  if (size > 0 && size < 24 && (absl::ascii_isdigit(data[0]) || data[0] == '-')) ticks += 6 * size;
  for (const char* link = next_in_chain(string); link != nullptr; link = next_in_chain(link)) ticks += 2;
  charge(ticks);
  return string;
}

PROBE(int, to_number, "_Z10luaO_str2dPKcPd", const char* text, double* number) {
  charge(16 + std::strlen(text));
  return real_to_number(text, number);
}

// Strings are ordered by their bytes, whatever the locale.
PROBE(int, collate, "strcoll", const char* left, const char* right) {
  if (Meter::current() == nullptr) return real_collate(left, right);
  charge(2 + std::strlen(left) / 32);
  return std::strcmp(left, right);
}

// A call copies its arguments, which `...` can make very many.
PROBE(int, call, "_Z12luaD_precallP9lua_StateP10lua_TValuei", lua_State* lua, Slot* function, int results) {
  charge(4 + lua_gettop(lua) / 4);
  return real_call(lua, function, results);
}

namespace {

// A new key may rehash the table, which counts the whole array part even if that keeps its size.
Slot* assign(lua_State* lua, Table* table, auto find_or_add) {
  check_writable(lua, table);
  const Node* nodes = table->nodes;
  Slot* slot = find_or_add();
  charge(3 + (table->nodes == nodes ? 0 : table->array_size / 4));
  return slot;
}

}  // namespace

PROBE(Slot*, set, "_Z8luaH_setP9lua_StateP5TablePK10lua_TValue", lua_State* lua, Table* table, const Slot* key) {
  return assign(lua, table, [&] { return real_set(lua, table, key); });
}

// These two carry table.sort, concat, insert and remove.
PROBE(Slot*, set_index, "_Z11luaH_setnumP9lua_StateP5Tablei", lua_State* lua, Table* table, int index) {
  return assign(lua, table, [&] { return real_set_index(lua, table, index); });
}

PROBE(void, get_index, "lua_rawgeti", lua_State* lua, int table, int index) {
  charge(3);
  real_get_index(lua, table, index);
}

namespace {

// How many slots a traversal has passed once it is at `key`; none for a key that is not there.
std::optional<int64_t> slots_through(Table* table, const Slot* key) {
  const char* slot = reinterpret_cast<const char*>(find_slot(table, key));
  const auto distance = [&](const void* first, size_t stride) {
    return (reinterpret_cast<uintptr_t>(slot) - reinterpret_cast<uintptr_t>(first)) / stride;
  };
  const uint64_t in_array = distance(table->array, sizeof(Slot));
  if (in_array < static_cast<uint64_t>(table->array_size)) return in_array + 1;
  const uint64_t in_nodes = distance(table->nodes, sizeof(Node));
  if (in_nodes < uint64_t{1} << table->log2_nodes) return table->array_size + in_nodes + 1;
  return std::nullopt;
}

}  // namespace

// A step of a traversal skips any number of empty slots.
PROBE(int, next, "_Z9luaH_nextP9lua_StateP5TableP10lua_TValue", lua_State* lua, Table* table, Slot* key) {
  constexpr int64_t kFewSlots = 64;
  const int64_t slots = table->array_size + (int64_t{1} << table->log2_nodes);
  charge(6);
  if (slots <= kFewSlots) return real_next(lua, table, key);
  const std::optional<int64_t> from = key->type == LUA_TNIL ? 0 : slots_through(table, key);
  const int found = real_next(lua, table, key);
  const int64_t to = found != 0 ? slots_through(table, key).value_or(slots) : slots;
  if (from && to > *from) charge((to - *from) / 4);
  return found;
}

void count_instructions(lua_State* lua) {
  lua_sethook(
      lua, [](lua_State*, lua_Debug*) { charge(kInstructionsPerCharge); }, LUA_MASKCOUNT, kInstructionsPerCharge);
}

void check_writable(lua_State* lua, const void* table) {
  if (heap_of(lua).guards(table)) run_error(lua, "Attempt to modify a readonly table");
}

void reserve_strings(lua_State* lua, int count) { resize_strings(lua, count); }

}  // namespace lockstep::script
