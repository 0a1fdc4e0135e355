// Random faults against real replicas and log clients. The ledger checks safety throughout, and once the faults end the
// cluster must work again in time. LOCKSTEP_SEEDS=FIRST:COUNT runs other seeds.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/base/logging.h"
#include "log/replica/overview.h"
#include "testing/log_cluster.h"
#include "testing/quiet.h"
#include "testing/seeds.h"

namespace lockstep::log {
namespace {

using lockstep::testing::LogCluster;

constexpr Duration kRecoveryLimit = 15s;

LogCluster::Shape draw_shape(uint64_t seed, View planted, bool identified) {
  Rng rng(seed);
  return {.replicas = rng.chance(0.3) ? 5U : 3U,
          .nodes = rng.chance(0.15) ? 14 + rng.below(30) : 1 + rng.below(5),
          .zones = rng.chance(0.2) ? 2 + rng.below(3) : 0,
          .drop_absent_after = rng.chance(0.3) ? 3s : 300s,
          .planted = Bytes(planted),
          .mementos = seed % 2 == 0,
          .identified = identified};
}

class Storm {
 public:
  explicit Storm(uint64_t seed, View planted = {}, bool identified = true)
      : cluster_(seed, draw_shape(seed, planted, identified)),
        copies_(cluster_.replicas()),
        gone_back_(cluster_.replicas()) {}

  // What went wrong. With `mistaken_addresses`, some lead astray, and some are given to a second process.
  std::vector<Bytes> run(bool mistaken_addresses = false) {
    set_weather();
    if (!cluster_.init().ok() || !cluster_.settles_within(kRecoveryLimit)) return {"no start:\n" + report()};
    // One that has yet to store its first entry is as good as wiped, and a misrouted address can keep it so.
    for (size_t i = 0; mistaken_addresses && i < cluster_.replicas(); ++i)
      gone_back_[i] = !cluster_.standing(i)->trusted;
    const bool heavy = rng().chance(0.15);
    cluster_.load(cluster_.nodes() * (heavy ? 10ms : 5ms), heavy ? 16 * kKiB : 50);
    std::vector<int> menu{0};
    for (int kind = 0; kind < kKinds; ++kind) menu.insert(menu.end(), rng().chance(0.7) ? 1 + rng().below(4) : 0, kind);
    for (int kind = kKinds; mistaken_addresses && kind < kKinds + kAddressKinds; ++kind)
      menu.insert(menu.end(), rng().below(6), kind);
    for (int step = 0; step < 40 && ledger().violations.empty(); ++step) {
      strike(menu[rng().below(menu.size())]);
      world().run_for(world().between(0us, std::array<Duration, 4>{2ms, 30ms, 500ms, 1500ms}[rng().below(4)]));
    }
    heal();
    if (ledger().violations.empty() && !cluster_.settles_within(kRecoveryLimit))
      ledger().violate("no progress:\n" + report() + refusals());
    if (ledger().time_lead_max > 250) ledger().violate(fmt::format("log time ran {} ms ahead", ledger().time_lead_max));
    return ledger().violations;
  }
  uint64_t fingerprint() { return world().fingerprint(); }

 private:
  static constexpr int kKinds = 17;
  static constexpr int kAddressKinds = 4;

  sim::World& world() { return cluster_.world(); }
  Rng& rng() { return world().rng(); }
  lockstep::testing::Ledger& ledger() { return cluster_.ledger(); }
  Bytes report() { return Overview(cluster_.survey()).text(50); }

  Bytes refusals() {
    Bytes text;
    for (const auto& [address, node] : ledger().nodes) {
      if (!node->refusal().ok()) text += fmt::format("{}: {}\n", address, message_of(node->refusal()));
    }
    return text;
  }

  void set_weather() {
    world().network().timing().delay = {50us, rng().chance(0.2) ? 15ms : 500us, rng().chance(0.3) ? 0.002 : 0, 200ms};
    for (size_t i = 0; i < cluster_.replicas(); ++i) {
      sim::Machine& machine = cluster_.replica_machine(i);
      machine.disk().timing().sync = {100us, rng().chance(0.3) ? 20ms : 1ms, rng().chance(0.3) ? 0.01 : 0, 300ms};
      machine.loop().set_drift((rng().fraction() - 0.5) / 1000);
    }
  }

  size_t any_replica() { return rng().chance(0.4) ? cluster_.leader().value_or(0) : rng().below(cluster_.replicas()); }
  sim::Machine& any_machine() {
    return rng().chance(0.7) ? cluster_.replica_machine(any_replica())
                             : cluster_.node_machine(rng().below(cluster_.nodes()));
  }
  void crash(sim::Machine& machine) { rng().chance(0.5) ? machine.kill() : machine.power_off(); }
  void start_soon(sim::Machine& machine) {
    world().after(world().between(0us, rng().chance(0.5) ? 20ms : 3s), [&machine] { machine.start(); });
  }

  // At most a minority may have gone back in time and not yet caught up.
  bool may_go_back(size_t replica) {
    for (size_t i = 0; i < cluster_.replicas(); ++i) {
      const auto standing = cluster_.standing(i);
      const bool current = standing && standing->trusted && standing->commit + 1 >= ledger().history.size();
      gone_back_[i] = gone_back_[i] && (!current || replaced_replicas_.contains(i));
    }
    gone_back_[replica] =
        gone_back_[replica] || static_cast<size_t>(std::ranges::count(gone_back_, true)) < cluster_.replicas() / 2;
    return gone_back_[replica];
  }

  void spoil_disk(size_t replica) {
    if (!may_go_back(replica)) return;
    sim::Machine& machine = cluster_.replica_machine(replica);
    crash(machine);
    const std::vector<Bytes> paths = machine.disk().paths();
    if (rng().chance(0.2) && !paths.empty()) {
      const Bytes& path = paths[rng().below(paths.size())];
      const uint64_t size = (*machine.disk().open(path, io::Access::kBuffered))->size();
      if (size > 0)
        machine.disk().flip_bit(path, std::min(size - 1, (rng().below(size) / 4096 * 4096) + rng().below(100)));
    } else if (rng().chance(0.25) || copies_[replica].empty()) {
      machine.disk().wipe();
    } else {
      machine.disk().restore(copies_[replica][rng().below(copies_[replica].size())]);
    }
    start_soon(machine);
  }

  // The first process runs on, perhaps after a pause. While it can, its address has gone back in time.
  void replace_replica(size_t replica) {
    if (!may_go_back(replica)) return;
    sim::Machine& first = cluster_.replica_machine(replica);
    if (const auto other = replaced_replicas_.find(replica); other != replaced_replicas_.end()) {
      cluster_.reinstate_replica(replica, *other->second);
      other->second->resume();
    } else {
      cluster_.replace_replica(replica, rng().chance(0.5) ? first.disk().copy() : sim::DiskImage{});
    }
    replaced_replicas_[replica] = &first;
    leave_behind(first);
  }

  void replace_node() {
    if (cluster_.nodes() < 3) return;
    sim::Machine& first = cluster_.node_machine(0);
    cluster_.replace_node(0, rng().chance(0.5) ? first.disk().copy() : sim::DiskImage{});
    node_replaced_ = true;
    leave_behind(first);
  }

  void leave_behind(sim::Machine& machine) {
    if (rng().chance(0.5)) world().network().reset_all(machine.name());
    if (rng().chance(0.4)) return;
    machine.pause();
    world().after(world().between(0us, 6s), [&machine] { machine.resume(); });
  }

  void misroute(View host, const sim::Machine& usual) {
    world().network().divert(host, any_machine().name());
    world().network().reset_all(usual.name());
  }

  // Each address leads to its latest process, and the others end for good.
  void settle_addresses() {
    std::set<const sim::Machine*> current{&world().machine("admin")};
    for (size_t i = 0; i < cluster_.replicas(); ++i) {
      cluster_.reinstate_replica(i, cluster_.replica_machine(i));
      current.insert(&cluster_.replica_machine(i));
    }
    for (size_t i = 0; i < cluster_.nodes(); ++i) {
      cluster_.reinstate_node(i, cluster_.node_machine(i));
      current.insert(&cluster_.node_machine(i));
    }
    for (sim::Machine& machine : world().machines()) {
      if (current.contains(&machine)) continue;
      machine.kill();
      machine.boot([](io::Env& /*env*/) { return std::make_unique<int>(); });
    }
    replaced_replicas_.clear();
    // The last to register wins, and a registration may still be on its way.
    if (std::exchange(node_replaced_, false)) world().after(1s, [this] { cluster_.node_machine(0).restart(); });
  }

  void strike(int kind) {
    sim::Machine& machine = any_machine();
    sim::Network& network = world().network();
    const size_t replica = any_replica();
    log_info("at {} ms: fault {} on {} or log{}", world().now() / 1ms, kind, machine.name(), replica);
    switch (kind) {
      case 0:
        return heal();
      case 1:
        return network.heal();
      case 2:
      case 3:
        crash(machine);
        return start_soon(machine);
      case 4:
        return crash(machine);
      case 5:
        machine.pause();
        return world().after(world().between(0us, 4s), [&machine] { machine.resume(); });
      case 6:
        return network.cut(machine.name(), any_machine().name());
      case 7:
        return network.isolate(machine.name());
      case 8:
        return network.reset_all(machine.name());
      case 9:
        return network.stall(machine.name(), any_machine().name(), world().between(0us, 2s));
      case 10:
        return copies_[replica].push_back(cluster_.replica_machine(replica).disk().copy());
      case 11:
      case 12:
        return spoil_disk(replica);
      case 13:
        for (size_t i = 0; i < cluster_.replicas(); ++i) {
          if (rng().chance(0.2)) continue;
          cluster_.replica_machine(i).power_off();
          start_soon(cluster_.replica_machine(i));
        }
        return;
      case 14:
        return cluster_.replica_machine(0).loop().set_wall_error(world().between(0s, 2h) - 1h);
      case 15:
        if (auto* program = cluster_.replica_machine(replica).program<testing::ReplicaProgram>())
          program->replica->stop();
        return start_soon(cluster_.replica_machine(replica));
      case kKinds:
        return replace_replica(replica);
      case kKinds + 1:
        return replace_node();
      case kKinds + 2:
        return misroute(fmt::format("log{}", replica), cluster_.replica_machine(replica));
      case kKinds + 3: {
        const size_t node = rng().below(cluster_.nodes());
        return misroute(fmt::format("node{}", node), cluster_.node_machine(node));
      }
      default:
        if (cluster_.nodes() < 3) return;
        crash(cluster_.node_machine(0));
        cluster_.node_machine(0).disk().wipe();
        return start_soon(cluster_.node_machine(0));
    }
  }

  void heal() {
    settle_addresses();
    world().network().heal();
    for (sim::Machine& machine : world().machines()) {
      if (machine.name() == "admin") continue;
      machine.resume();
      machine.start();
      world().after(1s, [&machine] { machine.start(); });  // it may be handing over
    }
  }

  LogCluster cluster_;
  std::vector<std::vector<sim::DiskImage>> copies_;
  std::vector<bool> gone_back_;
  std::map<size_t, sim::Machine*> replaced_replicas_;
  bool node_replaced_ = false;
};

void expect_no_violation(uint64_t seeds, bool mistaken_addresses, bool identified = true) {
  const auto [first, count] = lockstep::testing::seeds(seeds);
  if (count > 1) lockstep::testing::quiet_logs();
  for (uint64_t seed = first; seed < first + count; ++seed) {
    const std::vector<Bytes> violations = Storm(seed, {}, identified).run(mistaken_addresses);
    EXPECT_TRUE(violations.empty()) << "seed " << seed << " " << violations.front();
  }
}

TEST(Faults, BreakNoPromise) { expect_no_violation(150, false); }
TEST(Faults, BreakNoPromiseWithMistakenAddresses) { expect_no_violation(60, true); }
TEST(Faults, BreakNoPromiseOnDirectoriesThatDoNotSayWhoseTheyAre) { expect_no_violation(30, false, false); }

TEST(Faults, ASeedReplays) {
  lockstep::testing::quiet_logs();
  Storm first(7);
  Storm second(7);
  first.run();
  second.run();
  EXPECT_EQ(first.fingerprint(), second.fingerprint());
}

constexpr const char* kLostEntry = "nodes differ|a barrier said|check failed|no replica has|the log does not have";

// A planted bug may also trip an invariant, so the search runs in a process of its own.
void search_with(View bug) {
  lockstep::testing::quiet_logs();
  for (uint64_t seed = 1; seed <= 2000; ++seed) {
    if (const auto violations = Storm(seed, bug).run(); !violations.empty())
      DIE(fmt::format("seed {} {}", seed, violations.front()));
  }
}

TEST(FaultsDeathTest, FindAnAcknowledgementBeforeFsync) { EXPECT_DEATH(search_with("ack-before-fsync"), kLostEntry); }
TEST(FaultsDeathTest, FindAVoteFromAnOldDisk) { EXPECT_DEATH(search_with("vote-from-old-disk"), kLostEntry); }

}  // namespace
}  // namespace lockstep::log
