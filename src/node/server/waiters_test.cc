#include "node/server/waiters.h"

#include <gmock/gmock.h>

#include "testing/front.h"
#include "testing/known_fault.h"

namespace lockstep::server {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;
using Client = testing::Front::Client;

class ThreeNodes : public ::testing::Test {
 protected:
  Client& block(size_t node, View command) {
    Client& client = front_.connect(node);
    client.send(command);
    EXPECT_EQ(client.receive(1, 10ms), "");
    return client;
  }

  testing::Front front_{3};
  Client& other_ = front_.connect(2);
};

constexpr Duration kAtOnce = 20ms;

TEST_F(ThreeNodes, WaitersAreServedOldestFirst) {
  std::vector<Client*> waiters;
  for (const size_t node : {1, 0, 0, 2, 1}) waiters.push_back(&block(node, "BLPOP none q 0"));
  EXPECT_EQ(other_("RPUSH q 0 1 2 3"), "4");
  for (int i = 0; i < 4; ++i) EXPECT_EQ(waiters[i]->receive(1, kAtOnce), fmt::format(R"(["q", "{}"])", i));
  EXPECT_EQ(waiters[4]->receive(1, 2s), "");
  EXPECT_EQ(front_.node(1).submitted, 3) << "a waiter tries only when there is something for it";
}

TEST_F(ThreeNodes, AWaiterDoesNotTimeOutWhileThoseAheadClaimTheirElements) {
  std::vector<Client*> waiters;
  for (size_t count = 0; count < 201; ++count) {
    waiters.emplace_back(&front_.connect(count % 3))->send("BLPOP q 1");
  }
  front_.world.run_for(950ms);
  Bytes push = "RPUSH q";
  for (int count = 0; count < 200; ++count) push += " job";
  EXPECT_EQ(other_(push), "200");
  front_.world.run_for(1s);
  std::map<Bytes, int> replies;
  for (Client* waiter : waiters) ++replies[waiter->receive(1, 1ms)];
  EXPECT_EQ(replies, (std::map<Bytes, int>{{R"(["q", "job"])", 200}, {"nil", 1}}));
}

TEST_F(ThreeNodes, AWaiterThatDoesNotReadHoldsUpNobodyOnItsNode) {
  Client& stalled = front_.connect(0);
  stalled("HELLO 3; SUBSCRIBE news");
  stalled.send("BLPOP q 0");
  stalled.receive(1, 10ms);
  stalled.stop_reading();
  Client& second = block(0, "BLPOP q 0");
  for (int i = 0; i < 300; ++i) other_("PUBLISH news " + Bytes(10'000, 'x'));
  EXPECT_EQ(other_("RPUSH q a b"), "2");
  EXPECT_EQ(second.receive(1, 1s), R"(["q", "a"])");
  stalled.stop_reading(false);
  EXPECT_THAT(stalled.receive(301), ::testing::EndsWith(R"(["q", "b"])"));
}

TEST_F(ThreeNodes, StreamReadersUnderOnceDoNotWaitForEachOther) {
  for (const size_t node : {0, 1}) block(node, fmt::format("ONCE far{} 1 XREAD BLOCK 0 STREAMS s 100-0", node));
  Client& near = block(1, "ONCE near 1 XREAD BLOCK 0 STREAMS s 0-0");
  other_("XADD s 5-0 f v");
  EXPECT_THAT(near.receive(1, kAtOnce), HasSubstr("5-0"));
}

TEST_F(ThreeNodes, WaitCountsANodeThatWasAwayWhenItBegan) {
  front_.node(0).condition = feed::NodeState::kCatchingUp;
  other_.send("SET a 1; WAIT 2 0");
  EXPECT_EQ(other_.receive(2, 3s), "OK");
  front_.node(0).condition = feed::NodeState::kServing;
  EXPECT_EQ(other_.receive(1, 3s), "2");
}

TEST_F(ThreeNodes, ANewcomerDoesNotSnatchWhatAWaiterIsAboutToClaim) {
  Client& first = block(0, "BLPOP q 0");
  Client& second = block(1, "BLPOP q 0");
  EXPECT_EQ(other_("RPUSH q a b c; BLPOP q 0"), R"(3; ["q", "c"])");
  EXPECT_EQ(first.receive(), R"(["q", "a"])");
  EXPECT_EQ(second.receive(), R"(["q", "b"])");
}

TEST_F(ThreeNodes, WhatIsPipelinedBehindAPushDoesNotRemoveAWaitersElement) {
  for (const View wait : {"XREAD BLOCK 0 STREAMS s $", "XREADGROUP GROUP g me BLOCK 0 STREAMS s >"}) {
    for (const Bytes removal :
         {"DEL s", "XTRIM s MAXLEN 0", "XADD s MAXLEN 1 2-2 f v", "XREADGROUP GROUP g other BLOCK 1 STREAMS s >"}) {
      other_("DEL s; XGROUP CREATE s g $ MKSTREAM");
      Client& reader = block(2, wait);
      other_("XADD s 1-1 f v; " + removal);
      EXPECT_THAT(reader.receive(1, 1s), HasSubstr("1-1")) << wait << ", " << removal;
    }
  }
  Client& worker = block(0, "BLPOP q 0");
  EXPECT_EQ(other_("RPUSH q a; DEL q"), "1; 0");
  EXPECT_EQ(worker.receive(1, 1s), R"(["q", "a"])");
}

TEST_F(ThreeNodes, AStreamReaderGetsAnEntryThatAnotherNodeDeletesAtOnce) {
  Client& reader = block(0, "XREAD BLOCK 0 STREAMS s $");
  other_("XADD s 1-1 f v; DEL s");
  EXPECT_THAT(reader.receive(1, 1s), HasSubstr("1-1"));
  EXPECT_EQ(reader("XLEN s"), "0");
  Client& ahead = block(0, "XREAD BLOCK 0 STREAMS s 5-0");
  other_("XADD s 2-1 f v; XADD s 6-1 f v");
  EXPECT_THAT(ahead.receive(1, 1s), HasSubstr("6-1"));
}

TEST_F(ThreeNodes, AWaiterGetsAnElementWhoseKeyIsReplacedAtOnce) {
  for (const Bytes removal : {"SET q b", "MSET p a q b", "RENAME q p", "RENAME p q", "LMOVE q p LEFT LEFT", "FLUSHDB",
                              "FLUSHALL", "SWAPDB 0 1", "MOVE q 1", "COPY p q REPLACE", "SORT p STORE q", "PEXPIRE q 0",
                              "SUNIONSTORE q none", "RPOPLPUSH q p", "LSET q 0 b", "MULTI; DEL q; EXEC"}) {
    other_("FLUSHALL; RPUSH p 1");
    Client& worker = block(2, "BLPOP q 0");
    other_("RPUSH q a; " + removal);
    EXPECT_EQ(worker.receive(1, 1s), R"(["q", "a"])") << removal;
    worker.close();
  }
}

TEST_F(ThreeNodes, AWaiterGetsAnElementThatComesFromAnotherKeyAndIsDeletedAtOnce) {
  for (const Bytes push : {"RENAME p q", "SORT p STORE q", "COPY p q", "RPOPLPUSH p q"}) {
    other_("FLUSHALL; RPUSH p 1");
    Client& worker = block(0, "BLPOP q 0");
    other_(push + "; DEL q");
    EXPECT_EQ(worker.receive(1, 1s), R"(["q", "1"])") << push;
    worker.close();
  }
}

TEST_F(ThreeNodes, AWaiterGetsAnElementHoweverItComes) {
  for (const Bytes push :
       {"MOVE q 0; SELECT 0", "SWAPDB 0 1; SELECT 0", "SELECT 0; MULTI; RPUSH q a; EXEC",
        "SELECT 0; EVAL redis.call('RPUSH',KEYS[1],'a') 1 q", "SELECT 0; EVAL redis.call('RPUSH','q','a') 0"}) {
    for (const Bytes removal : {"DEL q", "LPOP q", "MULTI; LTRIM q 1 0; EXEC", "EXPIREAT q 1"}) {
      other_("FLUSHALL; SELECT 1; RPUSH q a");
      Client& worker = block(0, "BLPOP q 0");
      other_(push + "; " + removal);
      EXPECT_EQ(worker.receive(1, 1s), R"(["q", "a"])") << push << ", " << removal;
      worker.close();
    }
  }
}

TEST_F(ThreeNodes, AWaiterGetsAnElementFromAPushThatHasJustBeenAnswered) {
  for (const Bytes removal : {"FLUSHALL", "MULTI; DEL q; EXEC", "SWAPDB 0 1", "GET n; FLUSHALL"}) {
    other_("FLUSHALL; RPUSH p a");
    Client& worker = block(0, "BLPOP q 0");
    front_.node(0).overloaded = true;
    const size_t count = other_.send("BLMOVE p q LEFT LEFT 0; " + removal);
    front_.world.run_for(20ms);
    front_.node(0).overloaded = false;
    EXPECT_EQ(worker.receive(1, 1s), R"(["q", "a"])") << removal;
    other_.receive(count);
    worker.close();
  }
}

TEST_F(ThreeNodes, AWorkerThatPollsIsClosedInAnOutageThatItsNodeHasYetToNotice) {
  Client& worker = block(0, "BRPOP q 1");
  front_.stall_log();
  if (worker.receive(1, 2s) == "nil") worker.send("BRPOP q 1");
  front_.world.run_for(10ms);
  front_.node(0).condition = feed::NodeState::kCutOff;
  EXPECT_EQ(worker.receive(), "");
  EXPECT_TRUE(worker.closed);
}

TEST_F(ThreeNodes, ATimeoutDoesNotWaitLongForALogThatIsOnlySlow) {
  Client& worker = block(0, "BRPOP q 1");
  front_.stall_log();
  EXPECT_EQ(worker.receive(1, 4s), "nil");
}

TEST_F(ThreeNodes, AGroupWithoutANameIsServed) {
  front_.data({"XGROUP", "CREATE", "s", "", "$", "MKSTREAM"});
  Client& reader = front_.connect(0);
  reader.send_raw("XREADGROUP GROUP \"\" me BLOCK 0 STREAMS s >\r\n");
  EXPECT_EQ(reader.receive(1, 10ms), "");
  other_("XADD s 1-1 f v");
  EXPECT_THAT(reader.receive(1, kAtOnce), HasSubstr("1-1"));
}

TEST_F(ThreeNodes, AScriptBehindAPushLeavesTheWaiterItsElement) {
  for (int count = 0; count < 3; ++count) {
    Client& worker = block(0, "BLPOP q 0");
    EXPECT_EQ(other_("RPUSH q a; EVAL return(redis.call('DEL',KEYS[1])) 1 q"), "1; 0");
    EXPECT_EQ(worker.receive(1, 1s), R"(["q", "a"])");
  }
}

TEST_F(ThreeNodes, AScriptBehindAScriptThatPushesLeavesTheWaiterItsElement) {
  Client& worker = block(0, "BLPOP q 0");
  other_("EVAL redis.call('RPUSH',KEYS[1],'a') 1 q; EVAL redis.call('DEL',KEYS[1]) 1 q");
  EXPECT_KNOWN_FAULT(worker.receive(1, 1s).empty(), "scripts do not wait for each other");
}

TEST_F(ThreeNodes, KnownFaultASecondSuchPairInOnePipelineDoesNot) {
  block(0, "BLPOP q 0");
  Client& second = block(0, "BLPOP q 0");
  const Bytes pair = "RPUSH q a; EVAL redis.call('DEL',KEYS[1]) 1 q";
  other_(pair + "; " + pair);
  EXPECT_KNOWN_FAULT(second.receive(1, 1s).empty(), "a pipeline waits for only one guess");
}

TEST_F(ThreeNodes, AScriptOrTransactionAheadOfThePushDoesNotCostTheWaiterItsElement) {
  for (const Bytes ahead : {"EVAL return(1) 0", "MULTI; SET x 1; EXEC"}) {
    Client& worker = block(0, "BLPOP q 0");
    other_(ahead + "; EVAL redis.call('RPUSH',KEYS[1],'a') 1 q; LPOP q");
    EXPECT_EQ(worker.receive(1, 1s), R"(["q", "a"])") << ahead;
    worker.close();
  }
}

TEST_F(ThreeNodes, EveryKindOfStreamReaderGetsAnEntryThatIsRemovedAtOnce) {
  int number = 0;
  for (const Bytes removal : {"DEL s", "XADD s MINID 2 2-2 f v", "XADD s NOMKSTREAM MINID = 9000000000000 * f v"}) {
    other_("DEL s; XGROUP CREATE s g $ MKSTREAM");
    Client& numbered = block(0, fmt::format("ONCE me {} XREAD BLOCK 0 STREAMS s 0", ++number));
    other_("XADD s 1-1 f v; " + removal);
    EXPECT_THAT(numbered.receive(1, 1s), HasSubstr("1-1")) << removal;

    other_("DEL s; XGROUP CREATE s g $ MKSTREAM");
    Client& grouped = block(0, "XREADGROUP GROUP g me BLOCK 0 STREAMS s >");
    other_("XADD s 1-1 f v; " + removal);
    EXPECT_THAT(grouped.receive(1, 1s), HasSubstr("1-1")) << removal;
  }
}

TEST_F(ThreeNodes, ATrackingReaderGetsADeletedEntryAndIsThenToldToForgetIt) {
  Client& reader = front_.connect(0);
  reader("HELLO 3; CLIENT TRACKING ON");
  EXPECT_EQ(reader.receive(reader.send("XREAD BLOCK 0 STREAMS s $"), 10ms), "");
  other_("XADD s 1-1 f v; DEL s");
  EXPECT_THAT(reader.receive(5, 1s), ::testing::ContainsRegex(R"(1-1.*invalidate", \["s"\])"));
}

TEST_F(ThreeNodes, FewStatesAreKeptAtATimeForACrowdOfStreamReaders) {
  std::vector<Client*> readers;
  Bytes writes = "PING";
  for (int i = 0; i < 500; ++i) {
    readers.emplace_back(&front_.connect(0))->send(fmt::format("XREAD BLOCK 0 STREAMS s{} $", i));
    writes += fmt::format("; XADD s{} 1-1 f v", i);
  }
  front_.world.run_for(100ms);
  const uint64_t reads = front_.node(0).reads;
  int64_t most = 0;
  front_.after_each_request = [&] {
    most = std::max<int64_t>(most, front_.node(0).snapshots - (front_.node(0).reads - reads));
  };
  other_(writes + "; FLUSHALL");
  for (Client* reader : readers) EXPECT_THAT(reader->receive(), HasSubstr("1-1"));
  EXPECT_LE(most, 100);
}

TEST_F(ThreeNodes, AWaiterDoesNotSlowAPipelineThatPushesToItsKeyAndTakesNothing) {
  for (const View second : {"EXPIREAT q 9000000000", "EVAL return(1) 1 q", "LTRIM q 0 9999", "LTRIM q -9999 -1",
                            "XADD s MINID ~ 1000 * f v"}) {
    Bytes commands = "RPUSH q a";
    for (int i = 0; i < 200; ++i) commands += fmt::format("; RPUSH q a; {}", second);
    block(0, "XREAD BLOCK 0 STREAMS s 9000000000000");
    for (int count = 0; count < 100; ++count) front_.connect(0).send("BLPOP q 1");
    front_.world.run_for(100ms);
    const Duration start = front_.world.now();
    other_(commands);
    EXPECT_LE(front_.world.now() - start, 130ms) << second;
    front_.world.run_for(1s);
    other_("DEL q");
  }
}

TEST_F(ThreeNodes, AWaiterIsNotPassedWhileItsClaimIsBehindItsNodesOtherWrites) {
  Client& older = block(0, "BLPOP q 0");
  block(1, "BLPOP q 0");
  front_.stall_log();
  other_.send("RPUSH q a");
  front_.world.run_for(10ms);
  Client& loader = front_.connect(0);
  for (int count = 0; count < 800; ++count) loader.send("INCR n");
  front_.world.run_for(10ms);
  front_.node(0).overloaded = true;
  front_.requests_per_commit = 1;
  front_.stall_log(false);
  front_.world.run_for(700ms);
  front_.node(0).overloaded = false;
  EXPECT_EQ(older.receive(1, 1s), R"(["q", "a"])");
}

TEST_F(ThreeNodes, WaitersDoNotSlowAPipelineThatTakesNothingFromThem) {
  const auto time_pipeline = [&] {
    Bytes commands = "DEL board";
    for (int i = 0; i < 100; ++i) commands += fmt::format("; RPUSH l{0} a; HSET h{0} a 1; HSET h{0} b 2", i);
    const Duration start = front_.world.now();
    other_(commands);
    return front_.world.now() - start;
  };
  const Duration alone = time_pipeline();
  Bytes pop = "BLPOP";
  for (int i = 0; i < 3000; ++i) pop += fmt::format(" inbox{}", i);
  block(0, pop + " 0");
  EXPECT_LE(time_pipeline(), 2 * alone);
}

TEST_F(ThreeNodes, AWaiterOfANodeThatHasLeftHoldsUpNoPop) {
  block(0, "BLPOP q 0");
  front_.node(0).kill();
  front_.node(0).is_member = false;
  other_("SET a 1");
  EXPECT_EQ(other_.receive(other_.send("RPUSH q a; LPOP q"), kAtOnce), R"(1; "a")");
}

TEST_F(ThreeNodes, AFlushOfAnotherDatabaseMakesNoWaiterTry) {
  other_("XGROUP CREATE s g $ MKSTREAM");
  block(0, "XREADGROUP GROUP g me BLOCK 0 STREAMS s >");
  const uint64_t before = front_.node(0).submitted;
  other_("SELECT 1; SET a 1; FLUSHDB; SWAPDB 1 2");
  front_.world.run_for(1s);
  EXPECT_EQ(front_.node(0).submitted, before);
}

TEST_F(ThreeNodes, ALoneResendOfAPopThatTimedOutIsClosedAndNotRefused) {
  EXPECT_EQ(other_("ONCE me 1 BLPOP q 0.01"), "nil");
  front_.world.run_for(100ms);
  front_.node(2).unreachable_after = front_.node(2).submitted + 1;
  EXPECT_EQ(other_("ONCE me 1 BLPOP q 0.01"), "");
  EXPECT_TRUE(other_.closed);
}

TEST_F(ThreeNodes, TheFirstTryOfSuchAResendIsNoWriteOfItsConnection) {
  EXPECT_EQ(other_("ONCE me 1 BLPOP q 0.01"), "nil");
  front_.world.run_for(100ms);
  front_.after_each_request = [&] { front_.node(2).overloaded = true; };
  EXPECT_THAT(front_.connect(2)("ONCE me 1 BLPOP q 0.01"), ::testing::StartsWith("-TRYAGAIN"));
}

TEST_F(ThreeNodes, AfterAPushTheElementIsSeenWhereItsWaitersPutIt) {
  block(0, "BLMOVE a b LEFT LEFT 0");
  block(1, "BLMOVE b c LEFT LEFT 0");
  other_("RPUSH a x");
  EXPECT_EQ(other_("LPOP a; LLEN b; LLEN c"), "nil; 0; 1");
}

TEST_F(ThreeNodes, ASubscriberHearsNothingFromBeforeItSubscribed) {
  front_.stall_log();
  other_.send("PUBLISH news old");
  ASSERT_TRUE(front_.world.run_until([&] { return front_.node(2).submitted > 0; }, 1s));
  Client& subscriber = block(0, "SUBSCRIBE news");
  front_.stall_log(false);
  EXPECT_EQ(subscriber.receive(2, 1s), R"(["subscribe", "news", 1])");
}

TEST_F(ThreeNodes, AWaiterWhoseClientHasGoneTakesNothingAndDelaysNobody) {
  Client& gone = block(0, "BLPOP q 0");
  Client& next = block(1, "BLPOP q 0");
  gone.close();
  front_.world.run_for(kAtOnce);
  other_("RPUSH q a b");
  EXPECT_EQ(next.receive(1, kAtOnce), R"(["q", "a"])");
  EXPECT_EQ(other_("LRANGE q 0 -1"), R"(["b"])");
}

TEST_F(ThreeNodes, AWaiterWhoseConnectionEndsIsAnsweredAndSoAreTheWritesBehindIt) {
  Client& finished = block(0, "BLPOP q 0; INCR n");
  finished.finish_sending();
  Client& subscriber = front_.connect(1);
  subscriber("HELLO 3; SUBSCRIBE news");
  subscriber.send("BLPOP q 0; INCR n");
  front_.world.run_for(kAtOnce);
  front_.node(1).skip_operations();
  for (Client* client : {&finished, &subscriber}) {
    EXPECT_THAT(client->receive(3), ::testing::MatchesRegex("-NOTRUN[^;]*; -TRYAGAIN[^;]*"));
    EXPECT_TRUE(client->closed);
  }
  EXPECT_EQ(other_("RPUSH q a; EXISTS q n"), "1; 1");
}

TEST_F(ThreeNodes, AClientThatGivesUpItsWaitHearsNothingAsFromRedis) {
  for (const View commands : {"BZPOPMIN z 0", "BZPOPMIN z 0; PING"}) {
    Client& client = block(0, commands);
    client.finish_sending();
    EXPECT_EQ(client.receive(), "");
    EXPECT_TRUE(client.closed);
  }
}

TEST_F(ThreeNodes, ADeadNodesWaitersCostOneGracePeriodOnce) {
  for (int i = 0; i < 5; ++i) block(0, "BZPOPMIN z 0");
  Client& next = block(1, "BZPOPMIN z 0");
  Client& last = block(2, "BZPOPMIN z 0");
  front_.node(0).kill();
  other_("ZADD z 1 a");
  EXPECT_EQ(next.receive(1, Waiters::kGrace * 3 / 2), R"(["z", "a", "1"])");
  other_("ZADD z 2 b");
  EXPECT_EQ(last.receive(1, kAtOnce), R"(["z", "b", "2"])");
}

TEST_F(ThreeNodes, ATimeoutGivesNullAndWhatIsBehindItRuns) {
  Client& client = block(0, "BLPOP q 3; SET a 1");
  EXPECT_EQ(client.receive(2, 2900ms), "");
  EXPECT_EQ(client.receive(2, 200ms), "nil; OK");
  Client& next = block(1, "BLPOP q 0");
  other_("RPUSH q a");
  EXPECT_EQ(next.receive(1, kAtOnce), R"(["q", "a"])");
}

TEST_F(ThreeNodes, OnlyDataOfTheRightTypeAndDatabaseWakes) {
  Client& client = block(0, "BLMOVE q done LEFT LEFT 0");
  other_("SET q text; DEL q; MULTI; RPUSH q a; DEL q; EXEC; SELECT 1; RPUSH q b");
  EXPECT_EQ(client.receive(1, 1s), "");
  other_("SWAPDB 0 1");
  EXPECT_EQ(client.receive(1, kAtOnce), R"("b")");
  client.send("BLPOP renamed 0");
  other_("SELECT 0; RENAME done renamed");
  EXPECT_EQ(client.receive(1, kAtOnce), R"(["renamed", "b"])");
}

TEST_F(ThreeNodes, AWaiterWaitsOnPastAValueOfAnotherType) {
  for (const auto& [wait, push, reply] : std::to_array<std::array<Bytes, 3>>({
           {"BLPOP a b 0", "RPUSH {} x", R"(["{}", "x"])"},
           {"ONCE id 1 BLMPOP 0 2 a b LEFT", "RPUSH {} x", R"(["{}", ["x"]])"},
           {"BZPOPMIN a b 0", "ZADD {} 1 x", R"(["{}", "x", "1"])"},
           {"XREAD BLOCK 0 STREAMS a b $ $", "XADD {} 1-1 f v", R"([["{}", [["1-1", ["f", "v"]]]]])"},
       })) {
    other_("FLUSHALL");
    Client& waiter = block(0, wait);
    other_("SET a text; " + fmt::format(fmt::runtime(push), "b"));
    EXPECT_EQ(waiter.receive(), fmt::format(fmt::runtime(reply), "b"));
  }
  other_("FLUSHALL");
  Client& mover = block(0, "BLMOVE a b LEFT LEFT 0");
  front_.requests_per_commit = 1;
  other_("RPUSH a x; EVAL redis.call('SET','a','text') 0");
  EXPECT_EQ(mover.receive(1, 1s), "");
  other_("SET b text; DEL a; RPUSH a x");
  EXPECT_THAT(mover.receive(), StartsWith("-WRONGTYPE"));  // of its destination
  EXPECT_THAT(mover("BLPOP b 0"), StartsWith("-WRONGTYPE"));
}

TEST_F(ThreeNodes, ALongRequestCanWaitToo) {
  Client& waiter = block(0, "BLPOP q " + Bytes(40 * kKiB, 'k') + " 0");
  other_("RPUSH q x");
  EXPECT_EQ(waiter.receive(), R"(["q", "x"])");
}

TEST_F(ThreeNodes, EveryStreamReaderAndOneOfEachGroupGetsAnEntry) {
  other_("XGROUP CREATE s g1 $ MKSTREAM; XGROUP CREATE s g2 $");
  const auto group = [&](size_t node, View name) {
    return &block(node, fmt::format("XREADGROUP GROUP {} me BLOCK 0 STREAMS s >", name));
  };
  Client* served[] = {&block(0, "XREAD BLOCK 0 STREAMS s $"), &block(0, "XREAD BLOCK 0 STREAMS s $"), group(1, "g1"),
                      group(0, "g2")};
  Client* second = group(0, "g1");
  other_("XADD s 1-1 f v");
  for (Client* client : served) EXPECT_EQ(client->receive(1, kAtOnce), R"([["s", [["1-1", ["f", "v"]]]]])");
  EXPECT_EQ(second->receive(1, 1s), "");
  other_("DEL s");
  EXPECT_THAT(second->receive(1, kAtOnce), StartsWith("-"));
}

TEST_F(ThreeNodes, WaitersAndNewcomersAreClosedWhenTheirNodeIsCutOffAndNothingBehindThemRuns) {
  Client& waiter = block(0, "BLPOP q 0; INCR n");
  front_.world.run_for(100ms);
  front_.node(0).condition = feed::NodeState::kCutOff;
  EXPECT_EQ(waiter.receive(1, 200ms), "");
  EXPECT_TRUE(waiter.closed);
  for (const View wait : {"BLPOP q 0", "ONCE me 1 BZPOPMIN z 1", "XREAD BLOCK 0 STREAMS s $"}) {
    Client& newcomer = front_.connect(0);
    EXPECT_EQ(newcomer(fmt::format("SELECT 0; {}; INCR n", wait)), "OK");
    EXPECT_TRUE(newcomer.closed) << wait;
  }
  front_.node(0).condition = feed::NodeState::kServing;
  EXPECT_EQ(other_("RPUSH q a"), "1");
  front_.world.run_for(1s);
  EXPECT_EQ(other_("LLEN q; EXISTS n"), "1; 0");
}

TEST_F(ThreeNodes, AWaitBehindAWriteInFlightIsRefusedAndOneThatIsInTheLogIsInDoubt) {
  front_.stall_log();
  Client& behind = block(0, "INCR n; BLPOP q 0");
  Client& logged = block(0, "BLPOP q 0");
  front_.node(0).condition = feed::NodeState::kCutOff;
  front_.node(0).answer(0, ":1\r\n");
  EXPECT_THAT(behind.receive(2), StartsWith("1; -NOTRUN"));
  EXPECT_THAT(logged.receive(), StartsWith("-INDOUBT"));
}

TEST_F(ThreeNodes, AWaitIsRefusedAndNotClosedByANodeThatIsOnlyOverloaded) {
  front_.node(0).overloaded = true;
  EXPECT_THAT(front_.connect(0)("BLPOP q 0"), StartsWith("-TRYAGAIN"));
}

TEST_F(ThreeNodes, AWaiterDoesNotSleepThroughItsNodesShortestAbsence) {
  Client& waiter = block(0, "BLPOP q 0");
  front_.node(0).condition = feed::NodeState::kCatchingUp;
  other_("SET a 1");
  front_.node(0).condition = feed::NodeState::kServing;
  EXPECT_EQ(waiter.receive(), "");
  EXPECT_TRUE(waiter.closed);
}

TEST_F(ThreeNodes, APopThatTimedOutUnderOnceTakesNothingWhenACopyComesLate) {
  EXPECT_EQ(other_("ONCE me 1 BLPOP q 0.01; ONCE me 2 BLMOVE q r LEFT LEFT 0.01; RPUSH q a"), "nil; nil; 1");
  EXPECT_EQ(front_.connect(0)("ONCE me 1 BLPOP q 0.01; ONCE me 2 BLMOVE q r LEFT LEFT 0.01; LLEN q"), "nil; nil; 1");
  EXPECT_THAT(other_("ONCE me 1 BLPOP r 0.01"), HasSubstr("already used"));
}

TEST_F(ThreeNodes, TwoCopiesOfAPopUnderOnceAgreeWhenOneTimesOut) {
  for (const bool too_late : {true, false}) {
    const Bytes pop = fmt::format("ONCE me {} BLPOP q 0.1", too_late ? 1 : 2);
    Client& first = block(0, pop);
    Client& second = block(1, pop);
    front_.world.run_for(too_late ? 85ms : 50ms);
    other_("RPUSH q a");
    EXPECT_EQ(first.receive(), too_late ? "nil" : R"(["q", "a"])");
    EXPECT_EQ(second.receive(), too_late ? "nil" : R"(["q", "a"])");
    EXPECT_EQ(other_("DEL q"), too_late ? "1" : "0");
  }
}

TEST_F(ThreeNodes, AResendThatWaitsGetsWhatAnotherCopyHasTaken) {
  block(0, "ONCE me 1 BLPOP q 0");
  Client& resend = block(1, "ONCE me 1 BLPOP q 0");
  other_("RPUSH q a");
  EXPECT_EQ(resend.receive(1, kAtOnce), R"(["q", "a"])");
}

TEST_F(ThreeNodes, AWaitOnAStreamUnderOnceGivesItsFirstReplyAgain) {
  Client& reader = block(0, "ONCE me 1 XREAD BLOCK 0 STREAMS s 0");
  other_("XADD s 1-1 f v");
  const Bytes first = reader.receive();
  EXPECT_THAT(first, HasSubstr("1-1"));
  other_("XADD s 2-1 f v");
  EXPECT_EQ(other_("ONCE me 1 XREAD BLOCK 0 STREAMS s 0"), first);
  EXPECT_THAT(other_("ONCE me 2 XREAD BLOCK 0 STREAMS s $"), StartsWith("-ERR ONCE cannot wrap"));
}

TEST_F(ThreeNodes, AWaiterCanBeUnblockedAndCanUseOnce) {
  Client& client = front_.connect(2);
  const Bytes id = client("CLIENT ID");
  client.send("BLPOP q 0; ONCE me 1 BLPOP q 0");
  front_.world.run_for(kAtOnce);
  EXPECT_EQ(front_.node(2).figure("blocked_clients"), 1);
  EXPECT_EQ(other_(fmt::format("CLIENT UNBLOCK {} ERROR", id)), "1");
  EXPECT_THAT(client.receive(), StartsWith("-UNBLOCKED"));
  front_.world.run_for(kAtOnce);
  other_("RPUSH q a b");
  EXPECT_EQ(client.receive(), R"(["q", "a"])");
  EXPECT_EQ(front_.connect(1)("ONCE me 1 BLPOP q 0; LLEN q"), R"(["q", "a"]; 1)");
}

TEST_F(ThreeNodes, MessagesAndNotificationsReachEveryNode) {
  front_.data.catalog.behaviour = 2;  // as its nodes say
  Client& old = front_.connect(0);
  Client& modern = front_.connect(2);
  EXPECT_EQ(old("SUBSCRIBE news; PSUBSCRIBE __key*; PING"),
            R"(["subscribe", "news", 1]; ["psubscribe", "__key*", 2]; ["pong", ""])");
  EXPECT_THAT(old("GET k"), StartsWith("-ERR Can't execute 'get'"));
  modern("HELLO 3; SSUBSCRIBE news");
  EXPECT_EQ(other_("PUBLISH news a; SPUBLISH news b; MULTI; SPUBLISH news c; EXEC"), "1; 1; OK; QUEUED; [1]");
  EXPECT_EQ(old.receive(2, kAtOnce), R"(["message", "news", "a"])");
  EXPECT_EQ(modern.receive(3, kAtOnce), R"(>["smessage", "news", "b"]; >["smessage", "news", "c"])");
  EXPECT_EQ(other_("SET k v; CONFIG SET notify-keyspace-events Kg; SET k v; DEL k"), "OK; OK; OK; 1");
  EXPECT_EQ(old.receive(2, kAtOnce), R"(["pmessage", "__key*", "__keyspace@0__:k", "del"])");
  EXPECT_EQ(old("UNSUBSCRIBE; PUNSUBSCRIBE; UNSUBSCRIBE; PUBSUB NUMPAT"),
            R"(["unsubscribe", "news", 1]; ["punsubscribe", "__key*", 0]; ["unsubscribe", nil, 0]; 0)");
}

TEST_F(ThreeNodes, OneThatDoesNotServeShowsOnlyItsOwnSettings) {
  front_.node(0).condition = feed::NodeState::kCatchingUp;
  EXPECT_EQ(front_.connect(0)("CONFIG GET timeout"), R"(["timeout", "0"])");
  for (const View patterns : {"notify-keyspace-events", "timeout WORK-*", "*"}) {
    EXPECT_THAT(front_.connect(0)(fmt::format("CONFIG GET {}", patterns)), StartsWith("-LOADING"));
  }
}

TEST_F(ThreeNodes, WaitCountsOnlyNodesThatAnswer) {
  EXPECT_EQ(other_("SET a 1; WAIT 2 0"), "OK; 2");
  EXPECT_EQ(other_("MULTI; SET a 1; WAIT 2 0; EXEC"), "OK; QUEUED; QUEUED; [OK, 0]");
  front_.node(0).kill();
  EXPECT_EQ(other_("SET a 2; WAIT 1 0; WAIT 2 1500"), "OK; 1; 1");
}

TEST(Wait, CostsTheLogFewAnswersHoweverManyNodesAreAsked) {
  constexpr size_t kNodes = 200;
  testing::Front front(kNodes);
  const auto submitted = [&] {
    uint64_t sum = 0;
    for (size_t node = 1; node < kNodes; ++node) sum += front.node(node).submitted;
    return sum;
  };
  auto& client = front.connect(0);
  EXPECT_EQ(client("WAIT 199 0"), "199");
  const uint64_t before = submitted();
  int waits = 0;
  for (const Duration end = front.world.now() + 200ms; front.world.now() < end; ++waits)
    EXPECT_NE(client("WAIT 1 0"), "0");
  EXPECT_GT(waits, 40);
  EXPECT_LT(submitted() - before, 2500);
  EXPECT_EQ(client("WAIT 199 100"), "199");
}

}  // namespace
}  // namespace lockstep::server
