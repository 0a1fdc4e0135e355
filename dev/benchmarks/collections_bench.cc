// The processor time of each collection command on collections of several sizes, all in memory.
#include <absl/strings/str_split.h>

#include <CLI/CLI.hpp>

#include "node/machine/behaviour.h"
#include "testing/session.h"

namespace lockstep::types {
namespace {

// {0} is the number of a random element, and {1} is 9 more. Commands on one line are timed together, and leave the
// size as it was.
constexpr auto kLines = std::to_array<View>({
    "HGET h field:{0}",
    "HSET h field:{0} value:{1}",
    "HINCRBY h counter 1",
    "HSET h new:{0} value; HDEL h new:{0}",
    "HRANDFIELD h",
    "HSCAN h 0",
    "SISMEMBER s member:{0}",
    "SADD s new:{0}; SREM s new:{0}",
    "SRANDMEMBER s",
    "SRANDMEMBER s 10",
    "LINDEX l {0}",
    "LSET l {0} element:{1}",
    "LRANGE l {0} {1}",
    "RPUSH l element:{0}; LPOP l",
    "LPUSH l element:{0}; RPOP l",
    "RPOPLPUSH l l",
    "ZSCORE z member:{0}",
    "ZINCRBY z 3 member:{0}",
    "ZREVRANK z member:{0}",
    "ZREVRANGE z {0} {1} WITHSCORES",
    "ZRANGEBYSCORE z {0} +inf LIMIT 0 10",
    "ZCOUNT z {0} +inf",
    "ZADD z {0} new:{0}; ZREM z new:{0}",
    "ZADD z -1 new:{0}; ZPOPMIN z",
});
constexpr auto kWholeLines = std::to_array<View>({
    "HGETALL h",
    "SMEMBERS s",
    "LRANGE l 0 -1",
    "LPOS l absent",
    "ZRANGE z 0 -1 WITHSCORES",
    "SINTER s s",
    "SUNIONSTORE out s s",
    "ZUNIONSTORE out 2 z s",
    "ZINTERSTORE out 2 z s",
    "ZRANGESTORE out z 0 -1",
});
constexpr uint64_t kWholeSizeMax = 50'000;

void fill(testing::Session& session, uint64_t size) {
  for (uint64_t index = 0; index < size; ++index) {
    const Bytes number = std::to_string(index);
    session.raw(std::to_array<View>({"HSET", "h", "field:" + number, "value:" + number}));
    session.raw(std::to_array<View>({"SADD", "s", "member:" + number}));
    session.raw(std::to_array<View>({"RPUSH", "l", "element:" + number}));
    session.raw(std::to_array<View>({"ZADD", "z", number, "member:" + number}));
  }
}

double nanoseconds(testing::Session& session, View line, uint64_t size, uint64_t repeats) {
  Rng rng(1);
  std::chrono::duration<double, std::nano> total{0};
  for (uint64_t left = repeats; left > 0; --left) {
    const uint64_t element = rng.below(size);
    const Bytes text = fmt::format(fmt::runtime(line), element, element + 9);
    for (const absl::string_view command : absl::StrSplit(text, "; ")) {
      std::vector<View> args;
      for (const absl::string_view word : absl::StrSplit(command, ' ')) args.push_back(from_absl(word));
      const auto start = std::chrono::steady_clock::now();
      session.raw(args);
      total += std::chrono::steady_clock::now() - start;
    }
    session.sweep();
  }
  return total.count() / static_cast<double>(repeats);
}

void measure(uint64_t size, uint64_t repeats) {
  testing::Session session({.cache_bytes = kGiB + size * 200});
  session.catalog.behaviour = machine::kBehaviourVersion;
  fill(session, size);
  const auto report = [&](View line, uint64_t times) {
    fmt::print("{}\t{}\t{:.0f} ns\n", size, line, nanoseconds(session, line, size, times));
  };
  for (const View line : kLines) report(line, repeats);
  if (size > kWholeSizeMax) return;
  for (const View line : kWholeLines) report(line, 1 + repeats * 10 / size);
}

}  // namespace
}  // namespace lockstep::types

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  std::vector<uint64_t> sizes = {20, 100, 10'000, 10'000'000};
  uint64_t repeats = 100'000;
  CLI::App app("Times the collection commands.");
  app.add_option("--sizes", sizes)->check(CLI::PositiveNumber);
  app.add_option("--repeats", repeats)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  for (const uint64_t size : sizes) lockstep::types::measure(size, repeats);
}
