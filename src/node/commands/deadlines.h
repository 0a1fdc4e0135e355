// The four ways in which commands give a deadline.
#pragma once

#include "node/commands/command.h"

namespace lockstep::commands {

struct TimeUnit {
  int64_t ms = 1;
  bool relative = false;
};
constexpr TimeUnit kSeconds{1000, true};
constexpr TimeUnit kMilliseconds{1, true};
constexpr TimeUnit kUnixSeconds{1000, false};
constexpr TimeUnit kUnixMilliseconds{1, false};

// Refuses an overflow, and a number below `least`, in the name of the running command.
UnixMs to_deadline(const Call& call, View argument, TimeUnit unit, int64_t least);

// Sets it, or deletes the key if it has passed, and publishes that.
void expire_at(Call& call, keyspace::Object& object, View key, UnixMs deadline);
bool persist(Call& call, keyspace::Object& object, View key);  // whether it had a deadline

}  // namespace lockstep::commands
