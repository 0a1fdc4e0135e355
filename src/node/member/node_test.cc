// Whole nodes in a simulated cluster: audits, repairs, and joining again.
#include "node/member/node.h"

#include <gmock/gmock.h>

#include "common/base/logging.h"
#include "node/machine/behaviour.h"
#include "node/member/directory.h"
#include "node/storage/store/inspect.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/new_node.h"
#include "testing/known_fault.h"
#include "testing/recorder.h"
#include "testing/seeds.h"
#include "testing/store_driver.h"

namespace lockstep::node {
namespace {

uint64_t seed_with_a_long_log(size_t nodes, uint64_t least = 1) {
  for (uint64_t seed = least;; ++seed) {
    sim::World world(seed);
    sim::Cluster cluster(world);
    if (cluster.nodes().size() == nodes && cluster.replicas()[0].replica()->standing(false).retain_bytes >= 4 * kMiB)
      return seed;
  }
}

template <size_t kNodes>
class Nodes : public ::testing::Test {
 protected:
  explicit Nodes(uint64_t least_seed = testing::seeds(1).first) : world(seed_with_a_long_log(kNodes, least_seed)) {}

  static void SetUpTestSuite() { set_least_severity(Severity::kFatal); }
  void SetUp() override { ASSERT_TRUE(heals()); }
  void TearDown() override { EXPECT_EQ(verdict.text(), ""); }

  bool heals() {
    return world.run_until([&] { return cluster.healthy(); }, 15s);
  }
  Bytes ask(size_t node, const sim::Words& words) {  // the reply's text, or that of its last item
    sim::Connection connection(cluster, verdict, node);
    Bytes text;
    connection.send(words, [&](const sim::Answer& answer) {
      text = answer.is(resp::Type::kArray) ? answer.value.items.back().text : answer.value.text;
    });
    world.run_until([&] { return connection.idle(); }, 10s);
    return text;
  }
  Bytes get(size_t node, const Bytes& key) { return ask(node, {"STRICT", "GET", key}); }

  void write_noise(size_t bytes) {  // which does not compress
    constexpr size_t kValueBytes = 20 * kKiB;
    for (size_t key = 0; key < bytes / kValueBytes; ++key)
      ask(1, {"SET", fmt::format("noise{}", key), testing::random_bytes(world.rng(), kValueBytes)});
  }
  void write_past_the_logs_start(int keys = 100) {
    for (int write = 0; write < 100; ++write) {
      ask(1, {"SET", fmt::format("filler{}", write % keys), Bytes(100 * kKiB, 'f')});
      world.run_for(50ms);
    }
  }

  void write_to_every_database() {
    for (int round = 0; round < 4; ++round) {
      for (int database = 0; database < keyspace::kDatabasesMin; ++database) {
        sim::Connection connection(cluster, verdict, 1);
        connection.send({"SELECT", std::to_string(database)});
        for (int key = 0; key < 40; ++key) {
          connection.send({"SET", std::to_string(world.rng().below(200)), testing::random_bytes(world.rng(), 3000)});
        }
        ASSERT_TRUE(world.run_until([&] { return connection.idle(); }, 10s));
        world.run_for(50ms);
      }
    }
  }

  void expect_repair_of(size_t wrong) {
    sim::Member& member = cluster.node(wrong);
    ASSERT_TRUE(world.run_until([&] { return member.node()->state() == feed::NodeState::kDiverged; }, 10s));
    EXPECT_EQ(member.node()->refusal(), machine::Refusal::kLoading);
    ASSERT_TRUE(heals());
    const uint64_t agreed = member.figure("audits_agreed");
    world.run_for(5s);
    EXPECT_GT(member.figure("audits_agreed"), agreed);
    for (size_t node = 0; node < 3; ++node) EXPECT_EQ(cluster.node(node).figure("repairs"), node == wrong ? 1 : 0);
  }

  void make_miss_a_write(size_t wrong) {
    world.run_for(100ms);
    ask(1 - wrong, {"SET", "gold", "old"});
    get(wrong, "gold");
    Node& node = *cluster.node(wrong).node();
    // Other entries may come first, so the write is found on the node that takes it, while this one stands still.
    cluster.node(wrong).pause();
    const machine::Machine& other = *cluster.node(1 - wrong).node()->machine();
    const uint64_t fingerprint = other.fingerprint();
    Position position = 0;
    sim::Connection connection(cluster, verdict, 1 - wrong);
    connection.send({"SET", "gold", "new"});
    world.run_until(
        [&] {
          if (position == 0 && other.fingerprint() != fingerprint) position = other.applier().shown();
          return connection.idle();
        },
        10s);
    node.machine()->applier().skip({{position, 0}});
    cluster.node(wrong).resume();
    ASSERT_EQ(get(wrong, "gold"), "old");
  }

  void restart_as(sim::Member& member, Identity::Health health) {
    member.crash(false);
    ASSERT_TRUE(Identity{.health = health}.write(member.machine.disk(), "data").ok());
    member.start();
  }

  sim::DiskImage disk_after_a_stop(size_t node) {
    ask(node, {"SET", "early", "value"});
    cluster.node(node).stop();
    world.run_for(5s);
    sim::DiskImage disk = cluster.node(node).machine.disk().copy();
    cluster.node(node).start();
    EXPECT_TRUE(heals());
    return disk;
  }

  static void write_choice(sim::Disk& disk, View text) {
    const auto file = disk.create("data/chosen", io::Access::kBuffered);
    ASSERT_TRUE(file.ok() && (*file)->write(0, text).ok() && (*file)->sync().ok() && disk.sync_directory("data").ok());
  }

  Position last_tie() {
    Position tie = 0;
    for (sim::Member& member : cluster.nodes())
      tie = std::max(tie, Directory::examine(member.machine.disk(), "data")->identity.tie);
    return tie;
  }

  void choose(size_t chosen) {
    sim::Disk& disk = cluster.node(chosen).machine.disk();
    cluster.node(chosen).crash(false);
    write_choice(disk, fmt::format("{}\n", last_tie()));
    cluster.node(1 - chosen).lose_disk(false, disk.copy());
    for (sim::Member& member : cluster.nodes()) member.start();
  }

  void tie_and_return_with_a_damaged_and_an_early_copy() {
    const sim::DiskImage early = disk_after_a_stop(1);
    make_miss_a_write(1);
    world.run_for(10s);
    cluster.node(0).crash(false);
    cluster.node(0).machine.disk().flip_bit("data/store/manifest", 8);
    cluster.node(1).lose_disk(false, early);
    for (sim::Member& member : cluster.nodes()) member.start();
    world.run_for(20s);
  }

  void expect_to_wait_for_the_chosen_copy(const sim::DiskImage& disk) {
    cluster.node(1).crash(false);
    sim::Member& member = cluster.node(0);
    member.lose_disk(false, disk);
    for (int start = 0; start < 2; ++start) {
      member.crash(false);
      member.start();
      EXPECT_FALSE(world.run_until([&] { return member.node()->state() == feed::NodeState::kServing; }, 15s));
    }
    cluster.node(1).start();
    ASSERT_TRUE(heals());
    EXPECT_EQ(get(0, "gold"), "old");
  }

  void expect_that_an_operator_settles_the_tie(size_t wrong, size_t chosen) {
    make_miss_a_write(wrong);
    world.run_for(10s);
    for (sim::Member& member : cluster.nodes()) {
      EXPECT_EQ(member.node()->state(), feed::NodeState::kDiverged);
      EXPECT_EQ(member.figure("repairs"), 0);
      member.crash(false);
      member.start();
    }
    ASSERT_FALSE(heals());
    EXPECT_THAT(ask(wrong, {"GET", "gold"}), ::testing::StartsWith("LOADING"));
    choose(chosen);
    ASSERT_TRUE(heals());
    world.run_for(10s);  // several audits
    for (const size_t node : {0, 1}) EXPECT_EQ(get(node, "gold"), chosen == wrong ? "old" : "new");
  }

  // Flips a bit of the key's cached value on a node that has it in memory, and returns which.
  size_t flip_in_memory(const Bytes& key) {
    for (size_t node = 0;; ++node) {
      get(node, key);
      const machine::Machine& machine = *cluster.node(node).node()->machine();
      const cache::Item* item = machine.cache().peek(store::Key::of(machine.state().catalog.databases[0].keys, key));
      if (item == nullptr) continue;
      const_cast<char&>(item->value().back()) ^= 1;  // NOLINT(cppcoreguidelines-pro-type-const-cast)
      return node;
    }
  }

  sim::World world;
  sim::Verdict verdict{world};
  sim::Cluster cluster{world};
};
using TwoNodes = Nodes<2>;
using ThreeNodes = Nodes<3>;

TEST(NewCluster, HasTheNewestBehaviourAndItsNodesLimitsBeforeItServes) {
  set_least_severity(Severity::kFatal);
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    sim::World world(seed);
    sim::Cluster cluster(world);
    Node* first = nullptr;
    const auto serves = [&](sim::Member& member) {
      first = member.node();
      return first != nullptr && first->state() == feed::NodeState::kServing;
    };
    ASSERT_TRUE(world.run_until([&] { return std::ranges::any_of(cluster.nodes(), serves); }, 15s));
    EXPECT_EQ(first->behaviour(), machine::kBehaviourVersion) << seed;
    EXPECT_LT(first->least_memory_bytes(), UINT64_MAX) << seed;
  }
}

// While an entry waits for the replicas' disks, barriers give its time and not the present.
TEST_F(ThreeNodes, AKeyThatExpiresDuringASlowSyncDoesNotComeBack) {
  const auto set_sync = [&](Duration time) {
    for (sim::Member& replica : cluster.replicas()) replica.machine.disk().timing().sync = {time, time};
  };
  ASSERT_EQ(ask(1, {"SET", "session", "x", "PX", "1000"}), "OK");
  sim::Connection writer(cluster, verdict, 1);
  set_sync(1400ms);
  writer.send({"INCR", "other"});
  world.run_for(1100ms);
  set_sync(1ms);
  sim::Connection later_writer(cluster, verdict, 2);
  later_writer.send({"INCR", "other"});
  world.run_for(250ms);
  for (sim::Member& member : cluster.replicas()) world.network().stall(member.machine.name(), "node0", 500ms);
  world.run_for(150ms);
  ASSERT_EQ(ask(1, {"GET", "session"}), "");
  EXPECT_EQ(ask(0, {"GET", "session"}), "");
}

TEST_F(ThreeNodes, ARestartedOneGivesNoPositionFromBeforeAWriteThatItAcknowledged) {
  ask(0, {"SET", "key", "value"});
  const int64_t written = std::stoll(ask(0, {"LOCKSTEP", "POSITION"}));
  for (sim::Member& replica : cluster.replicas()) replica.pause();
  world.run_for(2s);
  EXPECT_GE(std::stoll(ask(0, {"LOCKSTEP", "POSITION"})), written) << "being cut off takes nothing back";
  cluster.node(0).crash(true);
  cluster.node(0).start();
  EXPECT_THAT(ask(0, {"LOCKSTEP", "POSITION"}), ::testing::StartsWith("LOADING"));
}

TEST_F(ThreeNodes, OneThatLostItsDiskServesOnlyOnceItHasCheckpointedAsFarAsBefore) {
  sim::Member& member = cluster.node(0);
  for (const sim::DiskImage& disk : {member.machine.disk().copy(), sim::DiskImage()}) {
    ask(0, {"INCR", "gold"});
    const Position written = member.node()->applied();
    ASSERT_TRUE(world.run_until([&] { return member.checkpoint() >= written; }, 5s));
    world.run_for(300ms);  // for the log to hear of it
    member.lose_disk(false, disk);
    member.start();
    ASSERT_TRUE(heals());
    EXPECT_GE(member.checkpoint(), written);
  }
}

TEST_F(ThreeNodes, ANewOneCountsForTrimmingBeforeItServes) {
  write_past_the_logs_start();
  sim::Member& member = cluster.node(2);
  member.lose_disk(false);
  std::optional<Status> removed;
  cluster.admin().command(log::RemoveNode{"node2:7000"}, [](View) {}, [&](const Status& status) { removed = status; });
  ASSERT_TRUE(world.run_until([&] { return removed.has_value(); }, 5s) && removed->ok());
  for (sim::Member& replica : cluster.replicas()) replica.machine.disk().timing().sync = {300ms, 300ms};
  member.start();
  ASSERT_TRUE(heals());
  const raft::State& leader = *cluster.leader()->consensus();
  EXPECT_TRUE(leader.log.committed().find_seat("node2:7000")->holder);
  EXPECT_GE(member.checkpoint(), leader.trimmable);
}

TEST_F(ThreeNodes, AnAdminLearnsHowMuchIsStoredFromTheFirstThatAnswers) {
  ask(1, {"SET", "gold", "105"});
  cluster.node(0).pause();
  std::optional<log::Room> room;
  cluster.admin().ask_room({"node0:7000", "node1:7000"}, [&](std::optional<log::Room> said) { room = said; });
  ASSERT_TRUE(world.run_until([&] { return room.has_value(); }, 2s));
  EXPECT_EQ(room->stored_bytes, cluster.node(1).figure("stored_bytes"));
  EXPECT_EQ(room->limit_bytes, cluster.node(1).figure("stored_limit_bytes"));
}

TEST_F(ThreeNodes, AnAdminLearnsTheReleasesOfAnyNumberOfNodesAndForgetsThatOfASilentOne) {
  const auto greet = [&](std::vector<raft::Address> nodes) {
    bool is_done = false;
    cluster.admin().greet(std::move(nodes), [&] { is_done = true; });
    EXPECT_TRUE(world.run_until([&] { return is_done; }, 3s));
    return cluster.admin().releases();
  };
  std::vector<raft::Address> many(300, "node0:7000");
  many.emplace_back("node1:7000");
  EXPECT_EQ(greet(many)["node1:7000"], LOCKSTEP_VERSION);
  cluster.node(1).pause();
  const log::Releases releases = greet({"node1:7000", "node2:7000"});
  EXPECT_FALSE(releases.contains("node1:7000"));
  EXPECT_TRUE(releases.contains("node2:7000"));
}

TEST_F(ThreeNodes, OneThatMissedAWriteIsFoundAndRepaired) {
  make_miss_a_write(0);
  expect_repair_of(0);
  EXPECT_EQ(get(0, "gold"), "new");
}

TEST_F(ThreeNodes, AFlippedBitInARecordThatIsNotYetOnDiskIsFoundAndRepaired) {
  ask(1, {"SET", "gold", "value"});
  const size_t wrong = flip_in_memory("gold");
  expect_repair_of(wrong);
  EXPECT_EQ(get(wrong, "gold"), "value");
}

TEST_F(ThreeNodes, AFlippedBitInARecordThatIsAlsoOnDiskIsFoundAndRepaired) {
  ask(1, {"SET", "gold", "value"});
  world.run_for(5s);
  const size_t wrong = flip_in_memory("gold");
  expect_repair_of(wrong);
  EXPECT_EQ(get(wrong, "gold"), "value");
}

TEST_F(ThreeNodes, APeerGivesToOneThatFellOffTheLogWhileWritesGoOn) {
  cluster.node(0).crash(false);
  write_noise(4 * kMiB);
  write_past_the_logs_start();
  cluster.node(0).start();
  for (int write = 0; write < 1000; ++write) ask(1, {"INCR", "counter"});
  ASSERT_TRUE(heals());
  EXPECT_EQ(get(0, "counter"), "1000");
  EXPECT_GT(cluster.node(1).figure("snapshot_bytes_sent") + cluster.node(2).figure("snapshot_bytes_sent"), 2 * kMiB);
}

// A simulated node may have as little as 64 KB of memory. It is then short of it, and hangs up on a peer that copies
// it.
class ThreeNodesWithRoomForTheirIndexes : public ThreeNodes, public ::testing::WithParamInterface<uint64_t> {
 protected:
  ThreeNodesWithRoomForTheirIndexes() : ThreeNodes(testing::seeds(1).first + GetParam()) {}

  void SetUp() override {
    for (sim::Member& member : cluster.nodes()) {
      member.crash(false);
      member.node_options.memory_bytes = std::max(member.node_options.memory_bytes, kMiB);
      member.start();
    }
    ThreeNodes::SetUp();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, ThreeNodesWithRoomForTheirIndexes, ::testing::Values(0, 100, 200, 300));

TEST_P(ThreeNodesWithRoomForTheirIndexes, BothPeersGiveIfTheCopyIsSharedAsALargeOneIs) {
  world.chaos().force("a small copy is shared", 1);
  cluster.node(0).machine.disk().timing().write = {50ms, 50ms};  // so that the first to offer cannot give all at once
  cluster.node(0).lose_disk(false);
  write_noise(4 * kMiB);
  write_past_the_logs_start();
  world.run_for(10s);  // a peer that has just merged everything would give the copy alone
  cluster.node(0).start();
  for (int write = 0; write < 1000; ++write) ask(1, {"INCR", "counter"});
  ASSERT_TRUE(heals());
  EXPECT_EQ(get(0, "counter"), "1000");
  for (const size_t peer : {1, 2}) EXPECT_GT(cluster.node(peer).figure("snapshot_bytes_sent"), kMiB);
}

TEST_F(ThreeNodes, OneWithAnOldOrEmptyDiskCatchesUpInTimeThoughAllDisksAreSlow) {
  sim::Member& member = cluster.node(0);
  write_to_every_database();
  const sim::DiskImage old = member.machine.disk().copy();
  write_to_every_database();
  for (sim::Member& each : cluster.nodes()) each.machine.disk().timing() = {{20ms, 20ms}, {2ms, 2ms}, {20ms, 20ms}};
  for (const sim::DiskImage& disk : {old, sim::DiskImage()}) {
    member.lose_disk(false, disk);
    member.start();
    EXPECT_TRUE(world.run_until([&] { return cluster.healthy(); }, 10s));
    EXPECT_EQ(member.figure("snapshots_installed"), 1);
  }
}

// The simulator also ends any run in which a node's loop would wait for its disk.
TEST_F(ThreeNodes, OneGoesOnAnsweringWhereverInItsCatchUpItsDiskHangs) {
  sim::Member& member = cluster.node(0);
  member.pause();
  write_past_the_logs_start();
  write_past_the_logs_start();
  member.machine.disk().hang(true);
  member.resume();
  for (int step = 0; step < 1000 && member.figure("snapshots_installed") == 0; ++step) {
    member.machine.disk().hang(true);
    world.run_for(20ms);
    ASSERT_THAT(ask(0, {"INCR", "gold"}), ::testing::ContainsRegex("^(LOADING|CLUSTERDOWN)"));
    member.machine.disk().hang(false);
    world.run_for(1ms);
  }
  EXPECT_TRUE(heals());
}

TEST_F(ThreeNodes, KnownFaultAReadBetweenWritesIsInDoubtIfAnotherClientHasMadeItHuge) {
  for (int batch = 0; batch < 200; ++batch) {
    ask(0, {"EVAL", "for i = 1, 100 do redis.call('SADD', 'next', ARGV[1] .. ':' .. i .. ('v'):rep(1000)) end", "0",
            std::to_string(batch)});
  }
  ASSERT_EQ(ask(0, {"SET", "views", "0"}), "OK");
  sim::Connection other(cluster, verdict, 0);
  sim::Connection client(cluster, verdict, 0);
  std::vector<sim::Answer> answers;
  world.run_for(100ms);
  for (sim::Member& replica : cluster.replicas()) replica.pause();
  other.send({"RENAME", "next", "today"});
  world.run_for(50ms);
  for (const sim::Words& words : {sim::Words{"INCR", "views"}, {"SMEMBERS", "today"}, {"INCR", "views"}})
    client.send(words, [&](const sim::Answer& answer) { answers.push_back(answer); });
  world.run_for(50ms);
  for (sim::Member& replica : cluster.replicas()) replica.resume();
  ASSERT_TRUE(world.run_until([&] { return client.idle(); }, 60s));
  ASSERT_TRUE(answers[0].is(resp::Type::kInteger) && answers[2].is(resp::Type::kInteger));
  EXPECT_KNOWN_FAULT(answers[1].value.text.starts_with("INDOUBT"),
                     "its reply has no room, and the write behind it cannot be called back");
}

// With no spool, so that the reply leaves as it is made. Its client stands still after the first bytes.
class ThreeNodesAndAHugeReply : public ThreeNodes {
 protected:
  static constexpr size_t kKeys = 50;
  static constexpr size_t kValues = 5 * kKeys;

  void SetUp() override {
    ThreeNodes::SetUp();
    begin_reply_at(0, rewrite());
  }
  void begin_reply_at(size_t node, const std::vector<Bytes>& values) {
    get(node, "0");
    reader.emplace(cluster.clients().network.connect(cluster.client_address(node)));
    Bytes& request = reader->socket->output() = "MGET";
    for (size_t index = 0; index < kValues; ++index) {
      request += fmt::format(" {}", index % kKeys);
      reply += fmt::format("$100000\r\n{}\r\n", values[index % kKeys]);
    }
    request += "\r\n";
    ASSERT_TRUE(world.run_until([&] { return !reader->received.empty(); }, 10s));
    ASSERT_EQ(reader->received.front(), '*') << reader->received;
    reader->socket->pause_reading(true);
  }
  std::vector<Bytes> rewrite() {
    std::vector<Bytes> values;
    for (size_t key = 0; key < kKeys; ++key) {
      EXPECT_EQ(ask(1, {"SET", std::to_string(key), values.emplace_back(testing::random_bytes(world.rng(), 100'000))}),
                "OK");
      world.run_for(20ms);
    }
    return values;
  }
  void leave_behind(sim::Member& member) {
    const uint64_t installed = member.figure("snapshots_installed");
    member.pause();
    rewrite();
    write_past_the_logs_start();
    write_past_the_logs_start();
    member.resume();
    ASSERT_TRUE(world.run_until([&] { return member.figure("snapshots_installed") > installed; }, 15s));
  }
  bool arrives_whole() {
    reader->socket->pause_reading(false);
    EXPECT_TRUE(
        world.run_until([&] { return reader->received.size() == reply.size() || !reader->closings.empty(); }, 30s));
    EXPECT_TRUE(reply.starts_with(reader->received));
    return reader->received.size() == reply.size();
  }

  Bytes reply = fmt::format("*{}\r\n", kValues);
  std::optional<testing::SocketRecorder> reader;
};

TEST_F(ThreeNodesAndAHugeReply, ItOutlastsTwoCopiesOfItsNodeWhichDoesNotWaitForIt) {
  for (int round = 0; round < 2; ++round) {
    leave_behind(cluster.node(0));
    ASSERT_TRUE(heals());
    rewrite();  // so that the new store wants files to write over
  }
  EXPECT_TRUE(arrives_whole());
}

TEST_F(ThreeNodesAndAHugeReply, ItGoesOnWhileItsNodeHasNoCopy) {
  for (const char* peer : {"node1", "node2"}) world.network().cut("node0", peer);
  sim::Member& member = cluster.node(0);
  member.pause();
  write_past_the_logs_start();
  write_past_the_logs_start();
  member.resume();
  ASSERT_TRUE(world.run_until([&] { return member.node()->machine() == nullptr; }, 15s));
  EXPECT_TRUE(arrives_whole());
  EXPECT_EQ(member.node()->machine(), nullptr);
}

TEST_F(ThreeNodesAndAHugeReply, ItEndsWithACopyThatIsFoundWrong) {
  make_miss_a_write(0);
  expect_repair_of(0);
  EXPECT_FALSE(arrives_whole());
}

TEST_F(ThreeNodesAndAHugeReply, DamageToTheFilesOfAnEarlierCopyEndsOnlyTheReply) {
  sim::Member& member = cluster.node(0);
  leave_behind(member);
  ASSERT_TRUE(heals());
  member.machine.disk().fail_reads(true);
  EXPECT_FALSE(arrives_whole());
  member.machine.disk().fail_reads(false);
  EXPECT_TRUE(heals());
}

// Its node's disk cannot hold the reply's data beside the new, and its fetch has come to wait for room.
class AHugeReplyOnASmallDisk : public ThreeNodesAndAHugeReply {
 protected:
  void SetUp() override {
    ThreeNodes::SetUp();  // NOLINT(bugprone-parent-virtual-call): the reply is another node's
    sim::Member& member = sim::add_node(cluster, 64 * kMiB, 25 * kMiB / 2);
    ASSERT_TRUE(heals());
    const std::vector<Bytes> values = rewrite();
    world.run_for(5s);  // for merges, or the node would have too little room to begin it
    begin_reply_at(3, values);
    member.pause();
    for (int round = 0; round < 4; ++round) rewrite();
    member.resume();
    ASSERT_TRUE(world.run_until([&] { return member.figure("snapshot_bytes_received") > 0; }, 5s));
    world.run_for(1s);
  }
};

TEST_F(AHugeReplyOnASmallDisk, IsWaitedForWhileItMoves) {
  EXPECT_TRUE(arrives_whole());
  EXPECT_TRUE(heals());
}

TEST_F(AHugeReplyOnASmallDisk, ArrivesWholeHoweverSlowlyItIsRead) {
  for (size_t wanted = 0; reader->received.size() < reply.size() && reader->closings.empty(); world.run_for(500ms)) {
    wanted = std::min(reply.size(), reader->received.size() + 200'000);
    reader->socket->pause_reading(false);
    world.run_until([&] { return reader->received.size() >= wanted; }, 1s);
    reader->socket->pause_reading(true);
  }
  EXPECT_KNOWN_FAULT(reader->received.size() < reply.size(), "its node takes the new data instead");
}

TEST_F(AHugeReplyOnASmallDisk, DoesNotKeepItsNodeFromCatchingUp) {
  EXPECT_TRUE(heals());
  EXPECT_FALSE(arrives_whole());
}

TEST_F(ThreeNodes, OneTurnsToAnotherPeerWhenItsDonorsDiskHangs) {
  write_to_every_database();
  sim::Member& member = cluster.node(0);
  member.lose_disk(false);
  member.start();
  ASSERT_TRUE(world.run_until([&] { return member.figure("snapshot_bytes_received") > 0; }, 5s));
  cluster.node(cluster.node(1).figure("snapshot_bytes_sent") > 0 ? 1 : 2).machine.disk().hang(true);
  EXPECT_TRUE(world.run_until([&] { return member.node()->state() == feed::NodeState::kServing; }, 10s));
}

// The log may have trimmed on the word of that copy, which is then one of the few that it relies on.
// Nodes 0 and 1 are in one zone, and node 2 in another.
class TwoZones : public ThreeNodes {
 protected:
  void SetUp() override {
    for (size_t node = 0; node < 3; ++node) {
      cluster.node(node).crash(false);
      cluster.node(node).node_options.self.zone = node < 2 ? "east" : "west";
      cluster.node(node).start();
    }
    ASSERT_TRUE(heals());
    write_noise(kMiB);
    disk_after_a_stop(0);
    cluster.node(0).crash(false);
    write_past_the_logs_start();
  }
  bool returns_within(Duration time) {
    cluster.node(0).start();
    return world.run_until([&] { return cluster.node(0).figure("snapshots_installed") == 1; }, time);
  }
};

TEST_F(TwoZones, OneThatReturnsBesideANewNeighbourHardlyWaitsForAHungDonorElsewhere) {
  cluster.node(1).lose_disk(false);
  cluster.node(1).start();
  ASSERT_TRUE(world.run_until([&] { return cluster.node(1).node()->state() == feed::NodeState::kServing; }, 15s));
  cluster.node(2).machine.disk().timing().read = {1h, 1h};  // so it can still make an offer
  EXPECT_TRUE(returns_within(1500ms));
}

TEST_F(TwoZones, OneWhoseOnlyNeighbourHangsTurnsToAnotherZoneInTime) {
  cluster.node(1).machine.disk().hang(true);
  EXPECT_TRUE(returns_within(6s));
}

TEST_F(TwoZones, SoDoesOneThatCanGetOnlyAWholeCopyThere) {
  world.chaos().force("the store merges early", 1);
  write_past_the_logs_start();
  cluster.node(1).machine.disk().hang(true);
  EXPECT_TRUE(returns_within(6s));
  EXPECT_GT(cluster.node(2).figure("snapshot_bytes_sent"), kMiB / 10 * 9);
}

TEST_F(TwoZones, KnownFaultOneWhoseOnlyNeighbourCrawlsWaitsForIt) {
  world.chaos().force("a small copy is shared", 1);
  write_noise(8 * kMiB);
  world.network().timing().window_bytes = 64 * kKiB;
  sim::Member& member = cluster.node(0);
  member.start();
  ASSERT_TRUE(world.run_until([&] { return member.figure("snapshot_bytes_received") > 0; }, 5s));
  world.network().set_delay("node1", "node0", {200ms, 200ms});
  const bool is_late = !world.run_until([&] { return member.figure("snapshots_installed") == 1; }, 15s);
  ASSERT_EQ(cluster.node(2).figure("snapshot_bytes_sent"), 0);
  EXPECT_KNOWN_FAULT(is_late, "a donor of another zone is not asked while that one sends anything");
}

TEST_F(ThreeNodes, OneKeepsAFetchedCopyThoughTheEntriesBeforeItAreTrimmed) {
  sim::Member& member = cluster.node(0);
  member.crash(false);
  write_past_the_logs_start();
  for (const char* peer : {"node1", "node2"}) world.network().cut("node0", peer);
  member.start();
  world.run_for(500ms);  // it has begun to keep the newest entries, and calls its donors in vain
  member.pause();
  world.network().heal();
  for (sim::Member& replica : cluster.replicas()) world.network().cut(replica.machine.name(), "node0");
  write_past_the_logs_start();
  member.machine.resume();
  ASSERT_TRUE(world.run_until([&] { return member.figure("snapshots_installed") == 1; }, 10s));
  world.network().heal();
  ASSERT_TRUE(heals());
  EXPECT_EQ(member.figure("snapshots_installed"), 1);
}

TEST_F(ThreeNodes, OneKeepsAFetchedCopyThoughTheEntriesThatItKeptAreDamaged) {
  sim::Member& member = cluster.node(0);
  member.crash(false);
  write_past_the_logs_start();
  for (const char* peer : {"node1", "node2"}) world.network().cut("node0", peer);
  member.start();
  write_past_the_logs_start();
  member.machine.disk().flip_bit("data/tail/0", 100);
  world.network().heal();
  ASSERT_TRUE(heals());
  EXPECT_EQ(member.figure("snapshots_installed"), 1);
}

TEST_F(ThreeNodes, OneThatMetABadFileWhileCatchingUpTrustsItsCopyAfterwards) {
  sim::Member& member = cluster.node(0);
  sim::Disk& disk = member.machine.disk();
  ask(1, {"SET", "gold", "value"});
  world.run_for(5s);
  member.crash(false);
  write_past_the_logs_start();
  member.start();
  disk.flip_bit("data/store/manifest", 8);  // its store has opened, so only the catch-up can notice
  ASSERT_TRUE(heals());
  EXPECT_EQ(get(0, "gold"), "value");
  EXPECT_EQ(member.figure("repairs"), 1);
  EXPECT_EQ(Identity::read(disk, "data")->health, Identity::Health::kSound);
}

TEST_F(ThreeNodes, AnAuditThatSeveralProposeOverASlowLogIsMadeOnce) {
  for (int node = 0; node < 3; ++node) {
    const Duration delay = 200ms + (30ms * node);
    for (sim::Member& replica : cluster.replicas())
      world.network().set_delay(cluster.node(node).machine.name(), replica.machine.name(), {delay, delay});
  }
  world.run_for(10s);
  const uint64_t agreed = cluster.node(0).figure("audits_agreed");
  const uint64_t checkpoints = cluster.node(0).figure("checkpoints");
  world.run_for(40s);
  EXPECT_GE(cluster.node(0).figure("audits_agreed") - agreed, 10);
  EXPECT_LE(cluster.node(0).figure("checkpoints") - checkpoints, 21) << "an audit is due 2 s after the last";
}

TEST_F(ThreeNodes, OneWhoseTablesWereDamagedWhileItWasAwayEndsWithASoundCopy) {
  sim::Member& member = cluster.node(0);
  sim::Disk& disk = member.machine.disk();
  ask(1, {"SET", "gold", "value"});
  write_noise(12 * kMiB);
  // A catch-up keeps the damaged tables only once the peers have merged that into their oldest run. Until then it
  // replaces them all, and there is nothing to repair.
  for (int absence = 0; absence < 3 && member.figure("repairs") == 0; ++absence) {
    world.run_for(2min);
    member.crash(false);
    for (const Bytes& path : disk.paths()) {
      if (path.ends_with(".table")) disk.flip_bit(path, 8);
    }
    write_past_the_logs_start(1);
    member.start();
    ASSERT_TRUE(heals());
    const auto agrees = [&] { return ask(0, {"LOCKSTEP", "DIGEST"}) == ask(1, {"LOCKSTEP", "DIGEST"}); };
    // The digest reads everything, so it may be the first to meet the damage.
    if (!agrees()) ASSERT_TRUE(heals());
    EXPECT_TRUE(agrees());
    EXPECT_EQ(get(0, "gold"), "value");
  }
  EXPECT_EQ(member.figure("repairs"), 1);
  EXPECT_EQ(Identity::read(disk, "data")->health, Identity::Health::kSound);
}

TEST_F(ThreeNodes, OneWithASectorThatCannotBeReadOrIsTornRepairsItselfWhateverTheFile) {
  sim::Member& member = cluster.node(0);
  sim::Disk& disk = member.machine.disk();
  ask(1, {"SET", "gold", "value"});
  write_past_the_logs_start();
  for (const View kind : {"data/node", "data/store/manifest", ".table"}) {
    for (const bool torn : {false, true}) {
      world.run_for(3s);
      member.crash(true);
      for (const Bytes& path : disk.paths()) {
        if (!path.ends_with(kind)) continue;
        if (!torn) disk.spoil_sector(path, 0);
        if (torn) ASSERT_TRUE((*disk.open(path, io::Access::kBuffered))->write(4, Bytes(508, '\0')).ok());
      }
      member.start();
      ASSERT_TRUE(heals()) << kind << torn << member.last_words;
      world.run_for(5s);
      ASSERT_TRUE(heals()) << kind << torn << member.last_words;
      EXPECT_EQ(get(0, "gold"), "value");
    }
  }
}

TEST_F(ThreeNodes, OneWithTablesThatCannotBeOpenedRepairsItself) {
  ask(1, {"SET", "gold", "value"});
  write_past_the_logs_start();
  sim::Member& member = cluster.node(0);
  member.crash(false);
  for (const Bytes& path : member.machine.disk().paths()) {
    if (path.ends_with(".table")) member.machine.disk().spoil_inode(path);
  }
  member.start();
  ASSERT_TRUE(heals()) << member.last_words;
  EXPECT_EQ(get(0, "gold"), "value");
}

TEST_F(ThreeNodes, SoDoesOneWithAnyOtherFileThatCannotBeOpened) {
  ask(1, {"SET", "gold", "value"});
  write_past_the_logs_start();
  sim::Member& member = cluster.node(0);
  for (const Bytes& path : member.machine.disk().paths()) {
    if (path.ends_with(".table") || path.ends_with(".new")) continue;
    member.crash(false);
    member.machine.disk().spoil_inode(path);
    member.start();
    ASSERT_TRUE(heals()) << path << ": " << member.last_words;
    EXPECT_EQ(get(0, "gold"), "value");
  }
}

TEST_F(ThreeNodes, AllServeAgainAfterTheirDisksFailedEveryReadForAWhile) {
  ask(1, {"SET", "gold", "value"});
  write_past_the_logs_start();
  for (const bool restarted : {false, true}) {
    for (sim::Member& member : cluster.nodes()) {
      if (restarted) member.crash(false);
      member.machine.disk().fail_reads(true);
      member.start();
    }
    world.run_for(20s);
    for (sim::Member& member : cluster.nodes()) {
      member.machine.disk().fail_reads(false);
      member.start();
    }
    ASSERT_TRUE(heals()) << cluster.describe();
    for (size_t node = 0; node < 3; ++node) EXPECT_EQ(get(node, "gold"), "value");
  }
}

TEST_F(ThreeNodes, OneWhoseDiskFailedForAWhileLosesNothing) {
  sim::Member& member = cluster.node(0);
  for (const auto fail : {&sim::Disk::fail_reads, &sim::Disk::fail_syncs}) {
    (member.machine.disk().*fail)(true);
    ask(1, {"APPEND", "gold", "x"});
    write_past_the_logs_start();
    world.run_for(10s);
    (member.machine.disk().*fail)(false);
    member.start();
    ASSERT_TRUE(heals()) << cluster.describe();
  }
  EXPECT_EQ(get(0, "gold"), "xx");
}

TEST_F(ThreeNodes, ASalvageDeletesNothingForAnErrorThatPasses) {
  write_noise(100 * kKiB);
  cluster.node(0).stop();
  world.run_for(5s);
  sim::Disk& disk = cluster.node(0).machine.disk();
  const sim::DiskImage sound = disk.copy();
  const Bytes table = store::inspect(disk, "data/store")->runs.at(0).at(0).path;
  for (const Bytes& path : {Bytes("data/store/manifest"), table}) {
    for (const auto& [error, times] : {std::pair(EIO, 1), std::pair(EMFILE, 20)}) {
      disk.restore(sound);
      for (int time = 0; time < times; ++time) disk.fail_once(path, error);
      store::salvage(disk, "data/store", std::nullopt, false).IgnoreError();
      for (int time = 0; time < times; ++time) disk.open(path, io::Access::kBuffered).IgnoreError();
      EXPECT_EQ(store::check_whole(disk, "data/store"), Status()) << path << " " << error;
    }
  }
}

TEST_F(ThreeNodes, OneSavesItsOriginThoughTheFirstWriteFails) {
  sim::Member& member = cluster.node(0);
  member.lose_disk(false);
  member.machine.disk().fail_once("data/origin.new", ENOSPC);
  member.start();
  ASSERT_TRUE(heals());
  world.run_for(1s);
  EXPECT_TRUE(io::read_sealed(member.machine.disk(), "data", "origin").ok());
}

TEST_F(ThreeNodes, OneDoesNotJoinWithoutAnOriginThatItCannotReadAtFirst) {
  sim::Member& member = cluster.node(0);
  world.run_for(1s);
  member.crash(false);
  for (int time = 0; time < 4; ++time) member.machine.disk().fail_once("data/origin", EMFILE);
  member.start();
  world.run_for(1s);
  EXPECT_FALSE(member.machine.running());
  member.start();
  EXPECT_TRUE(heals());
}

// Which answers the writes under way before it ends the process.
TEST_F(ThreeNodes, OneWhoseStoreCannotWriteLeavesItsEndToItsOwner) {
  cluster.node(0).machine.disk().fail_syncs(true);
  ask(1, {"SET", "gold", "value"});
  ASSERT_TRUE(world.run_until([&] { return !cluster.node(0).machine.running(); }, 15s));
  EXPECT_THAT(cluster.node(0).last_words, ::testing::HasSubstr("cannot write to its disk"));
}

TEST_F(ThreeNodes, WhenAllAreOutvotedAnOperatorCanChooseOne) {
  ask(1, {"SET", "gold", "value"});
  write_past_the_logs_start();
  for (sim::Member& member : cluster.nodes()) restart_as(member, Identity::Health::kOutvoted);
  ASSERT_FALSE(heals());
  cluster.node(0).crash(false);
  write_choice(cluster.node(0).machine.disk(), "0");
  cluster.node(0).start();
  ASSERT_TRUE(heals());
  EXPECT_EQ(get(2, "gold"), "value");
}

TEST_F(ThreeNodes, OneThatHasLostItsIdentityMakesNoOtherReplaceItsCopy) {
  write_past_the_logs_start();
  for (sim::Member& member : cluster.nodes()) member.crash(false);
  ASSERT_TRUE(cluster.node(0).machine.disk().remove("data/node").ok());
  cluster.node(0).start();
  world.run_for(1s);
  for (sim::Member& member : cluster.nodes()) member.start();
  ASSERT_TRUE(heals());
  for (size_t node = 0; node < 3; ++node) EXPECT_EQ(cluster.node(node).figure("snapshots_installed"), node == 0);
}

TEST_F(ThreeNodes, TwoThatDoubtTheirCopiesKeepThemWhileTheyCopyTheThird) {
  world.chaos().force("a small copy saves its progress", 1);
  ask(1, {"SET", "gold", "value"});
  write_noise(12 * kMiB);
  write_past_the_logs_start();
  for (const size_t node : {1, 2}) cluster.node(node).crash(false);
  for (const size_t node : {1, 2}) {
    restart_as(cluster.node(node), Identity::Health::kDoubted);
    ASSERT_TRUE(world.run_until([&] { return cluster.node(node).figure("snapshot_bytes_received") > 10 * kMiB; }, 15s));
    cluster.node(node).crash(false);
  }
  cluster.node(0).lose_disk(false);
  for (sim::Member& member : cluster.nodes()) member.start();
  ASSERT_TRUE(heals());
  EXPECT_EQ(get(0, "gold"), "value");
}

TEST_F(ThreeNodes, ADamagedCopyCannotBeChosen) {
  write_past_the_logs_start();
  sim::Member& member = cluster.node(0);
  sim::Disk& disk = member.machine.disk();
  member.crash(false);
  for (const Bytes& path : disk.paths()) {
    if (path.ends_with(".table")) disk.flip_bit(path, 8);
  }
  write_choice(disk, "0");
  member.start();
  world.run_for(1s);
  EXPECT_THAT(member.last_words, ::testing::HasSubstr("cannot be chosen"));
}

TEST_F(ThreeNodes, AStoreTellsItsClusterEvenIfItIsUnfinished) {
  write_past_the_logs_start();
  sim::Disk& disk = cluster.node(0).machine.disk();
  cluster.node(0).crash(false);
  for (const Bytes& path : disk.paths()) {
    if (path.ends_with(".table")) ASSERT_TRUE(disk.remove(path).ok());
  }
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(disk.remove("data/node").ok());
    EXPECT_EQ(Directory::examine(disk, "data")->identity.cluster, cluster.node(1).node()->cluster());
    ASSERT_TRUE(Identity{.cluster = 7}.write(disk, "data").ok());
    EXPECT_THAT(message_of(Directory::examine(disk, "data").status()), ::testing::HasSubstr("its store is of cluster"));
    ASSERT_TRUE(store::salvage(disk, "data/store", std::nullopt, false).ok());
  }
}

TEST_F(ThreeNodes, OneThatStoppedBeforeItHadJoinedDoesNotDoubtItsCopy) {
  sim::Member& member = cluster.node(0);
  for (sim::Member& replica : cluster.replicas()) replica.crash(false);
  member.lose_disk(false);
  member.start();
  world.run_for(100ms);
  member.stop();
  ASSERT_TRUE(world.run_until([&] { return !member.machine.running(); }, 15s));
  member.start();
  for (sim::Member& replica : cluster.replicas()) replica.start();
  EXPECT_FALSE(world.run_until([&] { return member.node() != nullptr && member.found_wrong(); }, 5s));
  EXPECT_TRUE(heals());
}

TEST_F(ThreeNodes, WhenAllDoubtTheirIntactCopiesTheyGoOnWithThem) {
  ask(1, {"SET", "gold", "value"});
  write_past_the_logs_start();
  for (const auto health : {Identity::Health::kDoubted, Identity::Health::kUnreadable}) {
    for (sim::Member& member : cluster.nodes()) restart_as(member, health);
    ASSERT_TRUE(heals());
    EXPECT_EQ(get(2, "gold"), "value");
  }
}

TEST_F(ThreeNodes, OneThatDoubtsItsCopyWaitsForPeersThatAreAway) {
  write_past_the_logs_start();
  for (const size_t peer : {1, 2}) cluster.node(peer).crash(false);
  restart_as(cluster.node(0), Identity::Health::kDoubted);
  EXPECT_FALSE(world.run_until([&] { return cluster.node(0).node()->state() != feed::NodeState::kDiverged; }, 20s));
}

TEST_F(ThreeNodes, ItKeepsItsCopyMeanwhileThoughTheLogHasItsStart) {
  ask(1, {"SET", "gold", "value"});
  disk_after_a_stop(0);
  for (const size_t node : {1, 2}) cluster.node(node).crash(false);
  sim::Member& member = cluster.node(0);
  restart_as(member, Identity::Health::kDoubted);
  const std::vector<Bytes> files = member.machine.disk().list("data/store").value();
  const auto has_lost_a_file = [&] { return !std::ranges::includes(*member.machine.disk().list("data/store"), files); };
  EXPECT_FALSE(world.run_until(has_lost_a_file, 10s));
  for (sim::Member& each : cluster.nodes()) each.start();
  ASSERT_TRUE(heals());
  EXPECT_EQ(get(0, "gold"), "value");
}

TEST_F(TwoNodes, BothKeepTheirCopiesWhenTheFirstHasMissedAWrite) { expect_that_an_operator_settles_the_tie(0, 1); }
TEST_F(TwoNodes, BothKeepTheirCopiesWhenTheSecondHasMissedAWrite) { expect_that_an_operator_settles_the_tie(1, 0); }
TEST_F(TwoNodes, AnOperatorCanChooseTheCopyThatTheLogWouldNotGive) { expect_that_an_operator_settles_the_tie(1, 1); }

TEST_F(TwoNodes, OneThatStartsEmptyAfterATieTakesTheChosenCopy) {
  expect_that_an_operator_settles_the_tie(1, 1);
  ASSERT_EQ(cluster.leader()->replica()->standing(false).first, 1);
  cluster.node(0).lose_disk(false);
  cluster.node(0).start();
  ASSERT_TRUE(heals());
  EXPECT_EQ(get(0, "gold"), "old");
  world.run_for(10s);
  EXPECT_TRUE(cluster.healthy());

  for (sim::Member& member : cluster.nodes()) member.lose_disk(false);  // so only the log is left
  for (sim::Member& member : cluster.nodes()) member.start();
  ASSERT_TRUE(heals());
  EXPECT_EQ(get(0, "gold"), "new");
}

TEST_F(TwoNodes, OneThatStartsEmptyWaitsForTheChosenCopyThatIsAway) {
  expect_that_an_operator_settles_the_tie(1, 1);
  cluster.node(1).crash(false);
  cluster.node(0).lose_disk(false);
  cluster.node(0).start();
  world.run_for(15s);
  EXPECT_THAT(get(0, "gold"), ::testing::StartsWith("LOADING"));
  cluster.node(1).start();
  ASSERT_TRUE(heals());
  EXPECT_EQ(get(0, "gold"), "old");
}

// As one that began empty has, if it is restarted in the middle of its replay.
TEST_F(TwoNodes, OneWithACheckpointFromBeforeATieTakesTheChosenCopy) {
  const sim::DiskImage early = disk_after_a_stop(0);
  expect_that_an_operator_settles_the_tie(1, 1);
  expect_to_wait_for_the_chosen_copy(early);
}

TEST_F(TwoNodes, SoDoesOneWithItsDisputedCopyWhetherOrNotTheLogStillHasTheChoice) {
  make_miss_a_write(1);
  world.run_for(10s);
  ASSERT_EQ(Identity::read(cluster.node(0).machine.disk(), "data")->health, Identity::Health::kDisputed);
  const sim::DiskImage disputed = cluster.node(0).machine.disk().copy();
  choose(1);
  ASSERT_TRUE(heals());
  for (const bool trimmed : {false, true}) {
    if (trimmed) write_past_the_logs_start();
    expect_to_wait_for_the_chosen_copy(disputed);
    world.run_for(10s);
    EXPECT_TRUE(cluster.healthy());
  }
}

TEST_F(TwoNodes, KnownFaultOneWhoseDisputedCopyIsDamagedDoesNotTakeTheChosenOne) {
  make_miss_a_write(1);
  world.run_for(10s);
  sim::Member& member = cluster.node(0);
  sim::Disk& disk = member.machine.disk();
  member.crash(false);
  disk.flip_bit("data/store/manifest", 8);
  const sim::DiskImage damaged = disk.copy();
  member.start();
  world.run_for(10s);
  EXPECT_EQ(Identity::read(disk, "data")->health, Identity::Health::kDisputed);
  choose(1);
  ASSERT_TRUE(heals());
  member.lose_disk(false, damaged);
  member.start();
  EXPECT_KNOWN_FAULT(!heals(), "it reads no log, so it does not learn of the choice");
}

TEST_F(TwoNodes, ADisputedCopyThatCannotBeReadIsNotReplacedByOneThatNobodyChose) {
  tie_and_return_with_a_damaged_and_an_early_copy();
  EXPECT_EQ(Identity::read(cluster.node(0).machine.disk(), "data")->health, Identity::Health::kDisputed);
  EXPECT_EQ(cluster.node(0).figure("snapshots_installed"), 0);
}

TEST_F(TwoNodes, ACopyFromBeforeATieIsNotServedBesideADisputedOneThatCannotBeRead) {
  tie_and_return_with_a_damaged_and_an_early_copy();
  sim::Member& early = cluster.node(1);
  const auto serves = [&] { return early.node()->state() == feed::NodeState::kServing; };
  EXPECT_FALSE(serves());
  restart_as(early, Identity::Health::kDoubted);
  EXPECT_FALSE(world.run_until(serves, 20s));
  choose(1);
  EXPECT_TRUE(heals());
}

TEST_F(TwoNodes, ASecondChoiceOverridesTheFirst) {
  make_miss_a_write(1);
  world.run_for(10s);
  const sim::DiskImage right = cluster.node(0).machine.disk().copy();
  choose(1);
  ASSERT_TRUE(heals());
  const sim::DiskImage wrong = disk_after_a_stop(1);
  cluster.node(0).lose_disk(false, right);
  choose(0);
  ASSERT_TRUE(heals());
  cluster.node(1).lose_disk(false, wrong);
  cluster.node(1).start();
  ASSERT_TRUE(heals());
  EXPECT_EQ(get(1, "gold"), "new");
}

TEST_F(TwoNodes, AChosenCopyThatProvesIntactAfterReadErrorsIsNotErasedForTheLog) {
  expect_that_an_operator_settles_the_tie(1, 1);
  ASSERT_EQ(cluster.leader()->replica()->standing(false).first, 1);
  for (sim::Member& member : cluster.nodes()) {
    const Identity identity{.cluster = member.node()->cluster(), .health = Identity::Health::kUnreadable};
    member.crash(false);
    ASSERT_TRUE(identity.write(member.machine.disk(), "data").ok());
    member.start();
  }
  ASSERT_TRUE(heals());
  EXPECT_EQ(get(0, "gold"), "old");
}

TEST_F(TwoNodes, AChoiceStandsThoughEveryCopyIsInDoubt) {
  expect_that_an_operator_settles_the_tie(1, 1);
  for (sim::Member& member : cluster.nodes()) restart_as(member, Identity::Health::kDoubted);
  ASSERT_TRUE(heals());
  EXPECT_EQ(get(0, "gold"), "old");
}

TEST_F(TwoNodes, AChosenCopyInDoubtIsPreferredToAnEarlierOneAndToNone) {
  const sim::DiskImage early = disk_after_a_stop(0);
  expect_that_an_operator_settles_the_tie(1, 1);
  for (const int way : {0, 1, 2}) {
    cluster.node(0).lose_disk(false, way == 0 ? sim::DiskImage() : early);
    way == 2 ? restart_as(cluster.node(0), Identity::Health::kDoubted) : cluster.node(0).start();
    cluster.node(1).crash(false);
    world.run_for(2s);
    restart_as(cluster.node(1), Identity::Health::kDoubted);
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 30s)) << way;
    ASSERT_EQ(get(0, "gold"), "old") << way;
  }
}

// Each looks at the other every few seconds, and the empty one's look may come just as the other joins again.
TEST_F(TwoNodes, AChosenCopyDoesNotPassForNoneWhileItsNodeJoinsAgain) {
  expect_that_an_operator_settles_the_tie(1, 1);
  for (Duration later = 0ms; later < 200ms; later += 10ms) {
    cluster.node(0).lose_disk(false);
    restart_as(cluster.node(1), Identity::Health::kDoubted);
    world.run_for(later);
    cluster.node(0).start();
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 30s));
    ASSERT_EQ(get(0, "gold"), "old") << later / 1ms;
  }
}

TEST_F(TwoNodes, NorWhileItsNodeWaitsToBeAdmittedAfterAReboot) {
  expect_that_an_operator_settles_the_tie(1, 1);
  cluster.replicas()[cluster.leader() == &cluster.replicas()[0] ? 1 : 0].crash(false);
  sim::Member& chosen = cluster.node(1);
  const auto serves = [](sim::Member& member) { return member.node()->state() == feed::NodeState::kServing; };
  for (Duration away = 3800ms; away < 4200ms; away += 20ms) {
    chosen.crash(false);
    cluster.node(0).lose_disk(false);
    cluster.node(0).start();
    world.run_for(away);
    ++chosen.node_options.directory_id;
    chosen.start();
    ASSERT_TRUE(world.run_until([&] { return serves(cluster.node(0)) && serves(chosen); }, 30s));
    ASSERT_EQ(get(0, "gold"), "old") << away / 1ms;
  }
}

TEST_F(TwoNodes, AChosenCopyIsKeptForAsLongAsItCannotBeRead) {
  expect_that_an_operator_settles_the_tie(1, 1);
  const auto flip = [](sim::Member& member) { member.machine.disk().flip_bit("data/store/manifest", 8); };
  for (sim::Member& member : cluster.nodes()) member.crash(false);
  for (sim::Member& member : cluster.nodes()) flip(member);
  for (sim::Member& member : cluster.nodes()) member.start();
  ASSERT_FALSE(world.run_until([&] { return cluster.healthy(); }, 30s));
  flip(cluster.node(0));
  ASSERT_TRUE(heals());
  EXPECT_EQ(get(1, "gold"), "old");
}

TEST_F(TwoNodes, ASpareCopyOfAChosenDirectoryDoesNotSettleTheNextTie) {
  make_miss_a_write(1);
  world.run_for(10s);
  choose(1);
  const sim::DiskImage spare = cluster.node(0).machine.disk().copy();
  ASSERT_TRUE(heals());
  make_miss_a_write(1);
  world.run_for(10s);
  sim::Member& member = cluster.node(0);
  member.lose_disk(false, spare);
  for (int start = 0; start < 2; ++start) {
    member.crash(false);
    member.start();
    EXPECT_FALSE(world.run_until([&] { return member.node()->state() == feed::NodeState::kServing; }, 10s));
    EXPECT_TRUE(Identity::read(cluster.node(1).machine.disk(), "data")->health == Identity::Health::kDisputed);
  }
}

TEST_F(TwoNodes, AChoiceThatWasNeverLoggedDoesNotSettleALaterTie) {
  const sim::DiskImage early = disk_after_a_stop(0);
  const Position before = cluster.node(0).node()->applied();
  make_miss_a_write(1);
  world.run_for(10s);
  sim::Member& member = cluster.node(0);
  member.lose_disk(false, early);
  write_choice(member.machine.disk(), std::to_string(before));
  for (int start = 0; start < 2; ++start) {
    member.crash(false);
    member.start();
    EXPECT_FALSE(world.run_until([&] { return member.node()->state() == feed::NodeState::kServing; }, 10s));
    EXPECT_TRUE(Identity::read(cluster.node(1).machine.disk(), "data")->health == Identity::Health::kDisputed);
  }
}

// Its checkpoint is past the audit, so it meets no tie in the log, and its directory does not yet tell of one.
TEST_F(TwoNodes, AStaleChoiceDoesNotSettleATieWhoseVerdictItsNodeHadNoTimeToSave) {
  sim::Member& member = cluster.node(1);
  write_choice(member.machine.disk(), "0");
  make_miss_a_write(1);
  sim::DiskImage before_verdict;
  const auto has_saved_verdict = [&] {
    if (std::ranges::count(member.machine.disk().paths(), "data/tie") != 0) return true;
    before_verdict = member.machine.disk().copy();
    return false;
  };
  ASSERT_TRUE(world.run_until(has_saved_verdict, 10s));
  member.lose_disk(false, before_verdict);
  ASSERT_EQ(Directory::examine(member.machine.disk(), "data")->chosen_after, 0);
  world.run_for(1s);
  member.start();
  world.run_for(10s);
  for (sim::Member& each : cluster.nodes())
    ASSERT_EQ(Identity::read(each.machine.disk(), "data")->health, Identity::Health::kDisputed);
  choose(0);
  ASSERT_TRUE(heals());
  EXPECT_EQ(get(1, "gold"), "new");
}

TEST_F(TwoNodes, AChoiceThatDoesNotNameTheTieIsRefusedAndBothCopiesStay) {
  make_miss_a_write(1);
  world.run_for(10s);
  const Position tie = last_tie();
  sim::Member& member = cluster.node(1);
  const std::pair<Bytes, Bytes> mistakes[] = {{"", fmt::format("write {} in it", tie)},
                                              {"yes\n", "must hold the position of a tie"},
                                              {"-1", "must hold the position of a tie"},
                                              {fmt::format("{0}\n{0}\n", tie), "must hold the position of a tie"},
                                              {Bytes(kKiB, '1'), "too large"},
                                              {std::to_string(tie - 1), "before this copy's last tie"},
                                              {"1000000", "which the log has not reached"}};
  for (const auto& [text, cause] : mistakes) {
    member.crash(false);
    write_choice(member.machine.disk(), text);
    member.start();
    ASSERT_TRUE(world.run_until([&] { return !member.machine.running(); }, 5s)) << text;
    EXPECT_THAT(member.last_words, ::testing::HasSubstr(cause));
    for (sim::Member& each : cluster.nodes())
      EXPECT_EQ(Identity::read(each.machine.disk(), "data")->health, Identity::Health::kDisputed);
  }
  write_choice(member.machine.disk(), fmt::format("{}\r\n", tie));
  member.start();
  ASSERT_TRUE(heals());
  EXPECT_EQ(get(0, "gold"), "old");
}

TEST_F(ThreeNodes, CopiesOfAChosenDirectoryServeWithoutAFetchInWhateverOrderTheyStart) {
  for (sim::Member& member : cluster.nodes()) member.crash(false);
  sim::Disk& disk = cluster.node(0).machine.disk();
  write_choice(disk, "0");
  for (const size_t node : {1, 2}) cluster.node(node).lose_disk(false, disk.copy());
  for (const size_t node : {0, 1}) cluster.node(node).start();
  world.run_for(5s);
  cluster.node(2).start();
  ASSERT_TRUE(heals());
  for (sim::Member& member : cluster.nodes()) EXPECT_EQ(member.figure("snapshots_installed"), 0);
}

TEST_F(TwoNodes, SoDoesOneWithTheCheckpointOfTheAuditThatTied) {
  make_miss_a_write(1);
  sim::DiskImage last;
  ASSERT_TRUE(world.run_until(
      [&] {
        if (Identity::read(cluster.node(0).machine.disk(), "data")->health != Identity::Health::kSound) return true;
        last = cluster.node(0).machine.disk().copy();
        return false;
      },
      10s));
  world.run_for(1s);
  choose(1);
  ASSERT_TRUE(heals());
  expect_to_wait_for_the_chosen_copy(last);
}

TEST_F(TwoNodes, OneWithACheckpointFromBeforeATieDoesNotServeBeforeTheChoice) {
  const sim::DiskImage early = disk_after_a_stop(0);
  make_miss_a_write(1);
  world.run_for(10s);
  cluster.node(0).lose_disk(false, early);
  cluster.node(0).start();
  EXPECT_FALSE(world.run_until([&] { return cluster.node(0).node()->state() == feed::NodeState::kServing; }, 15s));
}

TEST_F(TwoNodes, OneThatAwaitsTheChosenCopyStillDoesAfterARestartAtAnyMoment) {
  expect_that_an_operator_settles_the_tie(1, 1);
  cluster.node(1).crash(false);
  sim::Member& member = cluster.node(0);
  member.lose_disk(false);
  world.chaos().force("slice ends", 1);
  for (Position step = 1; step < 100; step += 3) {
    member.start();
    world.run_until([&] { return member.node()->applied() >= step; }, 1s);
    member.stop();
    world.run_for(1s);
  }
  member.start();
  EXPECT_FALSE(world.run_until([&] { return member.node()->state() == feed::NodeState::kServing; }, 15s));
  for (sim::Member& each : cluster.nodes()) each.start();
  ASSERT_TRUE(heals());
  EXPECT_EQ(get(0, "gold"), "old");
}

// A choice asks for a checkpoint at once. If that one were saved, a restart would not meet the choice again.
TEST_F(TwoNodes, OneThatMeetsTheChoiceOfAnotherBeginsNoCheckpoint) {
  const sim::DiskImage early = disk_after_a_stop(0);
  choose(1);
  ASSERT_TRUE(heals());
  cluster.node(0).lose_disk(false, early);
  cluster.node(0).start();
  const machine::Machine& machine = *cluster.node(0).node()->machine();
  const auto writes_begun = std::make_shared<std::optional<size_t>>();
  // This digest fails as the copy is closed.
  cluster.node(0).node()->digest(UINT64_MAX, writes_begun, [&machine, writes_begun](const auto& /*digest*/) {
    *writes_begun = machine.cache().writes_under_way();
  });
  ASSERT_TRUE(world.run_until([&] { return writes_begun->has_value(); }, 5s));
  EXPECT_EQ(*writes_begun, 0);
}

TEST_F(TwoNodes, OneThatDoubtsItsCopyDoesNotGoByTheLogPastATie) {
  expect_that_an_operator_settles_the_tie(1, 1);
  ASSERT_TRUE(Identity{.health = Identity::Health::kDoubted}.write(cluster.node(0).machine.disk(), "data").ok());
  expect_to_wait_for_the_chosen_copy(cluster.node(0).machine.disk().copy());
}

TEST_F(TwoNodes, OneWhoseFilesAreNoLongerWholeGoesByTheLogOnceTheChosenCopyIsLost) {
  const sim::DiskImage early = disk_after_a_stop(0);
  expect_that_an_operator_settles_the_tie(1, 1);
  cluster.node(1).crash(false);
  sim::Member& member = cluster.node(0);
  member.lose_disk(false, early);
  member.start();
  ASSERT_FALSE(world.run_until([&] { return member.node()->state() == feed::NodeState::kServing; }, 3s));
  for (const Bytes& path : member.machine.disk().paths()) {
    if (path.ends_with(".table")) member.machine.disk().flip_bit(path, 8);
  }
  std::optional<Status> removed;
  cluster.admin().command(
      log::RemoveNode{"node1:7000", true}, [](View) {}, [&](const Status& status) { removed = status; });
  ASSERT_TRUE(world.run_until([&] { return removed == Status(); }, 10s));
  ASSERT_TRUE(world.run_until([&] { return member.node()->state() == feed::NodeState::kServing; }, 15s));
  EXPECT_EQ(get(0, "gold"), "new");
}

TEST_F(ThreeNodes, ACopyOfAChosenDirectoryThatHasFallenOffTheLogServes) {
  sim::Member& member = cluster.node(0);
  member.crash(false);
  write_choice(member.machine.disk(), "0");
  write_past_the_logs_start();
  member.start();
  ASSERT_TRUE(heals());
  EXPECT_EQ(member.figure("snapshots_installed"), 1);
}

TEST_F(ThreeNodes, AnEmptyOneDecidesAnAuditByTheLogAndNotByAPeer) {
  cluster.node(2).lose_disk(false);
  make_miss_a_write(0);
  world.run_for(5s);
  cluster.node(2).start();
  ASSERT_TRUE(world.run_until([&] { return cluster.node(0).found_wrong(); }, 15s));
  ASSERT_TRUE(heals());
  EXPECT_EQ(cluster.node(2).figure("snapshots_installed"), 0);
  for (size_t node = 0; node < 3; ++node) EXPECT_EQ(get(node, "gold"), "new");
}

TEST_F(ThreeNodes, OneWithOnlyAnEmptyIdentityFileCopiesAPeerThoughTheLogHasItsStart) {
  ask(1, {"SET", "gold", "value"});
  sim::Member& member = cluster.node(0);
  member.lose_disk(false);
  io::Disk& disk = member.machine.disk();
  ASSERT_TRUE(disk.make_directory("data").ok() && disk.create("data/node", io::Access::kBuffered).ok());
  member.start();
  ASSERT_TRUE(heals());
  EXPECT_EQ(cluster.leader()->replica()->standing(false).first, 1);
  EXPECT_EQ(member.figure("snapshots_installed"), 1);
  EXPECT_EQ(get(0, "gold"), "value");
}

TEST_F(ThreeNodes, NamesThatShareAHashRaiseNoAlarm) {
  sim::Connection connection(cluster, verdict, 0);
  for (const char* database : {"0", "1"}) {
    connection.send({"SELECT", database});
    for (uint64_t number = 10; number < 20; ++number) {
      connection.send({"SET", fmt::format("k{}", number), database});
      for (uint64_t seed = 0; seed < 8; ++seed) {
        connection.send({number % 2 == 0 ? "APPEND" : "HGET", testing::colliding_name(number, seed), database});
      }
    }
  }
  world.run_for(10s);
  for (const sim::Member& member : cluster.nodes()) EXPECT_FALSE(member.found_wrong());
}

TEST_F(ThreeNodes, AStrictReadStillWaitsForTheLogAfterItsNodeHasJoinedAgain) {
  ask(1, {"SET", "gold", "old"});
  world.run_for(10s);
  const feed::Incarnation first = cluster.node(0).node()->incarnation();
  world.network().isolate("node0");
  world.run_for(6min);
  world.network().heal();
  ASSERT_TRUE(world.run_until([&] { return cluster.healthy() && cluster.node(0).node()->incarnation() > first; }, 15s));

  for (sim::Member& replica : cluster.replicas()) world.network().stall(replica.machine.name(), "node0", 300ms);
  ask(1, {"SET", "gold", "new"});
  EXPECT_EQ(get(0, "gold"), "new");
}

TEST_F(ThreeNodes, EntriesThatAreAppliedAgainAreNotPublishedAgain) {
  testing::SocketRecorder subscriber(cluster.clients().network.connect(cluster.client_address(0)));
  subscriber.socket->output() += "SUBSCRIBE news\r\n";
  world.run_for(10ms);
  ask(0, {"PUBLISH", "news", "first"});
  cluster.node(0).pause();
  world.run_for(6min);
  ask(1, {"PUBLISH", "news", "second"});
  cluster.node(0).resume();
  ASSERT_TRUE(heals());
  world.run_for(1s);
  EXPECT_THAT(subscriber.received, ::testing::HasSubstr("second"));
  EXPECT_EQ(subscriber.received.find("first"), subscriber.received.rfind("first"));
}

TEST_F(ThreeNodes, OneThatSkipsEntriesClosesItsSubscribers) {
  testing::SocketRecorder subscriber(cluster.clients().network.connect(cluster.client_address(0)));
  subscriber.socket->output() += "SUBSCRIBE news\r\n";
  ASSERT_TRUE(world.run_until([&] { return subscriber.received.ends_with(":1\r\n"); }, 1s)) << subscriber.received;
  cluster.node(0).pause();
  write_past_the_logs_start();
  write_past_the_logs_start();
  cluster.node(0).resume();
  ASSERT_TRUE(heals());
  ASSERT_EQ(cluster.node(0).figure("snapshots_installed"), 1);
  EXPECT_TRUE(world.run_until([&] { return !subscriber.closings.empty(); }, 1s));
}

TEST_F(ThreeNodes, OneThatJoinsAgainWhileItInstallsACopyClosesItsSubscribers) {
  testing::SocketRecorder subscriber(cluster.clients().network.connect(cluster.client_address(0)));
  subscriber.socket->output() += "SUBSCRIBE news\r\n";
  ASSERT_TRUE(world.run_until([&] { return subscriber.received.ends_with(":1\r\n"); }, 1s));
  sim::Member& member = cluster.node(0);
  member.pause();
  write_past_the_logs_start();
  write_past_the_logs_start();
  member.resume();
  ASSERT_TRUE(world.run_until([&] { return member.figure("snapshots_installed") == 1; }, 10s));
  const feed::Incarnation first = member.node()->incarnation();
  member.machine.disk().hang(true);
  world.network().isolate("node0");
  world.run_for(6min);
  world.network().heal();
  ASSERT_TRUE(world.run_until([&] { return member.node()->incarnation() != first; }, 15s));
  member.machine.disk().hang(false);
  ASSERT_TRUE(heals());
  EXPECT_TRUE(world.run_until([&] { return !subscriber.closings.empty(); }, 1s));
}

TEST_F(ThreeNodes, DigestsOfPositionsFarAheadDoNotKeepOthersOut) {
  const auto asker = std::make_shared<int>();
  for (Position ahead = 1'000'000; ahead < 1'000'100; ++ahead)
    cluster.node(0).node()->digest(ahead, asker, [](auto) {});
  EXPECT_EQ(ask(0, {"LOCKSTEP", "DIGEST"}), ask(1, {"LOCKSTEP", "DIGEST"}));
}

TEST_F(ThreeNodes, ADigestGivesWayWhileMergesStillHaveRoomToWorkIn) {
  ask(0, {"SET", "gold", "value"});
  machine::Machine& machine = *cluster.node(0).node()->machine();
  cluster.node(0).machine.disk().timing().read = {5s, 5s};
  ASSERT_TRUE(world.run_until([&] { return machine.applier().between_entries(); }, 1s));
  Digests digests(machine, cluster.node(0).machine.loop().worker("digest", io::Urgency::kBackground), nullptr);
  std::optional<Status> outcome;
  digests.request(std::nullopt, {}, [&](const auto& digest) { outcome = digest.status(); });
  world.run_for(1s);
  const uint64_t room_bytes = machine.usage().disk_room_bytes;
  digests.give_way({.room_bytes = 0, .disk_room_bytes = room_bytes / 8 * 5}, kGiB);  // merges need no room in the index
  EXPECT_FALSE(outcome);
  digests.give_way({.disk_room_bytes = room_bytes / 8 * 3}, kGiB);
  EXPECT_TRUE(absl::IsResourceExhausted(outcome.value_or(Status())));
}

TEST_F(ThreeNodes, OneThatIsStoppingStopsThoughItsCopyIsFoundWrongMeanwhile) {
  ask(1, {"SET", "gold", "value"});
  const sim::Member& member = cluster.node(flip_in_memory("gold"));
  bool stopped = false;
  // Each checkpoint is followed by another, so one is under way when the audit ends the copy.
  std::function<void()> stop = [&] {
    stopped = member.node()->state() == feed::NodeState::kDiverged;
    if (!stopped) member.node()->stop([&] { stop(); });
  };
  stop();
  EXPECT_TRUE(world.run_until([&] { return stopped; }, 10s));
}

}  // namespace
}  // namespace lockstep::node
