#include "node/commands/element_writes.h"

#include "common/base/numbers.h"
#include "node/commands/arguments.h"

namespace lockstep::commands {

std::optional<types::ElementWrite> element_written(const Command& command, Args args) {
  using enum types::ElementWrite::Kind;
  const View name = command.name;
  if (name == "zincrby" || (name == "zadd" && args.size() <= 5)) {  // with one option at most
    const bool adds = name == "zincrby" || is_word(args[2], "incr");
    return {{args.back(), adds ? kAddsToScore : kPuts, parse_double(args[args.size() - 2]).value_or(0)}};
  }
  if (args.size() == 3 && (name == "zrem" || name == "hdel" || name == "srem")) return {{args[2], kErases}};
  if (args.size() == 3 && name == "sadd") return {{args[2]}};
  if (args.size() == 4 && (name == "hset" || name == "hsetnx" || name.starts_with("hincrby"))) return {{args[2]}};
  return std::nullopt;
}

}  // namespace lockstep::commands
