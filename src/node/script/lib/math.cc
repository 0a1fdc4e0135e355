// The last bit of the C library's pow, exp, log and so on differs between its releases, and between processors with and
// without fused multiply-add. Its 113-bit versions, rounded to a double, give the nearest double on every machine.
#include <cmath>

#include "node/script/lib/modules.h"
#include "node/script/vm/probes.h"

namespace lockstep::script {

#ifdef __x86_64__
using Quad = __float128;
#else
using Quad = long double;
#endif

// The library's header hides these from Clang.
extern "C" {
Quad acosf128(Quad);
Quad asinf128(Quad);
Quad atanf128(Quad);
Quad atan2f128(Quad, Quad);
Quad cosf128(Quad);
Quad coshf128(Quad);
Quad expf128(Quad);
Quad logf128(Quad);
Quad log10f128(Quad);
Quad powf128(Quad, Quad);
Quad sinf128(Quad);
Quad sinhf128(Quad);
Quad tanf128(Quad);
Quad tanhf128(Quad);
}

namespace {

constexpr uint64_t kQuadTicks = 4 * kTicksPerUnit;

template <Quad (*kFunction)(Quad)>
int rounded(lua_State* lua) {
  charge(kQuadTicks);
  lua_pushnumber(lua, static_cast<double>(kFunction(luaL_checknumber(lua, 1))));
  return 1;
}

int atan2(lua_State* lua) {
  charge(kQuadTicks);
  const double y = luaL_checknumber(lua, 1);
  lua_pushnumber(lua, static_cast<double>(atan2f128(y, luaL_checknumber(lua, 2))));
  return 1;
}

}  // namespace

// For `^` and math.pow.
PROBE(double, power, "pow", double base, double exponent) {
  if (Meter::current() == nullptr) return real_power(base, exponent);
  if (exponent == 2) return base * base;
  if (base == 2 && std::abs(exponent) < 1000 && exponent == std::floor(exponent)) {
    return std::ldexp(1, static_cast<int>(exponent));
  }
  charge(kQuadTicks);
  return static_cast<double>(powf128(base, exponent));
}

void open_math(lua_State* lua) {
  lua_getglobal(lua, "math");
  set_functions(lua, {{"acos", rounded<acosf128>},
                      {"asin", rounded<asinf128>},
                      {"atan", rounded<atanf128>},
                      {"atan2", atan2},
                      {"cos", rounded<cosf128>},
                      {"cosh", rounded<coshf128>},
                      {"exp", rounded<expf128>},
                      {"log", rounded<logf128>},
                      {"log10", rounded<log10f128>},
                      {"sin", rounded<sinf128>},
                      {"sinh", rounded<sinhf128>},
                      {"tan", rounded<tanf128>},
                      {"tanh", rounded<tanhf128>}});
  lua_pop(lua, 1);
}

}  // namespace lockstep::script
