// Lua's own compiler is the judge: it makes one instruction for each use of a global, and takes the exported code too.
#include "common/base/check.h"
#include "node/script/for_redis.h"
#include "node/script/variables.h"
#include "node/script/vm/insides.h"

namespace lockstep::script {
namespace {

std::ptrdiff_t uses_of_globals(const Prototype& function) {
  constexpr uint32_t kOpcodeMask = 0x3f;
  constexpr uint32_t kGetGlobal = 5;
  constexpr uint32_t kSetGlobal = 7;
  const std::span code(function.code, function.their_counts[2]);
  const std::span inner(static_cast<const Prototype* const*>(function.inner_functions_and_names[0]),
                        function.their_counts[4]);
  std::ptrdiff_t uses = std::ranges::count_if(
      code, [](uint32_t word) { return (word & kOpcodeMask) == kGetGlobal || (word & kOpcodeMask) == kSetGlobal; });
  for (const Prototype* one : inner) uses += uses_of_globals(*one);
  return uses;
}

// None if the code does not compile.
std::optional<std::ptrdiff_t> compile(View code) {
  if (code.starts_with(LUA_SIGNATURE[0])) return std::nullopt;
  const Meter meter({.limit = {UINT32_MAX, UINT32_MAX}});
  Heap heap;
  lua_State* lua = lua_newstate(Heap::reallocate, &heap);
  if (luaL_loadbuffer(lua, code.data(), code.size(), "") != 0) return std::nullopt;
  return uses_of_globals(*static_cast<const Closure*>(lua_topointer(lua, -1))->prototype);
}

}  // namespace
}  // namespace lockstep::script

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace lockstep;
  using script::Variable;
  const Bytes code = "\n" + Bytes(reinterpret_cast<const char*>(data), size);
  const Bytes exported = script::source_for_redis(code);
  const std::optional<std::ptrdiff_t> uses = script::compile(code);
  if (!uses) return 0;
  // The parameters `self` and `arg` are declared without being written.
  const std::vector<Variable> variables = script::variables_in(code);
  if (std::ranges::none_of(variables, [](const Variable& one) { return one.name == "self" || one.name == "arg"; }))
    CHECK(std::ranges::count(variables, false, &Variable::is_local) == *uses);
  CHECK(script::compile(exported) && script::source_for_redis(exported) == exported);
  return 0;
}
