#include "testing/random_operations.h"

#include "testing/machine_rig.h"
#include "testing/random_commands.h"

namespace lockstep::testing {
namespace {

using Choose = Visitor<uint64_t(uint64_t bound)>;

// Each is given one random command as its arguments, and declares no keys.
constexpr auto kScripts = std::to_array<View>({
    "return redis.call(unpack(ARGV))",
    "local r = redis.pcall(unpack(ARGV)) redis.call('SET', 'string1', cjson.encode({r}):sub(1, 2000)) return r",
    "redis.call('INCR', 'runs') redis.call(unpack(ARGV)) error('halfway')",
    // A chain: each key's name is in the one before.
    "local at = #ARGV for i = 1, 30 do local to = redis.call('INCRBY', 'link' .. at, i) at = to % 50 end return at",
    "for i = 1, 40 do redis.call('SET', 'brief' .. math.random(300), ('x'):rep(math.random(900)), 'PX', i * 50) end",
    "local key = redis.call('RANDOMKEY') if key then redis.call('RENAME', key, 'string2') end return key",
    "for _, key in ipairs(redis.call('SCAN', 0, 'COUNT', 9)[2]) do redis.call('PEXPIRE', key, redis.call('DBSIZE')) "
    "end",
    "local n = 0 for i = 1, 60 do n = n + #(redis.call('GET', 'filler' .. i) or '') end return redis.call('SET', 'n', "
    "n)",
    // Ends at once, unless a cold key passes for an absent one.
    "redis.call('SETNX', 'runs', 0) local n = 0 while redis.call('EXISTS', 'runs') == 0 do n = n + 1 end return n",
});

Words any_command(Choose choose) {
  if (choose(100) == 99) {
    return {"LOCKSTEP", "SET", "work-limit-units", choose(2) == 0 ? "1000000" : std::to_string(1000 + choose(3000))};
  }
  if (choose(4) == 3) return {"APPEND", fmt::format("filler{}", choose(200)), Bytes(choose(700), 'f')};
  Words words = random_command(choose);
  if (choose(5) == 4) words.insert(words.begin(), {"EVAL", Bytes(kScripts.at(choose(kScripts.size()))), "0"});
  return words;
}

}  // namespace

void random_operation(Choose choose, const machine::Checkpoint& state, Visitor<void(const machine::Request*)> use) {
  if (choose(16) == 15) return use(nullptr);
  const bool transaction = choose(6) == 5;
  std::vector<Words> commands(transaction ? 1 + choose(4) : 1);
  for (Words& words : commands) words = any_command(choose);
  const Bytes watched = commands[0].size() > 1 ? commands[0][1] : "string1";

  Parsed parsed(std::move(commands), transaction);
  machine::Request& request = parsed.request;
  request.database = choose(10) == 9 ? 1 : 0;
  const keyspace::Watch watch{request.database, watched, state.version - std::min(state.version, choose(40)),
                              state.time};
  if (transaction && choose(2) == 1) request.watches = {&watch, 1};
  const Bytes client = fmt::format("client{}", choose(3));
  if (choose(8) == 7) request.once = {client, 1 + state.version / 2 + choose(20) * (choose(30) == 29 ? 100 : 1)};
  if (request.once && state.catalog.behaviour >= 3 && request.once->sequence % 4 == 0) {
    request.once->user = {request.once->sequence % 3, request.once->sequence % 8 == 0};
  }
  use(&request);
}

}  // namespace lockstep::testing
