// A whole node whose disk is nearly full, on simulated time, where no deadline is missed for want of a core.
#include <gmock/gmock.h>

#include "common/base/logging.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/new_node.h"
#include "sim/cluster/seeds.h"
#include "testing/known_fault.h"
#include "testing/store_driver.h"

namespace lockstep::node {
namespace {

uint64_t seed_with_one_node() {
  for (uint64_t seed = 1;; ++seed) {
    sim::World world(seed);
    if (sim::Cluster(world).nodes().size() == 1) return seed;
  }
}

TEST(SmallDisk, APipelineThatRewritesEverythingIsAnsweredWithNoDoubtOrRefusal) {
  constexpr uint64_t kDiskBytes = 32 * kMiB;
  constexpr size_t kValueBytes = 30'000;  // short enough to be one record
  constexpr size_t kKeys = 15 * kMiB / kValueBytes;
  set_least_severity(Severity::kFatal);
  sim::World world(seed_with_one_node());
  sim::Verdict verdict(world);
  sim::Cluster cluster(world);
  cluster.node(0).retire();
  const sim::Member& member = sim::add_node(cluster, 256 * kMiB, kDiskBytes);
  ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));

  sim::Connection connection(cluster, verdict, 1);
  const auto succeeded = [](const sim::Answer& answer) {
    EXPECT_TRUE(answer.kind == sim::Answer::Kind::kReply && !answer.is(resp::Type::kError)) << answer.value.text;
  };
  const auto answered = [&] {
    EXPECT_LE(member.machine.disk().used_bytes(), kDiskBytes);
    return connection.idle();
  };
  for (size_t key = 0; key < kKeys; ++key) {
    connection.send({"SET", std::to_string(key), testing::random_bytes(world.rng(), kValueBytes)}, succeeded);
    ASSERT_TRUE(world.run_until([&] { return connection.idle(); }, 5s));
  }
  for (const char* round : {"a", "b", "c"}) {
    for (size_t key = 0; key < kKeys; ++key) connection.send({"SETRANGE", std::to_string(key), "0", round}, succeeded);
    ASSERT_TRUE(world.run_until(answered, 5s));
  }
  EXPECT_EQ(verdict.text(), "");
}

// One node holds the data, and another with a smaller disk joins. Neither store is anywhere near full.
class SmallDiskJoins : public ::testing::Test {
 protected:
  static constexpr uint64_t kMoreThanTheLogHolds = 40 * kMiB;

  static void SetUpTestSuite() { set_least_severity(Severity::kFatal); }
  void SetUp() override {
    cluster.node(0).retire();
    sim::add_node(cluster, 256 * kMiB);
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
  }
  void TearDown() override { EXPECT_EQ(verdict.text(), ""); }

  Bytes ask(const sim::Words& words) {
    sim::Connection connection(cluster, verdict, 1);
    Bytes text;
    connection.send(words, [&](const sim::Answer& answer) { text = answer.value.text; });
    world.run_until([&] { return connection.idle(); }, 5s);
    return text;
  }
  // Only the script is logged, so the log keeps its start.
  void store(uint64_t bytes) {
    for (uint64_t megabyte = 0; megabyte < bytes / kMiB; ++megabyte) {
      ASSERT_EQ(ask({"EVAL", "for i = 1, 64 do redis.call('SET', ARGV[1] .. ':' .. i, ('v'):rep(16384)) end", "0",
                     std::to_string(megabyte)}),
                "");
    }
  }
  bool write_to_the_log(uint64_t bytes) {
    const Bytes value = testing::random_bytes(world.rng(), 256 * kKiB);
    for (uint64_t written = 0; written < bytes; written += value.size()) {
      if (ask({"SET", "filler", value}) != "OK") return false;
      world.run_for(100ms);
    }
    return true;
  }
  void expect_refusal_at_each_start(sim::Member& small) {
    for (int start = 0; start < 2; ++start) {
      small.start();
      EXPECT_TRUE(world.run_until([&] { return !small.machine.running(); }, 10s));
      EXPECT_THAT(std::exchange(small.last_words, {}), ::testing::HasSubstr("--disk 16mb is too little"));
      world.run_for(1s);
      EXPECT_EQ(ask({"SET", "more", "data"}), "OK");
    }
  }

  sim::World world{sim::first_seed([](sim::Cluster& drawn) {
    return drawn.nodes().size() == 1 && drawn.replicas()[0].replica()->standing(false).retain_bytes == 4 * kMiB;
  })};
  sim::Verdict verdict{world};
  sim::Cluster cluster{world};
};

TEST_F(SmallDiskJoins, ItIsRefusedOnceItHasAppliedTheLogIfItWouldOverfillTheCluster) {
  store(9 * kMiB);
  ASSERT_EQ(cluster.leader()->replica()->standing(false).first, 1);
  expect_refusal_at_each_start(sim::add_node(cluster, 256 * kMiB, 16 * kMiB));
  EXPECT_TRUE(write_to_the_log(kMoreThanTheLogHolds));
}

TEST_F(SmallDiskJoins, OrBeforeItCopiesAPeerSoThatTrimmingNeverWaitsForIt) {
  store(9 * kMiB);
  ASSERT_TRUE(write_to_the_log(8 * kMiB));
  ASSERT_GT(cluster.leader()->replica()->standing(false).first, 1);
  expect_refusal_at_each_start(sim::add_node(cluster, 256 * kMiB, 16 * kMiB));
  EXPECT_TRUE(write_to_the_log(kMoreThanTheLogHolds));
}

TEST_F(SmallDiskJoins, OneThatWasRefusedAfterACheckpointDoesNotKeepALoneNodeFromTrimming) {
  store(9 * kMiB);
  sim::Member& small = sim::add_node(cluster, 256 * kMiB, 16 * kMiB);
  for (sim::Member& replica : cluster.replicas())
    world.network().set_delay(small.machine.name(), replica.machine.name(), {100ms, 100ms});
  ASSERT_TRUE(world.run_until([&] { return small.node()->applied() > 0; }, 5s));
  small.node()->machine()->checkpoint(nullptr);  // as a longer log would bring about
  expect_refusal_at_each_start(small);
  EXPECT_TRUE(write_to_the_log(kMoreThanTheLogHolds));
  expect_refusal_at_each_start(small);  // by a peer's copy this time
  EXPECT_TRUE(write_to_the_log(kMoreThanTheLogHolds));
}

TEST_F(SmallDiskJoins, AMemberThatComesBackTooSmallKeepsItsSeat) {
  sim::Member& member = sim::add_node(cluster, 256 * kMiB);
  ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
  store(9 * kMiB);
  member.lose_disk(false);
  member.node_options.self.disk_bytes = 16 * kMiB;
  expect_refusal_at_each_start(member);
  EXPECT_EQ(cluster.leader()->replica()->standing(true).nodes.size(), 2);
}

TEST_F(SmallDiskJoins, ItServesIfTheDataFitsAndAgainOnceTheClusterIsFull) {
  store(7 * kMiB);
  sim::Member& small = sim::add_node(cluster, 256 * kMiB, 16 * kMiB);
  ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
  for (int key = 0; ask({"SET", fmt::format("more{}", key), Bytes(16 * kKiB, 'v')}) == "OK";) ++key;
  EXPECT_THAT(ask({"SET", "more", "data"}), ::testing::StartsWith("OOM"));
  small.lose_disk(false);
  small.start();
  sim::add_node(cluster, 256 * kMiB, 16 * kMiB);
  EXPECT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
}

TEST_F(SmallDiskJoins, OneWhoseDiskIsSmallerThanItSaysKeepsWithinThatWhileItsDataFits) {
  constexpr uint64_t kRealBytes = 24 * kMiB;
  sim::Member& member = sim::add_node(cluster, 256 * kMiB);
  member.crash(false);
  member.machine.disk().set_capacity(kRealBytes);
  member.node_options.room_for = [=](View /*directory*/) { return kRealBytes; };
  member.start();
  ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
  for (int write = 0; write < 400 && member.machine.running(); ++write) {
    ASSERT_EQ(ask({"SET", std::to_string(write % 80), testing::random_bytes(world.rng(), 128 * kKiB)}), "OK");
    world.run_for(100ms);
  }
  EXPECT_TRUE(cluster.healthy()) << member.last_words;
}

TEST_F(SmallDiskJoins, KnownFaultOneWhoseDiskIsSmallerThanTheDataEndsAtEachStart) {
  sim::Member& member = sim::add_node(cluster, 256 * kMiB);
  ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
  member.machine.disk().set_capacity(kMiB);
  for (int key = 0; key < 8; ++key) ask({"SET", std::to_string(key), testing::random_bytes(world.rng(), 256 * kKiB)});
  const auto ends = [&] {
    member.start();
    return world.run_until([&] { return !member.machine.running(); }, 15s);
  };
  EXPECT_KNOWN_FAULT(ends() && ends(), "the cluster takes more data than a node's disk can hold");
}

TEST_F(SmallDiskJoins, OneWhoseDataTakesOverHalfOfItsRealDiskCatchesUp) {
  constexpr uint64_t kRealBytes = 24 * kMiB;
  sim::Member& member = sim::add_node(cluster, 256 * kMiB);
  member.crash(false);
  member.machine.disk().set_capacity(kRealBytes);
  member.node_options.room_for = [=](View /*directory*/) { return kRealBytes; };
  const auto write_all = [&](int keys) {
    for (int key = 0; key < keys; ++key) {
      ASSERT_EQ(ask({"SET", std::to_string(key), testing::random_bytes(world.rng(), 128 * kKiB)}), "OK");
      world.run_for(100ms);
    }
  };
  sim::add_node(cluster, 256 * kMiB);
  member.start();
  ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
  write_all(104);
  ASSERT_TRUE(cluster.healthy()) << member.last_words;
  for (const int keys : {104, 124}) {  // the second is more than a fetch may put in the room that it has found
    member.crash(false);
    write_all(keys);
    member.start();
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s)) << keys << member.last_words;
    EXPECT_FALSE(world.run_until([&] { return !member.machine.running(); }, 15s)) << keys << member.last_words;
  }
}

// A snapshot keeps the store short of room here, as a heavy load does on a real disk.
TEST_F(SmallDiskJoins, ItGetsACopyFromANodeThatIsAlwaysMakingRoom) {
  ASSERT_TRUE(write_to_the_log(8 * kMiB));
  sim::Member& donor = sim::add_node(cluster, 256 * kMiB, 16 * kMiB);
  ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
  constexpr int kKeys = 7 * 64;
  const auto set = [&](int key) {
    return ask({"SET", std::to_string(key), testing::random_bytes(world.rng(), 16 * kKiB)});
  };
  for (int key = 0; key < kKeys; ++key) ASSERT_EQ(set(key), "OK");
  machine::Machine& machine = *donor.node()->machine();
  std::vector<std::shared_ptr<const store::Snapshot>> snapshots;
  for (int write = 0; !machine.usage().is_making_room; ++write) {
    ASSERT_LT(write, 2000);
    ASSERT_EQ(set(write % kKeys), "OK");
    if (write % 4 == 0) machine.checkpoint([&](auto snapshot) { snapshots.push_back(std::move(snapshot)); });
    world.run_for(50ms);
  }
  cluster.node(1).retire();

  sim::Member& late = sim::add_node(cluster, 256 * kMiB, 16 * kMiB);
  ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
  EXPECT_EQ(late.figure("snapshots_installed"), 1);
  EXPECT_TRUE(machine.usage().is_making_room);
}

}  // namespace
}  // namespace lockstep::node
