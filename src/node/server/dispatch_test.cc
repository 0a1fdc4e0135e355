#include <gmock/gmock.h>

#include "testing/front.h"

namespace lockstep::server {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;

TEST(Dispatch, WaitaofAnswersInsideATransaction) {
  testing::Front front;
  EXPECT_EQ(front.connect()("MULTI; SET a 1; WAITAOF 1 1 0; EXEC"), "OK; QUEUED; QUEUED; [OK, [1, 1]]");
}

TEST(Dispatch, CommandDescribesTheTable) {
  testing::Front front;
  auto& client = front.connect();
  EXPECT_THAT(client("COMMAND INFO GET"),
              StartsWith(R"([["get", 2, [readonly, fast], 1, 1, 1, [@read, @string, @fast])"));
  EXPECT_EQ(client("COMMAND INFO nosuch; COMMAND GETKEYS MSET a 1 b 2; COMMAND GETKEYS EVAL x 1 k v"),
            R"([nil]; ["a", "b"]; ["k"])");
  EXPECT_EQ(client("COMMAND LIST FILTERBY PATTERN config|?et"), R"(["config|get", "config|set"])");
  EXPECT_THAT(client("COMMAND DOCS client"), HasSubstr(R"("subcommands", ["client|id", ["summary")"));
  EXPECT_THAT(client("REPLICAOF a 1"), HasSubstr("add one with `lockstep node`"));
}

TEST(Dispatch, ConfigSetChangesAllOrNothing) {
  testing::Front front(2);
  auto& client = front.connect();
  EXPECT_THAT(client("CONFIG SET slowlog-max-len 5 maxmemory 1"), HasSubstr("fixed in Lockstep"));
  EXPECT_EQ(client("CONFIG GET slowlog-max-len"), R"(["slowlog-max-len", "128"])");
  EXPECT_EQ(client("CONFIG SET slowlog-max-len 5 notify-keyspace-events gK maxmemory-policy noeviction"), "OK");
  EXPECT_EQ(front.connect(1)("CONFIG GET NOTIFY* slowlog-max-len"),
            R"(["notify-keyspace-events", "gK", "slowlog-max-len", "128"])");
}

TEST(Dispatch, ATransactionChangesOnlyTheNodesOwnSettings) {
  testing::Front front;
  auto& client = front.connect();
  EXPECT_THAT(
      client("MULTI; CONFIG SET slowlog-max-len 5; CONFIG SET slowlog-max-len 6 notify-keyspace-events gK; EXEC"),
      HasSubstr("[OK, -ERR CONFIG SET failed"));
  EXPECT_EQ(client("CONFIG GET notify* slowlog-max-len"), R"(["notify-keyspace-events", "", "slowlog-max-len", "5"])");
}

TEST(Dispatch, WhatShowsTheClustersStateCanBeStrict) {
  testing::Front front;
  for (const Bytes command : {"LOCKSTEP POSITION", "CONFIG GET work*", "LOCKSTEP DIGEST", "INFO keyspace"}) {
    auto& prefixed = front.connect();
    auto& on_strict_port = front.connect(0, true);
    front.stall_log();
    prefixed.send("STRICT " + command);
    on_strict_port.send(command);
    EXPECT_THAT(front.connect()(command), ::testing::Not(StartsWith("-")));
    EXPECT_EQ(prefixed.receive(1, 100ms), "") << command;
    EXPECT_EQ(on_strict_port.replies.size(), command.starts_with("INFO") ? 1 : 0) << command;
    front.stall_log(false);
    for (auto* client : {&prefixed, &on_strict_port}) EXPECT_THAT(client->receive(), ::testing::ContainsRegex("^[^-]"));
  }
}

TEST(Dispatch, InfoCountsErrorsByCodeAndCommand) {
  testing::Front front;
  auto& client = front.connect();
  client("SET k v; LPUSH k a; LLEN k; NOSUCH; SELECT 99");
  EXPECT_THAT(client("INFO errorstats"), HasSubstr("errorstat_ERR:count=2\r\nerrorstat_WRONGTYPE:count=2\r\n"));
  EXPECT_THAT(client("INFO commandstats"),
              ::testing::ContainsRegex("cmdstat_lpush:calls=1,[^:]*,rejected_calls=0,failed_calls=1"));
}

TEST(Dispatch, AWriteIsTimedUntilItsReply) {
  testing::Front front;
  auto& client = front.connect();
  client("PING");
  front.stall_log();
  client.send("SET k v");
  front.world.run_for(100ms);
  front.stall_log(false);
  EXPECT_EQ(client.receive(), "OK");
  EXPECT_EQ(client("LATENCY HISTOGRAM set nosuch"), R"(["set", ["calls", 1, "histogram_usec", [131072, 1]]])");
  EXPECT_THAT(client("INFO latencystats"), HasSubstr("latency_percentiles_usec_set:p50=98304.000,"));
}

TEST(Dispatch, APauseHoldsWritesPastTheirDeadlineAndRunsEachOnce) {
  testing::Front front;
  auto& admin = front.connect();
  auto& writer = front.connect();
  auto& transactor = front.connect();
  auto& quitter = front.connect();
  EXPECT_EQ(admin("CLIENT PAUSE 60000 WRITE; CLIENT PAUSE 1 WRITE; GET n"), "OK; OK; nil");
  EXPECT_EQ(transactor("MULTI; GET n; EXEC; MULTI; INCR m"), "OK; QUEUED; [nil]; OK; QUEUED");
  transactor.send("EXEC");
  writer.send("INCR n; GET n");
  quitter.send("INCR n");
  EXPECT_EQ(writer.receive(2, 10s), "");
  EXPECT_THAT(admin("INFO clients"), HasSubstr("blocked_clients:3"));
  quitter.close();
  front.world.run_for(100ms);
  EXPECT_EQ(admin("MGET n m; CLIENT UNPAUSE"), "[nil, nil]; OK");
  EXPECT_EQ(writer.receive(2), R"(1; "1")");
  EXPECT_EQ(transactor.receive(), "[1]");
  EXPECT_EQ(admin("GET n"), R"("1")");
  EXPECT_THAT(admin("INFO commandstats"), HasSubstr("cmdstat_incr:calls=3,")) << "one was refused";
}

Bytes many_increments(size_t count) {
  Bytes all = "INCR n";
  while (--count > 0) all += "; INCR n";
  return all;
}

TEST(Dispatch, APauseHoldsAPipelineThatIsUnderWay) {
  testing::Front front;
  auto& writer = front.connect();
  front.requests_per_commit = 100;
  const size_t count = writer.send(many_increments(30'000));
  front.world.run_for(20ms);
  front.connect()("CLIENT PAUSE 3000 WRITE");
  ASSERT_TRUE(front.world.run_until([&] { return writer.replies.size() == count; }, 10s));
  EXPECT_EQ(writer.replies.back(), ":30000\r\n");
}

TEST(Dispatch, AShortPauseOnlyDelaysAPipelineThatIsLargerThanTheBuffers) {
  for (const View pause : {"CLIENT PAUSE 300 WRITE", "CLIENT PAUSE 3000 ALL", "CLIENT PAUSE 10000 WRITE"}) {
    testing::Front front(1, {.buffer_bytes = kMiB});
    auto& writer = front.connect();
    front.connect()(pause);
    const size_t count = writer.send(many_increments(50'000));
    ASSERT_TRUE(front.world.run_until([&] { return writer.replies.size() == count; }, 20s)) << pause;
    EXPECT_EQ(writer.replies.back(), ":50000\r\n") << pause;
  }
}

TEST(Dispatch, APauseRefusesWhatItCannotHoldAndClosesNothingInPlaceOfAnAnswer) {
  testing::Front front(1, {.buffer_bytes = kMiB});
  auto& large = front.connect();
  auto& finished = front.connect();
  front.connect()("CLIENT PAUSE 60000 ALL");
  const size_t count = large.send("MULTI; " + many_increments(100) + "; EXEC; " + many_increments(50'000));
  finished.send("MULTI; INCR n; EXEC");
  finished.finish_sending();
  EXPECT_THAT(finished.receive(3), StartsWith("OK; QUEUED; -TRYAGAIN"));
  ASSERT_TRUE(front.world.run_until([&] { return large.replies.size() == count; }, 10s));
  EXPECT_THAT(large.replies.back(), StartsWith("-TRYAGAIN"));
  EXPECT_EQ(front.data("EXISTS n"), "0");
}

TEST(Dispatch, APauseOfEverythingEndsInTimeOrOnRequest) {
  testing::Front front;
  auto& client = front.connect();
  client("CLIENT PAUSE 3000");
  client.send("GET k");
  EXPECT_EQ(client.receive(1, 2s), "");
  EXPECT_EQ(client.receive(1, 2s), "nil");
  EXPECT_EQ(client("CLIENT PAUSE 9223372036854775807 ALL; CLIENT UNPAUSE; PING"), "OK; OK; PONG");
}

TEST(Dispatch, ClientKillWaitsForWritesInFlight) {
  testing::Front front;
  auto& victim = front.connect();
  const Bytes id = victim("CLIENT ID");
  front.stall_log();
  victim.send("INCR n");
  front.world.run_for(10ms);
  EXPECT_EQ(front.connect()("CLIENT KILL ID " + id), "1");
  front.stall_log(false);
  EXPECT_EQ(victim.receive(2), "1");
  EXPECT_TRUE(victim.closed);
}

TEST(Dispatch, ABrowserCannotSendCommands) {
  testing::Front front;
  auto& browser = front.connect();
  browser.send_raw("POST / HTTP/1.1\r\nHost: localhost\r\n\r\nSET k v\r\n");
  EXPECT_EQ(browser.receive(), "");
  EXPECT_EQ(front.data("GET k"), "nil");
}

// Clients that send any of the server's own commands, go away or stop reading, on nodes whose state changes.
class Turmoil {
 public:
  explicit Turmoil(uint64_t seed) : rng_(seed) {
    front_.world.network().timing().split_chance = 0.3;
    front_.world.network().timing().window_bytes = 16 * kKiB;
    for (const commands::Family& family : commands::families()) {
      for (const commands::Command& command : family.commands) {
        if (command.has(commands::kLocal) || command.has(commands::kBlocking)) commands_.push_back(&command);
      }
    }
    while (clients_.size() < 8) clients_.push_back(&front_.connect(rng_.below(2)));
  }

  void step() {
    testing::Front::Client*& client = clients_[rng_.below(clients_.size())];
    testing::Front::Node& node = front_.node(rng_.below(2));
    client->replies.clear();
    if (client->closed || rng_.chance(0.03)) {
      client->close();
      client = &front_.connect(rng_.below(2));
    }
    client->send(rng_.chance(0.5) ? any_command() : Bytes(pick(kLikely)));
    if (rng_.chance(0.02)) client->send(fmt::format("SET a {}", Bytes(rng_.below(200 * kKiB), 'v')));
    if (rng_.chance(0.02)) client->stop_reading(rng_.chance(0.5));
    if (rng_.chance(0.02)) node.condition = rng_.chance(0.8) ? feed::NodeState::kServing : feed::NodeState::kCutOff;
    if (rng_.chance(0.02)) node.overloaded = rng_.chance(0.2);
    if (rng_.chance(0.02)) front_.stall_log(rng_.chance(0.2));
    if (rng_.chance(0.05)) rng_.chance(0.3) ? void(node.cold.emplace("a")) : node.warm("a");
    if (rng_.chance(0.3)) front_.world.run_for(rng_.chance(0.03) ? 1s : 1ms);
  }

  void expect_nothing_left_behind() {
    for (testing::Front::Client* client : clients_) client->close();
    front_.stall_log(false);
    front_.world.run_for(30s);
    for (const size_t index : {0, 1}) {
      for (const View name :
           {"connected_clients", "mem_clients_normal", "requests_in_flight", "pubsub_clients", "tracking_clients"}) {
        EXPECT_EQ(front_.node(index).figure(name), 0) << name;
      }
    }
  }

 private:
  static constexpr View kWords[] = {
      "a",   "q",    "0",  "1",    "2",      "3",    "-1",     "0.01", "*",   "on",
      "off", "skip", "id", "type", "normal", "left", "strict", "exec", "get", "9223372036854775807",
      "1-1"};
  static constexpr View kLikely[] = {"GET a",
                                     "INCR n",
                                     "RPUSH q 1 2",
                                     "BLPOP a q 0",
                                     "BLMOVE q r LEFT LEFT 0.5",
                                     "MULTI",
                                     "EXEC",
                                     "WATCH a",
                                     "STRICT GET a",
                                     "PUBLISH a a",
                                     "KEYS *",
                                     "DEL q a",
                                     "XADD s * f v",
                                     "XREAD BLOCK 900 STREAMS s $",
                                     "ONCE me 1 EXEC",
                                     "RESET",
                                     "SWAPDB 0 1",
                                     "CLIENT TRACKING ON NOLOOP",
                                     "CLIENT TRACKING ON BCAST",
                                     "HELLO 3"};

  View pick(std::span<const View> words) { return words[rng_.below(words.size())]; }

  Bytes any_command() {
    const commands::Command& command = *commands_[rng_.below(commands_.size())];
    Bytes line(command.name);
    std::ranges::replace(line, '|', ' ');
    const int64_t words = std::abs(command.arity) + (command.arity < 0 ? static_cast<int64_t>(rng_.below(3)) : 0);
    while (std::ranges::count(line, ' ') + 1 < words) line.append(" ").append(pick(kWords));
    return line;
  }

  Rng rng_;
  testing::Front front_{2, {.buffer_bytes = 512 * kKiB}};
  std::vector<const commands::Command*> commands_;
  std::vector<testing::Front::Client*> clients_;
};

TEST(Dispatch, TurmoilBreaksNoReplyAndLeaksNothing) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    Turmoil turmoil(seed);
    for (int step = 0; step < 3000; ++step) turmoil.step();
    turmoil.expect_nothing_left_behind();
  }
}

}  // namespace
}  // namespace lockstep::server
