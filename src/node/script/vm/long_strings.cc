#include "node/script/vm/long_strings.h"

#include "common/base/hash.h"
#include "node/script/vm/probes.h"

namespace lockstep::script {

void* reallocate(lua_State* lua, void* block, size_t old_bytes,
                 size_t new_bytes) asm("_Z13luaM_realloc_P9lua_StatePvmm");

namespace {

constexpr uint8_t kWhites = 3;  // the collector's two marks for what it has not reached, which it uses in turn

String*& bucket_of(const Globals& globals, uint32_t hash) {
  return const_cast<String*&>(globals.buckets[hash & (globals.bucket_count - 1)]);
}

String* find(const Globals& globals, uint32_t hash, View text) {
  for (const String* string = bucket_of(globals, hash); string != nullptr; string = string->next) {
    surcharge(1);
    if (string->hash == hash && View(reinterpret_cast<const char*>(string + 1), string->size) == text)
      return const_cast<String*>(string);
  }
  return nullptr;
}

uint32_t sampled_hash(View text) {
  auto hash = static_cast<uint32_t>(text.size());
  const size_t stride = (text.size() / kLongStringBytesMin) + 1;
  for (; text.size() >= stride; text.remove_suffix(stride))
    hash ^= (hash << 5) + (hash >> 2) + static_cast<uint8_t>(text.back());
  return hash;
}

}  // namespace

const String* intern_long_string(lua_State* lua, View text) {
  Globals& globals = *thread_of(lua).globals;
  const auto hash = static_cast<uint32_t>(hash64(text));
  const uint8_t white = globals.white & kWhites;
  String* string = find(globals, hash, text);
  // The libraries are loaded once for all behaviour versions, so their strings have Lua's own hash.
  if (string == nullptr) string = find(globals, sampled_hash(text), text);
  if (string != nullptr) {
    const bool awaits_sweep = (string->marks & kWhites & ~white) != 0;
    if (awaits_sweep) string->marks ^= kWhites;
    return string;
  }
  char* memory = static_cast<char*>(reallocate(lua, nullptr, 0, sizeof(String) + text.size() + 1));
  memory[sizeof(String) + text.copy(memory + sizeof(String), text.size())] = '\0';
  String*& bucket = bucket_of(globals, hash);
  bucket = string =
      new (memory) String{.next = bucket, .type = LUA_TSTRING, .marks = white, .hash = hash, .size = text.size()};
  if (std::cmp_greater(++globals.strings, globals.bucket_count)) reserve_strings(lua, 2 * globals.bucket_count);
  return string;
}

}  // namespace lockstep::script
