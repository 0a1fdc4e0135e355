// Stories in which an address is not what it seems: it leads to another member, or two processes have it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "testing/log_cluster.h"
#include "testing/quiet.h"

namespace lockstep::log {
namespace {

using lockstep::testing::LogCluster;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class Addresses : public ::testing::TestWithParam<uint64_t> {
 protected:
  // Replicas are then counted from the first leader.
  void begin(LogCluster::Shape shape = {}) {
    lockstep::testing::quiet_logs();
    cluster_.emplace(GetParam(), std::move(shape));
    ASSERT_EQ(cluster_->init(), Status());
    ASSERT_TRUE(cluster_->settles_within(2s));
    first_ = cluster_->leader().value();
  }
  void TearDown() override { EXPECT_THAT(cluster_->ledger().violations, IsEmpty()); }

  size_t index(size_t i) const { return (first_ + i) % cluster_->replicas(); }
  sim::Machine& replica(size_t i) { return cluster_->replica_machine(index(i)); }
  sim::Machine& node(size_t i) { return cluster_->node_machine(i); }
  sim::Network& network() { return cluster_->world().network(); }
  void run_for(Duration length) { cluster_->world().run_for(length); }

  std::optional<LogCluster> cluster_;
  size_t first_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Addresses, ::testing::Range<uint64_t>(1, 6));

TEST_P(Addresses, AReplicaThatTwoAddressesLeadToCountsOnce) {
  begin({.replicas = 5});
  network().divert(replica(2).name(), replica(1).name());
  replica(2).kill();
  run_for(2s);
  ASSERT_TRUE(cluster_->settles_within(2s));
  for (const size_t i : {3, 4}) replica(i).pause();
  EXPECT_FALSE(cluster_->settles_within(5s));
}

TEST_P(Addresses, AReplicaIsNotAddedUnderASecondName) {
  begin();
  for (const size_t i : {0, 1}) {
    network().divert("alias", replica(i).name());
    EXPECT_THAT(cluster_->command(ChangeReplica{"alias:7000", true}).message(), HasSubstr(replica(i).name()));
  }
  EXPECT_EQ(cluster_->standing(index(0))->replicas.size(), 3);
}

TEST_P(Addresses, AnEmptyReplicaIsNotFormedByACallThatWasMeantForAnother) {
  begin();
  network().divert(replica(1).name(), cluster_->add_replica().name());
  cluster_->replica_machine((first_ + 1) % 3).kill();
  run_for(2s);
  EXPECT_EQ(cluster_->standing(3)->cluster, 0);
}

TEST_P(Addresses, AReplicaThatWasReplacedWhileItHungHasNoVote) {
  begin();
  sim::Machine& hung = replica(1);
  hung.pause();
  cluster_->replace_replica(index(1));
  ASSERT_TRUE(cluster_->poll_until([&] { return cluster_->standing(index(1))->trusted; }, 5s));
  network().isolate(replica(2).name());
  ASSERT_TRUE(cluster_->settles_within(3s));
  for (const size_t i : {0, 1}) replica(i).power_off();
  cluster_->reinstate_replica(index(1), hung);
  network().reset_all(replica(2).name());
  network().heal();
  hung.resume();
  run_for(10s);
  EXPECT_EQ(cluster_->leader(), std::nullopt);
  replica(0).start();
  EXPECT_TRUE(cluster_->settles_within(5s));
}

TEST_P(Addresses, AReplacedReplicaThatGetsItsAddressBackEarnsItsVoteAgain) {
  begin();
  sim::Machine& hung = replica(1);
  hung.pause();
  sim::Machine& successor = cluster_->replace_replica(index(1));
  ASSERT_TRUE(cluster_->poll_until([&] { return cluster_->standing(index(1))->trusted; }, 5s));
  successor.kill();
  cluster_->reinstate_replica(index(1), hung);
  hung.resume();
  run_for(2s);
  for (size_t i = 0; i < 3; ++i) node(i).kill();  // so there is no witness for a recovery
  replica(0).kill();
  run_for(2s);
  EXPECT_NE(cluster_->leader(), std::nullopt);
}

}  // namespace
}  // namespace lockstep::log
