#include "node/data/keyspace/effects.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "node/machine/behaviour.h"
#include "testing/random_commands.h"
#include "testing/session.h"

namespace lockstep::commands {
namespace {

using keyspace::Effects;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class EffectsTest : public ::testing::Test {
 protected:
  EffectsTest() {
    redis.effects = &effects;
    redis.now = 1000;
    redis.catalog.behaviour = machine::kBehaviourVersion;
  }

  std::vector<Effects::Command> take() {
    std::vector<Effects::Command> all;
    for (Effects::Write& write : effects.take_committed()) std::ranges::move(write.commands, std::back_inserter(all));
    return all;
  }

  std::vector<Bytes> taken() {
    std::vector<Bytes> lines;
    for (const Effects::Command& command : take()) {
      Bytes& line = lines.emplace_back(fmt::to_string(fmt::join(command.words, " ")));
      if (command.holds_until != keyspace::kNever) line += fmt::format(" (until {})", command.holds_until);
    }
    return lines;
  }

  std::vector<Bytes> of(View words) {
    take();
    redis(words);
    return taken();
  }

  Effects effects;
  testing::Session redis;
};

TEST_F(EffectsTest, HoldResultsInPlaceOfChanceTimeAndConditions) {
  EXPECT_THAT(of("set k 1 nx ex 5"), ElementsAre("SET k 1 PXAT 6000"));
  EXPECT_THAT(of("set k 2 nx"), IsEmpty());
  EXPECT_THAT(of("incr k"), ElementsAre("SET k 2 PXAT 6000"));
  EXPECT_THAT(of("zincrby z 1.5 ann"), ElementsAre("ZADD z 1.5 ann"));
  EXPECT_THAT(of("xadd x * f v"), ElementsAre("XADD x 1000-0 f v"));
  EXPECT_THAT(of("sadd s a b a c"), ElementsAre("SADD s a b c"));
  const Bytes drawn = redis("spop s");
  EXPECT_THAT(taken(), ElementsAre("SREM s " + drawn.substr(1, 1)));
}

TEST_F(EffectsTest, NameTheDeadlineOfWhatTheyBuildOn) {
  redis("set k a px 50");
  EXPECT_THAT(of("pexpire k 900"), ElementsAre("PEXPIREAT k 1900 (until 1050)"));
  EXPECT_THAT(of("copy k c"), ElementsAre("COPY k c DB 0 REPLACE (until 1900)"));
  redis("hsetex h px 10 fields 1 a 1");
  EXPECT_THAT(of("hsetex h px 70 fields 1 b 1"),
              ElementsAre("HSETEX h KEEPTTL FIELDS 1 b 1", "HPEXPIREAT h 1070 FIELDS 1 b"));
  EXPECT_THAT(of("hsetex h px 70 fields 1 b 2"),
              ElementsAre("HSETEX h KEEPTTL FIELDS 1 b 2", "HPEXPIREAT h 1070 FIELDS 1 b"));
  EXPECT_THAT(of("hpersist h fields 1 b"), ElementsAre("HPERSIST h FIELDS 1 b (until 1070)"));
}

TEST_F(EffectsTest, ALargeElementIsNotJoinedToOthers) {
  redis({"rpush", "l", "small", Bytes(40'000, 'x')});
  EXPECT_EQ(take().size(), 2);
}

TEST_F(EffectsTest, ExpiryIsADeletion) {
  redis("rpush l a");
  redis("pexpire l 5");
  redis("set k a px 5");
  redis("hset h stays 1");
  redis("hsetex h px 6 fields 1 goes 1");
  redis.now += 10;
  EXPECT_THAT(of("rpush l b"), ElementsAre("DEL l", "RPUSH l b"));
  redis.sweep();
  EXPECT_THAT(taken(), ElementsAre("DEL k", "HDEL h goes"));
}

TEST_F(EffectsTest, WhatIsUndoneHasNone) {
  redis({"eval", "redis.call('set', 'a', 1) while true do end", "0"});
  EXPECT_THAT(taken(), IsEmpty());
  redis("xadd x 1-1 f v");
  EXPECT_THAT(of("xdel x 1-1 junk"), IsEmpty());
}

// All but when a consumer was last seen, which no command can set.
std::vector<Bytes> contents(testing::Session& session) {
  constexpr View kScript = R"(
    local out = {}
    local function flat(value, into)
      if type(value) ~= 'table' then return table.insert(into, tostring(value)) end
      for i, item in ipairs(value) do
        if value[i - 1] ~= 'seen-time' and value[i - 1] ~= 'active-time' then flat(item, into) end
      end
    end
    for _, key in ipairs(redis.call('keys', '*')) do
      local kind, parts = redis.call('type', key).ok, {}
      if kind == 'string' then parts = {redis.call('strlen', key), redis.call('getrange', key, 0, 99999)} end
      if kind == 'list' then parts = redis.call('lrange', key, 0, -1) end
      if kind == 'set' then parts = redis.call('smembers', key) end
      if kind == 'zset' then parts = redis.call('zrange', key, 0, -1, 'withscores') end
      if kind == 'stream' then flat(redis.call('xinfo', 'stream', key, 'full', 'count', 0), parts) end
      for _, field in ipairs(kind == 'hash' and redis.call('hkeys', key) or {}) do
        local deadline = redis.call('hpexpiretime', key, 'fields', 1, field)[1]
        table.insert(parts, field .. '=' .. redis.call('hget', key, field) .. '@' .. deadline)
      end
      if kind == 'set' or kind == 'hash' then table.sort(parts) end
      table.insert(out, key .. '@' .. redis.call('pexpiretime', key) .. ':' .. redis.sha1hex(table.concat(parts, ' ')))
    end
    table.sort(out)
    return out)";
  const int selected = session.database;
  std::vector<Bytes> databases;
  for (session.database = 0; session.database < 4; ++session.database) {
    databases.push_back(session({"eval_ro", kScript, "0"}));
    EXPECT_TRUE(databases.back().starts_with('[')) << databases.back();
  }
  session.database = selected;
  return databases;
}

TEST_F(EffectsTest, OfRandomCommandsBuildTheSameDataAndChangeNoOutcome) {
  testing::Session unrecorded;
  testing::Session copy;
  Rng rng(1);
  redis.now = copy.now;
  copy.catalog.behaviour = unrecorded.catalog.behaviour = machine::kBehaviourVersion;
  for (int round = 0; round < 12'000; ++round) {
    redis.options.all_cold = round % 50 == 0;
    copy.now = unrecorded.now = redis.now += static_cast<int64_t>(rng.below(40));
    const std::vector<Bytes> words = testing::random_command([&](uint64_t bound) { return rng.below(bound); });
    ASSERT_EQ(redis(words), unrecorded(words));
    ASSERT_EQ(redis.units(), unrecorded.units());
    if (round % 100 == 0) {
      redis.sweep();
      unrecorded.sweep();
    }
    for (const Effects::Command& command : take()) {
      copy.database = command.database;
      const Bytes reply = copy(command.words);
      ASSERT_FALSE(reply.starts_with("-ERR") || reply.starts_with("-WRONG")) << command.words[0] << reply;
    }
    if (round % 20 == 0) ASSERT_EQ(contents(copy), contents(redis)) << "round " << round;
    if (round % 20 == 0) contents(unrecorded);  // so that both go on with the same seeds
  }
  EXPECT_EQ(redis.fingerprint(), unrecorded.fingerprint());
}

}  // namespace
}  // namespace lockstep::commands
