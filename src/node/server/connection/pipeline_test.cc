#include <fmt/format.h>
#include <gmock/gmock.h>

#include "testing/front.h"
#include "testing/known_fault.h"

namespace lockstep::server {
namespace {

using feed::NodeState;
using ::testing::ElementsAre;
using ::testing::MatchesRegex;
using ::testing::StartsWith;

class Pipelines : public ::testing::Test {
 protected:
  // The code of each error among the next replies, and the other replies as they are.
  Bytes codes(size_t count, Duration limit = 10s) {
    front_.world.run_until([&] { return client_.replies.size() >= count; }, limit);
    Bytes all;
    while (!client_.replies.empty()) {
      const Bytes reply = client_.receive();
      all.append(all.empty() ? "" : " ").append(reply.starts_with('-') ? reply.substr(1, reply.find(' ') - 1) : reply);
    }
    return all;
  }
  Bytes codes(View commands, Duration limit = 10s) { return codes(client_.send(commands), limit); }

  testing::Front front_;
  testing::Front::Node& node_ = front_.node();
  testing::Front::Client& client_ = front_.connect();
};

TEST_F(Pipelines, EachReadSeesEarlierWritesAndNoLaterOnes) {
  client_("DEL n");
  EXPECT_EQ(client_("GET n; INCR n; GET n; PING; NOSUCH; INCR n; ECHO hi; GET n"),
            R"(nil; 1; "1"; PONG; -ERR unknown command 'NOSUCH', with args beginning with: ; 2; "hi"; "2")");
  EXPECT_EQ(node_.submitted, 3) << "no read needs the log";
}

TEST_F(Pipelines, WritesDoNotWaitForEachOther) {
  client_("DEL n");
  front_.stall_log();
  client_.send("INCR n; GET n");
  front_.world.run_for(10ms);
  client_.send("MULTI; INCR n; EXEC; INCR n; DEL x; DEL x");
  front_.world.run_for(10ms);
  EXPECT_EQ(node_.submitted, 6);
  front_.stall_log(false);
  EXPECT_EQ(client_.receive(8), R"(1; "1"; OK; QUEUED; [2]; 3; 0; 0)");
}

const Bytes kMoreWrites = "; DEL x; DEL x; DEL x; DEL x";

TEST_F(Pipelines, ReadsBetweenWritesKeepTheirPlacesAndTheirCounts) {
  client_("DEL n; CONFIG RESETSTAT");
  EXPECT_EQ(client_("INCR n; GET n; STRLEN n; GET x; PING; GET n; EXISTS n; INCR n; GET n; GET n" + kMoreWrites),
            R"(1; "1"; 1; nil; PONG; "1"; 1; 2; "2"; "2"; 0; 0; 0; 0)");
  EXPECT_THAT(client_("INFO commandstats"), ::testing::HasSubstr("cmdstat_get:calls=5,"));
  EXPECT_EQ(node_.figure("passed_reads"), 7);
  EXPECT_EQ(node_.submitted, 7) << "no read needs the log";
  EXPECT_EQ(node_.figure("requests_in_flight"), 0);
}

TEST_F(Pipelines, ReadsThatHaveBecomeCostlyAreNotAllRunWhileApplyWaits) {
  Bytes fill = "SADD next";
  for (int member = 0; member < 500; ++member) fill += fmt::format(" m{}", member);
  client_(fill);
  front_.stall_log();
  front_.connect().send("RENAME next today");
  front_.world.run_for(10ms);
  for (int round = 0; round < 200; ++round) client_.send("INCR views; SINTERCARD 2 today today");
  client_.send("DEL x");
  front_.world.run_for(10ms);
  const uint64_t early_reads = node_.reads;
  uint64_t reruns = 0;
  front_.after_each_request = [&] { reruns = node_.reads - early_reads; };
  front_.stall_log(false);
  for (int round = 1; round <= 200; ++round) ASSERT_EQ(client_.receive(2), fmt::format("{}; 500", round));
  EXPECT_LT(reruns, 100);
}

TEST_F(Pipelines, AReadBetweenWritesSharesTheDoubtOfTheWriteBehindIt) {
  client_("SET n 0");
  front_.stall_log();
  EXPECT_EQ(codes("INCR n; GET n; GET a" + kMoreWrites + "; GET n", 1990ms),
            "INDOUBT INDOUBT INDOUBT INDOUBT INDOUBT INDOUBT INDOUBT NOTRUN");
  front_.stall_log(false);
  front_.world.run_for(1s);
  EXPECT_EQ(client_("GET n"), R"("1")");
  EXPECT_EQ(node_.figure("requests_in_flight"), 0);
}

TEST_F(Pipelines, ARefusalBehindAPassedReadDoesNotWaitForALaterWrite) {
  node_.crowded_from = 1;  // so the large write waits, until a client thread has heard of the fault too
  client_("DEL n");
  front_.stall_log();
  node_.unreachable_after = node_.submitted + 1;
  client_.send("INCR n; GET n; SET x " + Bytes(5 * kKiB, 'v') + "; DEL x; DEL x; DEL x");
  front_.world.run_for(1s);
  node_.unreachable_after = node_.crowded_from = 1000;
  EXPECT_EQ(codes(client_.send("INCR n") + 6, 990ms), "INDOUBT NOTRUN NOTRUN NOTRUN NOTRUN NOTRUN NOTRUN");
}

TEST_F(Pipelines, AReadBehindAWriteInDoubtIsRefusedIfTheWriteBehindItIs) {
  for (const bool bounces : {true, false}) {
    front_.stall_log();
    client_.send("INCR n; GET n; GET a");
    front_.world.run_for(150ms);
    EXPECT_EQ(codes(client_.send("DEL x"), 1740ms), "INDOUBT");
    node_.answer(1, ":0\r\n", {.bounced = bounces});
    EXPECT_EQ(codes(3), bounces ? "NOTRUN NOTRUN NOTRUN" : "INDOUBT INDOUBT 0");
    front_.stall_log(false);
    front_.world.run_for(1s);
  }
}

TEST_F(Pipelines, AReadThatIsGivenUpIsRefusedIfTheWriteBehindItIs) {
  for (const bool bounces : {true, false}) {
    front_.stall_log();
    client_.send("INCR n; GET a; PING; DEL x");
    front_.world.run_for(10ms);
    node_.confirms = false;
    node_.parts = {{machine::Backend::Read::kOvertaken, ""}};
    node_.answer(0, ":1\r\n");
    EXPECT_EQ(codes(2, 1s), "1");
    node_.answer(1, ":0\r\n", {.bounced = bounces});
    EXPECT_EQ(codes(3), bounces ? "NOTRUN PONG NOTRUN" : "INDOUBT PONG 0");
    front_.stall_log(false);
    front_.world.run_for(1s);
  }
}

TEST_F(Pipelines, AReadThatIsGivenUpAfterTheWriteBehindItWasRefusedIsRefusedToo) {
  front_.stall_log();
  client_.send("INCR n; GET a; DEL x");
  front_.world.run_for(10ms);
  node_.confirms = false;
  node_.cold = {"a"};
  node_.answer(0, ":1\r\n");
  node_.answer(1, {}, {.bounced = true});
  EXPECT_EQ(codes(3, 1990ms), "1 NOTRUN NOTRUN");
}

TEST_F(Pipelines, AWriteIsSentAgainOnlyAfterAReadBehindAScriptUnlessThatReadNeedsIt) {
  const Bytes script = "EVAL return(1) 1 k";
  for (const bool is_strict : {false, true}) {
    client_(script + "; GET k; DEL x");
    front_.stall_log();
    client_.send(script);
    front_.world.run_for(10ms);
    client_.send(is_strict ? "STRICT GET a; GET k; DEL x" : "GET a; GET k; DEL x");
    front_.world.run_for(10ms);
    EXPECT_EQ(node_.may_resend(1), is_strict);
    node_.answer(0, ":1\r\n");
    EXPECT_TRUE(node_.may_resend(1));
    front_.stall_log(false);
    EXPECT_EQ(codes(4), "1 nil nil 0");
  }
}

TEST_F(Pipelines, AReadBetweenWritesOutlastsABriefLossOfTheLease) {
  client_("DEL n");
  front_.stall_log();
  client_.send("INCR n; GET n; INCR n");
  front_.world.run_for(10ms);
  node_.cold = {"n"};
  node_.condition = NodeState::kCatchingUp;
  front_.stall_log(false);
  EXPECT_EQ(codes(3, 500ms), "1");
  node_.condition = NodeState::kServing;
  node_.warm("n");
  EXPECT_EQ(codes(2), R"("1" 2)");
}

TEST_F(Pipelines, AWriteThatBouncesForGoodIsRefusedWithAllBehindIt) {
  client_("DEL n");
  front_.stall_log();
  client_.send("INCR n; DEL x; GET n; DEL x; DEL x; GET n");
  front_.world.run_for(10ms);
  node_.answer(0, ":1\r\n");
  node_.answer(1, {}, {.bounced = true});
  EXPECT_EQ(codes(6, 100ms), "1 NOTRUN NOTRUN NOTRUN NOTRUN NOTRUN");
}

TEST_F(Pipelines, NoWritePassesAReadThatIsColdOrLong) {
  for (const bool is_long : {false, true}) {
    node_.reads_are_long = is_long;
    client_("SET a 1; DEL n");
    node_.cold = {"a"};
    EXPECT_EQ(codes("INCR n; GET a; DEL a" + kMoreWrites, 200ms), "1");
    EXPECT_EQ(front_.data("EXISTS a"), "1");
    node_.warm("a");
    EXPECT_EQ(codes(6), R"("1" 1 0 0 0 0)");
  }
}

TEST_F(Pipelines, ReadsThatMeetADeadlineAskTheLogForTheTimeOnceAndThenRunHere) {
  node_.due = {"a", "b"};
  EXPECT_EQ(codes("GET a; GET b; SET a 1"), "nil nil OK");
  EXPECT_EQ(node_.submitted, 2);
  front_.stall_log();
  EXPECT_EQ(codes("GET a; SET a 2", 1990ms), "NOTRUN NOTRUN");
}

TEST_F(Pipelines, AReadThatHasWaitedDoesNotTakeAWriteIntoASilentLog) {
  client_("DEL n");
  front_.stall_log();
  client_.send("INCR n; GET n");
  front_.world.run_for(300ms);
  client_.send("GET n; INCR n");
  EXPECT_EQ(codes(4), "INDOUBT NOTRUN NOTRUN NOTRUN");
}

TEST_F(Pipelines, NothingPassesAColdReadButLaterOnesAreFetched) {
  node_.cold = {"a", "b", "c"};
  client_.send("GET a; GET b; SET a 1; HGET c f");
  EXPECT_EQ(codes(1, 100ms), "");
  EXPECT_EQ(node_.submitted, 0);
  EXPECT_THAT(node_.fetched, ElementsAre("a", "b", "c"));
  for (const View key : {"c", "a", "b"}) node_.warm(key);
  EXPECT_EQ(codes(4), "nil nil OK nil");
}

TEST_F(Pipelines, TheLeaseIsCheckedAgainAfterTheDisk) {
  node_.cold = {"a"};
  client_.send("GET a");
  front_.world.run_for(10ms);
  node_.condition = NodeState::kCutOff;
  node_.warm("a");
  EXPECT_EQ(codes(1), "CLUSTERDOWN");
}

TEST_F(Pipelines, StrictReadsThatArriveTogetherShareABarrier) {
  front_.stall_log();
  EXPECT_EQ(codes("GET a; STRICT GET a; STRICT GET b", 100ms), "nil");
  front_.stall_log(false);
  EXPECT_EQ(codes(2), "nil nil");
  EXPECT_EQ(node_.barriers, 1);
  EXPECT_EQ(codes("CONSISTENCY STRICT; GET a; CONSISTENCY SESSION"), "OK nil OK");
  EXPECT_EQ(codes("GET a"), "nil");
  EXPECT_EQ(node_.barriers, 2);
  EXPECT_EQ(front_.connect(0, true)("RESET; GET a"), "RESET; nil");
  EXPECT_EQ(node_.barriers, 3);
}

TEST_F(Pipelines, AWriteThatIsNotAppliedInTimeIsInDoubtAndWhatFollowsIsNotRun) {
  front_.stall_log();
  EXPECT_EQ(codes("INCR n; LPOP list; LINDEX list 0; INCR n; GET n", 1990ms), "INDOUBT INDOUBT NOTRUN NOTRUN NOTRUN");
  front_.stall_log(false);
  EXPECT_EQ(codes("WAITAOF 1 1 0; GET n"), R"([1, 1] "1")");
}

TEST_F(Pipelines, AnOrderedConnectionRunsNothingAfterADoubt) {
  client_("CONSISTENCY ORDERED");
  front_.stall_log();
  EXPECT_EQ(codes("INCR n", 1990ms), "INDOUBT");
  front_.stall_log(false);
  front_.world.run_for(3s);
  EXPECT_THAT(client_("SET later 1"), ::testing::EndsWith("(connect again)"));
  EXPECT_THAT(client_("GET n"), ::testing::EndsWith("(connect again)"));
  EXPECT_EQ(front_.connect()("GET later"), "nil");
}

TEST_F(Pipelines, NoReadHoldsUpTheWritesBehindIt) {
  const Duration start = front_.world.now();
  for (int pair = 0; pair < 200; ++pair) client_.send("INCR n; GET n");
  EXPECT_THAT(codes(400), ::testing::EndsWith(R"(200 "200")"));
  EXPECT_LT(front_.world.now() - start, 10ms) << "a round of the log takes 1 ms";
}

TEST_F(Pipelines, OnlyAReadWithAWriteBehindItCanBeInDoubt) {
  client_("DEL n");
  front_.stall_log();
  EXPECT_EQ(codes("INCR n; GET n; INCR n; GET n", 1990ms), "INDOUBT INDOUBT INDOUBT NOTRUN");
}

TEST_F(Pipelines, AReplyGivesTheWritesBehindItTheirTimeAfresh) {
  node_.overloaded = true;
  node_.cold = {"a"};
  client_.send("GET a; INCR n");
  front_.world.run_for(1s);
  node_.warm("a");
  EXPECT_EQ(codes(2, 1490ms), "nil");
  EXPECT_EQ(codes(1, 100ms), "TRYAGAIN");
}

TEST_F(Pipelines, OnlyAHugeReadMayKeepAWriteWaitingForLonger) {
  node_.reads_are_long = true;
  node_.cold = {"a"};
  EXPECT_EQ(codes("GET a; INCR n", 10s), "");
  node_.warm("a");
  EXPECT_EQ(codes(2), "nil 1");
}

TEST_F(Pipelines, AnyErrorIsHeadwayButThoseThatSayWhyACommandHasNotRun) {
  for (const auto& [reply, is_headway] :
       {std::pair("-WRONGTYPE no list\r\n", true), {"-OOM out of disk\r\n", false}, {"-STALESEQ too old\r\n", false}}) {
    front_.stall_log();
    client_.send("INCR n; INCR n");
    front_.world.run_for(1s);
    node_.answer(0, reply);
    front_.world.run_for(990ms);
    EXPECT_EQ(client_.replies.size(), is_headway ? 1 : 2) << reply;
    EXPECT_THAT(codes(2, 1s), ::testing::EndsWith("INDOUBT"));
    front_.stall_log(false);
    front_.world.run_for(10ms);
  }
}

TEST_F(Pipelines, AScriptsOwnErrorIsHeadwayWhateverItsPrefix) {
  front_.stall_log();
  client_.send("INCR n; INCR n");
  front_.world.run_for(1s);
  node_.answer(0, "-OOM the bag is full\r\n", {.failed = true});
  front_.world.run_for(990ms);
  EXPECT_EQ(client_.replies.size(), 1);
}

TEST_F(Pipelines, QueueingIsNoHeadway) {
  front_.stall_log();
  client_.send("INCR n; MULTI; WATCH k; INCR n; EXEC");  // WATCH waits for the write, and is then turned down
  front_.world.run_for(1s);
  node_.answer(0, "-OOM out of disk\r\n");
  EXPECT_THAT(codes(5, 990ms), MatchesRegex("OOM OK ERR QUEUED (INDOUBT|EXECABORT)"));
}

TEST_F(Pipelines, OneThatMakesHeadwayIsSlowedAndNotRefusedWhateverItsLength) {
  front_.world.network().timing().window_bytes = 2 * kMiB;
  front_.requests_per_commit = 1;
  for (const auto& [count, bytes] : {std::pair(2040, 1), {5000, 1}, {5000, 200}, {20'000, 500}}) {
    auto& client = front_.connect();
    for (int sent = 0; sent < count; ++sent) client.send("SET k " + Bytes(bytes, 'v'));
    ASSERT_TRUE(front_.world.run_until([&] { return std::ssize(client.replies) == count; }, 30s));
    EXPECT_EQ(std::ranges::count(client.replies, "+OK\r\n"), count) << bytes;
  }
}

TEST_F(Pipelines, OneThatCrowdsTheWayToTheLogLetsAnotherClientsLargeWritePass) {
  front_.requests_per_commit = 1;
  node_.crowded_from = 100;
  for (int count = 0; count < 3000; ++count) client_.send("INCR n");
  front_.world.run_for(10ms);
  auto& other = front_.connect();
  EXPECT_EQ(other.receive(other.send("SET save " + Bytes(10 * kKiB, 'v')), 110ms), "OK");
  EXPECT_THAT(codes(3000), ::testing::EndsWith(" 3000"));
}

TEST_F(Pipelines, OneOfColdReadsIsSlowedToo) {
  for (int count = 0; count < 20; ++count) node_.cold.insert(fmt::format("k{:02}", count));
  for (const Bytes& key : node_.cold) client_.send("GET " + key);
  client_.send("INCR n");
  while (!node_.cold.empty()) {
    front_.world.run_for(1s);
    node_.warm(Bytes(*node_.cold.begin()));
  }
  EXPECT_THAT(codes(21), MatchesRegex("(nil ){20}1"));
}

// Most of it is still in the sockets, and with short buffers the node cannot read on.
TEST(StalledPipeline, AllOfItIsAnsweredInTimeAfterItsLastHeadwayAndTheRefusedWritesDoNotRun) {
  for (const bool is_short : {false, true}) {
    testing::Front front(1, {.buffer_bytes = 8 * kMiB});
    front.world.network().timing().window_bytes = 4 * kMiB;
    if (is_short) front.connect()("MULTI; SET held " + Bytes(3 * kMiB, 'v'));
    front.requests_per_commit = 1;
    testing::Front::Client& client = front.connect();
    for (int count = 0; count < 50'000; ++count) client.send("INCR n");
    front.world.run_for(3s);
    front.stall_log();
    front.world.run_for(1990ms);
    ASSERT_EQ(client.replies.size(), 50'000);
    const auto count = [&](View start) {
      return std::ranges::count_if(client.replies, [&](View reply) { return reply.starts_with(start); });
    };
    EXPECT_GT(count(":"), 2500);
    EXPECT_EQ(count(":") + count("-INDOUBT") + count("-NOTRUN"), 50'000);
    front.requests_per_commit = SIZE_MAX;
    front.stall_log(false);
    front.world.run_for(100ms);
    const Bytes next = std::to_string(count(":") + count("-INDOUBT") + 1);
    client.replies.clear();
    EXPECT_EQ(client("INCR n"), next);
  }
}

TEST(StalledPipeline, AWriteThatIsFarBehindASlowReadIsRefusedInTime) {
  for (const bool is_short : {false, true}) {
    testing::Front front(1, {.buffer_bytes = 8 * kMiB});
    front.world.network().timing().window_bytes = 4 * kMiB;
    if (is_short) front.connect()("MULTI; SET held " + Bytes(3 * kMiB, 'v'));
    front.node().cold = {"a"};
    testing::Front::Client& client = front.connect();
    for (int count = 0; count < 20'000; ++count) client.send("GET a");
    client.send("INCR n");
    front.world.run_for(1990ms);
    EXPECT_EQ(client.replies.size(), 20'001) << is_short;
    EXPECT_EQ(front.node().submitted, 0);
  }
}

TEST_F(Pipelines, NoWritePassesAReadThatMayHaveToAwaitASweep) {
  front_.stall_log();
  for (const View read : {"DBSIZE", "RANDOMKEY"}) {
    const uint64_t before = node_.submitted;
    front_.connect().send(fmt::format("INCR n; {}; INCR n", read));
    front_.world.run_for(10ms);
    EXPECT_EQ(node_.submitted, before + 1) << read;
  }
}

TEST_F(Pipelines, KnownFaultAWriteWaitsBehindARangeReadThatFollowsARemoval) {
  client_("RPUSH q a b c");
  front_.stall_log();
  const auto logged_of = [&](View first) {
    const uint64_t before = node_.submitted;
    front_.connect().send(fmt::format("{}; LRANGE q 0 0; INCR n", first));
    front_.world.run_for(10ms);
    return node_.submitted - before;
  };
  ASSERT_EQ(logged_of("RPUSH q d"), 2);
  EXPECT_KNOWN_FAULT(logged_of("LPOP q") == 1, "the pop may bring a huge element into the range");
}

TEST_F(Pipelines, AStoppingNodeAnswersAllOfOneThatWouldGoOnForLong) {
  front_.stall_log();
  for (int count = 0; count < 100; ++count) client_.send("INCR n");
  front_.world.run_for(10ms);
  node_.drain([] {});
  for (int step = 0; step < 20 && !client_.closed; ++step) {
    node_.answer(0, ":1\r\n");
    front_.world.run_for(500ms);
  }
  EXPECT_TRUE(client_.closed);
  EXPECT_EQ(client_.replies.size(), 100);
}

TEST_F(Pipelines, AClientThatKeepsMuchUnderWayIsNotRefusedWhileEachWriteIsInTime) {
  front_.requests_per_commit = 4;
  const Bytes write = "SET k " + Bytes(500, 'v');
  size_t sent = 0;
  for (const Duration end = front_.world.now() + 5s; front_.world.now() < end; front_.world.run_for(1ms)) {
    for (; sent < client_.replies.size() + 3000; ++sent) client_.send(write);
  }
  EXPECT_GT(client_.replies.size(), 15'000);
  EXPECT_EQ(std::ranges::count(client_.replies, "+OK\r\n"), client_.replies.size());
}

TEST_F(Pipelines, AWriteBehindASlowReadIsRefusedInTime) {
  node_.cold = {"a"};
  EXPECT_EQ(codes("GET a; SET b 1", 1990ms), "TRYAGAIN TRYAGAIN");
  EXPECT_EQ(codes("GET a", 4s), "");
  EXPECT_EQ(codes(1, 990ms), "TRYAGAIN");
  EXPECT_EQ(codes("GET b"), "nil");
}

TEST_F(Pipelines, OneBehindManyQuickReadsRuns) {
  node_.read_time = 1ms;
  for (int count = 0; count < 6000; ++count) client_.send("GET a");
  client_.send("SET b 1");
  EXPECT_THAT(codes(6001), ::testing::EndsWith("nil OK"));
}

TEST_F(Pipelines, AWriteBehindASlowReadIsSeenThoughItIsWrappedOrTooLongToBeSeenWhole) {
  node_.cold = {"a"};
  for (const Bytes& write : {Bytes("ONCE me 1 INCR n"), Bytes("STRICT INCR n"), "SET b " + Bytes(kMiB, 'v')}) {
    EXPECT_EQ(codes("GET a; " + write, 1990ms), "TRYAGAIN TRYAGAIN") << write.substr(0, 20);
    codes(2, 5s);
  }
}

TEST_F(Pipelines, ReadsOfManyClientsDoNotAllRunInOneTurnOfTheLoop) {
  std::vector<testing::Front::Client*> clients;
  while (clients.size() < 100) clients.push_back(&front_.connect());
  node_.cold = {"a"};
  for (testing::Front::Client* client : clients) client->send("GET a; GET a; GET a; GET a");
  front_.world.run_for(10ms);
  node_.reads = 0;
  node_.read_time = 2ms;
  uint64_t most = 0;
  std::unique_ptr<io::Alarm> each_turn = front_.host.loop().alarm([&] {
    most = std::max(most, std::exchange(node_.reads, 0));
    if (clients.back()->replies.size() < 4) each_turn->after(1us);
  });
  node_.warm("a");
  each_turn->after(1us);
  for (testing::Front::Client* client : clients) EXPECT_EQ(client->receive(4), "nil; nil; nil; nil");
  EXPECT_LE(most, 20);
}

TEST_F(Pipelines, AWriteIsAnsweredInTimeThoughItsConnectionComesBehindManyCostlyOnes) {
  node_.cold = {"a"};
  for (int count = 0; count < 400; ++count) front_.connect().send("GET a");
  front_.world.run_for(10ms);
  client_.send("GET a; INCR n");
  front_.world.run_for(10ms);
  node_.read_time = 10ms;
  node_.warm("a");
  const Instant start = front_.host.loop().now();
  ASSERT_TRUE(front_.world.run_until([&] { return node_.submitted == 1; }, 10s));
  EXPECT_LT(front_.host.loop().now() - start, 1500ms);
}

TEST_F(Pipelines, ALongReportThatIsLateIsRefusedAndOtherCommandsForTheNodeStillRun) {
  node_.cold = {"a"};
  EXPECT_EQ(codes("GET a; CLIENT LIST; COMMAND DOCS; CLIENT SETNAME me"), "TRYAGAIN TRYAGAIN TRYAGAIN OK");
}

TEST_F(Pipelines, NoPartOfALongReplyLeavesUntilItsReadIsSure) {
  using Read = machine::Backend::Read;
  node_.reads_are_long = true;
  const std::pair<Read, Bytes> old_part{Read::kPart, "*2\r\n+old\r\n"};
  for (const Read mishap : {Read::kOvertaken, Read::kNeedsLog, Read::kBroken}) {
    node_.parts = {old_part, {mishap, ""}, {Read::kPart, "*2\r\n+a\r\n"}, {Read::kDone, "+b\r\n"}};
    EXPECT_EQ(client_("MGET a b; PING"), "[a, b]; PONG");
  }
  while (node_.parts.size() < 6) node_.parts.insert(node_.parts.end(), {old_part, {Read::kOvertaken, ""}});
  EXPECT_EQ(codes("MGET a b"), "TRYAGAIN");
}

TEST_F(Pipelines, LongRepliesInARowAllArrive) {
  using Read = machine::Backend::Read;
  node_.reads_are_long = true;
  for (const View part : {"*2\r\n+a\r\n", "*2\r\n+b\r\n"}) {
    node_.parts.insert(node_.parts.end(), {{Read::kPart, Bytes(part)}, {Read::kDone, "+c\r\n"}});
  }
  front_.world.network().timing().window_bytes = 64 * kKiB;
  auto& client = front_.connect();
  front_.data({"RPUSH", "list", Bytes(kMiB, 'v')});
  client.stop_reading();
  client.send("LPOP list; MGET a c; MGET b c; EXISTS " + Bytes(2 * kMiB, 'k'));  // so much input keeps it going
  front_.world.run_for(100ms);
  client.stop_reading(false);
  EXPECT_THAT(client.receive(3), ::testing::EndsWith("vvv\"; [a, c]; [b, c]"));
}

TEST_F(Pipelines, ARefusalBehindAWriteHasAPrefixThatNobodyResends) {
  front_.stall_log();
  client_.send("INCR n");
  front_.world.run_for(10ms);
  node_.condition = NodeState::kCutOff;
  client_.send("INCR n");
  front_.world.run_for(10ms);
  front_.stall_log(false);
  EXPECT_EQ(codes(2), "1 NOTRUN");
  EXPECT_EQ(codes("INCR n; GET n"), "NOTRUN NOTRUN");
}

TEST_F(Pipelines, OverloadDelaysWritesBeforeItRefusesThemAndAllBehindThem) {
  node_.overloaded = true;
  EXPECT_EQ(codes("INCR n", 500ms), "");
  node_.overloaded = false;
  EXPECT_EQ(codes(1), "1");
  node_.overloaded = true;
  EXPECT_EQ(codes("INCR n; GET n; MULTI; INCR n; EXEC", 1990ms), "NOTRUN NOTRUN OK QUEUED NOTRUN");
  EXPECT_EQ(codes("GET n"), R"("1")");
  EXPECT_THAT(front_.connect()("INCR n; GET n"), MatchesRegex("-TRYAGAIN.*; -TRYAGAIN.*"));
}

TEST_F(Pipelines, AFullClusterAnswersAsRedisDoesAndRunsWhatIsBehind) {
  client_("MSET a 0 b 0");
  front_.data.full = true;
  EXPECT_EQ(codes("SET a 1; GET a; DEL b; SET b 1; GET b"), R"(OOM "0" 1 OOM nil)");
  EXPECT_EQ(codes("EVAL redis.call('SET','a',1) 0; DEL a"), "OOM 1");
  front_.data.full = false;
  EXPECT_EQ(codes("SET a 1"), "OK");
}

// A close would have its library send all of it again, with the writes that have run.
TEST_F(Pipelines, APipelineOnASlowLinkIsNotTakenToEndWhereAPacketDoes) {
  const Bytes command = "*2\r\n$4\r\nINCR\r\n$1\r\nn\r\n";
  Bytes bytes;
  for (int count = 0; count < 400; ++count) bytes += command;
  for (size_t packet = 0; packet * 20 < bytes.size(); ++packet) {
    node_.condition = packet >= 10 && packet < 310 ? NodeState::kCutOff : NodeState::kServing;
    client_.send_raw(View(bytes).substr(packet * 20, 20));
    front_.world.run_for(10ms);
  }
  EXPECT_FALSE(client_.closed);
  EXPECT_THAT(codes(400), MatchesRegex("([0-9]+ )+(NOTRUN )+[0-9 ]*(NOTRUN)?"));
}

TEST_F(Pipelines, NoWriteRunsBehindAReplyThatInvitesAResendHoweverLateItComes) {
  for (const Duration delay : {0ms, 1ms, 300ms, 60'000ms}) {
    auto& client = front_.connect();
    node_.condition = NodeState::kCutOff;
    EXPECT_THAT(client("INCR n"), StartsWith("-CLUSTERDOWN"));
    node_.condition = NodeState::kServing;
    front_.world.run_for(delay);
    EXPECT_EQ(client("GET n"), "nil");
    EXPECT_EQ(client("GET n; INCR n; GET n"), "nil");
    EXPECT_TRUE(client.closed);
  }
  EXPECT_EQ(codes("INCR n"), "1");
}

// Only LOCKSTEP AWAIT gives such a connection a reply that invites a resend.
TEST_F(Pipelines, AConnectionIsNotClosedWhileAWriteThatRanMayBelongToThePipeline) {
  EXPECT_EQ(codes("INCR n"), "1");
  EXPECT_EQ(codes("LOCKSTEP AWAIT 99; INCR n"), "TRYAGAIN NOTRUN");  // after 1.5 s
  front_.host.loop().step_clocks(1h);
  front_.world.run_for(8400ms);
  EXPECT_EQ(codes("INCR n"), "NOTRUN") << "a jump of the clock is no time for the client";
  front_.world.run_for(600ms);
  EXPECT_EQ(codes("INCR n"), "");
  EXPECT_TRUE(client_.closed);
  EXPECT_EQ(front_.connect()("GET n"), R"("1")");
}

TEST_F(Pipelines, HandshakesAndInfoWorkInEveryState) {
  for (const auto& [state, name, code] : {std::tuple(NodeState::kCatchingUp, "catching_up", "LOADING"),
                                          {NodeState::kCutOff, "cut_off", "CLUSTERDOWN"},
                                          {NodeState::kDiverged, "diverged", "LOADING"}}) {
    node_.condition = state;
    EXPECT_THAT(client_("HELLO 2"), StartsWith(R"(["server", "redis")"));
    EXPECT_EQ(codes("SELECT 1; CLIENT SETINFO LIB-NAME x; MULTI; SET a 1"), "OK OK OK QUEUED");
    EXPECT_EQ(codes("EXEC; GET a; PING"), fmt::format("{0} {0} {0}", code));
    EXPECT_THAT(client_("INFO lockstep"), ::testing::HasSubstr(fmt::format("state:{}\r\napplied_position:1", name)));
  }
}

TEST_F(Pipelines, AwaitEndsWithThePositionOrInTime) {
  EXPECT_EQ(codes("LOCKSTEP AWAIT 2; GET a", 1s), "");
  front_.connect()("SET a 1");
  EXPECT_EQ(codes(2), R"(OK "1")");
  EXPECT_EQ(codes("SET a 2; LOCKSTEP POSITION; LOCKSTEP DIGEST AT 7"), R"(OK 3 [7, "00"])");
  EXPECT_EQ(codes("LOCKSTEP AWAIT 99; GET a", 4990ms), "TRYAGAIN NOTRUN");
}

TEST_F(Pipelines, OnceWrapsCommandsAndTransactions) {
  EXPECT_EQ(codes("ONCE me 1 INCR n; ONCE me 1 INCR n; ONCE me 1 DECR n"), "1 1 ERR");
  for (int round = 0; round < 2; ++round)
    EXPECT_EQ(codes("MULTI; INCR n; GET n; ONCE me 2 EXEC"), R"(OK QUEUED QUEUED [2, "2"])");
  EXPECT_EQ(codes("ONCE me 0 INCR n; ONCE me 3 INFO; ONCE me 3 ONCE me 4 INCR n"), "ERR ERR ERR");
  EXPECT_EQ(codes("MULTI; ONCE me 3 INCR n; EXEC; GET n"), R"(OK ERR EXECABORT "2")");
}

TEST_F(Pipelines, ATransactionMayHoldCommandsOfTheConnection) {
  EXPECT_EQ(
      client_(
          "MULTI; CLIENT SETNAME me; SELECT 2; SET k v; CLIENT GETNAME; UNWATCH; PING; EXEC; GET k; SELECT 0; GET k"),
      R"(OK; QUEUED; QUEUED; QUEUED; QUEUED; QUEUED; QUEUED; [OK, OK, OK, "me", OK, PONG]; "v"; OK; nil)");
  EXPECT_EQ(codes("MULTI; EXEC; EXEC; DISCARD; MULTI; MULTI; WATCH a; BLPOP q 0; EXEC"),
            "OK [] ERR ERR OK ERR ERR QUEUED [nil]");
  EXPECT_EQ(codes("MULTI; SET k v; GET; EXEC; GET k"), "OK QUEUED ERR EXECABORT nil");
}

TEST_F(Pipelines, WatchesIgnoreEarlierWritesAndCanMove) {
  EXPECT_EQ(codes("SET k 1; WATCH k; MULTI; INCR k; EXEC"), "OK OK OK QUEUED [2]");
  EXPECT_EQ(codes("WATCH k; SET k 5; WATCH k; MULTI; INCR k; EXEC"), "OK OK OK OK QUEUED nil");
  Bytes point = client_("LOCKSTEP WATCH k");
  std::erase(point, '"');
  const Bytes retry = fmt::format("LOCKSTEP REWATCH {} k; MULTI; INCR k; EXEC", point);
  EXPECT_EQ(front_.connect()(retry), "OK; OK; QUEUED; [6]");
  EXPECT_EQ(front_.connect()(retry), "OK; OK; QUEUED; nil");
}

TEST_F(Pipelines, APointFromBeforeARestoreOrARebuildCountsAsChanged) {
  for (const bool is_restore : {false, true}) {
    client_("SET k 1");
    Bytes point = client_("LOCKSTEP WATCH k");
    std::erase(point, '"');
    const Bytes transaction = fmt::format("LOCKSTEP REWATCH {} k; MULTI; INCR n; ", point);
    const Bytes numbered = transaction + fmt::format("ONCE me {} EXEC", is_restore ? 2 : 1);
    const Bytes reply = client_("UNWATCH; " + numbered);
    EXPECT_THAT(reply, ::testing::EndsWith("]"));
    is_restore ? ++front_.cluster : ++front_.epoch;
    client_("SET other 1");
    EXPECT_THAT(client_(transaction + "EXEC"), ::testing::EndsWith("nil"));
    EXPECT_THAT(client_(fmt::format("LOCKSTEP REWATCH {} absent; MULTI; INCR n; EXEC", point)),
                ::testing::EndsWith("nil"));
    EXPECT_EQ(client_("UNWATCH; " + numbered), reply);
  }
}

TEST_F(Pipelines, ATransactionWhoseWatchWasRefusedDoesNotRunUnguarded) {
  node_.condition = NodeState::kCatchingUp;
  EXPECT_EQ(codes("WATCH k"), "LOADING");
  node_.condition = NodeState::kServing;
  EXPECT_EQ(codes("MULTI; INCR k; EXEC"), "OK QUEUED NOTRUN");
}

TEST_F(Pipelines, WhatIsBehindATransactionWhoseWatchWasRefusedIsRefusedToo) {
  node_.condition = NodeState::kCatchingUp;
  EXPECT_EQ(codes("WATCH k"), "LOADING");
  node_.condition = NodeState::kServing;
  EXPECT_EQ(codes("MULTI; INCR k; EXEC; GET n; INCR n"), "OK QUEUED NOTRUN TRYAGAIN TRYAGAIN");
}

// Libraries go on with MULTI and EXEC on a new connection, where nothing is watched.
TEST_F(Pipelines, AConnectionThatTakesNoMoreWritesIsClosedBeforeItWatches) {
  node_.condition = NodeState::kCutOff;
  EXPECT_EQ(codes("GET k"), "CLUSTERDOWN");
  EXPECT_EQ(codes("WATCH k"), "CLUSTERDOWN");
  node_.condition = NodeState::kServing;
  EXPECT_EQ(codes("WATCH k"), "");
  EXPECT_TRUE(client_.closed);
}

// It may have been forgotten, and a bar on writes would then never end.
TEST_F(Pipelines, NoRefusalTakesAwayAWatchOrStopsItsConnectionsWrites) {
  EXPECT_EQ(codes("WATCH k"), "OK");
  node_.condition = NodeState::kCutOff;
  EXPECT_EQ(codes("GET k"), "NOTRUN");
  node_.condition = NodeState::kServing;
  front_.connect()("INCR k");
  EXPECT_EQ(codes("INCR n"), "1");
  EXPECT_EQ(codes("MULTI; SET k 0; EXEC"), "OK QUEUED nil");
  node_.condition = NodeState::kCutOff;
  EXPECT_EQ(codes("GET k"), "NOTRUN");
  node_.condition = NodeState::kServing;
  EXPECT_EQ(codes("INCR n"), "2");
}

TEST_F(Pipelines, NoRefusalInvitesAResendOfAWatchedTransaction) {
  EXPECT_EQ(codes("WATCH k"), "OK");
  node_.condition = NodeState::kCutOff;
  EXPECT_EQ(codes("MULTI; SET k 0; EXEC"), "OK QUEUED NOTRUN");
  node_.condition = NodeState::kServing;
  EXPECT_EQ(codes("WATCH k"), "OK");
  front_.stall_log();
  EXPECT_EQ(codes("MULTI; SET k 0; EXEC", 10ms), "OK QUEUED");
  node_.answer(0, {}, {.bounced = true});
  EXPECT_EQ(codes(1), "NOTRUN");
}

TEST_F(Pipelines, RepliesCanBeTurnedOff) {
  client_.send("CLIENT REPLY SKIP; INCR n; INCR n; CLIENT REPLY OFF; INCR n; GET n; CLIENT REPLY ON; GET n");
  EXPECT_EQ(codes(4, 1s), R"(2 OK "3")");
}

TEST_F(Pipelines, ARefusalOrDoubtThatCannotBeToldEndsTheConnection) {
  for (const View mode : {"OFF", "SKIP"}) {
    for (const bool doubt : {false, true}) {
      auto& client = front_.connect();
      node_.overloaded = !doubt;
      front_.stall_log(doubt);
      client.send(fmt::format("CLIENT REPLY {}; INCR n; CLIENT REPLY ON", mode));
      EXPECT_EQ(client.receive(), "") << mode << doubt;
      EXPECT_TRUE(client.closed);
    }
  }
}

TEST_F(Pipelines, ACloseKeepsTheRepliesOnTheirWayThoughTheClientSendsMore) {
  for (const bool stops : {false, true}) {
    auto& client = front_.connect();
    front_.data("RPUSH jobs a");
    client.stop_reading();
    client.send(stops ? "LPOP jobs" : "LPOP jobs; QUIT");
    front_.world.run_for(10ms);
    bool stopped = false;
    if (stops) node_.drain([&] { stopped = true; });
    front_.world.run_for(5s);
    client.send("PING");
    front_.world.run_for(10ms);
    EXPECT_FALSE(stopped);
    client.stop_reading(false);
    EXPECT_EQ(client.receive(), R"("a")");
    EXPECT_TRUE(front_.world.run_until([&] { return client.closed && stopped == stops; }, 1s));
  }
}

TEST_F(Pipelines, WritesAreAnsweredBeforeTheConnectionCloses) {
  client_.send("INCR n");
  client_.send_raw("*1\r\nGET\r\n");
  EXPECT_EQ(client_.receive(3), "1; -ERR Protocol error: expected '$', got 'G'");
  EXPECT_TRUE(client_.closed);
  auto& other = front_.connect();
  EXPECT_EQ(other("INCR n; QUIT; INCR n"), "2; OK");
  EXPECT_TRUE(other.closed);
}

TEST_F(Pipelines, AConnectionEndsAlsoIfItsLastReplyLeavesJustAsItIsFoundUnsent) {
  front_.world.network().timing().window_bytes = 4 * kMiB;
  front_.data({"SET", "a", Bytes(300 * kKiB, 'v')});
  node_.cold = {"a"};
  client_.send("GET a");
  front_.world.run_for(10ms);
  client_.finish_sending();
  front_.world.run_for(10ms);
  node_.warm("a");
  EXPECT_TRUE(front_.world.run_until([&] { return client_.closed; }, 1s));
  EXPECT_EQ(client_.replies.size(), 1);
}

TEST_F(Pipelines, DrainingAnswersWhatWasTakenOn) {
  auto& idle = front_.connect();
  auto& blocked = front_.connect();
  blocked.send("BLPOP q 0");
  front_.world.run_for(10ms);
  front_.stall_log();
  client_.send("INCR n");
  front_.world.run_for(10ms);
  bool done = false;
  node_.drain([&] { done = true; });
  front_.world.run_for(200ms);
  EXPECT_TRUE(idle.closed);
  EXPECT_TRUE(blocked.closed && blocked.replies.empty());
  EXPECT_FALSE(done);
  front_.stall_log(false);
  EXPECT_EQ(client_.receive(2), "1");
  EXPECT_TRUE(front_.world.run_until([&] { return done; }, 200ms));
}

TEST_F(Pipelines, AStoppingNodeWaitsForTheTransactionOfAWatch) {
  EXPECT_EQ(codes("WATCH k"), "OK");
  front_.connect()("INCR k");
  bool done = false;
  node_.drain([&] { done = true; });
  front_.world.run_for(500ms);
  EXPECT_EQ(codes("MULTI; SET k 0; EXEC"), "OK QUEUED nil");
  EXPECT_TRUE(front_.world.run_until([&] { return done; }, 200ms));
}

TEST_F(Pipelines, KeysWalksTheWholeKeyspaceInSteps) {
  for (int i = 0; i < 3000; ++i) front_.data(fmt::format("SET key:{} v", i));
  EXPECT_THAT(client_("KEYS key:299?; PING"), MatchesRegex(R"(\[("key:299.",? ?){10}\]; PONG)"));
}

// Several clients each send a long random pipeline, cut anywhere, on keys of their own.
TEST_F(Pipelines, AnyMixKeepsItsOrder) {
  front_.world.network().timing().split_chance = 0.8;
  Rng rng(7);
  struct Script {
    testing::Front::Client& client;
    int count = 0;
    std::vector<Bytes> expected;
  };
  std::vector<Script> scripts;
  while (scripts.size() < 4) scripts.push_back({front_.connect()});
  for (int step = 0; step < 20000; ++step) {
    const size_t who = rng.below(scripts.size());
    Script& script = scripts[who];
    const Bytes key = fmt::format("k{}", who);
    const uint64_t kind = script.count == 0 ? 0 : rng.below(6);
    const Bytes value = fmt::format("\"{}\"", script.count);
    if (kind == 0) script.client.send("INCR " + key), script.expected.push_back(std::to_string(++script.count));
    if (kind == 1 || kind == 2) script.client.send("GET " + key), script.expected.push_back(value);
    if (kind == 3) script.client.send("STRICT GET " + key), script.expected.push_back(value);
    if (kind == 4) script.client.send("PING"), script.expected.emplace_back("PONG");
    if (kind == 5) rng.chance(0.2) ? void(node_.cold.insert(key)) : node_.warm(key);
    if (rng.chance(0.05)) front_.world.run_for(front_.world.between(0us, 2ms));
  }
  while (!node_.cold.empty()) node_.warm(*node_.cold.begin());
  for (Script& script : scripts) {
    for (const Bytes& reply : script.expected) ASSERT_EQ(script.client.receive(), reply);
  }
  front_.world.run_for(100ms);
  EXPECT_EQ(node_.figure("mem_clients_normal"), 0);
  EXPECT_EQ(node_.figure("requests_in_flight"), 0);
}

}  // namespace
}  // namespace lockstep::server
