// Random chains of changes to the set of replicas, during which some are away. Then all lose power, a minority comes
// back on old or empty disks, and the removed replicas run again too: no former set may take up the log.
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

class Chain {
 public:
  // `unmarked`: no sign gives a former set away, and a node may have missed the changes.
  Chain(uint64_t seed, bool unmarked)
      : cluster_(seed, {.nodes = 1 + (seed % 4), .mementos = unmarked && seed % 3 != 0}),
        unmarked_(unmarked),
        lists_corrected_(rng().chance(0.5) && !unmarked) {}

  // What went wrong.
  std::vector<Bytes> run() {
    for (const size_t i : {0, 1, 2}) enlist(i);
    if (!cluster_.init().ok()) return {"no start"};
    if (unmarked_) let_a_node_miss_the_changes();
    copy_disks();
    for (uint64_t steps = 3 + rng().below(8); steps > 0; --steps) {
      if (!cluster_.settles_within(kRecoveryLimit)) return {"no progress during the changes:\n" + report()};
      if (rng().chance(0.5)) copy_disks();
      if (rng().chance(0.5)) send_one_away();
      change();
    }
    if (!cluster_.settles_within(kRecoveryLimit)) return {"no progress after the changes:\n" + report()};
    black_out();
    if (!cluster_.settles_within(kRecoveryLimit)) cluster_.ledger().violate("no progress:\n" + report());
    return cluster_.ledger().violations;
  }

 private:
  sim::World& world() { return cluster_.world(); }
  Rng& rng() { return world().rng(); }
  sim::Machine& machine(size_t replica) { return cluster_.replica_machine(replica); }
  Bytes report() { return Overview(cluster_.survey()).text(50); }
  size_t any_of(const std::vector<size_t>& replicas) { return replicas[rng().below(replicas.size())]; }
  size_t minority() const { return (members_.size() - 1) / 2; }

  void enlist(size_t replica) {
    members_.push_back(replica);
    if (!lists_corrected_) cluster_.freeze_list(replica);
  }

  void let_a_node_miss_the_changes() {
    world().run_for(1s);
    if (cluster_.nodes() >= 3) cluster_.node_machine(0).kill();
  }

  void copy_disks() {
    for (const size_t i : members_) copies_[i].push_back(machine(i).disk().copy());
  }

  void send_one_away() {
    const size_t replica = any_of(members_);
    const size_t away = std::ranges::count_if(members_, [&](size_t i) { return !cluster_.standing(i); });
    if (away < minority()) machine(replica).kill();
  }

  // The cluster may refuse.
  void change() {
    const bool add = members_.size() == 3 || (members_.size() < 6 && rng().chance(0.4));
    const size_t subject = add ? cluster_.replicas() : members_[rng().below(3)];
    if (add) cluster_.add_replica();
    const Status status = cluster_.command(ChangeReplica{cluster_.addresses()[subject], add});
    log_info("{} log{}: {}", add ? "adding" : "removing", subject, status.ToString());
    if (status.ok() && add) enlist(subject);
    if (status.ok() && !add) {
      std::erase(members_, subject);
      removed_.push_back(subject);
      cluster_.freeze_list(subject);
    }
    if (status.ok() != add) machine(subject).kill();
  }

  void go_back(size_t replica) {
    const bool restore = (rng().chance(0.6) || unmarked_) && !copies_[replica].empty() &&
                         (lists_corrected_ || unmarked_ || restored_++ == 0);
    log_info("log{} returns on an {} disk", replica, restore ? "old" : "empty");
    if (!restore) return machine(replica).disk().wipe();
    machine(replica).disk().restore(copies_[replica][rng().below(1 + rng().below(copies_[replica].size()))]);
  }

  // The oldest replicas tend to start first, and so have time to themselves.
  void black_out() {
    for (sim::Machine& any : world().machines()) {
      if (any.name() != "admin") any.power_off();
    }
    for (size_t left = minority(); left > 0; --left) go_back(members_[rng().below(3)]);
    for (const size_t i : removed_) {
      if (rng().chance(0.7)) go_back(i);
    }
    const auto start_within = [&](sim::Machine& any, Duration limit) {
      world().after(world().between(0us, limit), [&any] { any.start(); });
    };
    for (const auto* replicas : {&members_, &removed_}) {
      for (const size_t i : *replicas) start_within(machine(i), i < 3 ? 200ms : 6s);
    }
    for (size_t i = 0; i < cluster_.nodes(); ++i) start_within(cluster_.node_machine(i), 6s);
    world().run_for(7s);
  }

  LogCluster cluster_;
  bool unmarked_;
  bool lists_corrected_;
  std::vector<size_t> members_;  // the oldest first
  std::vector<size_t> removed_;
  std::map<size_t, std::vector<sim::DiskImage>> copies_;
  size_t restored_ = 0;
};

void expect_no_violation(bool unmarked) {
  const auto [first, count] = lockstep::testing::seeds(40);
  if (count > 1) lockstep::testing::quiet_logs();
  for (uint64_t seed = first; seed < first + count; ++seed) {
    const std::vector<Bytes> violations = Chain(seed, unmarked).run();
    EXPECT_TRUE(violations.empty()) << "seed " << seed << " " << violations.front();
  }
}

TEST(Chains, LoseNoAcknowledgedWrite) { expect_no_violation(false); }
TEST(Chains, LoseNoneThoughNothingGivesAFormerSetAway) { expect_no_violation(true); }

}  // namespace
}  // namespace lockstep::log
