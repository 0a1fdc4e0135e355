// Stories of an operator's commands: each comes to an end, and what it says of the outcome stays true.
#include "testing/log_story.h"

namespace lockstep::log {
namespace {

using ::testing::HasSubstr;

class Orders : public lockstep::testing::LogStory {
 protected:
  Status order(const Bytes& to, const AdminRequest& request) {
    return cluster().administer<Status>([&](Admin& admin, auto done) { admin.found(to, request, std::move(done)); });
  }
  // As with `--log` and that list.
  Status command_through(std::vector<Bytes> listed, const AdminRequest& request) {
    io::Env& env = std::ranges::find(world().machines(), "admin", &sim::Machine::name)->env();
    const auto endpoint = wire::make_endpoint(env.loop, env.network);
    Admin admin(env.loop, *endpoint, std::move(listed));
    std::optional<Status> outcome;
    admin.command(request, [](View /*progress*/) {}, [&](const Status& status) { outcome = status; });
    world().run_until([&] { return outcome.has_value(); }, 25s);
    return outcome.value_or(failure("the command has not ended"));
  }
  // The log trims by nodes 0 and 1, always ahead of node 2. Node 0 does not serve, so it may be removed.
  void outrun_node_2() {
    cluster().node(0)->leave_service();
    cluster().node(2)->set_checkpoint_time(500ms);
    cluster().load(5ms, 100);
    for (Duration at = 0ms; at < 30s; at += 80ms) {
      world().after(at, [this] {
        for (const size_t i : {0, 1}) cluster().node(i)->checkpoint();
      });
    }
    world().run_for(1s);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Orders, ::testing::Range<uint64_t>(1, 4));

TEST_P(Orders, ADeposedLeaderDoesNotSayThatOneIsCarriedOut) {
  begin();
  for (const bool adds : {true, false}) {
    world().run_for(3s);
    const size_t deposed = leader();
    const Bytes address = cluster().addresses()[deposed];
    world().network().partition({replica(deposed).name()}, {replica(deposed + 1).name(), replica(deposed + 2).name()});
    const auto leads = [&](size_t i) { return cluster().standing(i % 3)->leads(); };
    ASSERT_TRUE(cluster().poll_until([&] { return leads(deposed + 1) || leads(deposed + 2); }, 1s));
    ASSERT_TRUE(leads(deposed));
    // For all that it knows, its successor has removed it.
    const AdminRequest request = adds ? AdminRequest(ChangeReplica{address, true}) : MoveLeader{address};
    EXPECT_EQ(order(address, request), absl::UnavailableError("there is no leader"));
    world().network().heal();
  }
}

TEST_P(Orders, ARemovalIsNotDoneWhileARecoveryCouldGiveItUp) {
  begin();
  cluster().node(2)->leave_service();
  world().run_for(1s);
  const size_t first = leader();
  const std::vector<Bytes> unaware{replica(first + 2).name(), "node0", "node1", "node2"};
  world().network().partition({replica(first).name(), replica(first + 1).name()}, unaware);
  const RemoveNode removal{"node2:7000", true};
  EXPECT_THAT(cluster().command(removal).message(), HasSubstr("must see the removal"));

  for (const size_t i : {0, 1}) {
    replica(first + i).power_off();
    // Or what it has sent would still arrive.
    for (const Bytes& other : unaware) world().network().reset(replica(first + i).name(), other);
  }
  replica(first + 1).disk().wipe();
  replica(first + 1).start();
  world().network().heal();
  ASSERT_TRUE(cluster().settles_within(15s)) << report();
  EXPECT_EQ(cluster().standing(leader(), true)->nodes.size(), 3);
  EXPECT_EQ(cluster().command(removal), Status());
}

TEST_P(Orders, ARemovalEndsThoughTheListNamesAMachineThatIsGoneAndNotTheLeader) {
  begin();
  outrun_node_2();
  world().add_machine("gone").power_off();
  std::vector<Bytes> listed = cluster().addresses();
  listed[leader()] = "gone:7000";
  EXPECT_EQ(command_through(listed, RemoveNode{"node0:7000"}), Status());
}

TEST_P(Orders, ARemovalEndsThoughTheOperatorIsFarAway) {
  begin();
  outrun_node_2();
  for (size_t i = 0; i < 3; ++i) {
    world().network().set_delay("admin", replica(i).name(), {270ms, 270ms});
    world().network().set_delay(replica(i).name(), "admin", {270ms, 270ms});
  }
  EXPECT_EQ(command_through(cluster().addresses(), RemoveNode{"node0:7000"}), Status());
}

TEST_P(Orders, OneSoonGoesOnWithTheNextLeader) {
  begin();
  outrun_node_2();
  world().after(100ms, [this] { replica(leader()).power_off(); });
  const Duration began = world().now();
  EXPECT_EQ(cluster().command(RemoveNode{"node0:7000"}), Status());
  EXPECT_LT(world().now() - began, 6s);
}

}  // namespace
}  // namespace lockstep::log
