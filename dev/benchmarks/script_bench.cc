// The time that a node takes for one EVALSHA, without sockets or a log, and how long a script takes to use up its
// budget.
#include <fmt/core.h>

#include "node/script/program.h"
#include "testing/session.h"

namespace lockstep {
namespace {

double microseconds_each(testing::Session& redis, resp::Args args, int calls) {
  const machine::Step step{commands::lookup(args), args};
  const auto start = std::chrono::steady_clock::now();
  for (int call = 0; call < calls; ++call) redis.run({.steps = {&step, 1}});
  return std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start).count() / calls;
}

void time_script(View name, View source, int calls) {
  testing::Session redis;
  redis({"SCRIPT", "LOAD", source});
  const script::Digest digest = script::Digest::of(source);
  const std::array<View, 6> args = {"EVALSHA", digest.view(), "2", "a", "b", "1"};
  fmt::print("{:<28} {:12.2f} us\n", name, microseconds_each(redis, args, calls));
}

}  // namespace
}  // namespace lockstep

// With an argument, times that script once.
int main(int count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  using lockstep::time_script;
  if (count > 1) {
    time_script("given", arguments[1], 1);
    return 0;
  }
  constexpr int kCalls = 200'000;
  lockstep::testing::Session redis;
  const std::array<lockstep::View, 2> incr = {"INCR", "a"};
  fmt::print("{:<28} {:12.2f} us\n", "INCR, for comparison", lockstep::microseconds_each(redis, incr, kCalls));
  time_script("empty", "return 1", kCalls);
  time_script("one command", "return redis.call('INCR', KEYS[1])", kCalls);
  time_script("a trade of three commands",
              "local held = tonumber(redis.call('GET', KEYS[1]) or 0) "
              "return {held, redis.call('DECRBY', KEYS[1], ARGV[1]), redis.call('INCRBY', KEYS[2], ARGV[1])}",
              kCalls);
  time_script("JSON both ways",
              R"(return cjson.encode(cjson.decode('{"id":12,"name":"sword","tags":["a","b"],"x":1.5}')))", kCalls);
  lockstep::Bytes large;
  for (int i = 0; i < 150; ++i) {
    large += fmt::format(
        "local function f{0}(a, b) if a then return redis.call('HGET', a .. ':part{0}', b) end "
        "local t = {{}} for i = 1, #b do t[#t + 1] = b[i] .. '{0}' end "
        "if #t > {0} then redis.call('ZADD', a, unpack(t)) else redis.call('DEL', a) end return t end\n",
        i);
  }
  time_script(fmt::format("{} KB of functions", large.size() / 1000), large + "return 1", kCalls / 10);
  time_script("an endless loop", "while true do end", 1);
}
