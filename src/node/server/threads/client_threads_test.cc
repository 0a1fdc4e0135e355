// What is special to connections on client threads. All the server's other tests run with threads too.
#include <gmock/gmock.h>

#include "testing/front.h"

namespace lockstep::server {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;
using Client = testing::Front::Client;

class Threads : public ::testing::Test {
 protected:
  Client& on_a_thread() {
    const uint64_t before = node_.figure("connections_on_threads");
    Client& client = front_.connect();
    client("PING");
    EXPECT_EQ(node_.figure("connections_on_threads"), before + 1);
    return client;
  }
  // The client threads go on meanwhile.
  void keep_loop_busy(Duration length) { front_.host.loop().processor().work(length); }

  testing::Front front_{1, {}, {}, true};
  testing::Front::Node& node_ = front_.node();
  Client& client_ = on_a_thread();
};

TEST_F(Threads, OrdinaryCommandsNeverBringAConnectionToTheLoop) {
  for (const View commands : {"SET k 1; INCR k", "GET k; ECHO e; GET k", "STRICT GET k", "SELECT 1; LPUSH k; NONSENSE",
                              "MULTI; INCR a; INCR b; EXEC", "MULTI; GET a; GET b; EXEC", "ONCE me 1 INCR a"}) {
    client_(commands);
  }
  EXPECT_EQ(client_("MGET a b"), R"(["2", "1"])");
  EXPECT_EQ(node_.reads_on_client_threads, node_.reads);
  EXPECT_EQ(node_.figure("connections_returned"), 0);
}

TEST(Info, ThoseThatWaitTogetherShareOneCountOfAllConnections) {
  testing::Front front(1, {}, {}, false);
  std::vector<Client*> crowd;
  while (crowd.size() < 40) (*crowd.emplace_back(&front.connect()))("PING");
  front.node().read_time = 2ms;
  front.host.loop().processor().work(20ms);
  for (size_t index = 0; index < crowd.size(); ++index) crowd[index]->send(index % 2 == 0 ? "GET k" : "INFO stats");
  std::set<Bytes> counts;
  for (size_t index = 1; index < crowd.size(); index += 2) {
    const Bytes reply = crowd[index]->receive();
    counts.insert(reply.substr(reply.find("total_net_output_bytes"), 30));
  }
  EXPECT_LT(counts.size(), 10);
}

TEST_F(Threads, AWatchGuardsATransactionThatNeverLeavesItsThread) {
  client_("WATCH k");
  front_.connect()("SET k other");
  EXPECT_EQ(client_("MULTI; SET k mine; EXEC"), "OK; QUEUED; nil");
  EXPECT_EQ(client_("WATCH k; MULTI; SET k mine; EXEC"), "OK; OK; QUEUED; [OK]");
  EXPECT_EQ(node_.figure("connections_returned"), 0);
}

TEST_F(Threads, ALargeTransactionOfSmallCommandsIsGatheredOnTheLoop) {
  client_("MULTI");
  for (int key = 0; key < 300; ++key) client_(fmt::format("SET {} {}", key, Bytes(2000, 'v')));
  EXPECT_EQ(node_.figure("connections_on_threads"), 0);
  EXPECT_THAT(client_("EXEC"), StartsWith("[OK, OK"));
}

TEST_F(Threads, OnlyALargeWriteTakesItsConnectionStraightBackAfterAWaitForRoom) {
  front_.world.chaos().force("a connection leaves the loop at once", 0);
  for (const size_t bytes : {20 * kKiB, 5 * kKiB}) {
    node_.crowded_from = 0;
    client_("SET k small");  // by which the thread learns that the log is crowded
    EXPECT_EQ(client_.receive(client_.send("SET k " + Bytes(bytes, 'v')), 50ms), "");
    EXPECT_EQ(node_.figure("connections_on_threads"), 0);
    node_.crowded_from = SIZE_MAX;
    EXPECT_EQ(client_.receive(), "OK");
    EXPECT_EQ(node_.figure("connections_on_threads"), bytes > 16 * kKiB ? 1 : 0);
  }
}

TEST_F(Threads, ConnectionsWhoseWritesArriveTogetherShareTheSnapshotsForTheirReads) {
  std::vector<Client*> clients(8);
  for (Client*& client : clients) client = &on_a_thread();
  keep_loop_busy(20ms);
  for (size_t index = 0; index < clients.size(); ++index)
    clients[index]->send(fmt::format("INCR {0}; GET {0}; INCR {0}; INCR {0}; GET {0}; INCR {0}", index));
  for (Client* client : clients) EXPECT_EQ(client->receive(6), R"(1; "1"; 2; 3; "3"; 4)");
  EXPECT_EQ(node_.snapshots, 2);
}

TEST_F(Threads, AReadDoesNotWaitForTheLoop) {
  client_("SET k v");
  keep_loop_busy(1s);
  EXPECT_EQ(client_.receive(client_.send("GET k"), 5ms), "\"v\"");
}

TEST_F(Threads, AStrictReadWaitsForItsBarrier) {
  EXPECT_EQ(client_("STRICT GET k"), "nil");
  front_.world.run_for(5ms);
  front_.stall_log();
  front_.connect().send("SET k v");
  front_.world.run_for(5ms);
  EXPECT_EQ(client_.receive(client_.send("STRICT GET k"), 100ms), "");
  front_.stall_log(false);
  EXPECT_EQ(client_.receive(), "\"v\"");
  EXPECT_EQ(node_.figure("connections_returned"), 0);
}

TEST_F(Threads, AWriteIsPublishedBeforeItsReplyLeavesAThreadOrTheLoop) {
  for (const View commands : {"INCR n", "CLIENT TRACKING ON; INCR n"}) {
    client_(commands);
    EXPECT_EQ(node_.published, node_.applied()) << commands;
  }
}

TEST_F(Threads, ReadsBetweenWritesAreAnsweredThereFromSnapshots) {
  Client& other = on_a_thread();
  for (int pair = 0; pair < 200; ++pair) {
    client_.send("INCR a; GET a");
    other.send("INCR b; STRICT GET b");
    front_.world.run_for(front_.world.between(0us, 300us));
  }
  for (int number = 1; number <= 200; ++number) {
    for (Client* client : {&client_, &other}) ASSERT_EQ(client->receive(2), fmt::format(R"({0}; "{0}")", number));
  }
  EXPECT_GT(node_.figure("repeated_reads"), 300);
  EXPECT_EQ(node_.reads_on_client_threads, node_.reads);
  EXPECT_EQ(node_.figure("connections_returned"), 0);
}

// Its thread has not yet heard of the write ahead of it, whose snapshot lacks what has been acknowledged since.
TEST_F(Threads, AReadIsNotRunAgainOnASnapshotThatIsOlderThanItsEarlyRead) {
  front_.stall_log();
  client_.send("SET k old");
  front_.world.run_for(5ms);
  const machine::SnapshotPtr after_write = (front_.data("SET k old"), node_.snapshot());
  const keyspace::Version version = front_.data.version;
  front_.data("SET k new");
  client_.send("GET k; DEL x");
  front_.world.run_for(5ms);
  node_.confirms = false;
  node_.next_snapshot = after_write;
  node_.answer(0, "+OK\r\n", {.version = version});
  EXPECT_EQ(client_.receive(2, 20ms), "OK");
}

TEST_F(Threads, WritesKeepTheirOrderWhileTheirConnectionMovesAndIsFetched) {
  front_.world.chaos().force("a connection goes to any thread", 0.3);
  const Bytes unblock = "CLIENT UNBLOCK " + client_("CLIENT ID");
  Client& other = front_.connect();
  for (int sent = 0; sent < 3000; ++sent) {
    client_.send("INCR n");
    if (front_.world.rng().chance(0.03)) other.send(unblock);
    front_.world.run_for(front_.world.between(0us, 600us));
  }
  for (int number = 1; number <= 3000; ++number) ASSERT_EQ(client_.receive(), std::to_string(number));
  EXPECT_GT(node_.figure("connections_fetched"), 10);
  EXPECT_GT(node_.figure("connections_returned"), 300);
}

TEST_F(Threads, WritesThatAFetchedConnectionHasLeftOnTheWayGoFirst) {
  constexpr int kMoreThanOneTurnTakes = 1500;
  Client& other = front_.connect();
  const Bytes unblock = "CLIENT UNBLOCK " + client_("CLIENT ID");
  for (int number = 0; number < 10 * kMoreThanOneTurnTakes;) {
    client_("PING; PING");
    for (int sent = 0; sent < kMoreThanOneTurnTakes; ++sent) client_.send("INCR n");
    front_.world.run_for(front_.world.between(0us, 500us));
    other(unblock);
    for (int left = kMoreThanOneTurnTakes; left > 0; --left) ASSERT_EQ(client_.receive(), std::to_string(++number));
  }
}

TEST_F(Threads, AWriteThatAThreadTookOnIsRefusedIfTheNodeNoLongerServes) {
  keep_loop_busy(10ms);
  client_.send("SET k v");
  front_.world.run_for(2ms);
  node_.condition = feed::NodeState::kCutOff;
  EXPECT_THAT(client_.receive(), StartsWith("-CLUSTERDOWN"));
  EXPECT_EQ(front_.data("EXISTS k"), "0");
  EXPECT_EQ(node_.figure("connections_fetched"), 1);
}

TEST_F(Threads, AWriteOnItsWayToTheLoopIsRefusedWithTheOneThatBouncedAheadOfIt) {
  front_.stall_log();
  client_.send("SET first v");
  front_.world.run_for(5ms);
  keep_loop_busy(10ms);
  client_.send("SET second v");
  front_.world.run_for(5ms);
  node_.answer(0, {}, {.bounced = true});
  EXPECT_THAT(client_.receive(), StartsWith("-TRYAGAIN"));
  EXPECT_THAT(client_.receive(), StartsWith("-TRYAGAIN"));
  EXPECT_EQ(node_.submitted, 1);
}

TEST_F(Threads, AWriteEndsInDoubtOnTime) {
  front_.stall_log();
  EXPECT_THAT(client_.receive(client_.send("SET k v"), 2s), StartsWith("-INDOUBT"));
}

TEST_F(Threads, APauseHoldsTheirConnections) {
  EXPECT_EQ(front_.connect()("CLIENT PAUSE 100"), "OK");
  EXPECT_EQ(client_.receive(client_.send("GET k"), 90ms), "");
  EXPECT_EQ(client_.receive(), "nil");
}

TEST_F(Threads, AMonitorSeesTheirCommands) {
  Client& monitor = front_.connect();
  monitor("MONITOR");
  client_("GET k");
  EXPECT_THAT(monitor.receive(), HasSubstr(R"("GET" "k")"));
  EXPECT_EQ(node_.figure("connections_on_threads"), 0);
}

TEST_F(Threads, EachCommandIsCountedOnceAndAtOnce) {
  node_.cold.emplace("cold");
  client_.send("GET k; GET cold; CLIENT ID; GET k");
  front_.world.run_for(5ms);
  node_.warm("cold");
  client_.receive(4);
  client_("GET k");
  const Bytes figures = front_.connect()("INFO commandstats");
  EXPECT_THAT(figures, HasSubstr("cmdstat_get:calls=4,"));
  EXPECT_THAT(figures, HasSubstr("cmdstat_client|id:calls=1,"));
}

TEST_F(Threads, ReadsKeepTheirPlacesAmongWritesThatWereVoidAndAreSentAgain) {
  front_.stall_log();
  client_.send("INCR n; GET n; INCR n; GET n; INCR n");
  front_.world.run_for(5ms);
  for (const size_t index : {1, 2}) node_.begin_in_vain(index);
  front_.stall_log(false);
  EXPECT_EQ(client_.receive(5), R"(1; "1"; 2; "2"; 3)");
}

TEST_F(Threads, AReadThatHasMissedItsSnapshotIsInDoubtAndNeverSeesALaterWrite) {
  node_.tells_before_apply = false;
  EXPECT_THAT(client_("INCR n; GET n; INCR n"), ::testing::MatchesRegex("1; .*INDOUBT this read had no effect.*; 2"));
}

TEST_F(Threads, AConnectionStaysOnTheLoopWhileATrackedWriteIsUnanswered) {
  front_.stall_log();
  client_.send("CLIENT TRACKING ON; INCR n; CLIENT TRACKING OFF; PING; PING; PING; PING; PING; PING");
  front_.world.run_for(5ms);
  EXPECT_EQ(node_.figure("connections_on_threads"), 0);
  front_.stall_log(false);
  client_.receive(9);
  client_("PING");
  EXPECT_EQ(node_.figure("connections_on_threads"), 1);
}

TEST_F(Threads, AConnectionStaysOnTheLoopWhileARequestThatNeededItIsUnanswered) {
  front_.stall_log();
  client_.send("PUBLISH news hello; PING; PING; PING; PING; PING; PING");
  front_.world.run_for(5ms);
  EXPECT_EQ(node_.figure("connections_on_threads"), 0);
  front_.stall_log(false);
  client_.receive(7);
  client_("PING");
  EXPECT_EQ(node_.figure("connections_on_threads"), 1);
}

}  // namespace
}  // namespace lockstep::server
