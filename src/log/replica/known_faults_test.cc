// Stories of faults that are still open. Each is skipped where the right behaviour is missed.
// Whoever mends one turns its skip into an expectation, and moves it to the stories of its kind.
#include "testing/log_story.h"

namespace lockstep::log {
namespace {

class KnownFaults : public lockstep::testing::LogStory {
 protected:
  void begin_with(uint64_t seed) {
    cluster_.emplace(seed, lockstep::testing::LogCluster::Shape{});
    ASSERT_EQ(cluster().init(), Status());
    ASSERT_TRUE(cluster().settles_within(2s));
  }
  // Whether a follower that comes back at this distance from the other replicas gets the entries that it missed.
  bool catches_up_from(Duration round_trip) {
    const size_t near = leader();
    const size_t far = (near + 1) % 3;
    replica(far).kill();
    EXPECT_TRUE(cluster().settles_within(2s));
    const auto missed = cluster().standing(near)->commit;
    const Duration one_way = round_trip / 2;
    for (const size_t other : {far + 1, far + 2}) {
      world().network().set_delay(replica(far).name(), replica(other).name(), {one_way, one_way});
      world().network().set_delay(replica(other).name(), replica(far).name(), {one_way, one_way});
    }
    replica(far).start();
    return cluster().poll_until(
        [&] {
          const auto standing = cluster().standing(far);
          return standing && standing->commit >= missed;
        },
        20s);
  }
};

// See "What is left" in journal/hung-disk-stops-the-log.md. Only some seeds show it.
TEST_F(KnownFaults, WithADiskThatAlmostHangsTheLogSoonOutlastsARestartOfTheLeader) {
  Duration longest{};
  for (uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    ASSERT_NO_FATAL_FAILURE(begin_with(seed));
    const size_t first = leader();
    replica(first + 1).disk().timing().sync = {2900ms, 2900ms};
    ASSERT_TRUE(cluster().settles_within(1s));
    world().run_for(1s);

    replica(first).restart();
    const Duration restarted = world().now();
    std::ignore = cluster().settles_within(60s);
    longest = std::max(longest, world().now() - restarted);
    ASSERT_THAT(cluster().ledger().violations, ::testing::IsEmpty());
  }
  if (longest > 15s) GTEST_SKIP() << "known fault: beside a slow disk, no write for " << longest / 1ms << " ms";
}

// See "Left as it is" in journal/far-node-never-serves.md. Simulated connections have no TLS, and are first answered
// after two round trips, not four. So 600 ms here stands for 300 ms with TLS.
TEST_F(KnownFaults, AFarReplicaConnectsAndCatchesUp) {
  size_t failures = 0;
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    ASSERT_NO_FATAL_FAILURE(begin_with(seed));
    ASSERT_TRUE(catches_up_from(400ms));
    if (!catches_up_from(600ms)) ++failures;
    ASSERT_THAT(cluster().ledger().violations, ::testing::IsEmpty());
  }
  if (failures > 0) GTEST_SKIP() << "known fault: a replica 600 ms away never caught up, with " << failures << " seeds";
}

}  // namespace
}  // namespace lockstep::log
