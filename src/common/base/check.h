// Broken invariants stop the process, in release builds too: a dead member is safer than one that drifts.
#pragma once

#include <string_view>

namespace lockstep {

[[noreturn]] void die(std::string_view cause, const char* file, int line);

}  // namespace lockstep

#define DIE(cause) ::lockstep::die((cause), __FILE__, __LINE__)
#define CHECK(condition) (__builtin_expect(static_cast<bool>(condition), 1) ? void() : DIE("check failed: " #condition))
