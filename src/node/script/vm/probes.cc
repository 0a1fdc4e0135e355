#include "node/script/vm/probes.h"

#include <absl/strings/ascii.h>

#include "node/script/vm/long_strings.h"

namespace lockstep::script {

void run_error(lua_State* lua, const char* format, ...) asm("_Z13luaG_runerrorP9lua_StatePKcz");
void resize_strings(lua_State* lua, int count) asm("_Z11luaS_resizeP9lua_Statei");

namespace {

constexpr uint64_t kUnwoundCallTicks = 24 * kTicksPerUnit;

bool heap_is_large() { return Meter::current()->heap_is_large(); }

// Whatever is fetched is taken to be used, so the instructions that work on registers need no probes.
void reach_value(const Slot* slot) {
  reach(slot);
  if (slot->type >= LUA_TSTRING) reach(slot->as<void>());
}

void reach_function(const Closure& closure) {
  surcharge(2 + closure.upvalue_count);
  reach(closure.prototype);
  reach(closure.prototype->code);
  reach(closure.prototype->constants);
  for (const Upvalue* const& upvalue : closure.upvalues()) {
    reach(static_cast<const void*>(&upvalue));
    reach(upvalue);
    reach_value(upvalue->slot);
  }
}

// A library function that is given a string and then a number goes to that place in the string.
void reach_in_string(std::span<const Slot> arguments) {
  const String* string = nullptr;
  for (const Slot& argument : arguments.first(std::min<size_t>(arguments.size(), 3))) {
    if (argument.type == LUA_TSTRING && (string == nullptr || argument.as<String>()->size > string->size))
      string = argument.as<String>();
    if (argument.type != LUA_TNUMBER || string == nullptr) continue;
    const auto size = static_cast<double>(string->size);
    const double place = argument.value < 0 ? size + argument.value : argument.value;
    if (place >= 0 && place <= size) reach(reinterpret_cast<const char*>(string + 1) + static_cast<size_t>(place));
    return;
  }
}

// Where the chain of nodes for a key begins.
const Node* main_position(const Table& table, const Slot& key) {
  const uint32_t last = (uint32_t{1} << table.log2_nodes) - 1;
  const auto bits = std::bit_cast<uint64_t>(key.value);
  const auto low = static_cast<uint32_t>(bits);
  switch (key.type) {
    case LUA_TNUMBER:
      return table.nodes + (key.value == 0 ? 0 : (low + static_cast<uint32_t>(bits >> 32)) % (last | 1));
    case LUA_TSTRING:
      return table.nodes + (std::bit_cast<const String*>(bits)->hash & last);
    case LUA_TBOOLEAN:
      return table.nodes + (low & last);
    default:
      return table.nodes + low % (last | 1);
  }
}

bool may_be_slow(const Table& table) {
  return (table.log2_nodes > 3 && Meter::current()->has(Feature::kLuaSurcharges)) || heap_is_large();
}

// Keys with one hash share a chain, which a search has walked up to the slot that it found.
void surcharge_search(const Table& table, const Slot& key, const Slot* found) {
  if (heap_is_large()) {
    surcharge(2);
    reach(&table);
    reach(table.metatable);
    reach_value(found);
  }
  const auto place = reinterpret_cast<uintptr_t>(found) - reinterpret_cast<uintptr_t>(table.array);
  if (key.type == LUA_TNIL || place < table.array_size * sizeof(Slot)) return;
  uint64_t nodes = 0;
  for (const Node* node = main_position(table, key); node != nullptr && &node->value != found; node = node->next) {
    reach(node);
    ++nodes;
  }
  if (key.type == LUA_TSTRING) reach(key.as<String>());
  surcharge(2 * nodes + (key.type == LUA_TSTRING ? 0 : 2));
}

// Those with the same hash and size are compared, and may differ only at their ends.
void surcharge_similar(const Globals& globals, const String* string) {
  uint64_t ticks = 0;
  bool passed = false;
  const String* const* bucket = globals.buckets + (string->hash & (globals.bucket_count - 1));
  reach(static_cast<const void*>(bucket));
  for (const String* other = *bucket; other != nullptr; other = other->next) {
    reach(other);
    passed = passed || other == string;
    if (!passed) ticks += 2;
    if (other != string && other->hash == string->hash && other->size == string->size) ticks += 1 + string->size / 32;
  }
  surcharge(ticks);
}

}  // namespace

// Every string is made here, also one that exists already and so allocates nothing. Strings with one hash
// share a chain, which a new string has walked from end to end. And this is the only
// sign that a number was printed, which is slow, so whatever looks like one pays for that.
PROBE(const String*, intern, "_Z12luaS_newlstrP9lua_StatePKcm", lua_State* lua, const char* data, size_t size) {
  const String* string = size >= kLongStringBytesMin && Meter::current()->has(Feature::kLongStringsHashedWhole)
                             ? intern_long_string(lua, {data, size})
                             : real_intern(lua, data, size);
  uint64_t ticks = 8 + size / 32;
  if (size > 0 && size < 24 && (absl::ascii_isdigit(data[0]) || data[0] == '-')) {
    ticks += 6 * size;
    surcharge(size > 5 && data[size - 5] == 'e' ? 128 : 8);  // an exponent of three digits
  }
  for (const String* link = string->next; link != nullptr; link = link->next) ticks += 2;
  if (Meter::current()->has(Feature::kLuaSurcharges)) surcharge_similar(*thread_of(lua).globals, string);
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

// A call copies its arguments, which `...` can make very many, and clears its frame.
PROBE(int, call, "_Z12luaD_precallP9lua_StateP10lua_TValuei", lua_State* lua, Slot* function, int results) {
  if (const Closure* closure = lua_closure_in(*function)) {
    surcharge(closure->prototype->frame_size / 4);
    if (heap_is_large()) reach_function(*closure);
  } else if (heap_is_large()) {
    reach_in_string({function + 1, thread_of(lua).top});
  }
  reach(function);  // another coroutine has another stack
  reach(thread_of(lua).frame);
  charge(4 + lua_gettop(lua) / 4);
  return real_call(lua, function, results);
}

// So does a return, with its results.
PROBE(int, leave, "_Z12luaD_poscallP9lua_StateP10lua_TValue", lua_State* lua, Slot* first_result) {
  surcharge(std::max<ptrdiff_t>(thread_of(lua).top - first_result, 0) / 4);
  return real_leave(lua, first_result);
}

// An error is a C++ exception, which takes microseconds for each frame that it leaves.
PROBE(void, unwind, "_Z10luaD_throwP9lua_Statei", lua_State* lua, int status) {
  constexpr int kUsualCalls = 3;
  surcharge(std::max(thread_of(lua).c_calls - kUsualCalls, 0) * kUnwoundCallTicks);
  real_unwind(lua, status);
}

// To name a variable or function in a message, Lua looks among the locals, and then goes through the code up to there.
PROBE(const char*, name_local, "_Z17luaF_getlocalnamePK5Protoii", const Prototype* prototype, int local, int place) {
  surcharge(prototype->local_count + 2 * std::max(place, 0));
  return real_name_local(prototype, local, place);
}

// What loadstring compiles is named by its whole source, in which each message looks for the first line.
PROBE(void, name_chunk, "_Z12luaO_chunkidPcPKcm", char* name, const char* source, size_t bytes_max) {
  surcharge(std::strlen(source) / 32);
  real_name_chunk(name, source, bytes_max);
}

// The parser looks for each name among the locals of every function around it.
PROBE(void, read_token, "_Z9luaX_nextP8LexState", Lexer* lexer) {
  if (lexer->token == Lexer::kName) {
    for (const Draft* draft = lexer->draft; draft != nullptr; draft = draft->outer)
      surcharge(2 + draft->locals_in_scope / 4);
  }
  real_read_token(lexer);
}

// An allocation pays for collecting as much as it takes. But a few long strings set off a collection of all the rest.
PROBE(void, collect_some, "_Z9luaC_stepP9lua_State", lua_State* lua) {
  if (thread_of(lua).globals->collector_phase == 0) surcharge(heap_of(lua).collection_ticks());
  real_collect_some(lua);
}

// For getfenv, setfenv and error, which count their way down the calls.
PROBE(int, find_level, "lua_getstack", lua_State* lua, int level, lua_Debug* place) {
  surcharge(std::clamp(level, 0, LUAI_MAXCALLS));
  return real_find_level(lua, level, place);
}

// Every search of a table comes here, also one for a place to store, but for those by an index that are probed below.
PROBE(const Slot*, get, "_Z8luaH_getP5TablePK10lua_TValue", Table* table, const Slot* key) {
  const Slot* found = real_get(table, key);
  surcharge(1);
  if (may_be_slow(*table)) surcharge_search(*table, *key, found);
  return found;
}

// One instruction may follow a hundred metatables.
PROBE(const Slot*, metamethod, "_Z10luaT_gettmP5Table3TMSP7TString", Table* table, int event, const String* name) {
  surcharge(4);
  if (may_be_slow(*table)) probe_get(table, std::array{Slot{std::bit_cast<double>(name), LUA_TSTRING}}.data());
  return real_metamethod(table, event, name);
}

PROBE(const Slot*, metamethod_of, "_Z15luaT_gettmbyobjP9lua_StatePK10lua_TValue3TMS", lua_State* lua,
      const Slot* object, int event) {
  surcharge(4);
  return real_metamethod_of(lua, object, event);
}

// A new closure looks for each of its upvalues among the open ones above it.
PROBE(void*, find_upvalue, "_Z14luaF_findupvalP9lua_StateP10lua_TValue", lua_State* lua, Slot* variable) {
  surcharge(1 + std::max<ptrdiff_t>(thread_of(lua).top - variable, 0) / 2);
  return real_find_upvalue(lua, variable);
}

// A binary search, which past the array part takes two lookups for each bit.
PROBE(int, length, "_Z9luaH_getnP5Table", Table* table) {
  const int length = real_length(table);
  const bool in_array = length < table->array_size;
  if (in_array) reach(table->array + length);
  surcharge(1 + (in_array ? std::bit_width<unsigned>(table->array_size) : 4 * std::bit_width<unsigned>(length)));
  return length;
}

namespace {

void surcharge_index(Table* table, int index) {
  const Slot key{static_cast<double>(index), LUA_TNUMBER};
  if (may_be_slow(*table)) probe_get(table, &key);
}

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
  surcharge_index(table, index);
  return assign(lua, table, [&] { return real_set_index(lua, table, index); });
}

PROBE(void, get_index, "lua_rawgeti", lua_State* lua, int table, int index) {
  charge(3);
  surcharge_index(static_cast<Table*>(const_cast<void*>(lua_topointer(lua, table))), index);
  real_get_index(lua, table, index);
}

namespace {

// How many slots a traversal has passed once it is at `key`; none for a key that is not there.
std::optional<int64_t> slots_through(Table* table, const Slot* key) {
  const char* slot = reinterpret_cast<const char*>(probe_get(table, key));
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
  if (slots <= kFewSlots && !heap_is_large()) return real_next(lua, table, key);
  const std::optional<int64_t> from = key->type == LUA_TNIL ? 0 : slots_through(table, key);
  const int found = real_next(lua, table, key);
  const int64_t to = found != 0 ? slots_through(table, key).value_or(slots) : slots;
  if (from && to > *from) charge((to - *from) / 4);
  return found;
}

void check_writable(lua_State* lua, const void* table) {
  if (heap_of(lua).guards(table)) run_error(lua, "Attempt to modify a readonly table");
}

void reserve_strings(lua_State* lua, int count) { resize_strings(lua, count); }

}  // namespace lockstep::script
