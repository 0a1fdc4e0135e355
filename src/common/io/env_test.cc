// The contract of io::Env, which the real system and the simulator must keep alike.
#include <gmock/gmock.h>

#include <deque>
#include <thread>

#include "common/io/files.h"
#include "sim/world.h"
#include "testing/real.h"
#include "testing/recorder.h"

namespace lockstep::io {
namespace {

using ::testing::ElementsAre;
using testing::SocketRecorder;

struct Setting {
  const char* name;
  std::optional<SystemOptions> real;
  View directory;
};

Bytes noise(size_t size, uint64_t seed = 1) {
  Rng rng(seed);
  Bytes bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(rng());
  return bytes;
}

class EnvTest : public ::testing::TestWithParam<Setting> {
 protected:
  bool run_until(Visitor<bool()> done, Duration limit = 60s) {
    return system_ ? testing::run_until(*system_, done, limit) : world_.run_until(done, limit);
  }
  void run_for(Duration length) {
    run_until([] { return false; }, length);
  }
  Bytes path(View name) const { return fmt::format("{}/{}", directory_.path(), name); }

  SocketRecorder& connect() {
    if (!listener_) {
      listener_ = *env_.network.listen("127.0.0.1:0", Traffic::kClients,
                                       [this](auto socket) { servers_.emplace_back(std::move(socket)); });
    }
    clients_.emplace_back(env_.network.connect(listener_->address()));
    EXPECT_TRUE(run_until([&] { return servers_.size() == clients_.size(); }));
    return clients_.back();
  }

  void SetUp() override { ASSERT_TRUE(env_.disk.make_directory(directory_.path()).ok()); }

  testing::TemporaryDirectory directory_{GetParam().directory};
  sim::World world_{1};
  std::unique_ptr<System> system_ = GetParam().real ? make_system(*GetParam().real) : nullptr;
  Env& env_ = system_ ? system_->env() : world_.add_machine("one").env();
  std::unique_ptr<Listener> listener_;
  std::deque<SocketRecorder> clients_;
  std::deque<SocketRecorder> servers_;
};

TEST_P(EnvTest, AThreadRunsPostsAndAlarmsExceptWhileItIsHeld) {
  const std::unique_ptr<Thread> thread = env_.loop.start_thread("test");
  int steps = 0;
  int reports = 0;
  std::unique_ptr<Alarm> step;
  thread->loop().post([&] {
    step = thread->loop().alarm([&] {
      ++steps;
      interleave();
      ++steps;
      env_.loop.post([&] { ++reports; });
      step->after(50us);
    });
    step->this_turn();
  });
  for (int round = 1; round <= 100; ++round) {
    EXPECT_TRUE(run_until([&] { return reports >= 3 * round; }));
    thread->hold();
    const int seen = steps;
    run_for(200us);
    EXPECT_EQ(seen % 2, 0);
    EXPECT_EQ(steps, seen);
    if (round == 100) step.reset();
    thread->release();
  }
}

TEST_P(EnvTest, AlarmsRingInOrderAndNeverEarly) {
  Bytes rung;
  const auto alarm = [&](char name) { return env_.loop.alarm([&rung, name] { rung += name; }); };
  const auto late = alarm('l'), soon = alarm('s'), cancelled = alarm('x'), next = alarm('n'), deferred = alarm('d');
  const auto first = env_.loop.alarm([&] {
    soon->after(5ms);
    late->after(20ms);
    cancelled->after(1ms);
    cancelled->cancel();
    next->next_turn();
    deferred->this_turn();
    deferred->next_turn();
  });
  const Instant began = env_.loop.now();
  first->next_turn();
  ASSERT_TRUE(run_until([&] { return rung.size() == 4; }));
  EXPECT_EQ(rung, "dnsl");
  EXPECT_GE(env_.loop.now() - began, 20ms);
  EXPECT_FALSE(late->pending());
}

TEST_P(EnvTest, AlarmMayRepeatOrDestroyItself) {
  int rings = 0;
  std::unique_ptr<Alarm> alarm;
  alarm = env_.loop.alarm([&, kept = Bytes(100, 'k')] {
    alarm->after(1ms);
    if (++rings == 5) alarm.reset();
    EXPECT_EQ(kept.back(), 'k');
  });
  alarm->this_turn();
  ASSERT_TRUE(run_until([&] { return !alarm; }));
  run_for(5ms);
  EXPECT_EQ(rings, 5);
}

TEST_P(EnvTest, WorkerKeepsOrderAndFallsSilentWhenDestroyed) {
  auto worker = env_.loop.worker("test", Urgency::kBackground);
  std::vector<int> worked, done;
  for (int job = 0; job < 5; ++job) {
    worker->run([&, job] { worked.push_back(job); },
                [&, job] {
                  done.push_back(job);
                  if (job == 2) worker.reset();
                });
  }
  ASSERT_TRUE(run_until([&] { return !worker; }));
  run_for(5ms);
  EXPECT_THAT(done, ElementsAre(0, 1, 2));
  EXPECT_TRUE(std::ranges::is_sorted(worked));
}

TEST_P(EnvTest, PausedReaderHoldsBackTheWriter) {
  const Bytes sent = noise(24 * kMiB);
  SocketRecorder& client = connect();
  SocketRecorder& server = servers_.back();
  client.socket->pause_reading(true);
  server.socket->output() += sent;
  server.socket->watch_drain();
  run_for(50ms);
  EXPECT_GT(server.socket->unsent(), 0);
  EXPECT_EQ(server.drains, 0);
  EXPECT_EQ(client.received.size(), 0);

  client.socket->pause_reading(false);
  ASSERT_TRUE(run_until([&] { return client.received.size() == sent.size() && server.drains > 0; }));
  EXPECT_TRUE(client.received == sent);
  EXPECT_EQ(server.socket->unsent(), 0);
  EXPECT_EQ(server.drains, 1);
}

TEST_P(EnvTest, AcceptedSocketPausesAndLosesNothing) {
  const Bytes sent = noise(24 * kMiB);
  SocketRecorder& client = connect();
  SocketRecorder& server = servers_.back();
  server.socket->pause_reading(true);
  client.socket->output() += sent;
  run_for(50ms);
  EXPECT_GT(client.socket->unsent(), 0);
  EXPECT_EQ(server.received.size(), 0);

  server.socket->pause_reading(false);
  ASSERT_TRUE(run_until([&] { return server.received.size() == sent.size(); }));
  EXPECT_TRUE(server.received == sent);
}

TEST_P(EnvTest, LastWordsArriveBeforeTheClose) {
  SocketRecorder& client = connect();
  servers_.back().socket->output() += "bye";
  servers_.back().socket.reset();
  ASSERT_TRUE(run_until([&] { return !client.closings.empty(); }));
  EXPECT_EQ(client.received, "bye");
  EXPECT_TRUE(client.closings[0].ok());
}

TEST_P(EnvTest, WritingToAClosedPeerFails) {
  connect().socket.reset();
  SocketRecorder& server = servers_.back();
  ASSERT_TRUE(run_until([&] { return !server.closings.empty(); }));
  server.socket->output() += "anyone there?";
  ASSERT_TRUE(run_until([&] { return server.closings.size() == 2; }));
  EXPECT_FALSE(server.closings[1].ok());
}

TEST_P(EnvTest, FailureToConnectArrivesLater) {
  connect();
  const Bytes closed = std::exchange(listener_, nullptr)->address();
  for (const View address : {View(closed), View("no port")}) {
    SocketRecorder client(env_.network.connect(address));
    client.socket->output() += "hello";
    client.socket->flush();
    EXPECT_TRUE(client.closings.empty());
    ASSERT_TRUE(run_until([&] { return !client.closings.empty(); }));
    EXPECT_FALSE(client.closings[0].ok());
  }
}

TEST_P(EnvTest, ConnectsByNameAndRefusesATakenPort) {
  connect();
  const Bytes address = listener_->address();
  EXPECT_FALSE(env_.network.listen(address, Traffic::kMembers, [](auto) {}).ok());
  SocketRecorder client(env_.network.connect("localhost" + address.substr(address.find(':'))));
  client.socket->output() += "early";
  ASSERT_TRUE(run_until([&] { return servers_.size() == 2 && servers_.back().received == "early"; }));
  EXPECT_EQ(servers_.back().socket->peer_address(), client.socket->local_address());
}

TEST_P(EnvTest, ManyConnectionsKeepTheirBytesApart) {
  for (int count = 0; count < 50; ++count) connect();
  std::vector<Bytes> sent(clients_.size());
  Rng rng(3);
  for (int round = 0; round < 40; ++round) {
    for (size_t index = 0; index < sent.size(); ++index) {
      const Bytes bytes = noise(rng.below(round % 8 == 0 ? 100'000 : 100), rng());
      sent[index] += bytes;
      clients_[index].socket->output() += bytes;
      servers_[index].socket->output() += bytes;
      servers_[index].socket->pause_reading(round < 39 && rng.chance(0.3));
    }
    run_for(1ms);
  }
  for (size_t index = 0; index < sent.size(); ++index) {
    EXPECT_TRUE(run_until([&] { return clients_[index].received == sent[index]; }));
    EXPECT_TRUE(run_until([&] { return servers_[index].received == sent[index]; }));
  }
}

TEST_P(EnvTest, MembersDoNotWaitBehindACrowdOfClients) {
  if (!system_) GTEST_SKIP() << "a simulated turn takes all its events";
  constexpr int kCrowd = 200;
  for (int count = 0; count < kCrowd; ++count) connect();
  run_for(10ms);
  for (SocketRecorder& client : clients_) {
    client.socket->output() += "request";
    client.socket->flush();
  }
  servers_.back().socket->output() += "to the end that connected, which counts as a member's";
  servers_.back().socket->flush();
  std::this_thread::sleep_for(100ms);

  const auto stop = env_.loop.alarm([this] { env_.loop.stop(0); });
  stop->next_turn();
  system_->run();
  EXPECT_FALSE(clients_.back().received.empty());
  EXPECT_TRUE(servers_.back().received.empty());
}

struct alignas(kBlockBytes) Block : std::array<char, kBlockBytes> {};

TEST_P(EnvTest, DirectReadsComeBackRight) {
  constexpr size_t kBlocks = 600;
  std::vector<Block> written(kBlocks);
  for (size_t index = 0; index < kBlocks; ++index) noise(kBlockBytes, index).copy(written[index].data(), kBlockBytes);
  auto file = *env_.disk.create(path("blocks"), Access::kDirect);
  EXPECT_EQ(kBlockBytes % file->alignment(), 0);
  ASSERT_TRUE(file->write(0, {written[0].data(), kBlocks * kBlockBytes}).ok());
  ASSERT_TRUE(env_.disk.remove(path("blocks")).ok());

  const std::unique_ptr<AsyncReader> reader = env_.disk.reader(env_.loop);
  size_t answers = 0;
  for (size_t index = 0; index <= kBlocks; ++index) {
    reader->read(*file, index * kBlockBytes, kBlockBytes, [&, index](const Result<View>& bytes) {
      EXPECT_EQ(bytes.value(), index < kBlocks ? View(written[index].data(), kBlockBytes) : View());
      ++answers;
    });
  }
  ASSERT_TRUE(run_until([&] { return answers == kBlocks + 1; }));
}

TEST_P(EnvTest, DestroyedReaderAnswersNoMore) {
  const std::vector<Block> blocks(600);
  auto file = *env_.disk.create(path("blocks"), Access::kDirect);
  ASSERT_TRUE(file->write(0, {blocks.front().data(), blocks.size() * kBlockBytes}).ok());
  std::unique_ptr<AsyncReader> reader = env_.disk.reader(env_.loop);
  size_t answers = 0;
  std::function<void(size_t)> keep_reading = [&](size_t index) {
    reader->read(*file, index * kBlockBytes, kBlockBytes, [&, index](const Result<View>&) {
      ++answers;
      keep_reading(index);
    });
  };
  for (size_t index = 0; index < blocks.size(); ++index) keep_reading(index);
  ASSERT_TRUE(run_until([&] { return answers > 0; }));
  reader.reset();
  file.reset();
  answers = 0;
  run_for(20ms);
  EXPECT_EQ(answers, 0);
}

TEST_P(EnvTest, FilesAreNamedResizedAndSealed) {
  Disk& disk = env_.disk;
  EXPECT_TRUE(absl::IsNotFound(disk.open(path("absent"), Access::kBuffered).status()));
  EXPECT_TRUE(absl::IsNotFound(disk.list(path("absent")).status()));
  ASSERT_TRUE(disk.make_directory(path("a/b/")).ok());
  ASSERT_TRUE(disk.lock_directory(path("a")).ok());
  ASSERT_TRUE(write_sealed(disk, path("a"), "state", "old").ok());
  ASSERT_TRUE(write_sealed(disk, path("a"), "state", "new").ok());
  EXPECT_THAT(*disk.list(path("a")), ElementsAre("b", "state"));
  EXPECT_EQ(*read_sealed(disk, path("a"), "state"), "new");

  auto file = *disk.open(path("a/state"), Access::kBuffered);
  ASSERT_TRUE(file->resize(2).ok());
  ASSERT_TRUE(file->write(9, "!").ok());
  EXPECT_EQ(*read_file(disk, path("a/state")), View("ne\0\0\0\0\0\0\0!", 10));
  EXPECT_TRUE(absl::IsDataLoss(read_sealed(disk, path("a"), "state").status()));
}

INSTANTIATE_TEST_SUITE_P(, EnvTest,
                         ::testing::Values(Setting{"Simulated"}, Setting{"Real", SystemOptions{}},
                                           Setting{"WithoutIoUring", SystemOptions{.io_uring = false}},
                                           Setting{"OnTmpfs", SystemOptions{}, "/dev/shm"}),
                         [](const auto& setting) { return setting.param.name; });

}  // namespace
}  // namespace lockstep::io
