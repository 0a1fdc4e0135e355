// A node whose disk is too slow for what is asked of it, on simulated time.
#include <gtest/gtest.h>

#include "common/base/logging.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/new_node.h"
#include "sim/cluster/seeds.h"
#include "testing/known_fault.h"
#include "testing/recorder.h"
#include "testing/store_driver.h"

namespace lockstep::node {
namespace {

// One client keeps rewriting most of the capacity through a node with a fast disk.
class SlowDisk {
 public:
  explicit SlowDisk(Duration idle_first = 0s) {
    cluster_.node(0).retire();
    for (int node = 0; node < 3; ++node) sim::add_node(cluster_, 64 * kMiB, 32 * kMiB);
    EXPECT_TRUE(world_.run_until([&] { return cluster_.healthy(); }, 15s));
    if (idle_first > 0s) world_.run_for(idle_first);
    for (int key = 0; key < kKeys; ++key) write();
    cluster_.node(kSlow).machine.disk().timing() = {{35ms, 35ms}, {35ms, 35ms}, {20ms, 20ms}};
  }
  ~SlowDisk() { EXPECT_EQ(verdict_.text(), ""); }

  void ask_for_digest() { asker_.emplace(cluster_, verdict_, kSlow).send({"LOCKSTEP", "DIGEST"}); }

  // How many writes go by until the slow node says LOADING, if it does.
  std::optional<int> writes_until_loading() {
    for (int writes = 0; writes < 5 * kKeys; ++writes) {
      if (cluster_.node(kSlow).node()->refusal() == machine::Refusal::kLoading) return writes;
      write();
      world_.run_for(5ms);
    }
    return std::nullopt;
  }

 private:
  static constexpr int kKeys = 400;
  static constexpr size_t kSlow = 3;

  void write() {
    if (!writer_ || !writer_->sound()) writer_.emplace(cluster_, verdict_, 1);
    writer_->send({"SET", std::to_string(written_++ % kKeys), testing::random_bytes(world_.rng(), 30'000)});
    EXPECT_TRUE(world_.run_until([&] { return writer_->idle(); }, 5s));
  }

  sim::World world_{sim::first_seed(
      [](sim::Cluster& drawn) { return drawn.nodes().size() == 1 && drawn.disk_timing().sync.most == 1ms; })};
  sim::Verdict verdict_{world_};
  sim::Cluster cluster_{world_};
  std::optional<sim::Connection> writer_;
  std::optional<sim::Connection> asker_;
  int written_ = 0;
};

TEST(SlowDisk, KnownFaultANodeThatCannotKeepUpWithTheWritesSaysLoading) {
  set_least_severity(Severity::kFatal);
  EXPECT_KNOWN_FAULT(SlowDisk().writes_until_loading(), "a node that is merely slow holds nobody back");
}

TEST(SlowDisk, KnownFaultItDoesSoDuringADigestToo) {
  set_least_severity(Severity::kFatal);
  SlowDisk digesting;
  digesting.ask_for_digest();
  EXPECT_KNOWN_FAULT(digesting.writes_until_loading(), "nobody waits for it then either");
}

// A pair of runs differs by hundreds of writes either way, so only a bias shows that a digest holds up merges.
TEST(SlowDisk, ADigestDoesNotMakeThatSoonerFromEveryStart) {
  set_least_severity(Severity::kFatal);
  const auto is_sooner = [](Duration idle_first) {
    const int without = SlowDisk(idle_first).writes_until_loading().value_or(INT_MAX);
    SlowDisk digesting(idle_first);
    digesting.ask_for_digest();
    return digesting.writes_until_loading().value_or(INT_MAX) < without;
  };
  EXPECT_FALSE(std::ranges::all_of(std::array{0ms, 100ms, 200ms, 300ms, 400ms, 500ms, 600ms, 700ms}, is_sooner));
}

TEST(SlowDisk, KnownFaultALongReadWaitsBehindManyThatNobodyReads) {
  set_least_severity(Severity::kFatal);
  sim::World world(sim::first_seed([](sim::Cluster& drawn) { return drawn.nodes().size() == 1; }));
  sim::Verdict verdict(world);
  sim::Cluster cluster(world);
  cluster.node(0).retire();
  sim::Member& member = sim::add_node(cluster, 64 * kMiB);
  ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
  const auto is_answered = [&](const sim::Words& words) {
    sim::Connection connection(cluster, verdict, 1);
    bool answered = false;
    connection.send(words, [&](const sim::Answer& answer) { answered = answer.kind == sim::Answer::Kind::kReply; });
    world.run_until([&] { return connection.idle(); }, 60s);
    return answered;
  };
  for (int batch = 0; batch < 8; ++batch)
    ASSERT_TRUE(is_answered({"EVAL", "for i = 1, 1000 do redis.call('RPUSH', 'events', ('v'):rep(1000)) end", "0"}));
  member.machine.disk().timing().read = {20ms, 20ms};
  const sim::Words long_read{"LRANGE", "events", "0", "-1"};
  ASSERT_TRUE(is_answered(long_read));

  std::deque<testing::SocketRecorder> idlers;
  while (idlers.size() < 100) {
    io::Socket& socket = *idlers.emplace_back(cluster.clients().network.connect(cluster.client_address(1))).socket;
    socket.pause_reading(true);
    socket.output().append("LRANGE events 0 -1\r\n");
  }
  world.run_for(1s);
  const Duration began = world.now();
  EXPECT_KNOWN_FAULT(!is_answered(long_read) || world.now() - began > 20s,
                     fmt::format("the unread replies are made first; it waited {} s", (world.now() - began) / 1s));
}

}  // namespace
}  // namespace lockstep::node
