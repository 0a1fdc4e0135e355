// A log that is rebuilt while members are behind, have crashed, or still run an older release.
#include <gmock/gmock.h>

#include "common/base/logging.h"
#include "log/replica/rebuild.h"
#include "node/machine/behaviour.h"
#include "node/member/identity.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/seeds.h"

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
  bool may_join_again() const { return expelled_; }

 private:
  void on_joined(ClusterId /*cluster*/, feed::Incarnation /*incarnation*/) override { joined_ = true; }
  void on_entry(feed::Entry /*entry*/) override {}
  void on_barrier(const feed::Barrier& /*barrier*/) override {}
  void on_trimmed(Position /*first*/) override {}
  void on_checkpoint_wanted(Position /*position*/) override {}
  void on_expelled() override { expelled_ = true; }
  void on_refused(const Status& cause) override { ADD_FAILURE() << cause; }

  std::unique_ptr<wire::Endpoint> endpoint_;
  std::unique_ptr<feed::LogClient> log_;
  bool joined_ = false;
  bool expelled_ = false;
};

// Of a log whose replicas all lose their disks. Returns what the operator is told.
Result<Bytes> rebuild(sim::Cluster& cluster) {
  for (sim::Member& replica : cluster.replicas()) {
    if (!replica.spare) replica.lose_disk(false);
  }
  cluster.world().network().heal();
  cluster.world().run_for(5s);
  for (sim::Member& replica : cluster.replicas()) {
    if (!replica.spare) replica.start();
  }
  std::optional<Result<Bytes>> done;
  log::plan_rebuild(cluster.clients().loop, cluster.admin(), true, [&](const Result<log::RebuildPlan>& plan) {
    if (!plan.ok()) return void(done = plan.status());
    cluster.admin().found(plan->replica, plan->order, [&, account = plan->account](const Status& status) {
      done = status.ok() ? Result<Bytes>(account) : status;
    });
  });
  CHECK(cluster.world().run_until([&] { return done.has_value(); }, 60s));
  return done.value_or(failure("no outcome"));
}

class RebuildOfThree : public ::testing::Test {
 protected:
  void SetUp() override {
    set_least_severity(Severity::kFatal);
    ASSERT_TRUE(world_.run_until([&] { return cluster_.healthy(); }, 15s));
  }
  Bytes increment() {
    sim::Connection connection(cluster_, verdict_, 0);
    Bytes error = "no answer";
    connection.send({"INCR", "gold"}, [&](const sim::Answer& answer) {
      error = answer.is(resp::Type::kInteger) ? "" : answer.value.text;
    });
    world_.run_until([&] { return connection.idle(); }, 10s);
    return error;
  }

  sim::World world_{sim::first_seed([](sim::Cluster& drawn) { return drawn.nodes().size() == 3; })};
  sim::Verdict verdict_{world_};
  sim::Cluster cluster_{world_};
};

TEST_F(RebuildOfThree, NoWriteIsAcknowledgedWhileOnlyOneNodeHasWhatTheLogBeginsWith) {
  for (const char* behind : {"node1", "node2"}) world_.network().isolate(behind);
  ASSERT_EQ(increment(), "");
  for (const size_t behind : {1, 2}) cluster_.node(behind).pause();
  for (const size_t behind : {1, 2}) {
    for (sim::Member* other : cluster_.members())
      world_.network().reset(cluster_.node(behind).machine.name(), other->machine.name());
  }
  for (const size_t behind : {1, 2}) world_.after(1s, [this, behind] { cluster_.node(behind).resume(); });
  world_.after(1s, [this] { world_.network().partition({"node0"}, {"node1", "node2"}); });
  ASSERT_THAT(rebuild(cluster_).value_or(""), ::testing::HasSubstr("The data of the node node0:7000 is kept"));
  for (int attempt = 0; attempt < 100; ++attempt) {
    ASSERT_NE(increment(), "");
    world_.run_for(100ms);
  }
  world_.network().heal();
  ASSERT_TRUE(world_.run_until([&] { return cluster_.healthy(); }, 15s));
  EXPECT_EQ(increment(), "");
}

TEST_F(RebuildOfThree, NoneIsBeforeTheOthersHaveHadTimeToJoin) {
  for (const size_t late : {1, 2}) cluster_.node(late).crash(false);
  ASSERT_EQ(increment(), "");
  ASSERT_TRUE(rebuild(cluster_).ok());
  for (const Duration end = world_.now() + 1500ms; world_.now() < end; world_.run_for(50ms)) ASSERT_NE(increment(), "");
  world_.run_for(2s);
  EXPECT_EQ(increment(), "");
}

TEST_F(RebuildOfThree, NorWhileMostThatWereInTouchAreAwayUntilOneIsRemoved) {
  for (const size_t late : {1, 2}) cluster_.node(late).crash(false);
  ASSERT_EQ(increment(), "");
  for (const size_t late : {1, 2}) world_.after(1s, [this, late] { cluster_.node(late).start(); });
  ASSERT_TRUE(rebuild(cluster_).ok());
  for (const size_t late : {1, 2}) cluster_.node(late).crash(false);
  for (const Duration end = world_.now() + 20s; world_.now() < end; world_.run_for(200ms)) ASSERT_NE(increment(), "");

  std::optional<Status> removed;
  cluster_.admin().command(
      log::RemoveNode{"node2:7000", true}, [](View) {}, [&](const Status& status) { removed = status; });
  ASSERT_TRUE(world_.run_until([&] { return removed == Status(); }, 10s));
  world_.run_for(2s);
  EXPECT_EQ(increment(), "");
}

// A node whose copy is in doubt joins without saying what it has applied.
TEST_F(RebuildOfThree, ANodeThatTakesItsCopyBackDoesNotServeWritesThatWereGivenUp) {
  const auto start_as = [&](size_t node, Identity::Health health) {
    sim::Disk& disk = cluster_.node(node).machine.disk();
    cluster_.node(node).crash(false);
    ASSERT_TRUE(
        (Identity{.cluster = Identity::read(disk, "data")->cluster, .health = health}.write(disk, "data").ok()));
    cluster_.node(node).start();
  };
  sim::Member& ahead = cluster_.node(0);
  for (const size_t behind : {1, 2}) cluster_.node(behind).stop();
  world_.run_for(1s);
  ASSERT_EQ(increment(), "");
  ahead.stop();
  world_.run_for(1s);
  for (const size_t behind : {1, 2}) world_.after(1s, [this, behind] { cluster_.node(behind).start(); });
  ASSERT_TRUE(rebuild(cluster_).ok());
  world_.run_for(5s);

  for (const size_t peer : {1, 2}) start_as(peer, Identity::Health::kOutvoted);  // so neither gives a copy
  start_as(0, Identity::Health::kUnreadable);
  const auto serves = [&] { return ahead.node() != nullptr && ahead.node()->state() == feed::NodeState::kServing; };
  EXPECT_FALSE(world_.run_until(serves, 30s));
  EXPECT_THAT(ahead.last_words, ::testing::HasSubstr("entries that the log does not have"));
}

// A leader takes what is trimmable for shared.
TEST_F(RebuildOfThree, NorUnderTheNextLeader) {
  for (const size_t late : {1, 2}) cluster_.node(late).crash(false);
  ASSERT_EQ(increment(), "");
  for (const size_t late : {1, 2}) world_.after(1s, [this, late] { cluster_.node(late).start(); });
  ASSERT_TRUE(rebuild(cluster_).ok());
  for (const size_t late : {1, 2}) cluster_.node(late).crash(false);
  world_.run_for(10s);
  sim::Member* first = cluster_.leader();
  ASSERT_NE(first, nullptr);
  first->crash(false);
  ASSERT_TRUE(world_.run_until([&] { return cluster_.leader() != nullptr; }, 15s));
  for (const Duration end = world_.now() + 10s; world_.now() < end; world_.run_for(200ms)) ASSERT_NE(increment(), "");

  for (const size_t late : {1, 2}) cluster_.node(late).start();
  world_.run_for(15s);
  EXPECT_EQ(increment(), "");
}

TEST_F(RebuildOfThree, TheOperatorIsToldOfNodesThatHadCrashed) {
  ASSERT_EQ(increment(), "");
  cluster_.node(0).crash(false);
  world_.after(1s, [this] { cluster_.node(0).start(); });
  EXPECT_THAT(rebuild(cluster_).value_or(""), ::testing::HasSubstr("have only what they had saved: node0:7000."));
}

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
    ASSERT_TRUE(rebuild(cluster_).ok());
  }

  bool older_member_joins() {
    older_.emplace(cluster_.clients(), replicas_);
    return world_.run_until([&] { return older_->joined(); }, 15s);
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

TEST_P(RebuildInAnUpgrade, AndIfItIsLateAndTheOthersHaveRestarted) {
  expect_all_to_serve_with(kOlderVersion);
  for (sim::Member& node : cluster_.nodes()) {
    node.crash(false);
    node.start();
  }
  world_.run_for(15s);
  ASSERT_TRUE(older_member_joins());
  expect_all_to_serve_with(kOlderVersion);
}

TEST_P(RebuildInAnUpgrade, AnOlderMemberThatRunsIsNotReplacedByItsStandIn) {
  sim::Machine& machine = world_.add_machine("older");
  OlderMember older(machine.env(), replicas_);
  ASSERT_TRUE(world_.run_until([&] { return older.joined(); }, 15s));
  expect_all_to_serve_with(kOlderVersion);
  world_.run_for(1s);
  machine.pause();
  ASSERT_TRUE(rebuild(cluster_).ok());
  expect_all_to_serve_with(kOlderVersion);
  machine.resume();
  EXPECT_TRUE(world_.run_until([&] { return older.may_join_again(); }, 5s));
}

TEST_P(RebuildInAnUpgrade, GoesOnWithoutAnOlderMemberThatIsLost) {
  expect_all_to_serve_with(kOlderVersion);
  std::optional<Status> removal;
  cluster_.admin().command(log::RemoveNode{"older:7000"}, [](View) {}, [&](const Status& status) { removal = status; });
  ASSERT_TRUE(world_.run_until([&] { return removal.has_value(); }, 15s));
  EXPECT_EQ(removal, Status());
  world_.run_for(11s);
  expect_all_to_serve_with(machine::kBehaviourVersion);
}

}  // namespace
}  // namespace lockstep::node
