// Stories of a log whose members are in zones that lie far apart.
#include "testing/known_fault.h"
#include "testing/log_story.h"

namespace lockstep::log {
namespace {

using lockstep::testing::LogCluster;

class Zones : public lockstep::testing::LogStory {
 protected:
  void set_distance(const sim::Machine& one, const sim::Machine& other, Duration round_trip) {
    const sim::Delay delay{round_trip / 2, round_trip / 2};
    world().network().set_delay(one.name(), other.name(), delay);
    world().network().set_delay(other.name(), one.name(), delay);
  }
  void set_distance(size_t node, size_t to_replica, Duration round_trip) {
    set_distance(cluster().node_machine(node), replica(to_replica), round_trip);
  }
  // Without zones, each node is far from every replica.
  void scatter(LogCluster::Shape shape, Duration round_trip) {
    begin(shape);
    for (size_t i = 0; i < 3; ++i) {
      set_distance(replica(i), replica(i + 1), round_trip);
      for (size_t node = 0; node < shape.nodes; ++node) {
        if (shape.zones == 0 || node % 3 != i) set_distance(node, i, round_trip);
      }
    }
  }
  bool is_cut_off(size_t node) {
    return !cluster().node(node)->serving() ||
           cluster().node(node)->client().intake() == feed::LogClient::Intake::kUnreachable;
  }
  bool one_is_cut_off_within(Duration limit) {
    return cluster().poll_until([&] { return is_cut_off(0) || is_cut_off(1) || is_cut_off(2); }, limit);
  }
  bool one_is_cut_off_after_joining() {
    world().run_for(20s);  // a leader that was near makes way
    for (size_t i = 0; i < cluster().nodes(); ++i) cluster().node_machine(i).restart();
    std::set<size_t> served;
    const auto has_lapsed = [&] {
      for (size_t i = 0; i < cluster().nodes(); ++i) {
        if (cluster().node(i) == nullptr) continue;
        if (!is_cut_off(i)) served.insert(i);
        if (is_cut_off(i) && served.contains(i)) return true;
      }
      return false;
    };
    const bool lapsed = cluster().poll_until(has_lapsed, 15s, 10ms);
    EXPECT_TRUE(lapsed || served.size() == cluster().nodes());
    return lapsed;
  }
  void miss_megabytes(size_t node, size_t count) {
    cluster().node_machine(node).kill();
    write_megabytes(count * 3 / 2);  // for only two of the three write
    world().run_for(1s);
  }
  bool catches_up_within(size_t node, Duration limit) {
    const Position end = cluster().standing(leader())->commit;
    cluster().node_machine(node).start();
    return cluster().poll_until([&] { return cluster().node(node)->applied() >= end; }, limit);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Zones, ::testing::Range<uint64_t>(1, 4));

TEST_P(Zones, AWriteTakesOneRoundTripOutsideTheLeadersZoneWhateverWaitsInside) {
  scatter({.zones = 3}, 30ms);
  world().run_for(6s);
  cluster().load(1ms, 100);
  world().run_for(1s);
  for (size_t i = 0; i < 3; ++i) cluster().node(i)->take_slowest_write();
  world().run_for(1s);
  for (size_t i = 0; i < 3; ++i) EXPECT_LT(cluster().node(i)->take_slowest_write(), i == leader() ? 70ms : 40ms) << i;
}

TEST_P(Zones, ANodeBesideTheLeaderReplaysFromIt) {
  begin({.zones = 3, .retain_bytes = 256 * kMiB});
  const size_t home = leader();
  const auto sent_from_afar = [&] {
    return world().network().bytes_sent(replica(home + 1).name()) +
           world().network().bytes_sent(replica(home + 2).name());
  };
  for (const size_t far : {home + 1, home + 2}) set_distance(home, far, 60ms);
  miss_megabytes(home, 10);
  const uint64_t before = sent_from_afar();
  ASSERT_TRUE(catches_up_within(home, 10s));
  EXPECT_LT(sent_from_afar() - before, 1 * kMiB);
}

TEST_P(Zones, AReplayFromAfarTakesFewRoundTrips) {
  begin({.retain_bytes = 256 * kMiB});
  miss_megabytes(0, 64);
  world().network().timing().window_bytes = 16 * kMiB;
  for (size_t i = 0; i < 3; ++i) set_distance(0, i, 60ms);
  EXPECT_TRUE(catches_up_within(0, 30 * 60ms));  // there are over 100 extents
}

TEST_P(Zones, TheLeadMovesOnCommand) {
  begin();
  cluster().load(2ms, 100);
  for (const size_t next : {2, 1, 1, 0}) {
    ASSERT_EQ(cluster().command(MoveLeader{cluster().addresses()[next]}), Status());
    EXPECT_EQ(leader(), next);
    world().run_for(1s);
    EXPECT_LT(cluster().node(0)->take_slowest_write(), 200ms);
  }
  EXPECT_TRUE(absl::IsNotFound(cluster().command(MoveLeader{"node0:7000"})));
  replica(2).kill();
  EXPECT_THAT(message_of(cluster().command(MoveLeader{cluster().addresses()[2]})), ::testing::HasSubstr("is down"));
  EXPECT_EQ(leader(), 0);
}

TEST_P(Zones, TheLeadReturnsToItsZoneAndLaterEachTime) {
  begin({.zones = 3, .leader_zone = "zone2"});
  cluster().load(50ms, 100);
  const auto time_to_return = [&] {
    const Duration began = world().now();
    EXPECT_TRUE(cluster().poll_until([&] { return cluster().leader() == 2; }, 2min, 100ms));
    return world().now() - began;
  };
  EXPECT_LT(time_to_return(), 12s);
  EXPECT_TRUE(absl::IsFailedPrecondition(cluster().command(MoveLeader{cluster().addresses()[0]})));
  Duration longest{};
  for (int loss = 0; loss < 2; ++loss) {
    replica(2).kill();
    ASSERT_TRUE(cluster().settles_within(2s));
    replica(2).start();
    longest = std::max(longest, time_to_return());
  }
  EXPECT_GT(longest, 19s);
}

TEST_P(Zones, FarReplicasRestartWithoutCuttingOffANode) {
  scatter({.zones = 3}, 180ms);
  world().run_for(5s);
  cluster().load(50ms, 100);
  for (size_t turn = 0; turn < 6; ++turn) {
    replica(turn).program<lockstep::testing::ReplicaProgram>()->replica->stop();
    EXPECT_FALSE(one_is_cut_off_within(7s)) << turn;
    ASSERT_TRUE(world().run_until([&] { return !replica(turn).running(); }, 5s));
    replica(turn).start();
    EXPECT_FALSE(one_is_cut_off_within(7s)) << turn;
    for (size_t i = 0; i < 3; ++i) EXPECT_LT(cluster().node(i)->take_slowest_write() / 1ms, 1800) << turn;
  }
}

TEST_P(Zones, KnownFaultFurtherApartTheLeadersRestartCutsNodesOff) {
  scatter({.zones = 3}, 300ms);
  world().run_for(20s);
  cluster().load(50ms, 100);
  replica(leader()).program<lockstep::testing::ReplicaProgram>()->replica->stop();
  EXPECT_KNOWN_FAULT(one_is_cut_off_within(7s), "a change of leader takes more round trips than a lease has room for");
}

TEST_P(Zones, FarNodesAreServedWhileTheyMoveAwayFromANewLeader) {
  scatter({}, 150ms);
  world().run_for(10s);
  cluster().load(50ms, 100);
  for (int turn = 0; turn < 6; ++turn) {
    const MoveLeader order{cluster().addresses()[(leader() + 1) % 3]};
    EXPECT_FALSE(cluster().administer<bool>([&](Admin& admin, auto done) {
      admin.command(order, [](View) {}, [](const Status& status) { EXPECT_EQ(status, Status()); });
      done(one_is_cut_off_within(7s));
    }));
  }
}

TEST_P(Zones, AVeryFarSuccessorWinsAtItsFirstTry) {
  scatter({.zones = 3}, 350ms);
  world().run_for(20s);
  cluster().load(50ms, 100);
  for (int turn = 0; turn < 3; ++turn) {
    world().run_for(15s);
    const size_t next = (leader() + 1) % 3;
    const raft::Term before = cluster().standing(next)->term;
    ASSERT_EQ(cluster().command(MoveLeader{cluster().addresses()[next]}), Status());
    EXPECT_EQ(cluster().standing(next)->term.round, before.round + 1);
  }
}

TEST_P(Zones, AVeryFarNodeKeepsItsLeaseAsItTakesItsShortcut) {
  scatter({.zones = 3}, 380ms);
  EXPECT_FALSE(one_is_cut_off_after_joining());
}

TEST_P(Zones, SoDoThoseBelowIt) {
  scatter({.nodes = 30, .zones = 3}, 380ms);
  EXPECT_FALSE(one_is_cut_off_after_joining());
}

}  // namespace
}  // namespace lockstep::log
