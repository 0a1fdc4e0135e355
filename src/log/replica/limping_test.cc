// Replicas that stall or fall silent, on simulated machines.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "testing/log_cluster.h"
#include "testing/quiet.h"

namespace lockstep::log {
namespace {

constexpr Duration kStall = 30ms;
constexpr Duration kStallEvery = 100ms;

class Limping : public ::testing::TestWithParam<uint64_t> {
 protected:
  Limping() {
    lockstep::testing::quiet_logs();
    EXPECT_EQ(cluster_.init(), Status());
    EXPECT_TRUE(cluster_.settles_within(2s));
    cluster_.load(20ms, 100);
    world_.run_for(2s);
  }
  ~Limping() override { EXPECT_THAT(cluster_.ledger().violations, ::testing::IsEmpty()); }

  size_t leader() { return cluster_.leader().value(); }
  sim::Machine& replica(size_t i) { return cluster_.replica_machine(i % cluster_.replicas()); }
  void limp(size_t i, Duration stall = kStall) { replica(i).loop().processor().limp(stall, kStallEvery); }
  uint64_t terms_led() {
    uint64_t terms = 0;
    for (size_t i = 0; i < cluster_.replicas(); ++i) terms += cluster_.standing(i)->counters.terms_led;
    return terms;
  }
  Duration slowest_write_in(Duration time) {
    for (size_t i = 0; i < cluster_.nodes(); ++i) cluster_.node(i)->take_slowest_write();
    world_.run_for(time);
    Duration slowest{};
    for (size_t i = 0; i < cluster_.nodes(); ++i) slowest = std::max(slowest, cluster_.node(i)->take_slowest_write());
    return slowest;
  }

  lockstep::testing::LogCluster cluster_{GetParam(), {.nodes = 12, .retain_bytes = 32 * kMiB}};
  sim::World& world_ = cluster_.world();
};
INSTANTIATE_TEST_SUITE_P(Seeds, Limping, ::testing::Range<uint64_t>(1, 3));

TEST_P(Limping, EachLeaderThatLimpsHandsOver) {
  for (int turn = 0; turn < 4; ++turn) {
    const size_t limping = leader();
    const uint64_t terms = terms_led();
    limp(limping);
    world_.run_for(5s);
    EXPECT_NE(leader(), limping);
    EXPECT_LT(slowest_write_in(2s), 10ms);
    EXPECT_EQ(terms_led(), terms + 1);
    limp(limping, 0us);
    world_.run_for(11s);
  }
}

TEST_P(Limping, AFollowerCostsNothingAndTakesNoLead) {
  const uint64_t terms = terms_led();
  limp(leader() + 1);
  world_.run_for(5s);
  EXPECT_LT(slowest_write_in(5s), 10ms);
  EXPECT_EQ(terms_led(), terms);
}

TEST_P(Limping, AFollowerThatLosesTimeInShortSlicesFeedsNoNodeUntilThatEnds) {
  sim::Machine& follower = replica(leader() + 1);
  const auto share_of_feeding = [&] {
    const auto sent = [&](size_t i) { return static_cast<double>(world_.network().bytes_sent(replica(i).name())); };
    const std::pair before(sent(leader() + 1), sent(leader() + 2));
    world_.run_for(2s);
    return (sent(leader() + 1) - before.first) / (sent(leader() + 2) - before.second);
  };
  follower.loop().processor().limp(8ms, 31ms);
  world_.run_for(8s);
  EXPECT_LT(share_of_feeding(), 0.1);
  follower.loop().processor().limp(0ms, 31ms);
  EXPECT_LT(slowest_write_in(30s), 50ms);
  EXPECT_NEAR(share_of_feeding(), 1, 0.2);
}

TEST_P(Limping, TheLeadGoesToTheOneThatDoesNot) {
  const size_t first = leader();
  limp(first);
  world_.run_for(kStallEvery / 2);
  limp(first + 1);
  world_.run_for(5s);
  EXPECT_EQ(leader(), (first + 2) % 3);
}

TEST_P(Limping, NobodyHandsOverWhenAllLimp) {
  const uint64_t terms = terms_led();
  for (const Duration apart : {0ms, 10ms, 33ms}) {
    for (size_t i = 0; i < 3; ++i) {
      limp(i);
      world_.run_for(apart);
    }
    world_.run_for(8s);
  }
  EXPECT_EQ(terms_led(), terms);
}

TEST_P(Limping, WhenLeadingIsWhatMakesThemLimpEachTriesOnce) {
  const uint64_t terms = terms_led();
  for (size_t limping = 3; world_.now() < 30s; world_.run_for(100ms)) {
    const size_t now_leading = cluster_.leader().value_or(limping);
    if (now_leading == limping) continue;
    limp(limping, 0us);
    limp(limping = now_leading);
  }
  EXPECT_EQ(terms_led(), terms + 2);
}

TEST_P(Limping, ALeaderThatItsPacketsPushOverItsQuotaBatchesMoreAndStays) {
  const uint64_t terms = terms_led();
  for (size_t i = 0; i < 3; ++i) replica(i).loop().processor().set_costs({.packet = 20us, .quota_cores = 0.35});
  cluster_.load(0us, 0);
  for (Duration at = 0us; at < 3s; at += 25us)
    world_.after(at, [this] { cluster_.node(world_.rng().below(12))->write(20); });
  EXPECT_GT(slowest_write_in(2s), 20ms);
  EXPECT_LT(slowest_write_in(1s), 10ms);
  EXPECT_EQ(terms_led(), terms);
}

TEST_P(Limping, ASilentLeaderStopsWritesForUnderAFifthOfASecond) {
  for (const bool paused : {true, false}) {
    sim::Machine& old = replica(leader());
    paused ? old.pause() : world_.network().isolate(old.name());
    EXPECT_LT(slowest_write_in(1s), 200ms);
    old.resume();
    world_.network().heal();
    world_.run_for(12s);
  }
}

TEST_P(Limping, AStallOfEveryReplicaAtOnceCausesNoElection) {
  const uint64_t terms = terms_led();
  for (size_t i = 0; i < 3; ++i) replica(i).loop().processor().freeze(i == leader() ? 320ms : 300ms);
  world_.run_for(1s);
  EXPECT_EQ(terms_led(), terms);
}

TEST_P(Limping, FalseAlarmsMakeFollowersMorePatient) {
  const uint64_t terms = terms_led();
  for (int stalls = 0; stalls < 8; ++stalls) {
    replica(leader()).loop().processor().freeze(200ms);
    world_.run_for(1500ms);
  }
  EXPECT_LE(terms_led(), terms + 2);
}

}  // namespace
}  // namespace lockstep::log
