// Looking at every instruction would be several times slower than running it. So the one that Lua's count hook happens
// upon stands for all since the last, and the distances vary, so that no loop stays in step with them.
#include "node/script/vm/instructions.h"

#include <cmath>

#include "common/base/random.h"
#include "node/script/vm/insides.h"

namespace lockstep::script {
namespace {

constexpr uint64_t kDenormalTicks = 24;  // on some processors
constexpr uint32_t kRegistersPerTick = 4;
constexpr int kDistances = 64;

enum Opcode : uint8_t {
  kLoadNil = 3,
  kAdd = 12,
  kSubtract,
  kMultiply,
  kDivide,
  kModulo,
  kConcat = 21,
  kCall = 28,
  kIterate = 33,
  kVararg = 37,
};

uint64_t arithmetic_ticks(const Slot& left, const Slot& right, Opcode opcode) {
  if (left.type != LUA_TNUMBER || right.type != LUA_TNUMBER) return 0;
  const double result = opcode == kMultiply ? left.value * right.value
                        : opcode >= kDivide ? left.value / right.value
                                            : 0;
  const auto is_denormal = [](double number) { return std::fpclassify(number) == FP_SUBNORMAL; };
  return is_denormal(left.value) || is_denormal(right.value) || is_denormal(result) ? kDenormalTicks : 0;
}

// Of the instruction that is about to run, beyond its one tick and what the probes see of it.
uint64_t extra_ticks(const Thread& thread) {
  constexpr uint32_t kFirstConstant = 256;
  const uint32_t instruction = thread.next_instruction[-1];
  const auto opcode = static_cast<Opcode>(instruction & 0x3f);
  const uint32_t a = instruction >> 6 & 0xff;
  const uint32_t b = instruction >> 23;
  const uint32_t c = instruction >> 14 & 0x1ff;
  const Slot* constants = lua_closure_in(*thread.frame->function)->prototype->constants;
  const auto operand = [&](uint32_t index) {
    return index < kFirstConstant ? thread.base[index] : constants[index - kFirstConstant];
  };
  switch (opcode) {
    case kAdd:
    case kSubtract:
    case kMultiply:
    case kDivide:
    case kModulo:
      return arithmetic_ticks(operand(b), operand(c), opcode);
    case kLoadNil:
      return (b - a) / kRegistersPerTick;
    case kVararg:
      return b / kRegistersPerTick;
    case kCall:
    case kIterate:
      return c / kRegistersPerTick;
    case kConcat:
      return c - b;
    default:
      return 0;
  }
}

void on_count(lua_State* lua, lua_Debug* /*place*/) {
  Meter& meter = *Meter::current();
  const uint64_t count = lua_gethookcount(lua);
  if (meter.has(Feature::kLuaSurcharges)) {
    meter.surcharge(count * extra_ticks(thread_of(lua)));
    const auto shorter = static_cast<int>(Rng(meter.ticks()).below(kDistances));
    lua_sethook(lua, on_count, LUA_MASKCOUNT, kInstructionsPerCharge - shorter);
  }
  meter.charge(count);
}

}  // namespace

void count_instructions(lua_State* lua) { lua_sethook(lua, on_count, LUA_MASKCOUNT, kInstructionsPerCharge); }

}  // namespace lockstep::script
