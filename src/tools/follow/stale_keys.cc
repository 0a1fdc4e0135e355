#include "tools/follow/stale_keys.h"

#include "tools/transfer/effect.h"

namespace lockstep::follow {

// A server checks its memory and a user's rights before a transaction runs, or undoes it. These have no other limit.
bool may_fail_alone(const keyspace::Effects::Command& command) {
  constexpr auto kUnlimited =
      std::to_array<View>({"DEL",     "HDEL",      "HSET",   "LINSERT", "LPUSH", "LREM", "LSET",           "LTRIM",
                           "PERSIST", "PEXPIREAT", "RENAME", "RPUSH",   "SADD",  "SREM", "XACK",           "XADD",
                           "XCLAIM",  "XDEL",      "XGROUP", "XTRIM",   "ZADD",  "ZREM", "ZREMRANGEBYRANK"});
  return std::ranges::count(kUnlimited, View(command.words[0])) == 0;
}

bool may_have_failed(const keyspace::Effects::Command& command, Failures failures) {
  if (failures == Failures::kOfLibraries) return command.words[0] == "FUNCTION";
  return failures == Failures::kAny || (failures == Failures::kAtLimits && may_fail_alone(command));
}

bool StaleKeys::note(const keyspace::Effects::Command& command, UnixMs ran_by) {
  if (command.words[0] == "FUNCTION") return libraries_;
  bool is_doubtful = command.holds_until <= ran_by;
  if (!is_doubtful && keys_.empty()) return false;
  const std::vector<View> args(command.words.begin(), command.words.end());
  if (args[0] == "SWAPDB") swap_databases(transfer::to_database(args[1]), transfer::to_database(args[2]));
  const transfer::Effect effect(*commands::lookup(args), command.database, args);
  for (const auto& key : effect.keys) is_doubtful = is_doubtful || keys_.contains({key.database, Bytes(key.name)});
  for (const auto& key : effect.keys) {
    if (effect.blind) {
      keys_.erase({key.database, Bytes(key.name)});
    } else if (is_doubtful && key.written) {
      keys_.emplace(key.database, key.name);
    }
  }
  return is_doubtful && !effect.blind;
}

void StaleKeys::add(const keyspace::Effects::Command& command) {
  const std::vector<View> args(command.words.begin(), command.words.end());
  if (args[0] == "FUNCTION") libraries_ = true;
  if (args[0] == "SWAPDB") swap_databases(transfer::to_database(args[1]), transfer::to_database(args[2]));
  const transfer::Effect effect(*commands::lookup(args), command.database, args);
  for (const auto& key : effect.keys) {
    if (key.written) keys_.emplace(key.database, key.name);
  }
}

void StaleKeys::swap_databases(int first, int second) {
  for (const auto& [database, key] : take())
    keys_.emplace(database == first || database == second ? first + second - database : database, key);
}

}  // namespace lockstep::follow
