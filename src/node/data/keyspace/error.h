#pragma once

#include "common/base/bytes.h"

namespace lockstep {

// Thrown to refuse a command: what it has done is undone, and the text ("ERR ...") becomes its reply.
struct CommandError {
  Bytes text;
};

[[noreturn, gnu::cold, gnu::noinline]] inline void refuse(View text) { throw CommandError{Bytes(text)}; }

constexpr View kWrongType = "WRONGTYPE Operation against a key holding the wrong kind of value";

}  // namespace lockstep
