// What the commands for scripts and those for functions share.
#pragma once

#include "node/script/engine.h"

namespace lockstep::script {

constexpr uint32_t kRunFlags = commands::kNoScript | commands::kHidden;

// Both kinds of call are `NAME what numkeys key... argument...`.
Invocation parse_invocation(resp::Args args, View bad_count_error);
void find_keys(resp::Args args, Visitor<void(size_t index)> visit);
constexpr commands::KeySpec kCountedKeys{.find = find_keys};

// Sets `read_only` from the flags that the code declares, if it does, and the command that calls it.
void run_with_flags(commands::Call& call, const Program& program, Invocation invocation, std::optional<Flags> flags,
                    bool read_only_command);

// Refuses for what the cluster has or lacks of scripts and functions. A replay then does so too
// (machine/skip/first_run.h).
[[noreturn]] void turn_down(keyspace::Context& context, View error);

void replace_space(keyspace::Context& context, keyspace::Space& space);  // by an empty one
void flush_space(commands::Call& call, View container, keyspace::Space& space);
Bytes wrong_function_use(resp::Args args);  // the error for too many arguments
void refuse_kill(commands::Call& call);

}  // namespace lockstep::script
