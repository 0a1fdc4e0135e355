#include "sim/cluster/noise.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <array>

namespace lockstep::sim {
namespace {

// `s`, `h`, `e`, `z`, `l` and `x` stand for a key of that type and `k` for any; `m` for a member, `M` for many, `P` for
// many with scores, `n` for a number and `v` for a value. A bar separates commands.
constexpr std::array kPatterns{
    "SET s v PX n",
    "APPEND s v",
    "SETRANGE s n v",
    "INCRBYFLOAT s 0.1",
    "GETEX s PX n",
    "HSET h P",
    "HDEL h M",
    "HINCRBY h m n",
    "HPEXPIRE h n FIELDS 3 m m m",
    "HSETEX h PX n FIELDS 2 m v m v",
    "SADD e M",
    "SPOP e 9",
    "SUNIONSTORE e e e",
    "ZADD z P",
    "ZINCRBY z n m",
    "ZPOPMIN z 5",
    "ZREMRANGEBYRANK z 3 n",
    "ZREVRANK z m",
    "LPUSH l M",
    "LMOVE l l LEFT RIGHT",
    "LTRIM l 5 n",
    "SORT l ALPHA STORE l",
    "XADD x MAXLEN ~ 50 * m v",
    "PEXPIRE k n",
    "PERSIST k",
    "DEL k",
    "RENAME k k",
    "COPY k k REPLACE",
    "COPY k k DB 1 REPLACE",
    "SCAN 0 COUNT 20",
    "DBSIZE",
    "SWAPDB 1 2",
    "MULTI|SELECT 2|FLUSHDB|SELECT 0|EXEC",
    "MULTI|SPOP e|HSET h m v|DEL k|EXEC",
    "EVAL redis.call('SET',KEYS[1],redis.call('TIME')[2]..math.random()..(redis.call('RANDOMKEY')or'')) 1 s",
    "EVAL redis.call('RPUSH',KEYS[1],0,unpack(redis.call('SCAN',0,'COUNT',30)[2])) 1 l",
    "EVAL redis.call('SET',KEYS[1],#redis.call('HRANDFIELD','noise:h'..math.random(0,3),-5)..redis.call('DBSIZE')) 1 s",
};

}  // namespace

std::vector<std::vector<Bytes>> noise(Rng& rng) {
  constexpr View kTypes = "shezlx";
  const auto member = [&] { return fmt::format("member-{:020}", rng.below(2000)); };
  std::vector<std::vector<Bytes>> commands;
  for (const absl::string_view pattern : absl::StrSplit(kPatterns.at(rng.below(kPatterns.size())), '|')) {
    std::vector<Bytes>& words = commands.emplace_back();
    for (const absl::string_view part : absl::StrSplit(pattern, ' ')) {
      const char code = part.size() == 1 ? part[0] : '\0';
      if (code == 'k' || (code != '\0' && kTypes.find(code) != View::npos)) {
        words.push_back(fmt::format("noise:{}{}", code == 'k' ? kTypes[rng.below(kTypes.size())] : code, rng.below(4)));
      } else if (code == 'm') {
        words.push_back(member());
      } else if (code == 'n') {
        words.push_back(std::to_string(1 + rng.below(3000)));
      } else if (code == 'v') {
        words.emplace_back(rng.below(rng.chance(0.05) ? 30'000 : 200), static_cast<char>('a' + rng.below(26)));
      } else if (code == 'M' || code == 'P') {
        for (uint64_t left = 1 + rng.below(120); left > 0; --left) {
          if (code == 'P') words.push_back(std::to_string(rng.below(300)));
          words.push_back(member());
        }
      } else {
        words.emplace_back(part);
      }
    }
  }
  return commands;
}

}  // namespace lockstep::sim
