#include "testing/large_commands.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <array>
#include <map>

namespace lockstep::testing {
namespace {

// A word in lower case is drawn. `a|b` is a choice, in which a comma is a space. `n*a,b` repeats so many times, and
// `n#a,b` also gives the number first.
View templates_for(char type) {
  static const std::map<char, View> kTemplates = {
      {'s',
       "SET k text |KEEPTTL|PXAT,time|GET; GET|STRLEN|GETDEL|INCR k; APPEND|GETSET k text; MGET few*key;"
       "SETRANGE k offset text; GETRANGE k offset offset; SETBIT k offset 1; BITOP AND|OR|XOR k few*key; BITCOUNT k;"
       "BITPOS k 0|1; BITFIELD k INCRBY i13 offset rank; PFADD k many*name; PFMERGE k key"},
      {'h',
       "HSET k many*name,value; HSET k lots*name,value; HDEL|HMGET k many*name; HGETALL|HLEN|HVALS k;"
       "HPEXPIREAT k time FIELDS many#name; HPERSIST|HPEXPIRETIME|HGETDEL k FIELDS many#name; HINCRBY k name rank;"
       "HGETEX k PXAT,time|PERSIST FIELDS many#name; HSETEX k |FNX|FXX PXAT,time|KEEPTTL FIELDS many#name,value;"
       "HRANDFIELD k rank WITHVALUES; HSCAN k offset COUNT many; HSETNX k name value"},
      {'e',
       "SADD k many*name; SADD k lots*name; SADD k many*rank; SREM|SMISMEMBER k many*name; SMEMBERS|SCARD k;"
       "SMOVE k key name; SINTER|SUNION|SDIFF few*key; SINTERSTORE|SUNIONSTORE|SDIFFSTORE k few*key; SPOP k many;"
       "SRANDMEMBER k rank; SINTERCARD few#key LIMIT many; SORT k ALPHA LIMIT few many |STORE,L; SSCAN k offset"},
      {'l',
       "LPUSH|RPUSH k lots*name; LPUSH|RPUSH k many*value; LPOP|RPOP k |many; LRANGE k rank rank; LINDEX k rank;"
       "LSET k rank value; LINSERT k BEFORE|AFTER name value; LREM k 0|rank name|value; LTRIM k 0|many -1|-40|rank;"
       "LPOS k name RANK 1|-1|3 COUNT 0|few; LMOVE k key LEFT|RIGHT LEFT|RIGHT; LMPOP few#key LEFT|RIGHT COUNT many;"
       "SORT k BY NOSORT STORE key"},
      {'z',
       "ZADD k lots*score,name; ZADD k lots*score,name; ZADD k lots*score,name; ZADD k |NX|XX|GT,CH many*score,name;"
       "ZADD k lots*score,name; ZREM|ZMSCORE k many*name; ZINCRBY k few name; ZINCRBY k score name; ZCOUNT k score "
       "score;"
       "ZRANK|ZREVRANK k name; ZRANGE k rank rank |REV WITHSCORES; ZRANGE k score +INF BYSCORE LIMIT few many;"
       "ZREMRANGEBYRANK k many many; ZREMRANGEBYSCORE k score score; ZPOPMIN|ZPOPMAX k |many; ZRANDMEMBER k many;"
       "ZRANGESTORE k key rank rank; ZUNION|ZINTER 2 k key; ZUNIONSTORE|ZINTERSTORE|ZDIFFSTORE k few#key;"
       "ZSCAN k offset COUNT many; ZREMRANGEBYLEX k [M3 [M31; GEOADD k many*few,few,name;"
       "GEOSEARCHSTORE key k FROMLONLAT 2 2 BYRADIUS many KM"},
      {'x',
       "XADD k next many*name,value; XADD k |||MAXLEN,many|MINID,id next F value; XDEL k many*id;"
       "XRANGE k -|id +|id; XREVRANGE k +|id -|id COUNT many; XGROUP CREATE k group 0|id MKSTREAM; XACK k group "
       "many*id;"
       "XGROUP DELCONSUMER|CREATECONSUMER k group group; XREADGROUP GROUP group group COUNT many STREAMS k >|>|0|id;"
       "XPENDING k group |-,+,many|id,+,many,group; XCLAIM k group group 0 many*id |FORCE; XTRIM k MAXLEN ~ many;"
       "XAUTOCLAIM k group group 0 -|id COUNT many; XINFO GROUPS|STREAM k; XINFO STREAM k FULL;"
       "XGROUP DESTROY k group; XGROUP SETID k group 0|id"},
      {'k',
       "DEL|PERSIST|DUMP k; COPY key k REPLACE; COPY key k REPLACE; COPY k k DB 1 REPLACE; RENAME key k; MOVE k 1;"
       "SWAPDB 0 1; PEXPIREAT k time; DBSIZE|RANDOMKEY; SCAN 0; MEMORY USAGE k"},
  };
  return kTemplates.at(type);
}

}  // namespace

LargeCommands::LargeCommands(uint64_t seed, Bytes types, UnixMs now)
    : rng_(seed),
      types_(std::move(types)),
      now_(now),
      names_(std::stoi(one_of("200 700 3000 6000", ' '))),
      padding_(std::stoi(one_of("0 30 80", ' ')), '.'),
      focus_(types_.substr(0, 1) + "0") {}

std::vector<LargeCommands::Words> LargeCommands::batch() {
  std::vector<Words> commands;
  for (int left = std::stoi(one_of("1 1 3 8", ' ')); left > 0; --left) {
    if (rng_.chance(0.3)) focus_ = types_[rng_.below(types_.size())] + std::to_string(rng_.below(3));
    stream_time_ += rng_.below(2);
    for (uint64_t entries = focus_[0] == 'x' && rng_.chance(0.1) ? rng_.below(200) : 0; entries > 0; --entries)
      commands.push_back({"XADD", focus_, word_for("next"), "F", element()});
    Words& words = commands.emplace_back();
    const Bytes chosen = one_of(templates_for(rng_.chance(0.15) ? 'k' : focus_[0]), ';');
    for (const absl::string_view term : absl::StrSplit(chosen, ' ', absl::SkipEmpty()))
      expand({term.data(), term.size()}, words);
  }
  return commands;
}

LargeCommands::Words LargeCommands::as_script(const std::vector<Words>& commands) {
  Words words{"EVAL",
              "local replies, i = {}, 1 while i <= #ARGV do "
              "replies[#replies + 1] = redis.pcall(unpack(ARGV, i + 1, i + ARGV[i])) i = i + ARGV[i] + 1 end "
              "return replies",
              "0"};
  for (const Words& command : commands) {
    words.push_back(std::to_string(command.size()));
    words.insert(words.end(), command.begin(), command.end());
  }
  return words;
}

void LargeCommands::expand(View term, Words& out) {
  if (const size_t mark = term.find_first_of("*#"); mark != View::npos) {
    const Bytes times = word_for(term.substr(0, mark));
    if (term[mark] == '#') out.push_back(times);
    for (int left = std::stoi(times); left > 0; --left) expand(term.substr(mark + 1), out);
    return;
  }
  const std::vector<Bytes> names = absl::StrSplit(one_of(term, '|'), ',', absl::SkipEmpty());
  for (const Bytes& name : names) out.push_back(word_for(name));
}

Bytes LargeCommands::word_for(View name) {
  if (name == "name") return element();
  if (name == "score") return std::to_string(rng_.below(rng_.chance(0.3) ? 20 : 100'000));
  if (name == "value") return rng_.chance(0.9) ? "1" : Bytes(std::stoi(one_of("0 20 64 128 300 2048 9000", ' ')), 'v');
  if (name == "k") return focus_;
  if (name == "key") return key_like_focus();
  if (name == "few") return std::to_string(1 + rng_.below(3));
  if (name == "many") return std::to_string(many());
  if (name == "lots") return std::to_string(100 + rng_.below(500));
  if (name == "text") return Bytes(rng_.below(rng_.chance(0.5) ? 30 : 150'000), one_of("a 1", ' ')[0]);
  if (name == "offset") return std::to_string(rng_.below(rng_.chance(0.5) ? 60'000 : 300'000));
  if (name == "rank") return (rng_.chance(0.5) ? "-" : "") + std::to_string(rng_.chance(0.5) ? many() : names_ / 2);
  if (name == "time") return std::to_string(now_ + rng_.below(rng_.chance(0.5) ? 10'000 : 10'000'000));
  if (name == "next") return fmt::format("{}-*", stream_time_);
  if (name == "id") return fmt::format("{}-{}", stream_time_ - rng_.below(stream_time_), rng_.below(many()));
  if (name == "group") return rng_.chance(0.7) ? "a" : Bytes(200, 'b');
  return Bytes(name);
}

// Mostly short. Some are integers, some about as long as a tree's short keys, and a few fill a page.
Bytes LargeCommands::element() {
  const uint64_t number = rng_.below(names_);
  if (number % 23 == 0) return std::to_string(number) + Bytes(100 + number % 30, 'x');
  if (number % 47 == 1) return Bytes(1000 + number % 4000, 'y') + std::to_string(number);
  return number % 23 == 2 ? std::to_string(number) : fmt::format("M{}{}", number, padding_);
}

uint64_t LargeCommands::many() {
  constexpr auto kCounts = std::to_array<uint64_t>({1, 1, 1, 2, 2, 3, 5, 20, 30, 130, 200, 600, 1500});
  return kCounts.at(rng_.below(kCounts.size()));
}

Bytes LargeCommands::key_like_focus() {
  return (rng_.chance(0.05) ? types_[rng_.below(types_.size())] : focus_[0]) + std::to_string(rng_.below(3));
}

Bytes LargeCommands::one_of(View choices, char separator) {
  for (uint64_t skipped = rng_.below(1 + std::ranges::count(choices, separator)); skipped > 0; --skipped)
    choices.remove_prefix(choices.find(separator) + 1);
  return Bytes(choices.substr(0, choices.find(separator)));
}

}  // namespace lockstep::testing
