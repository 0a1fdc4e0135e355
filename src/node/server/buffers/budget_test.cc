#include "node/server/buffers/budget.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "node/server/limits.h"
#include "testing/front.h"
#include "testing/known_fault.h"

namespace lockstep::server {
namespace {

using ::testing::StartsWith;
using Client = testing::Front::Client;

// An eighth of the real budget, with values to match, keeps these quick.
constexpr size_t kBudgetBytes = 3 * kMiB;
constexpr size_t kLargeBytes = 10 * kMiB / 8;

Bytes repeated(View command, size_t times) {
  Bytes all(command);
  while (--times > 0) all.append("; ").append(command);
  return all;
}

class Memory : public ::testing::Test {
 protected:
  Memory() { front_.world.network().timing().window_bytes = 64 * kKiB; }
  ~Memory() override { EXPECT_LE(peak_, kBudgetBytes + kBudgetBytes / 4); }

  bool run_until(Visitor<bool()> done, Duration limit) {
    for (const Duration end = front_.world.now() + limit; !done() && front_.world.now() < end;) {
      front_.world.run_for(200us);
      peak_ = std::max(peak_, front_.node().figure("mem_clients_normal"));
    }
    return done();
  }
  void run_for(Duration length) {
    run_until([] { return false; }, length);
  }

  std::vector<Client*> crowd(size_t count, View commands) {
    std::vector<Client*> clients;
    while (clients.size() < count) clients.emplace_back(&front_.connect())->send(commands);
    return clients;
  }
  void expect_all_get(const std::vector<Client*>& clients, View reply) {
    EXPECT_TRUE(
        run_until([&] { return std::ranges::none_of(clients, [](Client* c) { return c->replies.empty(); }); }, 5s));
    for (Client* client : clients) {
      const Bytes got = client->receive();
      ASSERT_TRUE(got == reply) << got.substr(0, 100);
    }
  }

  testing::Front front_{1, {.buffer_bytes = kBudgetBytes, .spool_bytes = 64 * kMiB}};
  const Bytes large_ = Bytes(kLargeBytes, 'v');
  uint64_t peak_ = 0;
};

TEST_F(Memory, ManyLargeValuesGoInAndOutByTurns) {
  expect_all_get(crowd(30, "SET big " + large_), "OK");
  expect_all_get(crowd(30, "GET big"), '"' + large_ + '"');
  expect_all_get(crowd(300, "SET medium " + large_.substr(0, 100 * kKiB)), "OK");
}

TEST_F(Memory, LargeValuesDoNotPileUpWhileTheLogIsBusy) {
  front_.node().overloaded = true;
  const std::vector<Client*> clients = crowd(20, "SET big " + large_);
  run_for(500ms);
  front_.node().overloaded = false;
  expect_all_get(clients, "OK");
}

TEST_F(Memory, ClientsThatNeverReadHarmNobody) {
  front_.data({"SET", "big", large_});
  front_.data({"SET", "small", large_.substr(0, 2000)});
  for (Client* hog : crowd(10, repeated("GET big", 100))) hog->stop_reading();
  for (Client* hog : crowd(100, repeated("GET small", 5000))) hog->stop_reading();
  run_for(100ms);
  Client& client = front_.connect();
  client.send("SET a 1; GET a");
  EXPECT_EQ(client.receive(2, 10ms), R"(OK; "1")");
  run_for(6s);
  expect_all_get(crowd(1, "GET big"), '"' + large_ + '"');
  expect_all_get(crowd(1, "SET big " + large_), "OK");
}

TEST_F(Memory, ACrowdThatReadsLateGetsItsRepliesFromTheSpool) {
  Bytes save;
  while (save.size() < 100 * kKiB) save += std::to_string(save.size());
  front_.data({"SET", "save", save});
  const std::vector<Client*> readers = crowd(100, "GET save; GET save");
  for (Client* reader : readers) reader->stop_reading();
  run_for(6s);
  for (Client* reader : readers) reader->stop_reading(false);
  expect_all_get(readers, '"' + save + '"');
  expect_all_get(readers, '"' + save + '"');
}

TEST_F(Memory, UploadsThatStopHalfwayAreRefusedAndTheirConnectionsLive) {
  Bytes request;
  resp::encode_request({"SET", "big", large_}, request);
  std::vector<Client*> idlers;
  while (idlers.size() < 5)
    idlers.emplace_back(&front_.connect())->send_raw(View(request).substr(0, request.size() - 5));
  run_for(2500ms);
  expect_all_get(crowd(1, "SET big " + large_), "OK");
  EXPECT_THAT(idlers[2]->receive(), StartsWith("-TRYAGAIN"));
  idlers[2]->send_raw(View(request).substr(request.size() - 5));
  run_for(10ms);
  EXPECT_EQ((*idlers[2])("STRLEN big"), std::to_string(kLargeBytes));
}

TEST_F(Memory, PipelinedUploadsThatGetNoMemoryAreRefusedTogether) {
  Bytes request;
  resp::encode_request({"SET", "big", large_}, request);
  front_.node().overloaded = true;
  front_.world.network().timing().delay = {700us, 700us};
  const auto keep_memory_short_for = [&](Duration length) {
    for (; length > 0us; length -= 100ms) {
      front_.connect().send_raw(request);
      run_for(100ms);
    }
  };
  keep_memory_short_for(500ms);
  Client& writer = front_.connect();
  for (int write = 0; write < 6; ++write) writer.send_raw(request);
  keep_memory_short_for(2s);
  ASSERT_EQ(writer.replies.size(), 6);
  EXPECT_THAT(writer.replies, ::testing::Each(StartsWith("-TRYAGAIN")));
  writer.replies.clear();
  run_for(5s);
  front_.node().overloaded = false;
  EXPECT_EQ(writer("EXISTS big"), "0");
  Client& next = front_.connect();
  next.send_raw(request);
  EXPECT_EQ(next.receive(), "OK");
}

TEST_F(Memory, AClientMaySendAWholePipelineBeforeItReads) {
  front_.data({"SET", "k", large_.substr(0, 100)});
  Client& client = front_.connect();
  client.stop_reading();
  const size_t count = client.send(repeated("GET k; INCR n", 10'000));
  EXPECT_TRUE(run_until([&] { return client.unsent() == 0; }, 5s));
  run_for(3s);
  client.stop_reading(false);
  ASSERT_TRUE(run_until([&] { return client.replies.size() == count; }, 5s));
  EXPECT_EQ(client.replies.back(), ":10000\r\n");
}

TEST_F(Memory, SuchAPipelineMayBeFarLargerThanTheBuffers) {
  front_.data({"SET", "big", large_});
  Client& client = front_.connect();
  client.stop_reading();
  const auto text = [&](int number) { return std::to_string(number) + large_.substr(0, 1000); };
  for (int number = 0; number < 10'000; ++number) {
    client.send(fmt::format("SET k {}; GET k{}", text(number), number % 4000 == 0 ? "; GET big" : ""));
  }
  ASSERT_TRUE(run_until([&] { return client.unsent() == 0; }, 5s));
  run_for(3s);
  client.stop_reading(false);
  ASSERT_TRUE(run_until([&] { return client.replies.size() == 20'003; }, 5s));
  for (int number = 0; number < 10'000; ++number) {
    ASSERT_EQ(client.receive(2), fmt::format(R"(OK; "{}")", text(number)));
    if (number % 4000 != 0) continue;
    const Bytes reply = client.receive();
    ASSERT_TRUE(reply == '"' + large_ + '"') << number << ": " << reply.substr(0, 100);
  }
  run_for(100ms);
  EXPECT_EQ(front_.node().figure("mem_clients_normal"), 0);
}

TEST_F(Memory, AlsoWhileOthersHoldTheMemory) {
  const std::vector<Client*> idlers = crowd(2, "MULTI; SET a " + large_.substr(0, 800 * kKiB));
  run_for(100ms);
  Client& client = front_.connect();
  client.stop_reading();
  const size_t count = client.send(repeated("INCR n", 40'000));
  EXPECT_TRUE(run_until([&] { return client.unsent() == 0; }, 20s));
  client.stop_reading(false);
  EXPECT_TRUE(run_until([&] { return client.replies.size() == count; }, 20s));
}

// What is left of the pool decides its allowance, which here is about what its socket holds.
class LittleMemory : public Memory, public ::testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(KiBLeft, LittleMemory, ::testing::Range<size_t>(80, 200, 8));

TEST_P(LittleMemory, LetsAClientSendAPipelineBeforeItReads) {
  crowd(8, "MULTI; SET a " + large_.substr(0, (kBudgetBytes / 2 - GetParam() * kKiB) / 8));
  run_for(100ms);
  Client& client = front_.connect();
  client.stop_reading();
  client.send(repeated("INCR n", 40'000));
  EXPECT_TRUE(run_until([&] { return client.unsent() == 0; }, kDeadlock / 2));
}

TEST_F(Memory, NorDoesItsReadWaitForEverForTheMemoryThatItsOwnWritesHold) {
  front_.data({"SET", "big", large_});
  front_.data({"SET", "k", large_.substr(0, 200 * kKiB)});
  front_.node().cold = {"big"};
  Client& client = front_.connect();
  client.stop_reading();
  const size_t count = client.send("GET k; MGET big big; " + repeated("SET a " + Bytes(1000, 'x'), 3000));
  run_for(200ms);
  front_.node().warm("big");
  EXPECT_TRUE(front_.world.run_until([&] { return client.unsent() == 0; }, 30s));
  client.stop_reading(false);
  EXPECT_TRUE(front_.world.run_until([&] { return client.replies.size() == count; }, 5s));
}

TEST_F(Memory, AClientThatSendsForEverAndNeverReadsIsClosedOnceTheSpoolIsShort) {
  front_.data({"SET", "k", large_.substr(0, 10 * kKiB)});
  Client& client = front_.connect();
  client.stop_reading();
  client.send(repeated("GET k", 150'000));
  EXPECT_TRUE(run_until([&] { return front_.node().figure("connected_clients") == 1; }, 1s));
  EXPECT_TRUE(run_until([&] { return front_.node().figure("connected_clients") == 0; }, 5s));
}

TEST_F(Memory, OneThatHasWrittenIsNotClosedButRefusedSoThatItComesToRead) {
  constexpr size_t kRounds = 9000;
  front_.data({"SET", "k", large_.substr(0, 10 * kKiB)});
  Client& client = front_.connect();
  client.stop_reading();
  client.send(repeated("GET k; RPUSH list " + Bytes(1000, 'x'), kRounds));
  EXPECT_TRUE(run_until([&] { return client.unsent() == 0; }, 10s));
  front_.world.run_for(30s);
  client.stop_reading(false);
  ASSERT_TRUE(run_until([&] { return client.replies.size() == 2 * kRounds; }, 10s));
  const auto answered = std::ranges::count_if(client.replies, [](View reply) { return reply.starts_with(':'); });
  EXPECT_EQ(front_.data("LLEN list"), std::to_string(answered));
  EXPECT_THAT(client.replies.back(), StartsWith("-NOTRUN"));
}

TEST_F(Memory, AWorkerThatReadsLateKeepsItsRepliesWhileOthersNeedTheMemory) {
  front_.data({"SET", "big", large_});
  for (int job = 0; job < 20; ++job) front_.data({"RPUSH", "jobs", large_.substr(0, 12'000)});
  Client& worker = front_.connect();
  worker.stop_reading();
  worker.send(repeated("LPOP jobs", 20));
  for (Client* hog : crowd(8, "GET big")) hog->stop_reading();
  front_.world.run_for(30s);
  worker.stop_reading(false);
  EXPECT_EQ(worker.receive(20).size(), (20 * 12'004) - 2);
}

TEST_F(Memory, AStoppingNodeWaitsForALargeReplyToBeRead) {
  front_.data({"RPUSH", "jobs", large_});
  Client& worker = front_.connect();
  worker.stop_reading();
  worker.send("LPOP jobs");
  run_for(10ms);
  front_.node().drain([] {});
  front_.world.run_for(5s);
  worker.stop_reading(false);
  EXPECT_EQ(worker.receive().size(), kLargeBytes + 2);
}

TEST_F(Memory, AStoppingNodeWaitsForAsLongAsRepliesToWritesAreBeingRead) {
  constexpr size_t kJobs = 10;
  for (size_t job = 0; job < 2 * kJobs; ++job) front_.data({"RPUSH", "jobs", Bytes(200 * kKiB, 'j')});
  const std::vector<Client*> workers = crowd(2, repeated("LPOP jobs", kJobs));
  for (Client* worker : workers) worker->stop_reading();
  front_.world.run_for(100ms);
  bool has_stopped = false;
  front_.node().drain([&] { has_stopped = true; });
  for (size_t job = 1; job <= kJobs; ++job) {
    front_.world.run_for(2s);
    workers[0]->stop_reading(false);
    ASSERT_TRUE(front_.world.run_until([&] { return workers[0]->replies.size() >= job; }, 1s)) << job;
    workers[0]->stop_reading();
  }
  EXPECT_TRUE(front_.world.run_until([&] { return has_stopped; }, 8s)) << "the other never reads";
}

TEST_F(Memory, AStoppingNodeWaitsForASlowReadersWindowToOpen) {
  constexpr size_t kJobs = 10;
  for (size_t job = 0; job < kJobs; ++job) front_.data({"RPUSH", "jobs", Bytes(200 * kKiB, 'j')});
  Client& worker = *crowd(1, repeated("LPOP jobs", kJobs))[0];
  worker.stop_reading();
  front_.world.run_for(100ms);
  front_.node().drain([] {});
  front_.world.run_for(15s);
  worker.stop_reading(false);
  EXPECT_TRUE(front_.world.run_until([&] { return worker.replies.size() == kJobs; }, 1s));
}

TEST_F(Memory, KnownFaultAWriterThatNeverReadsDelaysAStop) {
  for (size_t job = 0; job < 10; ++job) front_.data({"RPUSH", "jobs", Bytes(200 * kKiB, 'j')});
  crowd(1, repeated("LPOP jobs", 10))[0]->stop_reading();
  front_.world.run_for(100ms);
  bool has_stopped = false;
  front_.node().drain([&] { has_stopped = true; });
  const bool is_late = !front_.world.run_until([&] { return has_stopped; }, 9s);
  ASSERT_TRUE(front_.world.run_until([&] { return has_stopped; }, 12s));
  EXPECT_KNOWN_FAULT(is_late, "it looks like a slow reader whose window has yet to open");
}

TEST(ClosedConnection, ThatIsStuckGivesUpItsPlace) {
  for (const bool writes : {false, true}) {
    testing::Front front(1, {.connections_max = 1});
    front.data({"SET", "key", Bytes(10 * kKiB, 'v')});
    Client& stuck = front.connect();
    stuck.stop_reading();
    stuck.send(writes ? "GETDEL key; QUIT" : "GET key; QUIT");
    front.world.run_for(3s);
    EXPECT_EQ(front.connect()("PING") == "PONG", !writes);
    front.world.run_for(kDeadlock);
    EXPECT_TRUE(!writes || front.connect()("PING") == "PONG");
  }
}

TEST_F(Memory, RepliesThatTheSpoolCannotWriteStayInMemory) {
  front_.host.disk().set_capacity(0);
  for (int job = 0; job < 2; ++job) front_.data({"RPUSH", "jobs", large_});
  Client& worker = front_.connect();
  worker.stop_reading();
  worker.send("LPOP jobs; LPOP jobs");
  run_for(3s);
  EXPECT_GT(front_.node().figure("mem_clients_normal"), kLargeBytes * 3 / 2);
  worker.stop_reading(false);
  for (int job = 0; job < 2; ++job) EXPECT_TRUE(worker.receive() == '"' + large_ + '"');
}

TEST_F(Memory, SpooledRepliesOutlastAPassingFaultOfTheDiskAndALastingOneClosesTheirConnection) {
  for (const Duration fault : {1s, 12s}) {
    for (int job = 0; job < 2; ++job) front_.data({"RPUSH", "jobs", large_});
    Client& worker = front_.connect();
    worker.stop_reading();
    worker.send("LPOP jobs; LPOP jobs");
    run_for(3s);
    front_.host.disk().fail_reads(true);
    worker.stop_reading(false);
    run_for(fault);
    front_.host.disk().fail_reads(false);
    ASSERT_EQ(worker.closed, fault > 1s);
    for (int job = 0; job < 2 && !worker.closed; ++job) EXPECT_TRUE(worker.receive() == '"' + large_ + '"');
  }
  expect_all_get(crowd(1, "SET big " + large_), "OK");
}

TEST_F(Memory, SpooledRepliesOutlastALastingFaultOfTheDisk) {
  for (int job = 0; job < 2; ++job) front_.data({"RPUSH", "jobs", large_});
  Client& worker = front_.connect();
  worker.stop_reading();
  worker.send("LPOP jobs; LPOP jobs");
  run_for(3s);
  front_.host.disk().fail_reads(true);
  worker.stop_reading(false);
  run_for(12s);
  EXPECT_KNOWN_FAULT(worker.closed && worker.replies.size() < 2, "the spool has the only copy");
}

TEST(SlowSpool, AClientThatWaitsForItIsNotTakenForOneThatDoesNotRead) {
  constexpr size_t kReads = 2000;
  testing::Front front(1, {.buffer_bytes = kBudgetBytes, .spool_bytes = 4 * kMiB});
  front.world.network().timing().window_bytes = 64 * kKiB;
  const Bytes key(1000, 'k');
  front.data({"SET", key, Bytes(10 * kKiB, 'v')});
  Client& client = front.connect();
  client.stop_reading();
  client.send(repeated("GET " + key, kReads));
  front.world.run_for(700ms);  // which fills the spool
  front.host.disk().hang(true);
  client.stop_reading(false);
  front.world.run_for(3s);
  EXPECT_LT(client.replies.size(), kReads);
  front.host.disk().hang(false);
  EXPECT_TRUE(front.world.run_until([&] { return client.replies.size() == kReads; }, 5s));
  EXPECT_FALSE(client.closed);
}

TEST(SlowSpool, ALargeReadIsAnsweredBesideManyWritersThatNeverRead) {
  const auto is_refused = [](Duration disk_write) {
    testing::Front front(1, {.buffer_bytes = kBudgetBytes, .spool_bytes = 256 * kMiB});
    front.world.network().timing().window_bytes = 64 * kKiB;
    front.host.disk().timing().write = {disk_write, disk_write};
    front.data({"SET", "big", Bytes(kMiB / 2, 'v')});
    for (int count = 0; count < 100; ++count) {
      Client& writer = front.connect();
      writer.stop_reading();
      writer.send("GETEX big EX 1000");
    }
    front.world.run_for(1s);
    return front.connect()("GET big").starts_with("-TRYAGAIN");
  };
  ASSERT_FALSE(is_refused(50us));
  EXPECT_FALSE(is_refused(2s));
}

TEST_F(Memory, APushMayFollowAReplyOfAnySize) {
  for (int job = 0; job < 2; ++job) front_.data({"RPUSH", "jobs", large_});
  Client& worker = front_.connect();
  worker("HELLO 3; CLIENT TRACKING ON; GET status");
  worker.send("LPOP jobs 2; SET status busy");
  ASSERT_TRUE(run_until([&] { return worker.replies.size() == 3; }, 5s));
  EXPECT_GT(worker.replies.front().size(), 2 * kLargeBytes);
}

TEST_F(Memory, ASubscriberThatIsTooFarBehindStillGetsAnAnswerToItsWrite) {
  front_.data("RPUSH jobs job");
  Client& worker = front_.connect();
  worker("HELLO 3; SUBSCRIBE news");
  worker.stop_reading();
  Client& publisher = front_.connect();
  for (int i = 0; i < 200; ++i) {
    if (i == 20) worker.send("LPOP jobs");
    publisher("PUBLISH news " + large_.substr(0, 20 * kKiB));
  }
  worker.stop_reading(false);
  ASSERT_TRUE(run_until([&] { return worker.closed; }, 5s));
  std::erase_if(worker.replies, [](View reply) { return reply.starts_with('>'); });
  EXPECT_THAT(worker.receive(), StartsWith(front_.data("LLEN jobs") == "0" ? R"("job")" : "-TRYAGAIN"));
}

TEST_F(Memory, NoPoppedElementIsLostHoweverManyAreAnsweredAtOnce) {
  constexpr size_t kWorkers = 12;
  for (const View pop : {"LPOP jobs", "BLPOP jobs 0", "MULTI; LPOP jobs; LPOP jobs; EXEC"}) {
    const size_t each = pop.starts_with("MULTI") ? 2 : 1;
    const auto job = [&](size_t number) { return std::to_string(number) + large_.substr(0, kLargeBytes / each); };
    for (size_t number = 0; number < each * kWorkers; ++number) front_.data({"RPUSH", "jobs", job(number)});
    const std::vector<Client*> workers = crowd(kWorkers, pop);
    for (Client* worker : workers) worker->stop_reading();
    run_for(3s);
    for (Client* worker : workers) worker->stop_reading(false);
    run_for(2s);
    Bytes all;
    for (Client* worker : workers) all += worker->receive(worker->replies.size());
    for (size_t number = 0; number < each * kWorkers; ++number) {
      ASSERT_NE(all.find('"' + job(number) + '"'), Bytes::npos) << pop << " " << number;
    }
  }
}

TEST_F(Memory, NorIsOneOfManyInAPipeline) {
  const auto job = [&](int number) { return std::to_string(number) + large_.substr(0, number * 997 % 40'000); };
  for (int number = 0; number < 1000; ++number) front_.data({"RPUSH", "jobs", job(number)});
  Client& worker = front_.connect();
  worker.send(repeated("LPOP jobs", 1000));
  ASSERT_TRUE(run_until([&] { return worker.replies.size() == 1000; }, 5s));
  for (int number = 0; number < 1000; ++number) ASSERT_TRUE(worker.receive() == '"' + job(number) + '"') << number;
}

TEST_F(Memory, ASubscriberThatNeverReadsIsClosed) {
  Client& deaf = front_.connect();
  Client& keen = front_.connect();
  deaf("SUBSCRIBE news");
  keen("SUBSCRIBE news");
  deaf.stop_reading();
  Client& publisher = front_.connect();
  for (int i = 0; i < 200; ++i) publisher("PUBLISH news " + large_.substr(0, 20 * kKiB));
  EXPECT_TRUE(run_until([&] { return keen.replies.size() == 200; }, 1s));
  EXPECT_EQ(publisher("PUBSUB NUMSUB news"), R"(["news", 1])");
}

TEST_F(Memory, MessagesOfAnySizeReachACrowdThatReads) {
  const std::vector<Client*> subscribers = crowd(1500, "SUBSCRIBE map");
  expect_all_get(subscribers, R"(["subscribe", "map", 1])");
  Client& publisher = front_.connect();
  for (const auto& [bytes, times] : {std::pair(10'000, 1), {3000, 3}, {500, 20}}) {
    const Bytes message = large_.substr(0, bytes);
    publisher(repeated("PUBLISH map " + message, times));
    for (int count = 0; count < times && !HasFailure(); ++count)
      expect_all_get(subscribers, fmt::format(R"(["message", "map", "{}"])", message));
  }
}

TEST_F(Memory, ALargeMessageReachesEverySubscriber) {
  std::vector<Client*> subscribers = crowd(40, "SUBSCRIBE map");
  expect_all_get(subscribers, R"(["subscribe", "map", 1])");
  front_.connect()("PUBLISH map " + large_);
  expect_all_get(subscribers, fmt::format(R"(["message", "map", "{}"])", large_));
  run_for(10ms);
  EXPECT_EQ(front_.node().figure("mem_clients_normal"), 0);
}

TEST_F(Memory, AlsoThoseThatHaveJustWritten) {
  std::vector<Client*> subscribers;
  while (subscribers.size() < 10) (*subscribers.emplace_back(&front_.connect()))("SET a 1; SUBSCRIBE map");
  front_.connect()("PUBLISH map " + large_);
  expect_all_get(subscribers, fmt::format(R"(["message", "map", "{}"])", large_));
  run_for(2 * kDeadlineTick);  // a charge may outlast its reply by one
  EXPECT_EQ(front_.node().figure("mem_clients_normal"), 0);
}

TEST_F(Memory, ABurstReachesEverySubscriberInOrderWithItsReplies) {
  std::vector<Client*> subscribers = crowd(20, "SUBSCRIBE news");
  expect_all_get(subscribers, R"(["subscribe", "news", 1])");
  for (Client* subscriber : subscribers) subscriber->stop_reading();
  Client& publisher = front_.connect();
  Bytes expected;
  for (int i = 0; i < 100; ++i) {
    const Bytes text = std::to_string(i) + large_.substr(0, 200 * i);
    publisher("PUBLISH news " + text);
    expected += fmt::format(R"({}["message", "news", "{}"])", i == 0 ? "" : "; ", text);
  }
  for (Client* subscriber : subscribers) {
    subscriber->send("PING");
    subscriber->stop_reading(false);
  }
  for (Client* subscriber : subscribers) ASSERT_TRUE(subscriber->receive(101) == expected + R"(; ["pong", ""])");
}

TEST_F(Memory, ClientsThatNeverReadCostNobodyAPoppedElement) {
  front_.data({"SET", "big", large_.substr(0, 15 * kKiB)});
  for (const size_t bytes : {2 * kKiB, 15 * kKiB, 400 * kKiB}) front_.data({"RPUSH", "jobs", large_.substr(0, bytes)});
  for (Client* hog : crowd(600, repeated("GET big", 20))) hog->stop_reading();
  ASSERT_TRUE(run_until([&] { return front_.node().figure("mem_clients_normal") >= kBudgetBytes; }, 500ms));
  Client& worker = front_.connect();
  for (const size_t bytes : {2 * kKiB, 15 * kKiB, 400 * kKiB}) EXPECT_EQ(worker("LPOP jobs").size(), bytes + 2);
}

TEST_F(Memory, TransactionsThatAreLeftOpenGiveWay) {
  const std::vector<Client*> idlers = crowd(1, "MULTI; SET a " + large_ + "; SET b 1");
  front_.data({"SET", "big", large_});
  run_for(1500ms);
  expect_all_get(crowd(1, "GET big"), '"' + large_ + '"');
  EXPECT_THAT((*idlers[0])("EXEC"), StartsWith("OK"));
  EXPECT_THAT(idlers[0]->receive(3), ::testing::HasSubstr("QUEUED; QUEUED; -TRYAGAIN"));
  EXPECT_EQ(front_.data("EXISTS a b"), "0");
}

TEST(Limits, AWriterThatSendsBeforeItReadsComesToReadThoughAllRoomIsGone) {
  testing::Front front(1, {.buffer_bytes = kBudgetBytes, .spool_bytes = 0});
  front.world.network().timing().window_bytes = 64 * kKiB;
  for (int job = 0; job < 4; ++job) front.data({"RPUSH", "jobs", Bytes(kLargeBytes, 'v')});
  Client& client = front.connect();
  client.stop_reading();
  const size_t count = client.send("LPOP jobs 4; " + repeated("SET a " + Bytes(1000, 'x'), 3000));
  EXPECT_TRUE(front.world.run_until([&] { return client.unsent() == 0; }, 30s));
  client.stop_reading(false);
  EXPECT_TRUE(front.world.run_until([&] { return client.replies.size() == count; }, 5s));
}

TEST(Limits, WritersThatNeverReadHoldUpNeitherOneThatReadsLateNorAnyOther) {
  testing::Front front(1, {.buffer_bytes = kBudgetBytes, .spool_bytes = 4 * kMiB});
  front.world.network().timing().window_bytes = 64 * kKiB;
  const Bytes value(10 * kKiB, 'v');
  front.data({"SET", "k", value});
  size_t count = 0;
  const auto send_unread = [&](View refused) -> Client& {
    Client& client = front.connect();
    client.stop_reading();
    count = client.send("INCR n; " + repeated("GET k", 500) + "; " + repeated(refused, 100'000));
    EXPECT_TRUE(front.world.run_until([&] { return client.unsent() == 0; }, 60s)) << refused;
    return client;
  };
  send_unread("INCR n");
  send_unread("MULTI; INCR n; EXEC");
  Client& late = send_unread("INCR n; PING x");
  EXPECT_EQ(front.connect()("GET k").size(), value.size() + 2);
  late.stop_reading(false);
  ASSERT_TRUE(front.world.run_until([&] { return late.replies.size() == count; }, 10s));
  EXPECT_THAT(late.replies[count - 2], StartsWith("-NOTRUN"));
}

TEST(Limits, KnownFaultAWriterThatNeverReadsKeepsItsShareOfTheSpool) {
  const auto is_refused = [](int hogs) {
    testing::Front front(1, {.buffer_bytes = kBudgetBytes, .spool_bytes = 4 * kMiB});
    front.world.network().timing().window_bytes = 64 * kKiB;
    front.data({"SET", "k", Bytes(10 * kKiB, 'v')});
    const auto send_unread = [&](size_t writes) -> Client& {
      Client& client = front.connect();
      client.stop_reading();
      client.send(repeated("GETEX k PERSIST", writes) + "; " + repeated("SET p " + Bytes(10 * kKiB, 'p'), 400));
      front.world.run_for(20s);
      return client;
    };
    for (; hogs > 0; --hogs) send_unread(1000);
    Client& late = send_unread(200);
    late.stop_reading(false);
    return late.receive(600).find("-NOTRUN") != Bytes::npos;
  };
  ASSERT_FALSE(is_refused(0));
  EXPECT_KNOWN_FAULT(is_refused(3), "the replies to its writes may not be thrown away");
}

TEST(Limits, KnownFaultAClientThatStopsReadingALongReplyIsClosed) {
  testing::Front front(1, {.buffer_bytes = kBudgetBytes, .spool_bytes = 2 * kMiB});
  front.world.network().timing().window_bytes = 64 * kKiB;
  const Bytes large(kLargeBytes, 'v');
  front.data({"SET", "big", large});
  const auto all_get_it = [&](size_t count) {
    std::vector<Client*> readers;
    while (readers.size() < count) {
      readers.emplace_back(&front.connect())->stop_reading();
      readers.back()->send("GET big");
    }
    front.world.run_for(4s);
    for (Client* reader : readers) reader->stop_reading(false);
    front.world.run_for(4s);
    return std::ranges::none_of(readers, [](Client* reader) { return reader->closed && reader->replies.empty(); });
  };
  ASSERT_TRUE(all_get_it(1));
  EXPECT_KNOWN_FAULT(!all_get_it(6), "others need its memory, and the spool has no room for its reply");
}

TEST(Limits, ShortRepliesToWritersThatNeverReadDoNotAddUpPastTheBudget) {
  constexpr size_t kWriters = 30;
  testing::Front front(1, {.buffer_bytes = kBudgetBytes, .spool_bytes = 0});
  front.world.network().timing().window_bytes = 64 * kKiB;
  front.data({"SET", "k", Bytes(900, 'v')});
  uint64_t peak = 0;
  for (size_t count = 0; count < kWriters; ++count) {
    Client& writer = front.connect();
    writer("GETEX k PERSIST");
    writer.stop_reading();
    writer.send(repeated("GETEX k PERSIST", 1000));
    front.world.run_for(20ms);
    peak = std::max(peak, front.node().figure("mem_clients_normal"));
  }
  EXPECT_LE(peak, kBudgetBytes + kBudgetBytes / 4 + kWriters * Budget::kUncountedBytes);
}

TEST(Limits, PackedRefusalsLeaveAtTheirClientsPace) {
  testing::Front front(1, {.buffer_bytes = kBudgetBytes, .spool_bytes = 0});
  front.world.network().timing().window_bytes = 64 * kKiB;
  front.data({"SET", "k", Bytes(10 * kKiB, 'v')});
  Client& client = front.connect();
  client.stop_reading();
  const size_t count = client.send("INCR n; " + repeated("GET k", 500) + "; " + repeated("INCR n", 100'000));
  ASSERT_TRUE(front.world.run_until([&] { return client.unsent() == 0; }, 60s));
  front.world.run_for(5s);
  front.world.network().timing().window_bytes = 16 * kMiB;
  client.stop_reading(false);
  EXPECT_TRUE(front.world.run_until([&] { return client.replies.size() == count; }, 4 * kDeadlineTick));
}

TEST(Limits, AReplyWithNoRoomLeavesAsItIsMadeUnlessAWriteIsBehindIt) {
  using Read = machine::Backend::Read;
  for (const Bytes behind : {"PING", "SET a 1"}) {
    testing::Front front(1, {.buffer_bytes = kBudgetBytes, .spool_bytes = 0});
    testing::Front::Node& node = front.node();
    node.reads_are_long = true;
    const Bytes element = fmt::format("+{}\r\n", Bytes(kMiB, 'v'));
    for (int run = 0; run < 2; ++run) {  // the second is rehearsed
      node.parts.insert(node.parts.end(), {{Read::kPart, "*3\r\n" + element}, {Read::kPart, element}});
    }
    node.parts.emplace_back(Read::kDone, element);
    const Bytes replies = front.connect()("LRANGE list 0 -1; " + behind);
    EXPECT_THAT(replies.substr(0, 9), StartsWith(behind == "PING" ? "[vvv" : "-TRYAGAIN"));
    EXPECT_EQ(front.data("EXISTS a"), "0");
  }
}

TEST(Limits, APipelineIsNotClosedThoughItsWriteWasAnsweredBeforeItsReadArrived) {
  testing::Front front(1, {.buffer_bytes = kBudgetBytes, .spool_bytes = 0});
  front.world.network().timing().window_bytes = 64 * kKiB;
  front.data({"SET", "big", Bytes(kLargeBytes, 'v')});
  Client& client = front.connect();
  client.stop_reading();
  client.send("INCR n");
  front.world.run_for(100ms);
  client.send("GET big");
  front.world.run_for(100ms);
  front.connect().send("GET big");  // it wants the memory
  front.world.run_for(3s);
  client.stop_reading(false);
  EXPECT_EQ(client.receive(2).size(), kLargeBytes + 5);
}

TEST(Limits, NorIsItClosedBeforeTheRefusalOfItsWriteHasLeft) {
  testing::Front front(1, {.buffer_bytes = kBudgetBytes, .spool_bytes = 0});
  front.world.network().timing().window_bytes = 64 * kKiB;
  front.data({"SET", "big", Bytes(kLargeBytes, 'v')});
  Client& client = front.connect();
  client.stop_reading();
  client.send("GET big; GET big; INCR n");
  front.world.run_for(100ms);
  front.connect().send("GET big");  // it wants the memory
  front.world.run_for(15s);
  client.stop_reading(false);
  EXPECT_THAT(client.receive(3), ::testing::EndsWith("-TRYAGAIN the cluster is overloaded"));
}

TEST(Limits, AnOversizedRequestUsesUpTheReplyThatWasToBeSkipped) {
  testing::Front front;
  Client& client = front.connect();
  client.send("CLIENT REPLY SKIP; SET b " + Bytes(13 * kMiB, 'v') + "; ECHO one; ECHO two");
  EXPECT_EQ(client.receive(2), R"("one"; "two")");
}

TEST(Limits, ARequestJustOverIsRefusedAndSkipped) {
  testing::Front front;
  Client& client = front.connect();
  const size_t fitting = kRequestLimits.bytes - 3 * resp::kArgumentOverheadBytes - View("EXISTSa").size();
  EXPECT_THAT(client("EXISTS a " + Bytes(fitting, 'k')), ::testing::Not(StartsWith("-ERR request too large")));
  EXPECT_THAT(client("EXISTS a " + Bytes(fitting + 1, 'k')), StartsWith("-ERR request too large"));
  EXPECT_THAT(client("MULTI; SET a 1; SET b " + Bytes(13 * kMiB, 'v') + "; EXEC; GET a"),
              ::testing::MatchesRegex("OK; QUEUED; -ERR request too large.*; -EXECABORT.*; nil"));
}

TEST(Limits, ConnectionsPastTheLimitAreToldSo) {
  testing::Front front(1, {.connections_max = 2});
  EXPECT_EQ(front.connect()("PING"), "PONG");
  EXPECT_EQ(front.connect()("PING"), "PONG");
  EXPECT_EQ(front.connect().receive(), "-ERR max number of clients reached");
}

}  // namespace
}  // namespace lockstep::server
