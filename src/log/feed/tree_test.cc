// The relay tree, on simulated machines. LOCKSTEP_SEEDS=FIRST:1 runs other seeds.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "log/feed/uplink.h"
#include "log/replica/overview.h"
#include "testing/log_cluster.h"
#include "testing/quiet.h"
#include "testing/seeds.h"

namespace lockstep::feed {
namespace {

using lockstep::testing::LogCluster;

class Tree {
 public:
  explicit Tree(LogCluster::Shape shape, uint64_t trial = 1)
      : cluster(lockstep::testing::seeds(1).first + trial - 1, with_room(std::move(shape))) {
    lockstep::testing::quiet_logs();
    EXPECT_TRUE(cluster.init().ok());
    EXPECT_TRUE(cluster.settles_within(3s));
    world.run_for(1s);
  }
  ~Tree() { EXPECT_THAT(cluster.ledger().violations, ::testing::IsEmpty()); }

  log::Standing leader() { return cluster.standing(cluster.leader().value(), true).value(); }
  sim::Machine& leader_machine() { return cluster.replica_machine(cluster.leader().value()); }
  // How many nodes there are at each depth, from 1.
  std::vector<size_t> levels() {
    std::vector<size_t> levels;
    for (const log::NodeStanding& node : leader().nodes) {
      if (!node.vitals || node.silent_ms > 1000) continue;
      levels.resize(std::max<size_t>(levels.size(), node.vitals.value().depth));
      ++levels.at(node.vitals->depth - 1);
    }
    return levels;
  }
  std::vector<Bytes> machines_at(uint32_t depth) {
    std::vector<Bytes> names;
    for (const log::NodeStanding& node : leader().nodes) {
      const Bytes& address = node.member.peer_address;
      if (node.vitals.value().depth == depth) names.push_back(address.substr(0, address.find(':')));
    }
    return names;
  }
  void load(size_t writes_per_s, size_t bytes) { cluster.load(Duration(1s) * cluster.nodes() / writes_per_s, bytes); }
  Duration take_slowest_write() {
    Duration slowest{};
    for (size_t i = 0; i < cluster.nodes(); ++i) {
      if (cluster.node(i) != nullptr) slowest = std::max(slowest, cluster.node(i)->take_slowest_write());
    }
    return slowest;
  }
  // What the leader sends for each byte that it logs.
  double leader_fanout_in(Duration time) {
    const uint64_t sent = world.network().bytes_sent(leader_machine().name());
    const uint64_t logged = leader().counters.bytes_written;
    world.run_for(time);
    return static_cast<double>(world.network().bytes_sent(leader_machine().name()) - sent) /
           static_cast<double>(leader().counters.bytes_written - logged);
  }

  LogCluster cluster;
  sim::World& world = cluster.world();

 private:
  static LogCluster::Shape with_room(LogCluster::Shape shape) {
    shape.retain_bytes = 32 * kMiB;
    return shape;
  }
};

TEST(Tree, AStreamThatStallsIsTakenFromAnotherReplica) {
  Tree tree({.nodes = 12});
  tree.load(20'000, 200);
  tree.world.run_for(2s);
  const size_t leader = tree.cluster.leader().value();
  const Bytes follower(tree.cluster.replica_machine((leader + 1) % 3).name());
  const auto stall_nodes_of = [&](View replica) {
    for (size_t i = 0; i < tree.cluster.nodes(); ++i) {
      tree.world.network().stall(replica, tree.cluster.node_machine(i).name(), 200ms);
    }
  };
  const std::function<void()> stalls[] = {
      [&] { stall_nodes_of(follower); },
      [&] { stall_nodes_of(tree.leader_machine().name()); },
      [&] { tree.world.network().stall(tree.leader_machine().name(), follower, 200ms); },
  };
  for (const auto& stall : stalls) {
    tree.take_slowest_write();
    stall();
    tree.world.run_for(2s);
    EXPECT_LT(tree.take_slowest_write(), 60ms);
  }
  EXPECT_LT(tree.leader_fanout_in(1s), 6.5) << "the detours have ended";
}

TEST(Tree, ADeepNodeGoesRoundARelayWhoseStreamStalls) {
  Tree tree({.nodes = 120});
  tree.load(5'000, 200);
  tree.world.run_for(2s);
  for (const uint32_t depth : {2, 3}) {
    const std::vector<Bytes> children = tree.machines_at(depth);
    ASSERT_GE(children.size(), 20);
    tree.take_slowest_write();
    for (const Bytes& parent : tree.machines_at(depth - 1)) {
      for (const Bytes& child : children) tree.world.network().stall(parent, child, 200ms);
    }
    tree.world.run_for(2s);
    EXPECT_LT(tree.take_slowest_write(), 60ms) << depth;
  }
  EXPECT_LT(tree.leader_fanout_in(1s), 6.5) << "the detours have ended";
}

TEST(Tree, AStreamThatIsLateForAllDeepNodesCostsTheReplicasLittle) {
  Tree tree({.nodes = 60});
  tree.load(5'000, 200);
  tree.world.run_for(2s);
  const auto sent_in = [&](Duration time) {
    const auto sent = [&] {
      uint64_t bytes = 0;
      for (size_t i = 0; i < 3; ++i) bytes += tree.world.network().bytes_sent(tree.cluster.replica_machine(i).name());
      return static_cast<double>(bytes);
    };
    const double before = sent();
    tree.world.run_for(time);
    return sent() - before;
  };
  const double usual = sent_in(500ms);
  const std::vector<Bytes> children = tree.machines_at(2);
  for (const Bytes& parent : tree.machines_at(1)) {
    for (const Bytes& child : children) tree.world.network().set_delay(parent, child, {30ms, 30ms});
  }
  EXPECT_LT(sent_in(500ms), 1.5 * usual);
}

TEST(Tree, ProposalsTakeAnotherWayWhileThePathToTheLeaderStalls) {
  for (const size_t writes_per_s : {50, 10'000}) {
    Tree tree({.nodes = 12});
    tree.load(writes_per_s, 200);
    tree.world.run_for(writes_per_s < 1000 ? 30s : 2s);
    for (const Bytes& name : tree.machines_at(1)) {
      tree.take_slowest_write();
      tree.world.network().stall(name, tree.leader_machine().name(), 800ms);
      tree.world.run_for(writes_per_s < 1000 ? 3s : 1s);
      EXPECT_LT(tree.take_slowest_write(), 30ms) << name << " at " << writes_per_s;
    }
  }
}

TEST(Tree, ProposalsGoRoundARelayWhosePathToTheLeaderStalls) {
  Tree tree({.nodes = 100});
  tree.load(5'000, 100);
  tree.world.run_for(3s);
  tree.take_slowest_write();
  for (const Bytes& name : tree.machines_at(1)) tree.world.network().stall(name, tree.leader_machine().name(), 250ms);
  tree.world.run_for(1s);
  EXPECT_LT(tree.take_slowest_write(), 30ms);
}

TEST(Tree, CopiesOfProposalsAddLittleWhenTheLeaderItselfStalls) {
  const auto bytes_logged = [](Duration stall) {
    Tree tree({.nodes = 12});
    tree.load(10'000, 200);
    tree.world.run_for(1s);
    for (size_t i = 0; i < 3; ++i) tree.cluster.replica_machine(i).loop().processor().limp(stall, 100ms);
    const uint64_t before = tree.cluster.standing(0)->counters.bytes_written;
    tree.world.run_for(3s);
    return static_cast<double>(tree.cluster.standing(0)->counters.bytes_written - before);
  };
  EXPECT_LT(bytes_logged(30ms), 1.15 * bytes_logged(0ms));
}

TEST(Tree, TheReplicasFeedASmallClusterAndTakeItBackAfterAFailover) {
  Tree tree({.nodes = 12});
  tree.world.run_for(3s);
  EXPECT_THAT(tree.levels(), ::testing::ElementsAre(12));
  sim::Machine& old = tree.leader_machine();
  old.kill();
  tree.world.run_for(3s);
  EXPECT_EQ(tree.levels().size(), 2);
  old.start();
  tree.world.run_for(3s);
  EXPECT_THAT(tree.levels(), ::testing::ElementsAre(12));
}

TEST(Tree, ASubtreeThatHasLostItsPlaceDisplacesALeaf) {
  Tree tree({.nodes = 12});
  tree.world.run_for(2s);
  struct Orphan final : Uplink::Listener {
    void on_route(Uplink& /*uplink*/) override { placed = true; }
    void on_lost(Uplink& /*uplink*/, const Address& /*redirect*/) override {}
    void on_answer(const Answer& /*answer*/) override {}
    void on_uncongested() override {}
    bool placed = false;
  };
  io::Env& env = tree.world.add_machine("orphan").env();
  const auto endpoint = wire::make_endpoint(env.loop, env.network);
  const auto is_placed = [&](const Attach& attach) {
    Orphan orphan;
    const Address& follower = tree.cluster.addresses()[(tree.cluster.leader().value() + 1) % 3];
    const Uplink uplink(env.loop, *endpoint, follower, attach, orphan);
    tree.world.run_for(1s);
    return orphan.placed;
  };
  EXPECT_FALSE(is_placed({.address = "orphan:7000", .weight = 4}));
  EXPECT_FALSE(is_placed({.address = "orphan:7000", .weight = 5, .depth_below = 2})) << "this one has a place";
  EXPECT_TRUE(is_placed({.address = "orphan:7000", .weight = 5}));
  EXPECT_TRUE(tree.cluster.settles_within(100ms));
}

TEST(Tree, ALeaderFeedsANodeOnlyForAsLongAsThatReachesNoFollower) {
  Tree tree({.nodes = 3});
  tree.load(200, 20'000);
  const double usual = tree.leader_fanout_in(1s);
  sim::Machine& node = tree.cluster.node_machine(0);
  for (size_t i = 0; i < tree.cluster.replicas(); ++i) {
    if (i != tree.cluster.leader())
      tree.world.network().partition({tree.cluster.replica_machine(i).name()}, {node.name()});
  }
  node.restart();
  tree.world.run_for(2s);
  EXPECT_GT(tree.leader_fanout_in(1s), usual + 0.5);
  tree.world.network().heal();
  tree.world.run_for(15s);
  EXPECT_LT(tree.leader_fanout_in(1s), usual + 0.5);
}

TEST(Tree, AThousandNodesCostTheLeaderLikeTwelveAndMendWhenATenthDieWithIt) {
  const auto leader_bytes = [](Tree& tree) {
    tree.load(500, 2000);
    tree.world.run_for(100ms);
    return tree.leader_fanout_in(500ms);
  };
  Tree small({.nodes = 12});
  Tree large({.nodes = 1000});
  EXPECT_EQ(large.leader().term, (raft::Term{1, 0}));
  EXPECT_LE(large.levels().size(), 5);
  EXPECT_LT(leader_bytes(large), 2 * leader_bytes(small));
  EXPECT_LT(log::Overview(large.cluster.survey()).text(20).size(), 3000);

  large.load(100, 100);
  large.take_slowest_write();
  large.leader_machine().kill();
  for (size_t i = 0; i < 100; ++i) {
    sim::Machine& victim = large.cluster.node_machine(large.world.rng().below(1000));
    i % 2 == 0 ? victim.kill() : victim.power_off();
  }
  large.world.run_for(1500ms);
  EXPECT_TRUE(large.cluster.settles_within(300ms));
  EXPECT_LT(large.take_slowest_write(), 1500ms);
  large.load(1, 100);
  large.world.run_for(5s);
  EXPECT_LE(large.levels().size(), 6);
}

TEST(Tree, ALargeClusterFillsItsLevelsAndReportsLessOften) {
  Tree tree({.nodes = 250});
  tree.world.run_for(15s);
  EXPECT_GE(tree.levels().at(2), 185) << "of 190";
  tree.load(2500, 10);
  tree.world.run_for(1s);
  std::map<Bytes, std::set<Position>> reports;
  for (Duration time{}; time < 1s; time += 20ms) {
    tree.world.run_for(20ms);
    for (const log::NodeStanding& node : tree.leader().nodes)
      reports[node.member.peer_address].insert(node.vitals.value().seen.position);
  }
  size_t count = 0;
  for (const auto& [node, positions] : reports) count += positions.size();
  EXPECT_NEAR(count, 1000, 250);
}

TEST(Tree, AWriteClimbsInTwoHopsFromAnyDepth) {
  Tree tree({.nodes = 400});
  tree.world.run_for(2s);
  const std::vector<Bytes> deep = tree.machines_at(4);
  ASSERT_GE(deep.size(), 20);
  tree.world.network().timing().delay = {5ms, 5ms};
  tree.world.network().timing().split_chance = 0;
  for (const Bytes& name : std::span(deep).first(20)) {
    auto& node = *tree.world.machine(name).program<testing::ToyNode>();
    node.take_slowest_write();
    ASSERT_TRUE(node.write(10));
    tree.world.run_for(80ms);
    const Duration time = node.take_slowest_write();
    EXPECT_GT(time, 8 * 5ms);
    EXPECT_LT(time, 9 * 5ms);  // two up, one by the follower that tells the time, one to commit, and four down
  }
}

TEST(Tree, NearTheLeaderProposalsGoThroughFollowersOnlyWhileTheLogIsQuiet) {
  Tree tree({.nodes = 12});
  tree.world.network().timing().delay = {1ms, 1ms};
  tree.world.network().timing().split_chance = 0;
  const sim::Machine& follower = tree.cluster.replica_machine((tree.cluster.leader().value() + 1) % 3);
  const auto follower_fanout_at = [&](size_t writes_per_s, Duration after) {
    tree.load(writes_per_s, 4000);
    tree.world.run_for(after);
    const uint64_t sent = tree.world.network().bytes_sent(follower.name());
    const uint64_t logged = tree.leader().counters.bytes_written;
    tree.world.run_for(1s);
    return static_cast<double>(tree.world.network().bytes_sent(follower.name()) - sent) /
           static_cast<double>(tree.leader().counters.bytes_written - logged);
  };
  const double quiet = follower_fanout_at(100, 1s);
  EXPECT_LT(follower_fanout_at(1000, 600ms), quiet - 0.3);
  EXPECT_NEAR(follower_fanout_at(100, 5s), quiet, 0.25);
  EXPECT_LT(tree.take_slowest_write(), 20ms);
}

TEST(Tree, NodesThatWriteThroughTheirFollowersKeepTheirShortcutsForBarriers) {
  Tree tree({.nodes = 12, .zones = 3});
  tree.world.network().timing().delay = {5ms, 5ms};
  tree.world.network().timing().split_chance = 0;
  tree.world.run_for(12s);  // so each has yet to choose a way round stalls
  for (int turn = 0; turn < 4; ++turn) {
    for (size_t i = 0; i < 12; ++i) ASSERT_TRUE(tree.cluster.node(i)->write(10));
    tree.world.run_for(600ms);
    for (size_t i = 0; i < 12; ++i) tree.cluster.node(i)->read_strictly();
    tree.world.run_for(5 * 5ms);  // through the follower it is six hops
    for (size_t i = 0; i < 12; ++i) EXPECT_TRUE(tree.cluster.node(i)->idle()) << i << " in turn " << turn;
  }
}

TEST(Tree, WritesThatWaitForARoundShareEntriesWithThoseThatDoNot) {
  Tree tree({.nodes = 12, .zones = 3});  // so the leader feeds nodes too
  tree.world.network().timing().delay = {5500us, 5500us};
  tree.world.run_for(6s);
  tree.load(20'000, 100);
  tree.world.run_for(500ms);
  const Position before = tree.leader().commit;
  tree.world.run_for(1s);
  EXPECT_LT(tree.leader().commit - before, 1.1 * (1s / kEntrySpacingMax));
}

TEST(Tree, DeepNodesThatCannotReachTheTopGoThroughTheirParents) {
  Tree tree({.nodes = 120});
  tree.load(300, 100);
  const std::vector<Bytes> deep = tree.machines_at(3);
  ASSERT_FALSE(deep.empty());
  for (const Bytes& top : tree.machines_at(1)) {
    for (const Bytes& name : deep) tree.world.network().cut(name, top);
  }
  tree.world.run_for(2s);
  EXPECT_LT(tree.take_slowest_write(), 700ms);
  EXPECT_TRUE(tree.cluster.settles_within(100ms));
}

TEST(Tree, ASilentRelayCostsItsSubtreeWellUnderASecond) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    Tree tree({.nodes = 100}, seed);
    tree.load(300, 100);
    tree.world.machine(tree.machines_at(1).at(seed)).pause();
    tree.world.run_for(1500ms);
    EXPECT_LT(tree.take_slowest_write(), 700ms);
    EXPECT_LT(tree.cluster.ledger().visible_after_max, 700ms);
  }
}

TEST(Tree, ARelayThatAppliesNothingStillForwards) {
  Tree tree({.nodes = 40});
  for (const Bytes& name : tree.machines_at(1)) tree.world.machine(name).program<testing::ToyNode>()->pause(true);
  tree.take_slowest_write();
  tree.load(300, 100);
  tree.world.run_for(1s);
  EXPECT_LT(tree.take_slowest_write(), 20ms);
}

TEST(Tree, ChildrenLeaveASlowRelay) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    Tree tree({.nodes = 60}, seed);
    const Bytes slow = tree.machines_at(1).front();
    tree.world.machine(slow).loop().timing().turn = {150ms, 150ms};
    tree.load(300, 100);
    tree.world.run_for(3s);
    tree.take_slowest_write();
    tree.world.run_for(2s);
    tree.world.machine(slow).program<testing::ToyNode>()->take_slowest_write();
    EXPECT_LT(tree.take_slowest_write(), 20ms) << seed;
  }
}

TEST(Tree, ChildrenLeaveARelayThatOftenFreezes) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    Tree tree({.nodes = 100}, seed);
    const std::vector<Bytes> limping{tree.machines_at(1).front(), tree.machines_at(2).front()};
    for (const Bytes& name : limping) tree.world.machine(name).loop().processor().limp(30ms, 100ms);
    tree.load(1000, 100);
    tree.world.run_for(5s);
    tree.take_slowest_write();
    tree.world.run_for(1s);
    for (const Bytes& name : limping) tree.world.machine(name).program<testing::ToyNode>()->take_slowest_write();
    EXPECT_LT(tree.take_slowest_write(), 8ms) << seed;
  }
}

TEST(Tree, RelaysThatLoseALittleTimeGiveTheirPlacesToSteadyNodes) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    Tree tree({.nodes = 100}, seed);
    const std::vector<Bytes> top = tree.machines_at(1);
    const std::vector<Bytes> robbed(top.begin(), top.begin() + 3);
    for (const Bytes& name : robbed) tree.world.machine(name).loop().processor().lose_time(0.06, 30ms);
    tree.load(300, 100);
    tree.world.run_for(15s);
    EXPECT_THAT(tree.machines_at(1), ::testing::SizeIs(top.size())) << seed;
    EXPECT_THAT(tree.machines_at(1), ::testing::Each(::testing::Not(::testing::AnyOfArray(robbed)))) << seed;
    tree.take_slowest_write();
    tree.world.run_for(2s);
    for (const Bytes& name : robbed) tree.world.machine(name).program<testing::ToyNode>()->take_slowest_write();
    EXPECT_LT(tree.take_slowest_write(), 8ms) << seed;
  }
}

TEST(Tree, NodesWithoutAPlaceShunAFollowerThatLimps) {
  Tree tree({.nodes = 70});
  tree.load(1000, 100);
  tree.cluster.replica_machine((tree.cluster.leader().value() + 1) % 3).loop().processor().limp(8ms, 31ms);
  tree.world.run_for(8s);
  EXPECT_EQ(tree.levels().front(), 12);
  const std::vector<Bytes> below = tree.machines_at(2);
  for (const Bytes& name : std::span(below).first(10)) tree.world.machine(name).restart();
  tree.world.run_for(500ms);
  EXPECT_EQ(tree.levels().front(), 12);
}

TEST(Tree, NobodyMovesWhenAllRelaysFreezeAlike) {
  Tree tree({.nodes = 60});
  ASSERT_TRUE(tree.cluster.poll_until([&] { return tree.levels().size() == 2; }, 60s));
  tree.world.run_for(3s);
  for (size_t i = 0; i < 60; ++i) tree.cluster.node_machine(i).loop().processor().limp(30ms, 100ms);
  tree.load(1000, 100);
  tree.world.run_for(3s);
  const std::vector<Bytes> top = tree.machines_at(1);
  const std::vector<Bytes> below = tree.machines_at(2);
  for (int second = 0; second < 10; ++second) {
    tree.world.run_for(1s);
    EXPECT_EQ(tree.machines_at(1), top);
    EXPECT_EQ(tree.machines_at(2), below);
  }
}

TEST(Tree, ANoisyNetworkStallsNobody) {
  Tree tree({.nodes = 200});
  tree.world.network().timing().delay = {1ms, 4ms, 0.02, 40ms};
  tree.load(1000, 100);
  for (int second = 0; second < 8; ++second) {
    tree.world.run_for(1s);
    EXPECT_LT(tree.take_slowest_write(), 300ms);
    EXPECT_LE(tree.levels().size(), 5);
  }
}

TEST(Tree, ACrowdJoinsWithoutAnElectionOrAPause) {
  Tree tree({.nodes = 20});
  tree.load(300, 100);
  tree.take_slowest_write();
  const raft::Term term = tree.leader().term;
  for (int i = 0; i < 200; ++i) tree.cluster.add_node();
  tree.world.run_for(1s);
  EXPECT_LT(tree.take_slowest_write(), 50ms);
  EXPECT_TRUE(tree.cluster.settles_within(100ms));
  EXPECT_EQ(tree.leader().term, term);
  EXPECT_LE(tree.levels().size(), 4);
}

TEST(Tree, EachZoneIsFedOnceAndOutlivesAnother) {
  constexpr size_t kZones = 4;  // the last has no replica
  Tree tree({.nodes = 80, .zones = kZones});
  std::vector<std::vector<Bytes>> zones(kZones);
  for (size_t i = 0; i < 3; ++i) zones[i].push_back(tree.cluster.replica_machine(i).name());
  for (size_t i = 0; i < 80; ++i) zones[i % kZones].push_back(tree.cluster.node_machine(i).name());
  for (const auto& zone : zones) {
    for (const auto& other : zones) {
      for (const Bytes& from : &zone == &other ? std::vector<Bytes>() : zone) {
        for (const Bytes& to : other) tree.world.network().set_delay(from, to, {15ms, 15ms});
      }
    }
  }
  tree.world.run_for(2s);
  tree.take_slowest_write();
  tree.load(300, 100);
  tree.world.run_for(1s);
  EXPECT_LT(tree.take_slowest_write(), 100ms);  // three round trips; a second crossing would make it four
  const auto roots = tree.machines_at(1);
  EXPECT_EQ(std::ranges::count_if(zones.back(), [&](const Bytes& name) { return std::ranges::count(roots, name) > 0; }),
            1);

  for (const Bytes& name : zones[tree.cluster.leader().value()]) tree.world.machine(name).power_off();
  EXPECT_TRUE(tree.cluster.settles_within(2s));
  tree.world.run_for(3s);
  tree.take_slowest_write();
  tree.world.run_for(1s);
  EXPECT_LT(tree.take_slowest_write(), 100ms);
}

}  // namespace
}  // namespace lockstep::feed
