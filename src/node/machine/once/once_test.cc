#include "node/machine/once/once.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include "node/resp/reply_parser.h"
#include "testing/session.h"

namespace lockstep::machine {
namespace {

using ::testing::StartsWith;

class OnceFixture : public ::testing::Test {
 protected:
  OnceFixture(bool cold, uint32_t behaviour) : redis({.all_cold = cold}) { redis.catalog.behaviour = behaviour; }

  Bytes once(View client, uint64_t sequence, const Bytes& words) {
    const std::vector<Bytes> owned = absl::StrSplit(words, ' ');
    const std::vector<View> args(owned.begin(), owned.end());
    const Step step{commands::lookup(args), args};
    return resp::describe(redis.run({.steps = {&step, 1}, .once = Once{client, sequence, user}}));
  }

  testing::Session redis;
  std::optional<Once::User> user;
};

struct OnceTest : OnceFixture, ::testing::WithParamInterface<std::tuple<bool, uint32_t>> {
  OnceTest() : OnceFixture(std::get<0>(GetParam()), std::get<1>(GetParam())) {}
};
INSTANTIATE_TEST_SUITE_P(EachBehaviour, OnceTest, ::testing::Combine(::testing::Bool(), ::testing::Values(1, 2, 5)));

struct OnceShares : OnceFixture, ::testing::WithParamInterface<bool> {
  static constexpr uint64_t kCapacityBytes = 256 * kKiB;
  OnceShares() : OnceFixture(GetParam(), 2) { redis.catalog.capacity.stored_bytes = kCapacityBytes; }
  uint64_t id_bytes() { return redis.cache().sizes()[redis.catalog.since2.once.ids].stored_bytes(); }
};
INSTANTIATE_TEST_SUITE_P(HotAndCold, OnceShares, ::testing::Bool());

TEST_P(OnceShares, AUserThatUsesUpTheRoomForIdsLeavesSomeToEachOther) {
  redis.catalog.behaviour = 5;
  redis.catalog.capacity.stored_bytes = 4 * kCapacityBytes;
  const auto ids_given_to = [&](uint64_t name) {
    user = {name, true};
    int ids = 0;
    while (once(fmt::format("{}:{}", name, ids), 1, "SET key 1") == "OK") ++ids;
    return ids;
  };
  const int first = ids_given_to(1);
  for (uint64_t name = 2; name < 10; ++name) EXPECT_GE(ids_given_to(name), first / 70);
  EXPECT_LT(ids_given_to(1), first + first / 100);
  EXPECT_EQ(once("1:0", 2, "INCR key"), "2");
}

TEST_P(OnceShares, TheReservesOfManyUsersLeaveKnownIdsRoomToGrow) {
  redis.catalog.behaviour = 5;
  redis.catalog.capacity.stored_bytes = 4 * kCapacityBytes;
  for (uint64_t name = 1; name <= 30; ++name) {
    user = {name, true};
    for (int id = 0; once(fmt::format("{}:{}", name, id), 1, "SET key 1") == "OK";) ++id;
  }
  user = {1, true};
  for (int id = 0; id < 50; ++id)
    ASSERT_EQ(once(fmt::format("1:{}", id), 2, "INCRBY key 1000000"), std::to_string(((id + 1) * 1'000'000) + 1));
}

TEST_P(OnceTest, ARepeatHasNoEffectAndGetsTheFirstReply) {
  EXPECT_EQ(once("a", 1, "INCR n"), "1");
  EXPECT_EQ(once("b", 1, "INCR n"), "2");
  EXPECT_EQ(once("a", 1, "incr n"), "1");
  EXPECT_THAT(once("a", 1, "INCR other"), StartsWith("-ERR this ONCE id"));
  EXPECT_EQ(redis("MGET n other"), R"(["2", nil])");
}

TEST_P(OnceTest, AReplyIsReplayedInTheProtocolOfTheRepeat) {
  EXPECT_EQ(once("a", 1, "GETDEL missing"), "nil");
  const std::array<View, 2> args{"GETDEL", "missing"};
  const Step step{commands::lookup(args), args};
  redis.options.protocol = resp::Protocol::kResp3;
  EXPECT_EQ(redis.run({.steps = {&step, 1}, .once = Once{"a", 1}}), "_\r\n");
}

TEST_P(OnceTest, NumbersMayComeOutOfOrderWithinTheWindow) {
  EXPECT_EQ(once("a", 5000, "INCR n"), "1");
  EXPECT_EQ(once("a", 5000 - kOnceWindow, "INCR n"), "2");
  EXPECT_THAT(once("a", 100, "INCR n"), StartsWith("-STALESEQ"));
  for (uint64_t sequence = 5001; sequence <= 6500; ++sequence) once("a", sequence, "INCR n");
  EXPECT_THAT(once("a", 5000, "INCR n"), StartsWith("-STALESEQ"));
  EXPECT_EQ(once("a", 5500, "INCR n"), "502");
  EXPECT_EQ(once("a", UINT64_MAX, "INCR n"), "1503");
  EXPECT_EQ(once("a", UINT64_MAX, "INCR n"), "1503");
}

TEST_P(OnceTest, OutlivesFlushAll) {
  const Bytes client(1000, 'c');
  once(client, 1, "INCR n");
  redis("FLUSHALL");
  EXPECT_EQ(once(client, 1, "INCR n"), "1");
  EXPECT_EQ(redis("EXISTS n"), "0");
}

TEST_P(OnceTest, AnErrorIsAReplyLikeAnyOtherButARefusalUsesUpNoNumber) {
  redis("SET n text");
  EXPECT_THAT(once("a", 1, "INCR n"), StartsWith("-ERR value is not"));
  redis("DEL n");
  EXPECT_THAT(once("a", 1, "INCR n"), StartsWith("-ERR value is not"));
  redis.full = true;
  EXPECT_THAT(once("a", 2, "INCR n"), StartsWith("-OOM"));
  redis.full = false;
  EXPECT_EQ(once("a", 2, "INCR n"), "1");
}

TEST_P(OnceTest, AReplyTooLargeToKeepIsStillNotRunTwice) {
  redis({"SET", "big", Bytes(OnceLedger::kReplyBytesMax + 1, 'x')});
  EXPECT_GT(once("a", 1, "GETSET big small").size(), OnceLedger::kReplyBytesMax);
  redis("SET big later");
  EXPECT_THAT(once("a", 1, "GETSET big small"), StartsWith("-STALESEQ"));
  EXPECT_EQ(redis("GET big"), R"("later")");
}

TEST_P(OnceShares, AnIdKeepsItsLatestSmallReplyWhateverOthersDo) {
  EXPECT_EQ(once("a", 1, "INCR n"), "1");
  EXPECT_EQ(once("a", 2, "INCR n"), "2");
  const Bytes large = "GETSET large " + Bytes(4 * kKiB, 'x');
  for (uint64_t sequence = 1; sequence <= 200; ++sequence) once("b", sequence, large);
  EXPECT_EQ(once("a", 1, "INCR n"), "1") << "large replies push out only large ones";
  EXPECT_THAT(once("b", 2, large), StartsWith("-STALESEQ"));
  EXPECT_THAT(once("b", 200, large), StartsWith("\"xxx"));

  const Bytes small = "GETSET small " + Bytes(1000, 'x');
  for (uint64_t sequence = 1; sequence <= 400; ++sequence) once("c", sequence, small);
  EXPECT_THAT(once("a", 1, "INCR n"), StartsWith("-STALESEQ"));
  EXPECT_EQ(once("a", 2, "INCR n"), "2");
  EXPECT_LT(redis.cache().stored_bytes(), kCapacityBytes / 8);
}

TEST_P(OnceShares, AnIdWithoutGapsTakesAFewBytesHoweverLongItsName) {
  const Bytes client(1000, 'c');
  for (uint64_t sequence = 1; sequence <= 300; ++sequence) once(client, sequence, "SET k v");
  EXPECT_EQ(id_bytes(), 50);
}

TEST_P(OnceShares, NewIdsAreRefusedPastTheirShareAndKnownOnesGoOn) {
  int ids = 0;
  while (once(std::to_string(ids), 1, "INCR n")[0] != '-') ++ids;
  EXPECT_THAT(once("new", 1, "DEL n"), StartsWith("-OOM ONCE ids"));
  EXPECT_NEAR(id_bytes(), kCapacityBytes * 3.0 / 32, 64);
  EXPECT_EQ(once("0", 1, "INCR n"), "1");
  EXPECT_EQ(once("0", 2, "INCR n"), std::to_string(ids + 1));

  // Nor can known ids pass the share by keeping longer replies.
  redis({"SET", "k", Bytes(1000, 'x')});
  int grown = 1;
  while (once(std::to_string(grown), 2, "GETEX k")[0] != '-') ++grown;
  EXPECT_THAT(once(std::to_string(grown), 2, "GETDEL k"), StartsWith("-OOM ONCE ids"));
  EXPECT_NEAR(id_bytes(), kCapacityBytes / 8.0, 1100);
  EXPECT_EQ(once(std::to_string(grown), 2, "DEL k"), "1") << "the refused command had no effect, and used no number";
}

TEST_P(OnceShares, WhatBehaviour1RememberedStillHolds) {
  redis.catalog.behaviour = 1;
  for (const uint64_t sequence : {1, 2, 4}) once("a", sequence, "INCR n");
  redis.catalog.behaviour = 2;
  EXPECT_EQ(once("a", 5, "INCR n"), "4");
  EXPECT_EQ(once("a", 3, "INCR n"), "5");
  uint64_t sequence = 0;
  for (const View reply : {"1", "2", "5", "3", "4"}) EXPECT_EQ(once("a", ++sequence, "INCR n"), reply);
}

TEST_P(OnceShares, SweepsConvertTheIdsWithWhichBehaviour1FilledTheCluster) {
  const auto client = [](int number) { return Bytes(number * 10, 'c'); };
  redis.catalog.behaviour = 1;
  for (int number = 0; number < 100; ++number) once(client(number), 1000, "INCR n");
  EXPECT_GT(redis.cache().stored_bytes(), kCapacityBytes);
  redis.catalog.behaviour = 2;
  redis.catalog.since2.once.converted_to = 0;
  redis.sweep();
  EXPECT_LT(redis.cache().stored_bytes(), kCapacityBytes / 4);
  for (int number = 0; number < 100; ++number) {
    EXPECT_EQ(once(client(number), 1000, "INCR n"), std::to_string(number + 1));
    EXPECT_EQ(once(client(number), 999, "INCR m"), std::to_string(number + 1));
  }
}

TEST_P(OnceShares, NumbersInAnyOrderRunOnceEachAndGiveTheirFirstReplies) {
  redis.catalog.capacity = {};
  Rng rng(7);
  std::map<uint64_t, Bytes> replies;
  for (int step = 0; step < 3000; ++step) {
    const uint64_t highest = replies.empty() ? 2000 : replies.rbegin()->first;
    const uint64_t number = highest + (rng.below(400) == 0 ? 1500 : 30) - rng.below(rng.below(2) == 0 ? 60 : 1100);
    const Bytes reply = once("a", number, "INCR n");
    if (!replies.empty() && number + kOnceWindow < highest) {
      ASSERT_THAT(reply, StartsWith("-STALESEQ"));
    } else {
      ASSERT_EQ(reply, replies.try_emplace(number, std::to_string(replies.size() + 1)).first->second);
    }
  }
}

TEST(OnceId, HasTheDocumentedBytes) {
  OnceId id;
  for (const uint64_t number : {1, 4, 12}) id.mark_run(number);
  id.latest_reply = "r";
  EXPECT_EQ(id.encode(), "\x0c\x02\x7f\x03r");
}

struct OnceLookalikes : OnceFixture, ::testing::WithParamInterface<bool> {
  OnceLookalikes() : OnceFixture(GetParam(), 5) {}

  // Each word begins with the bytes that make XXH3 multiply its rest by 0.
  static Bytes id(char first, char second) {
    return fmt::format("\xb8\xfe\x6c\x39{:60}\x7c\x01\x81\x2c{:188}", first, second);
  }
  static Bytes set(char filler) {
    return "SET gold \xe9\xec\x83\xab\xac\x9f\xcd\xfc" + Bytes(8, filler) + Bytes(16, '\0');
  }
};
INSTANTIATE_TEST_SUITE_P(HotAndCold, OnceLookalikes, ::testing::Bool());

TEST_P(OnceLookalikes, IdsWithTheSameQuickHashHaveTheirOwnNumbersAndReplies) {
  ASSERT_EQ(once_name(id('1', '2')), once_name(id('2', '1')));
  for (int pass = 0; pass < 2; ++pass) {
    for (uint64_t number = 1; number <= 3; ++number) {
      EXPECT_EQ(once(id('1', '2'), number, "INCR n"), std::to_string(2 * number - 1));
      EXPECT_EQ(once(id('2', '1'), number, "INCR n"), std::to_string(2 * number));
    }
  }
}

TEST_P(OnceLookalikes, ACommandWithTheSameQuickHashIsAnotherCommand) {
  EXPECT_EQ(once("a", 1, set('1')), "OK");
  EXPECT_THAT(once("a", 1, set('2')), StartsWith("-ERR this ONCE id"));
  EXPECT_EQ(once("a", 1, set('1')), "OK");
}

TEST_P(OnceLookalikes, AnIdFromBeforeTheUpgradeKeepsItsRepliesAndGainsAnIdentity) {
  redis.catalog.behaviour = 4;
  for (const uint64_t number : {1, 2}) once(id('1', '2'), number, "INCR n");
  redis.catalog.behaviour = 5;
  for (const uint64_t number : {1, 2, 3, 1, 2, 3})
    EXPECT_EQ(once(id('1', '2'), number, "INCR n"), std::to_string(number));
  EXPECT_THAT(once(id('1', '2'), 2, "INCR other"), StartsWith("-ERR this ONCE id"));
  EXPECT_EQ(once(id('2', '1'), 1, "INCR n"), "4");
}

}  // namespace
}  // namespace lockstep::machine
