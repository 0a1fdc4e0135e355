// Random faults that strike while an operator changes the replicas, removes and clones nodes, and rebuilds the log.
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

class Upheaval {
 public:
  explicit Upheaval(uint64_t seed)
      : cluster_(seed, {.replicas = seed % 7 == 0 ? 1U : 3U,
                        .nodes = 1 + (seed % 4),
                        .drop_absent_after = seed % 5 == 0 ? 3s : 300s,
                        .mementos = seed % 3 != 0}) {}

  // What went wrong.
  std::vector<Bytes> run() {
    world().network().timing().delay = {50us, rng().chance(0.3) ? 15ms : 500us};
    if (!cluster_.init().ok() || !mend()) return {"no start"};
    for (int round = 0; round < 6 && cluster_.ledger().violations.empty(); ++round) {
      const bool heavy = rng().chance(0.15);
      cluster_.load(cluster_.nodes() * 10ms, heavy ? 16 * kKiB : 50);
      for (const size_t i : members_) copies_[i].push_back(machine(i).disk().copy());
      rng().chance(0.15) ? lose_the_log() : change_under_faults();
      cluster_.load(0ms, 0);
      if (!mend()) cluster_.ledger().violate("no progress:\n" + report());
    }
    return cluster_.ledger().violations;
  }

 private:
  sim::World& world() { return cluster_.world(); }
  Rng& rng() { return world().rng(); }
  sim::Machine& machine(size_t replica) { return cluster_.replica_machine(replica); }
  size_t any_member() { return members_[rng().below(members_.size())]; }
  sim::Machine& any_node() { return cluster_.node_machine(rng().below(cluster_.nodes())); }
  sim::Machine& any_machine() { return rng().chance(0.7) ? machine(rng().below(cluster_.replicas())) : any_node(); }
  void crash(sim::Machine& any) { rng().chance(0.5) ? any.kill() : any.power_off(); }
  Bytes report() {
    Bytes text = Overview(cluster_.survey()).text(50);
    for (const auto& [address, node] : cluster_.ledger().nodes) text += message_of(node->refusal());
    return text;
  }

  // Not after the round has ended.
  void within(Duration limit, Task task) {
    world().after(world().between(0us, limit), [this, round = round_, task = std::move(task)]() mutable {
      if (round == round_) task();
    });
  }
  void start_soon(sim::Machine& any) {
    within(rng().chance(0.5) ? 20ms : 3s, [&any] { any.start(); });
  }

  void go_back(size_t replica) {
    sim::Disk& disk = machine(replica).disk();
    const std::vector<Bytes> paths = disk.paths();
    if (rng().chance(0.3) && !paths.empty()) {
      const Bytes& path = paths[rng().below(paths.size())];
      const uint64_t size = (*disk.open(path, io::Access::kBuffered))->size();
      if (size == 0) return;
      const uint64_t offset = rng().below(1 + rng().below(size));
      rng().chance(0.5) ? disk.flip_bit(path, offset) : disk.spoil_sector(path, offset);
      crash(machine(replica));
    } else {
      crash(machine(replica));
      const std::vector<sim::DiskImage>& copies = copies_[replica];
      disk.restore(rng().chance(0.3) || copies.empty() ? sim::DiskImage() : copies[rng().below(copies.size())]);
    }
    start_soon(machine(replica));
  }

  void move_to_another_machine(size_t replica) {
    sim::Machine& left = machine(replica);
    left.kill();
    left.boot([](io::Env& /*env*/) { return std::make_unique<int>(); });
    cluster_.replace_replica(replica, left.disk().copy());
  }

  void strike() {
    sim::Machine& any = any_machine();
    const size_t replica = rng().below(cluster_.replicas());
    const uint64_t kind = rng().below(15);
    log_info("at {} ms: fault {} on {} or log{}", world().now() / 1ms, kind, any.name(), replica);
    switch (kind) {
      case 0:
        any.pause();
        return within(3s, [&any] { any.resume(); });
      case 1:
        world().network().isolate(any.name());
        return within(3s, [this] { world().network().heal(); });
      case 2:
        world().network().cut(any.name(), any_machine().name());
        return within(3s, [this] { world().network().heal(); });
      case 3:
        for (sim::Machine& each : world().machines()) {
          if (each.name() == "admin" || rng().chance(0.2)) continue;
          crash(each);
          start_soon(each);
        }
        return;
      case 4:
      case 5:
        if (std::ranges::count(removed_, replica) > 0) return go_back(replica);
        if (unlucky_) go_back(*unlucky_);
        return;
      case 6:
        return machine(replica).disk().set_capacity(machine(replica).disk().used_bytes() + rng().below(kMiB));
      case 7:
        machine(replica).disk().timing().sync = {100ms, world().between(100ms, 2900ms)};
        return within(10s, [&disk = machine(replica).disk()] { disk.timing() = {}; });
      case 8:
        return machine(replica).disk().hang(true);
      case 9:
        for (const sim::Machine& other : world().machines())
          world().network().set_delay(any.name(), other.name(), {100ms, 900ms});
        return within(10s, [this] { world().network().forget_delays(); });
      case 10:
        for (size_t i = 0; i < cluster_.replicas(); ++i) {
          if (rng().chance(0.7)) move_to_another_machine(i);
        }
        return;
      default:
        crash(any);
        return start_soon(any);
    }
  }

  void change_under_faults() {
    unlucky_ = members_.size() >= 3 && rng().chance(0.7) ? std::optional(any_member()) : std::nullopt;
    for (uint64_t faults = rng().below(8); faults > 0; --faults)
      within(std::array<Duration, 3>{10ms, 200ms, 3s}[rng().below(3)], [this] { strike(); });
    for (uint64_t changes = 1 + rng().below(3); changes > 0; --changes) change();
    world().run_for(world().between(0us, 4s));
  }

  // The cluster may refuse, or the answer may be lost.
  void change() {
    if (rng().chance(0.15) && cluster_.nodes() < 6) {
      const sim::DiskImage original = any_node().disk().copy();
      sim::Machine& clone = cluster_.add_node();
      clone.kill();
      clone.disk().restore(original);
      return clone.start();
    }
    if (rng().chance(0.15)) {
      sim::Machine& leaving = any_node();
      if (auto* node = leaving.program<lockstep::testing::ToyNode>()) node->leave_service();
      return cluster_.command(RemoveNode{leaving.address(7000)}).IgnoreError();
    }
    const bool add = members_.size() == (unlucky_ ? 3 : 1) || (members_.size() < 6 && rng().chance(0.4));
    const size_t subject = add ? cluster_.replicas() : any_member();
    if (add) cluster_.add_replica();
    const Status status = cluster_.command(ChangeReplica{cluster_.addresses()[subject], add});
    log_info("{} log{}: {}", add ? "adding" : "removing", subject, status.ToString());
    if (!add) std::erase(members_, subject);
    if (status.ok()) (add ? members_ : removed_).push_back(subject);
    if (status.ok() && !add) cluster_.freeze_list(subject);
  }

  // The nodes run throughout, so nothing may be lost.
  void lose_the_log() {
    if (cluster_.replicas() != members_.size()) return;
    const size_t survivor = rng().chance(0.5) ? any_member() : cluster_.replicas();
    if (survivor < cluster_.replicas()) machine(survivor).kill();
    world().run_for(world().between(0us, 1s));
    for (const size_t i : members_) crash(machine(i));
    for (const size_t i : members_) {
      if (i != survivor) machine(i).disk().wipe();
      machine(i).start();
    }
    world().run_for(world().between(0us, 5s));
    for (uint64_t faults = rng().below(3); faults > 0; --faults) {
      world().after(8s + world().between(0us, 100ms), [this, &any = machine(any_member())] {
        crash(any);
        start_soon(any);
      });
    }
    for (int tries = 0; tries < 4 && !cluster_.leader(); ++tries) {
      const Result<Bytes> account = cluster_.rebuild();
      log_info("rebuilding: {}", account.value_or(account.status().ToString()));
    }
  }

  // It was removed, or has missed the removal of every replica that it knew.
  bool needs_restart(lockstep::testing::ToyNode& node) {
    const std::optional<size_t> leader = cluster_.leader();
    const std::vector<Bytes> known = node.client().replicas();
    const auto is_known = [&](const Bytes& replica) { return std::ranges::count(known, replica) > 0; };
    return message_of(node.refusal()).find("removed") != View::npos ||
           (leader && std::ranges::none_of(cluster_.standing(*leader)->replicas, is_known));
  }

  // Ends the faults, and waits until all have caught up.
  bool mend() {
    ++round_;
    world().network().heal();
    world().network().forget_delays();
    for (size_t i = 0; i < cluster_.replicas(); ++i) {
      sim::Disk& disk = machine(i).disk();
      disk.set_capacity(UINT64_MAX);
      disk.timing() = {};
      disk.hang(false);
    }
    const auto start_all = [&] {
      for (size_t i = 0; i < cluster_.nodes(); ++i) {
        auto* node = cluster_.node(i);
        if (node != nullptr && needs_restart(*node)) cluster_.node_machine(i).kill();
      }
      for (sim::Machine& any : world().machines()) {
        if (any.name() == "admin") continue;
        any.resume();
        any.start();
      }
    };
    for (int second = 0; second < 3; ++second) {
      start_all();
      world().run_for(1s);
    }
    if (!cluster_.settles_within(kRecoveryLimit - 3s)) return false;
    return cluster_.poll_until([&] { return learn_members(); }, kRecoveryLimit);
  }

  bool learn_members() {
    const std::optional<size_t> leader = cluster_.leader();
    if (!leader) return false;
    const std::vector<raft::Address> replicas = cluster_.standing(*leader)->replicas;
    members_.clear();
    for (size_t i = 0; i < cluster_.replicas(); ++i) {
      if (std::ranges::count(replicas, cluster_.addresses()[i]) > 0) members_.push_back(i);
    }
    return std::ranges::all_of(members_, [&](size_t i) {
      const auto standing = cluster_.standing(i);
      return standing && standing->trusted && standing->commit + 1 >= cluster_.ledger().history.size();
    });
  }

  LogCluster cluster_;
  uint64_t round_ = 0;
  std::vector<size_t> members_;
  std::vector<size_t> removed_;
  std::optional<size_t> unlucky_;  // the one member whose disk may go back in this round
  std::map<size_t, std::vector<sim::DiskImage>> copies_;
};

TEST(Upheaval, BreaksNoPromise) {
  const auto [first, count] = lockstep::testing::seeds(20);
  if (count > 1) lockstep::testing::quiet_logs();
  for (uint64_t seed = first; seed < first + count; ++seed) {
    const std::vector<Bytes> violations = Upheaval(seed).run();
    EXPECT_TRUE(violations.empty()) << "seed " << seed << " " << violations.front();
  }
}

}  // namespace
}  // namespace lockstep::log
