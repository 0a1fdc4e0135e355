// Three zones that are 30 to 80 ms apart, of which one is lost under load. The seed picks which, and how.
// LOCKSTEP_SEEDS=FIRST:COUNT runs other seeds.
#include "log/replica/recover.h"
#include "testing/known_fault.h"
#include "testing/log_story.h"
#include "testing/seeds.h"

namespace lockstep::log {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

class LostZone : public lockstep::testing::LogStory {
 protected:
  static constexpr size_t kZones = 3;
  static constexpr size_t kNodes = 6;

  void spread(size_t replicas = 3, bool mementos = GetParam() % 2 == 0) {
    begin({.replicas = replicas, .nodes = kNodes, .zones = kZones, .mementos = mementos});
    for (size_t zone = 0; zone < kZones; ++zone) {
      const Duration one_way = world().between(15ms, 40ms);
      for (const Bytes& here : names_in(zone)) {
        for (const Bytes& there : names_in(zone + 1)) {
          world().network().set_delay(here, there, {one_way, one_way + 1ms});
          world().network().set_delay(there, here, {one_way, one_way + 1ms});
        }
      }
    }
    cluster().load(100ms, 50);
    world().run_for(2s);
    for (size_t i = 0; i < replicas; ++i) old_disks.push_back(replica(i).disk().copy());
    world().run_for(world().between(1s, 2s));
  }
  std::vector<Bytes> names_in(size_t zone) {
    std::vector<Bytes> names;
    for (size_t i = zone % kZones; i < cluster().replicas(); i += kZones) names.emplace_back(replica(i).name());
    for (size_t i = zone % kZones; i < kNodes; i += kZones) names.emplace_back(cluster().node_machine(i).name());
    return names;
  }
  void cut_off(size_t zone) {
    for (const size_t other : {zone + 1, zone + 2}) world().network().partition(names_in(zone), names_in(other));
  }
  void lose(size_t zone) {
    if (world().rng().chance(0.4)) return cut_off(zone);
    const auto fault =
        std::array{&sim::Machine::kill, &sim::Machine::power_off, &sim::Machine::pause}[world().rng().below(3)];
    for (const Bytes& name : names_in(zone)) (world().machine(name).*fault)();
  }
  void bring_back(size_t zone) {
    world().network().heal();
    for (const Bytes& name : names_in(zone)) {
      world().machine(name).resume();
      world().machine(name).start();
    }
  }
  void restart_on_any_disk(size_t i) {
    world().rng().chance(0.5) ? replica(i).kill() : replica(i).power_off();
    const uint64_t disk = world().rng().below(3);
    if (disk == 1) replica(i).disk().restore(old_disks[i]);
    if (disk == 2) replica(i).disk().wipe();
    replica(i).start();
  }
  bool others_serve_within(Duration limit) {
    std::map<size_t, uint64_t> awaited;  // with how many writes each has had acknowledged
    world().run_for(200ms);              // for what is on its way
    for (size_t i = 0; i < kNodes; ++i) {
      if (i % kZones != lost) awaited[i] = cluster().node(i)->acknowledged();
    }
    const auto serves = [&](const auto& node) {
      return cluster().node(node.first)->serving() && cluster().node(node.first)->acknowledged() > node.second;
    };
    return cluster().poll_until([&] { return std::ranges::all_of(awaited, serves); }, limit - 200ms);
  }
  Status recover() { return cluster().recover(); }
  Result<Bytes> service() {
    return cluster().administer<Result<Bytes>>(
        [&](Admin& admin, auto done) { await_service(world().machine("admin").loop(), admin, std::move(done)); });
  }
  // Each of those two zones has two nodes, and half of the replicas but for the one that stays.
  void drop_one_and_hang_another(size_t replicas) {
    begin({.replicas = replicas, .nodes = 4});
    world().run_for(1s);
    stays = leader();
    for (size_t i = 1; i < replicas; ++i) (i % 2 == 1 ? returning : hanging).push_back(&replica(stays + i));
    for (size_t i = 0; i < 4; ++i) (i < 2 ? returning : hanging).push_back(&cluster().node_machine(i));
    for (sim::Machine* machine : returning) machine->kill();
    world().run_for(7s);
    for (sim::Machine* machine : hanging) {
      machine->pause();
      world().network().reset_all(machine->name());
    }
  }
  void return_as_others_hang(size_t replicas) {
    drop_one_and_hang_another(replicas);
    for (sim::Machine* machine : returning) machine->start();
    world().run_for(3s);
  }
  void swap_zones_beside_a_new_disk() {
    for (sim::Machine* machine : returning) machine->kill();
    replica(stays).kill();
    replica(stays).disk().wipe();
    replica(stays).start();
    for (sim::Machine* machine : hanging) {
      world().network().reset_all(machine->name());
      machine->resume();
      machine->start();
    }
  }
  bool only_node_serves_after_reboot(bool clean) {
    begin({.nodes = 1});
    replica(leader() + 1).kill();
    if (clean) cluster().node(0)->client().say_farewell();
    cluster().node_machine(0).power_off();
    cluster().replace_node(0, cluster().node_machine(0).disk().copy());
    return cluster().settles_within(15s);
  }
  void expect_all_to_serve_again() {
    bring_back(lost);
    EXPECT_TRUE(cluster().settles_within(15s)) << report();
  }

  size_t lost = GetParam() % kZones;
  std::vector<sim::DiskImage> old_disks;
  size_t stays = 0;
  std::vector<sim::Machine*> returning;
  std::vector<sim::Machine*> hanging;
};

auto zone_seeds() {
  const auto [first, count] = lockstep::testing::seeds(12);
  return ::testing::Range<uint64_t>(first, first + count);
}
INSTANTIATE_TEST_SUITE_P(Seeds, LostZone, zone_seeds());

TEST_P(LostZone, OneIsLostAndThenEachOtherReplicaRestarts) {
  spread(GetParam() % 5 < 2 ? 5 : 3);
  lose(lost);
  ASSERT_TRUE(others_serve_within(5s)) << report();
  world().run_for(7s);
  for (size_t i = 0; i < cluster().replicas(); ++i) {
    if (i % kZones == lost) continue;
    restart_on_any_disk(i);
    ASSERT_TRUE(others_serve_within(15s)) << report();
    ASSERT_TRUE(trusted_within(i, 15s));
  }
  expect_all_to_serve_again();
}

TEST_P(LostZone, AnOrderOutlastsACampaignThatCountsOnAHungNode) {
  begin();
  world().run_for(world().between(1s, 2s));
  const size_t first = leader();
  replica(first + 1).pause();
  replica(first + 2).restart();
  ASSERT_TRUE(cluster().poll_until([&] { return cluster().standing(first, true)->waiters.size() == 3; }, 3s));
  cluster().node_machine(lost).pause();
  const uint32_t epoch = cluster().standing(first)->term.epoch;
  ASSERT_TRUE(cluster().poll_until([&] { return cluster().standing(first)->term.epoch > epoch; }, 3s));
  const Status order = recover();
  EXPECT_TRUE(order.ok()) << message_of(order);
}

TEST_P(LostZone, OneReturnsAtAnyMomentAroundTheDropAndTheRecovery) {
  spread();
  lose(lost);
  world().run_for(world().between(4500ms, 6500ms));
  restart_on_any_disk((lost + 1 + world().rng().below(2)) % kZones);
  world().run_for(world().between(0s, 2s));
  expect_all_to_serve_again();
}

TEST_P(LostZone, TheFaultMovesToAnother) {
  spread();
  cut_off(lost);
  world().run_for(world().between(4s, 8s));
  bring_back(lost);
  lost = (lost + 1) % kZones;
  cut_off(lost);
  EXPECT_TRUE(others_serve_within(15s)) << report();
  expect_all_to_serve_again();
}

TEST_P(LostZone, NodesAreNotDroppedEarlyWhileAllReplicasAnswer) {
  spread();
  cluster().node_machine(lost).kill();
  world().run_for(12s);
  EXPECT_EQ(cluster().standing(leader(), true)->nodes.size(), kNodes);
}

TEST_P(LostZone, StatusNamesTheCommandThatEndsAWait) {
  spread();
  lose(lost);
  const size_t other = (lost + 1) % kZones;
  const bool with_node = world().rng().chance(0.5);
  world().run_for(with_node ? 10s : 1s);
  if (with_node) cluster().node_machine(other).power_off();
  replica(other).power_off();
  replica(other).start();
  cluster().node_machine(other).start();
  ASSERT_FALSE(others_serve_within(world().between(2s, 12s)));
  EXPECT_THAT(report(), ::testing::AllOf(HasSubstr("run `lockstep recover`"), Not(HasSubstr("remove-node"))));
  EXPECT_EQ(recover(), Status());
  EXPECT_TRUE(others_serve_within(15s)) << report();
  EXPECT_THAT(Bytes(message_of(recover())), HasSubstr("has a leader"));
  expect_all_to_serve_again();
}

TEST_P(LostZone, NoReplicaGoesOnFromAnOldDiskBeforeItsNodesAreDropped) {
  spread(3, true);
  lose(lost);
  replica(lost + 1).kill();
  replica(lost + 1).disk().restore(old_disks[(lost + 1) % kZones]);
  world().run_for(1s);  // or the leader would still make up for what it lacks
  replica(lost + 1).start();
  EXPECT_FALSE(others_serve_within(8s));
  expect_all_to_serve_again();
}

// The first machine's memento is sound, but knows nothing of what its stand-in has stored.
TEST_P(LostZone, NorAfterAnotherMachineHasStoodInForIt) {
  begin({.mementos = true});
  world().run_for(1s);
  const size_t ahead = leader();
  const size_t behind = (ahead + 1) % 3;
  const size_t moved = (ahead + 2) % 3;
  sim::Machine& first = replica(moved);
  const auto cut_off_behind = [&](bool with_node) {
    std::vector<Bytes> others{"admin"};
    for (sim::Machine* machine :
         {&replica(ahead), &replica(moved), &cluster().node_machine(1), &cluster().node_machine(2)})
      others.emplace_back(machine->name());
    world().network().partition({Bytes(replica(behind).name())}, others);
    if (with_node) world().network().partition({"node0"}, others);
  };
  first.kill();
  cluster().replace_replica(moved, first.disk().copy());
  const uint64_t way = GetParam() % 3;  // by an ordinary admission, a recovery, or an order
  if (way == 0) ASSERT_TRUE(trusted_within(moved, 1s));
  cut_off_behind(way != 1);
  if (way == 2) recover().IgnoreError();
  const uint64_t acknowledged = cluster().node(1)->acknowledged();
  cluster().load(20ms, 50);
  ASSERT_TRUE(cluster().poll_until([&] { return cluster().node(1)->acknowledged() > acknowledged + 5; }, 15s));
  for (sim::Machine* machine :
       {&replica(ahead), &replica(moved), &cluster().node_machine(1), &cluster().node_machine(2)})
    machine->kill();
  cluster().reinstate_replica(moved, first);
  first.start();
  for (const Bytes& name : {first.name(), replica(behind).name(), Bytes("node0")}) world().network().reset_all(name);
  world().run_for(5s);
  EXPECT_FALSE(cluster().leader().has_value()) << report();
}

TEST_P(LostZone, KnownFaultARestartBeforeItsNodesAreDroppedNeedsAnOrder) {
  spread();
  lose(lost);
  replica(lost + 1).restart();
  EXPECT_KNOWN_FAULT(!others_serve_within(15s), "the replica cannot show that its disk has not gone back");
}

// One zone sleeps through a recovery, and another forgets it. Only the lost one knows of its epoch.
TEST_P(LostZone, OneThatReturnsAfterAnOrderGivesUpWhatASnapshotLacked) {
  spread();
  const size_t sleeper = (lost + 1) % kZones;
  const size_t restored = (lost + 2) % kZones;
  cluster().load(0ms, 0);
  world().run_for(1s);
  std::map<Bytes, sim::DiskImage> snapshots;
  for (const Bytes& name : names_in(restored)) snapshots[name] = world().machine(name).disk().copy();
  const Position kept = cluster().standing(sleeper)->last.position;
  cut_off(sleeper);
  const bool by_order = world().rng().chance(0.5);
  world().run_for(by_order ? 1s : 8s);
  replica(restored).restart();
  world().run_for(5s);
  if (by_order) ASSERT_EQ(recover(), Status());
  world().run_for(3s);
  const raft::Stamp given_up = cluster().standing(lost)->last;
  ASSERT_GT(given_up.term.epoch, cluster().standing(sleeper)->term.epoch);

  for (const Bytes& name : names_in(lost)) world().machine(name).kill();
  for (const auto& [name, snapshot] : snapshots) {
    world().machine(name).kill();
    world().machine(name).disk().restore(snapshot);
  }
  for (const Bytes& name : names_in(sleeper)) world().machine(name).restart();  // or it gets what was on its way
  cluster().ledger().history.resize(kept + 1);
  cluster().ledger().promised.clear();
  bring_back(restored);
  world().run_for(2s);
  ASSERT_EQ(recover(), Status());
  EXPECT_GT(cluster().standing(leader())->term.epoch, given_up.term.epoch);
  cluster().load(100ms, 50);
  ASSERT_TRUE(others_serve_within(15s)) << report();
  world().run_for(2s);
  for (size_t i = lost; i < kNodes; i += kZones) cluster().node_machine(i).disk().wipe();
  expect_all_to_serve_again();
}

// To the log, a directory whose machine has restarted looks like a copy on another machine.
TEST_P(LostZone, OneOrderAlsoAdmitsNodesWhoseMachinesHaveAllRestarted) {
  spread();
  lose(lost);
  world().run_for(world().rng().chance(0.5) ? 10s : 3s);
  for (size_t i = 0; i < kNodes; ++i) {
    if (i % kZones != lost) cluster().node_machine(i).power_off();
  }
  if (world().rng().chance(0.5)) replica((lost + 1) % kZones).restart();
  for (size_t i = 0; i < kNodes; ++i) {
    if (i % kZones != lost) cluster().replace_node(i, cluster().node_machine(i).disk().copy());
  }
  ASSERT_FALSE(others_serve_within(10s));
  EXPECT_THAT(report(), HasSubstr("`lockstep recover`"));
  EXPECT_EQ(recover(), Status());
  EXPECT_TRUE(others_serve_within(15s)) << report();
  expect_all_to_serve_again();
}

TEST_P(LostZone, ANodeThatWasStoppedCleanlyNeedsNoOrderAfterAReboot) {
  EXPECT_TRUE(only_node_serves_after_reboot(true));
}

TEST_P(LostZone, ButOneAtANewAddressIsANewMemberAndDoes) {
  for (const bool cleanly : {true, false}) {
    begin({.nodes = 1});
    replica(leader() + 1).kill();
    if (cleanly) cluster().node(0)->client().say_farewell();
    cluster().move_node(0);
    EXPECT_FALSE(cluster().settles_within(5s));
    EXPECT_THAT(report(), HasSubstr("see `lockstep recover`"));
    EXPECT_EQ(cluster().recover(true), Status());
    EXPECT_TRUE(cluster().settles_within(5s)) << report();
  }
}

TEST_P(LostZone, AndACloneAtAnotherAddressWaits) {
  begin({.nodes = 1});
  replica(leader() + 1).kill();
  cluster().node_machine(0).pause();
  sim::Machine& clone = cluster().add_node();
  clone.kill();
  clone.disk().restore(cluster().node_machine(0).disk().copy());
  clone.start();
  EXPECT_FALSE(cluster().poll_until([&] { return cluster().node(1)->serving(); }, 5s));
}

TEST_P(LostZone, KnownFaultItDoesAfterASecondRebootWhileItWaitsToBeAdmitted) {
  begin({.nodes = 1});
  replica(leader() + 1).kill();
  cluster().node(0)->client().say_farewell();
  const auto reboot = [&] {
    cluster().node_machine(0).power_off();
    cluster().replace_node(0, cluster().node_machine(0).disk().copy());
  };
  reboot();
  world().run_for(20ms);
  reboot();
  EXPECT_KNOWN_FAULT(!cluster().settles_within(15s), "nothing shows that the start in between has ended");
  EXPECT_EQ(recover(), Status());
  EXPECT_TRUE(cluster().settles_within(5s));
}

TEST_P(LostZone, ButOnlyOneOfTwoCopiesWithThatFarewellGetsIn) {
  begin({.nodes = 1});
  replica(leader() + 1).kill();
  cluster().node(0)->client().say_farewell();
  cluster().node_machine(0).power_off();
  const sim::DiskImage disk = cluster().node_machine(0).disk().copy();
  const auto serves_on_a_copy = [&] {
    cluster().replace_node(0, disk);
    return cluster().poll_until([&] { return cluster().node(0)->serving(); }, 5s);
  };
  ASSERT_TRUE(serves_on_a_copy());
  cluster().node_machine(0).pause();
  EXPECT_FALSE(serves_on_a_copy());
}

TEST_P(LostZone, ButItsCloneWaitsOnceItHasRunAgain) {
  begin({.nodes = 1});
  replica(leader() + 1).kill();
  cluster().node(0)->client().say_farewell();
  cluster().node_machine(0).kill();
  sim::DiskImage clone = cluster().node_machine(0).disk().copy();
  cluster().node_machine(0).start();
  ASSERT_TRUE(cluster().settles_within(2s));
  cluster().node_machine(0).pause();
  cluster().replace_node(0, std::move(clone));
  EXPECT_FALSE(cluster().settles_within(5s));
}

TEST_P(LostZone, KnownLimitOneThatLostPowerNeedsAnOrder) {
  EXPECT_KNOWN_FAULT(!only_node_serves_after_reboot(false), "it looks like a clone of a machine that only hangs");
}

TEST_P(LostZone, OneAlsoAdmitsNodesThatWereDroppedAndReturnAsTheOthersDie) {
  begin({.nodes = 4});
  world().run_for(1s);
  stays = leader();
  replica(stays + 1).kill();
  for (const size_t i : {0, 1}) cluster().node_machine(i).kill();
  world().run_for(7s);
  replica(stays + 2).kill();
  for (const size_t i : {2, 3}) cluster().node_machine(i).kill();
  replica(stays + 1).start();
  for (const size_t i : {0, 1}) GetParam() % 2 == 0 ? cluster().node_machine(i).start() : cluster().move_node(i);
  ASSERT_FALSE(cluster().settles_within(5s));
  EXPECT_EQ(cluster().recover(true), Status());
  EXPECT_TRUE(cluster().settles_within(5s)) << report();
}

// They would bear witness for the log of their own zone, once the third replica has a new disk.
TEST_P(LostZone, ButNotWhileTheOthersMayOnlyHang) {
  return_as_others_hang(3);
  recover().IgnoreError();  // it gives the log a leader
  EXPECT_THAT(service().status().message(), HasSubstr("nothing serves"));
  EXPECT_THAT(recover().message(), HasSubstr("may only hang"));
  EXPECT_THAT(cluster().command(ChangeReplica{cluster().addresses()[(stays + 2) % 3], false}).message(),
              HasSubstr("nothing was changed"));
  EXPECT_FALSE(cluster().settles_within(5s));
  swap_zones_beside_a_new_disk();
  EXPECT_TRUE(cluster().settles_within(15s)) << report();
}

TEST_P(LostZone, UnlessTheOperatorSaysThatTheyHaveEnded) {
  return_as_others_hang(GetParam() % 2 == 0 ? 5 : 3);
  EXPECT_EQ(cluster().recover(true), Status());
  EXPECT_EQ(service().value_or(""), "The cluster goes on.");
  ASSERT_TRUE(cluster().settles_within(5s)) << report();
  if (GetParam() % 4 < 2) {
    for (sim::Machine* machine : hanging) machine->power_off();
    swap_zones_beside_a_new_disk();
    EXPECT_FALSE(cluster().settles_within(15s));
    return;
  }
  for (const View gone : {"node2:7000", "node3:7000"}) EXPECT_EQ(cluster().command(RemoveNode{Bytes(gone)}), Status());
  for (size_t i = 2; i < cluster().replicas(); i += 2) {
    const raft::Address gone = cluster().addresses()[(stays + i) % cluster().replicas()];
    EXPECT_EQ(cluster().command(ChangeReplica{gone, false}), Status());
  }
}

TEST_P(LostZone, TheRemovalOfAReplicaAdmitsNobodyUntilANodeHasSeenIt) {
  drop_one_and_hang_another(3);
  replica(stays + 1).start();
  world().run_for(3s);
  recover().IgnoreError();
  cluster().command(ChangeReplica{cluster().addresses()[(stays + 2) % 3], false}).IgnoreError();
  ASSERT_EQ(cluster().standing(stays)->replicas.size(), 2);
  for (sim::Machine* machine : returning) machine->start();
  EXPECT_FALSE(cluster().settles_within(5s));
  EXPECT_EQ(cluster().recover(true), Status());
  EXPECT_TRUE(cluster().settles_within(5s)) << report();
}

TEST_P(LostZone, NorDoesTheRemovalOfTheNodesThatHang) {
  return_as_others_hang(3);
  recover().IgnoreError();
  for (const View gone : {"node2:7000", "node3:7000"}) cluster().command(RemoveNode{Bytes(gone), true}).IgnoreError();
  ASSERT_EQ(cluster().standing(stays, true)->nodes.size(), 2);
  EXPECT_THAT(recover().message(), HasSubstr("may only hang"));
  EXPECT_FALSE(cluster().settles_within(3s));
  if (GetParam() % 2 == 0) std::ranges::for_each(hanging, &sim::Machine::kill);
  EXPECT_EQ(cluster().recover(true), Status());
  EXPECT_TRUE(cluster().settles_within(5s)) << report();
}

TEST_P(LostZone, NorAFirewallThatRefusesCallsToAllNodes) {
  return_as_others_hang(3);
  world().add_machine("firewall");
  for (size_t i = 0; i < 4; ++i) world().network().divert(cluster().node_machine(i).name(), "firewall");
  recover().IgnoreError();
  EXPECT_THAT(recover().message(), HasSubstr("may only hang"));
  EXPECT_FALSE(cluster().settles_within(3s));
}

TEST_P(LostZone, NorOneAroundTheZoneThatHangs) {
  return_as_others_hang(3);
  world().add_machine("firewall");
  for (const sim::Machine* machine : hanging) world().network().divert(machine->name(), "firewall");
  recover().IgnoreError();
  EXPECT_THAT(recover().message(), HasSubstr("may only hang"));
  EXPECT_FALSE(cluster().settles_within(3s));
}

TEST_P(LostZone, AFinishedRemovalOfAReplicaKeepsNobodyOutAfterARecovery) {
  begin({.nodes = 4, .mementos = true});
  world().run_for(1s);
  stays = leader();
  replica(stays + 1).kill();
  for (const size_t i : {0, 1}) cluster().node_machine(i).kill();
  world().run_for(7s);
  cluster().add_replica();
  ASSERT_EQ(cluster().command(ChangeReplica{cluster().addresses()[3], true}), Status());
  ASSERT_EQ(cluster().command(ChangeReplica{cluster().addresses()[(stays + 1) % 3], false}), Status());
  for (const size_t i : {2, 3}) cluster().node_machine(i).kill();
  for (const size_t i : {stays, (stays + 2) % 3}) replica(i).restart();
  for (const size_t i : {0, 1}) cluster().node_machine(i).start();
  EXPECT_TRUE(cluster().settles_within(15s)) << report();
}

TEST_P(LostZone, StatusSaysThatOnlyAbsentNodesHaveWhatWasTrimmed) {
  begin({.nodes = 4});
  world().run_for(1s);
  const size_t away = leader() + 1;
  replica(away).kill();
  for (const size_t i : {0, 1}) cluster().node_machine(i).kill();
  world().run_for(7s);
  write_megabytes(10);
  ASSERT_TRUE(cluster().settles_within(2s));
  for (const size_t i : {2, 3}) cluster().node_machine(i).kill();
  replica(away).start();
  for (const size_t i : {0, 1}) cluster().node_machine(i).start();
  world().run_for(4s);
  EXPECT_THAT(report(), HasSubstr("No running data node has"));
  EXPECT_THAT(report(), Not(HasSubstr("remove-node")));
  EXPECT_THAT(service().status().message(), HasSubstr("no running data node has"));
}

TEST_P(LostZone, NodesThatHaveJustDiedAreNotSaidToServe) {
  begin();
  world().run_for(1s);
  for (size_t i = 0; i < 3; ++i) cluster().node_machine(i).kill();
  world().run_for(50ms);
  EXPECT_THAT(service().value_or(""), HasSubstr("no data node is in touch"));
}

TEST_P(LostZone, HandoversDoNotPutOffTheDrop) {
  begin();
  world().run_for(1s);
  const size_t first = leader();
  replica(first + 1).kill();
  cluster().node_machine(2).kill();
  for (const size_t next : {first + 2, first}) {
    world().run_for(2100ms);
    ASSERT_EQ(cluster().command(MoveLeader{cluster().addresses()[next % 3]}), Status());
  }
  world().run_for(1700ms);
  EXPECT_EQ(cluster().standing(first, true)->nodes.size(), 2);
}

TEST_P(LostZone, NoOrderMakesAnEmptyDiskCount) {
  spread();
  lose(lost);
  replica(lost + 1).kill();
  replica(lost + 1).disk().wipe();
  replica(lost + 1).start();
  world().run_for(3s);
  EXPECT_THAT(report(), Not(HasSubstr("lockstep recover")));
  EXPECT_THAT(Bytes(message_of(recover())), HasSubstr("whole logs"));
  const Standing sound = cluster().standing((lost + 2) % kZones).value();
  EXPECT_NE(cluster().administer<Status>([&](Admin& admin, auto done) {
    admin.found(sound.address, Recover{sound.cluster, sound.term}, std::move(done));
  }),
            Status());
  for (const size_t i : {lost + 1, lost + 2}) EXPECT_FALSE(cluster().standing(i % kZones)->leads());
  expect_all_to_serve_again();
}

}  // namespace
}  // namespace lockstep::log
