// What changes while a request is in the log must not change what its client is told.
#include <gmock/gmock.h>

#include "testing/front.h"

namespace lockstep::server {
namespace {

using ::testing::HasSubstr;
using ::testing::MatchesRegex;
using ::testing::StartsWith;

constexpr View kWide = "user game on >pw ~* &* +@all\n";
constexpr View kNarrow = "user game on >pw ~other:* &other:* +@all\n";
constexpr View kGone = "default admin root\n";
constexpr Duration kReload = 1200ms;

// The last reply, when the users change while the pipeline waits for the log.
Bytes reply_across_change(testing::Front& front, const Bytes& commands, View users) {
  auto& client = front.connect();
  EXPECT_EQ(client("AUTH game pw"), "OK");
  front.stall_log();
  const size_t count = client.send(commands);
  front.world.run_for(10ms);
  front.write_passwords(users);
  front.world.run_for(kReload);
  front.stall_log(false);
  client.receive(count - 1);
  return client.receive();
}

TEST(DecideOnce, ATransactionRunsOnceWhileTheBehaviourRises) {
  testing::Front front;
  auto& client = front.connect();
  front.node().behaviour_in_force = machine::kOldestServedBehaviour;
  front.stall_log();
  client.send("MULTI; INCR gold; PUBLISH news paid; EXEC; GET gold");
  front.world.run_for(10ms);
  front.node().behaviour_in_force = machine::kBehaviourVersion;
  front.stall_log(false);
  EXPECT_EQ(client.receive(5), R"(OK; QUEUED; QUEUED; [1, 0]; "1")");
}

TEST(DecideOnce, APopInTheLogGivesItsElement) {
  // The long one is more than a stranger may send.
  for (const Bytes& pop :
       {Bytes("BLPOP q 0"), Bytes("ONCE id 1 BLPOP q 0"), "BLPOP q " + Bytes(2 * kKiB, 'k') + " 0"}) {
    for (const View users : {kNarrow, kGone}) {
      testing::Front front(1, {}, kWide);
      front.data("RPUSH q job");
      EXPECT_EQ(reply_across_change(front, pop, users), R"(["q", "job"])");
    }
  }
}

TEST(DecideOnce, ATransactionInTheLogGivesItsReplies) {
  for (const View users : {kNarrow, kGone}) {
    testing::Front front(1, {}, kWide);
    EXPECT_EQ(reply_across_change(front, "MULTI; SELECT 0; INCR gold; EXEC", users), "[OK, 1]");
  }
}

TEST(DecideOnce, ASettingInTheLogIsConfirmed) {
  testing::Front front(1, {}, kWide);
  EXPECT_EQ(reply_across_change(front, "CONFIG SET notify-keyspace-events gK", "user game on >pw +get\n"), "OK");
}

TEST(DecideOnce, WhatHasNotTakenEffectIsJudgedByTheNewRules) {
  testing::Front subscribing(1, {}, kWide);
  EXPECT_THAT(reply_across_change(subscribing, "SUBSCRIBE news", kNarrow), StartsWith("-NOPERM"));
  testing::Front transacting(1, {}, kWide);
  EXPECT_THAT(reply_across_change(transacting, "MULTI; INCR gold; SUBSCRIBE news; EXEC", kNarrow),
              StartsWith("[1, -NOPERM"));
  testing::Front waiting(1, {}, kWide);
  EXPECT_THAT(reply_across_change(waiting, "BLPOP q 0", kNarrow), StartsWith("-NOPERM"));
}

TEST(DecideOnce, QueuedCommandsNeedTheirRightsAtExec) {
  testing::Front front(1, {}, "ops admin pw\ngame read-write pw\n");
  auto& game = front.connect();
  auto& killer = front.connect();
  auto& writer = front.connect();
  auto& reader = front.connect();
  auto& monitor = front.connect();
  game("AUTH game pw");
  killer("AUTH ops pw; MULTI; CLIENT KILL USER game");
  writer("AUTH ops pw; MULTI; SET k v");
  reader("AUTH ops pw; MULTI; GET k");
  monitor("AUTH ops pw; MONITOR");
  front.write_passwords("ops read-only pw\ngame read-write pw\n");
  front.world.run_for(kReload);
  EXPECT_TRUE(monitor.closed);
  EXPECT_THAT(killer("EXEC; PING"), MatchesRegex("-EXECABORT .* NOPERM .*; PONG"));
  EXPECT_THAT(writer("EXEC"), StartsWith("-EXECABORT"));
  EXPECT_EQ(reader("EXEC"), "[nil]");
  EXPECT_EQ(game("PING"), "PONG");
}

TEST(DecideOnce, OnlyASubscriberThatLosesAChannelIsClosed) {
  testing::Front front(1, {}, kWide);
  auto& kept = front.connect();
  auto& lost = front.connect();
  kept("AUTH game pw; SUBSCRIBE other:1");
  lost("AUTH game pw; SUBSCRIBE other:1; PSUBSCRIBE news*");
  front.write_passwords(kNarrow);
  front.world.run_for(kReload);
  EXPECT_TRUE(lost.closed);
  EXPECT_THAT(kept("PING"), HasSubstr("pong"));
}

TEST(DecideOnce, ARepeatUnderOnceSelectsItsDatabase) {
  testing::Front front;
  for (int time = 0; time < 2; ++time) {
    EXPECT_THAT(front.connect()("MULTI; SELECT 3; SELECT 16; INCR n; ONCE id 1 EXEC; GET n"),
                MatchesRegex(R"(.*QUEUED; \[OK, -ERR [^;]*, 1\]; "1")"));
  }
}

TEST(DecideOnce, ARepeatUnderOnceGivesTheFirstCountOfReceivers) {
  testing::Front front;
  front.data.catalog.behaviour = machine::kBehaviourVersion;
  auto& subscriber = front.connect();
  auto& publisher = front.connect();
  subscriber("SUBSCRIBE news");
  EXPECT_EQ(publisher("ONCE id 1 PUBLISH news hello"), "1");
  subscriber.close();
  front.world.run_for(1s);
  EXPECT_EQ(publisher("ONCE id 1 PUBLISH news hello; ONCE id 2 PUBLISH news hello"), "1; 0");
}

TEST(DecideOnce, TheLogCountsThisNodesLatestSubscriptions) {
  testing::Front front;
  front.data.catalog.behaviour = machine::kBehaviourVersion;
  auto& client = front.connect();
  client("HELLO 3; SUBSCRIBE news");
  EXPECT_THAT(client("UNSUBSCRIBE news; ONCE id 1 PUBLISH news hello"), ::testing::EndsWith("; 0"));
}

TEST(DecideOnce, ARefusedExecEndsTheTransaction) {
  testing::Front front(1, {}, "user app on >pw ~* +@read +multi\ndefault admin pw\n");
  EXPECT_THAT(front.connect()("AUTH app pw; MULTI; GET k; EXEC; GET k"),
              MatchesRegex("OK; OK; QUEUED; -EXECABORT .* NOPERM [^;]*; nil"));
  for (const Bytes exec : {"EXEC now", "ONCE id 0 EXEC", "ONCE id EXEC", "STRICT ONCE id 1 ONCE id 2 EXEC"}) {
    EXPECT_THAT(front.connect()("AUTH pw; MULTI; SET k v; " + exec + "; GET k"),
                MatchesRegex("OK; OK; QUEUED; -EXECABORT [^;]*; nil"));
  }
}

}  // namespace
}  // namespace lockstep::server
