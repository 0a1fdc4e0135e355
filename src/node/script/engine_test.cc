// What compiling is charged, which must not depend on what an engine has compiled before.
#include <gmock/gmock.h>

#include "testing/machine_rig.h"
#include "testing/session.h"

namespace lockstep::script {
namespace {

using ::testing::StartsWith;

// 25,000 prices take about 4 MB.
Bytes library(View name, int prices) {
  return fmt::format(
      "#!lua name={0}\nlocal prices = {{}} for i = 1, {1} do prices[i] = {{i, 'item:' .. i}} end "
      "redis.register_function{{function_name = '{0}', flags = {{'no-writes'}}, callback = function() return #prices "
      "end}}",
      name, prices);
}

class Node : public testing::Session {
 public:
  explicit Node(uint32_t behaviour = 3, uint64_t memory_bytes = 256 * kMiB) {
    catalog.behaviour = behaviour;
    catalog.capacity.memory_bytes = memory_bytes;
  }
  uint64_t units_of(View words) {
    EXPECT_FALSE((*this)(words).starts_with('-')) << words;
    return units() + allowance_units();
  }
};

TEST(Compiling, IsChargedWhenLibrariesPushEachOtherOutOfTheCache) {
  for (const uint32_t behaviour : {2, 3}) {
    Node redis(behaviour);
    redis.allowance = 131'072;
    for (const View name : {"shop", "forge"}) redis({"FUNCTION", "LOAD", library(name, 25'000)});
    for (const View call : {"FCALL shop 0", "FCALL forge 0", "FCALL shop 0"}) {
      EXPECT_EQ(redis.units_of(call) > 30'000, behaviour == 3);
      EXPECT_LT(redis.units_of(call), 10'000);
    }
    EXPECT_EQ(serialize(keyspace::Catalog::decode(redis.catalog.encode())->since3), serialize(redis.catalog.since3));
  }
}

TEST(Compiling, IsChargedOnceForProgramsThatFit) {
  Node redis;
  redis.allowance = 131'072;
  for (const View name : {"shop", "forge"}) redis({"FUNCTION", "LOAD", library(name, 5000)});
  for (const View call : {"FCALL shop 0", "FCALL forge 0", "FCALL shop 0"}) EXPECT_LT(redis.units_of(call), 1000);
}

TEST(Compiling, OfAStoredProgramMayBounceACallWhateverTheWorkLimitButDoesNotFailIt) {
  Node redis;
  for (const View name : {"shop", "forge"}) redis({"FUNCTION", "LOAD", library(name, 25'000)});
  redis.catalog.settings.work.units = 20'000;
  redis.allowance = 32'768;
  redis("FCALL shop 0");
  EXPECT_TRUE(redis.outcome.bounced);
  redis.allowance = 131'072;
  EXPECT_EQ(redis("FCALL shop 0"), "25000");
}

Bytes transaction(Node& redis, const std::vector<testing::Words>& calls) {
  return redis.run(testing::Parsed(calls, true).request);
}

TEST(Compiling, CountsTowardTheWorkLimitAlikeWhateverOthersHaveCalled) {
  Node redis;
  for (const View name : {"shop", "forge", "other"}) redis({"FUNCTION", "LOAD", library(name, 15'000)});
  const auto units = [&] {
    EXPECT_THAT(transaction(redis, {{"FCALL", "shop", "0"}, {"FCALL", "forge", "0"}}), StartsWith("*2"));
    return redis.units();
  };
  const uint64_t when_pushed_out = units();
  units();
  EXPECT_EQ(units(), when_pushed_out);
}

TEST(Compiling, IsDoneOnceForATransactionThatCallsLargeLibrariesByTurns) {
  Node redis;
  for (const View name : {"shop", "forge"}) redis({"FUNCTION", "LOAD", library(name, 25'000)});
  std::vector<testing::Words> calls;
  for (int call = 0; call < 120; ++call) calls.push_back({"FCALL", call % 2 == 0 ? "forge" : "shop", "0"});
  EXPECT_THAT(transaction(redis, calls), StartsWith("*120\r\n:25000"));

  redis.catalog.settings.work.bytes = 2 * kMiB;  // too little to keep both
  EXPECT_THAT(transaction(redis, calls), StartsWith("-ERR too much work"));
}

TEST(Scripts, InOneTransactionTakeTurnsAtItsMemory) {
  Node redis;
  std::vector<testing::Words> calls;
  for (int call = 0; call < 5000; ++call) calls.push_back({"EVAL", fmt::format("return {}", call), "0"});
  for (int round = 0; round < 2; ++round) EXPECT_THAT(transaction(redis, calls), StartsWith("*5000"));
}

// One node's clients read in between, so its engine has other programs than its peer's.
TEST(Compiling, CostsTheSameWhateverAnEngineHas) {
  Rng rng(1);
  Node quiet(3, 64 * kMiB);
  Node busy(3, 64 * kMiB);
  const auto any_name = [&] { return fmt::format("f{}", rng.below(4)); };
  for (int step = 0; step < 300; ++step) {
    const int prices = std::array{10, 3000, 6000, 40'000}[rng.below(4)];
    const std::vector<Bytes> command =
        rng.chance(0.3) ? std::vector<Bytes>{"FUNCTION", "LOAD", "REPLACE", library(any_name(), prices)}
                        : std::vector<Bytes>{"FCALL", any_name(), "0"};
    busy.catalog.settings.work.units = 1'000'000;
    busy({"FCALL_RO", any_name(), "0"});
    quiet.catalog.settings.work.units = busy.catalog.settings.work.units =
        rng.chance(0.5) ? 1'000'000 : 1000 + rng.below(20'000);
    quiet.allowance = busy.allowance = rng.chance(0.2) ? UINT64_MAX : 1000 + rng.below(30'000);
    std::vector<testing::Words> calls{command};
    while (rng.chance(0.5)) calls.push_back({"FCALL", any_name(), "0"});
    ASSERT_EQ(transaction(quiet, calls), transaction(busy, calls));
    ASSERT_EQ(quiet.outcome.bounced, busy.outcome.bounced);
    ASSERT_EQ(quiet.allowance_units(), busy.allowance_units());
    ASSERT_EQ(quiet.units(), busy.units());
    ASSERT_EQ(serialize(quiet.catalog.since3), serialize(busy.catalog.since3));
  }
}

TEST(Compiling, StopsWhenItCanNoLongerBePaid) {
  constexpr View kGreedy = "#!lua name=greedy\nlocal t = {} while true do t = {t} end";
  Node redis;
  redis.catalog.settings.work.units = 1000;
  uint64_t warnings = 0;
  redis.cache().on_growth([&](size_t /*bytes*/) { ++warnings; });
  EXPECT_THAT(redis({"FUNCTION", "LOAD", kGreedy}), StartsWith("-ERR too much work"));
  EXPECT_EQ(redis.units(), 1001);
  const uint64_t early_warnings = std::exchange(warnings, 0);
  redis.catalog.settings.work.units = 1'000'000;
  EXPECT_THAT(redis({"FUNCTION", "LOAD", kGreedy}), StartsWith("-ERR FUNCTION LOAD timeout"));
  EXPECT_GT(warnings, 5 * early_warnings);
}

TEST(Compiling, OfANewLibraryIsBoundedByTheSmallestNodeAndOfAStoredOneIsNot) {
  Node redis(2, 64 * kMiB);
  const Bytes large = library("large", 50'000);
  EXPECT_EQ(redis({"FUNCTION", "LOAD", large}), R"("large")");
  redis.catalog.behaviour = 3;
  EXPECT_EQ(redis("FCALL large 0"), "50000");
  EXPECT_THAT(redis({"FUNCTION", "LOAD", "REPLACE", large}), StartsWith("-ERR FUNCTION LOAD timeout"));
}

TEST(Engine, AnErrorRepeatsAMegabyteOfAScriptsTextAtMostFromBehaviour5) {
  for (const uint32_t behaviour : {4, 5}) {
    Node redis(behaviour);
    const auto eval = [&](View source) {
      return redis({"EVAL", fmt::format("local s = ('1'):rep(3e6) {}", source), "0"});
    };
    for (const View fault : {"return _G[s]", "coroutine.wrap(function() error(s, 0) end)()"}) {
      EXPECT_EQ(eval(fmt::format("return math.floor(#select(2, pcall(function() {} end)) / 1e6)", fault)),
                behaviour == 5 ? "1" : "3");
    }
    EXPECT_EQ(eval("loadstring('error(1)', s)()").size() / 1'000'000, behaviour == 5 ? 1 : 3);
  }
}

}  // namespace
}  // namespace lockstep::script
