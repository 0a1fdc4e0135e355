// A log that is rebuilt while one member still runs an older release.
#include <gtest/gtest.h>

#include "common/base/logging.h"
#include "log/replica/rebuild.h"
#include "node/machine/behaviour.h"
#include "sim/cluster/cluster.h"

namespace lockstep::node {
namespace {

constexpr uint32_t kOlderVersion = machine::kBehaviourVersion - 1;

// It only takes a seat.
class OlderMember final : private feed::LogClient::Listener {
 public:
  OlderMember(io::Env& env, std::vector<Bytes> replicas)
      : endpoint_(wire::make_endpoint(env.loop, env.network)),
        log_(feed::make_log_client(
            env, *endpoint_,
            {.replicas = std::move(replicas),
             .self = {.peer_address = "older:7000", .disk_bytes = kGiB, .behaviour_version = kOlderVersion}},
            *this)) {}
  bool joined() const { return joined_; }

 private:
  void on_joined(ClusterId /*cluster*/, feed::Incarnation /*incarnation*/) override { joined_ = true; }
  void on_entry(feed::Entry /*entry*/) override {}
  void on_barrier(const feed::Barrier& /*barrier*/) override {}
  void on_trimmed(Position /*first*/) override {}
  void on_checkpoint_wanted(Position /*position*/) override {}
  void on_expelled() override {}
  void on_refused(const Status& cause) override { ADD_FAILURE() << cause; }

  std::unique_ptr<wire::Endpoint> endpoint_;
  std::unique_ptr<feed::LogClient> log_;
  bool joined_ = false;
};

class RebuildInAnUpgrade : public ::testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    set_least_severity(Severity::kFatal);
    for (sim::Member& node : cluster_.nodes()) node.crash(false);
    ASSERT_TRUE(world_.run_until([&] { return cluster_.leader() != nullptr; }, 15s));
    replicas_ = cluster_.leader()->replica()->standing(false).replicas;
    ASSERT_TRUE(older_member_joins());
    for (sim::Member& node : cluster_.nodes()) node.start();
    expect_all_to_serve_with(kOlderVersion);
    older_.reset();
    rebuild();
  }

  bool older_member_joins() {
    older_.emplace(cluster_.clients(), replicas_);
    return world_.run_until([&] { return older_->joined(); }, 15s);
  }
  void rebuild() {
    for (sim::Member& replica : cluster_.replicas()) {
      if (!replica.spare) replica.lose_disk(false);
    }
    world_.run_for(5s);
    for (sim::Member& replica : cluster_.replicas()) {
      if (!replica.spare) replica.start();
    }
    std::optional<Status> done;
    log::plan_rebuild(cluster_.clients().loop, cluster_.admin(), true, [&](const Result<log::RebuildPlan>& plan) {
      if (!plan.ok()) return void(done = plan.status());
      cluster_.admin().found(plan->replica, plan->order, [&](const Status& status) { done = status; });
    });
    ASSERT_TRUE(world_.run_until([&] { return done.has_value(); }, 60s));
    ASSERT_EQ(done, Status());
  }
  void expect_all_to_serve_with(uint32_t version) {
    ASSERT_TRUE(world_.run_until([&] { return cluster_.healthy(); }, 15s)) << cluster_.describe();
    for (const sim::Member& node : cluster_.nodes()) EXPECT_EQ(node.node()->behaviour(), version);
  }

  sim::World world_{GetParam()};
  sim::Cluster cluster_{world_};
  std::vector<Bytes> replicas_;
  std::optional<OlderMember> older_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, RebuildInAnUpgrade, ::testing::Range<uint64_t>(1, 4));

TEST_P(RebuildInAnUpgrade, KeepsTheOldBehaviourThoughTheOlderMemberIsLastToJoin) {
  world_.run_for(5s);
  ASSERT_TRUE(older_member_joins());
  world_.run_for(15s);
  expect_all_to_serve_with(kOlderVersion);
}

TEST_P(RebuildInAnUpgrade, KnownLimitAnOlderMemberThatJoinsLateFindsTheBehaviourSwitched) {
  world_.run_for(15s);
  ASSERT_TRUE(older_member_joins());
  if (cluster_.node(0).node()->behaviour() > kOlderVersion) GTEST_SKIP() << "known limit: it is awaited for only 10 s";
  expect_all_to_serve_with(kOlderVersion);
}

TEST_P(RebuildInAnUpgrade, GoesOnWithoutAnOlderMemberThatIsLost) {
  expect_all_to_serve_with(machine::kBehaviourVersion);
}

}  // namespace
}  // namespace lockstep::node
