#include "node/member/slowdown.h"

#include <gtest/gtest.h>

#include <list>

#include "common/base/logging.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/new_node.h"
#include "sim/cluster/seeds.h"
#include "testing/known_fault.h"
#include "testing/store_driver.h"

namespace lockstep::node {
namespace {

// Two nodes take writes. The third has a disk on which it applies them hardly faster than they come.
class Returning : public ::testing::Test {
 protected:
  static constexpr size_t kValueBytes = 8 * kKiB;
  static constexpr size_t kLate = 3;

  static void SetUpTestSuite() { set_least_severity(Severity::kFatal); }
  void SetUp() override {
    cluster.node(0).retire();
    for (size_t index = 1; index <= kLate; ++index) sim::add_node(cluster, kMiB);
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
    for (size_t client = 0; client < 8; ++client) clients.emplace_back(cluster, verdict, 1 + client % 2);
  }
  void TearDown() override { EXPECT_EQ(verdict.text(), ""); }

  // Each client writes once a period: unless it still waits for a reply, or if `relentless` even then.
  void write_for(Duration time, Visitor<bool()> done = [] { return false; }) {
    for (const Duration end = world.now() + time; world.now() < end && !done(); world.run_for(period)) {
      for (size_t client = 0; client < clients.size(); ++client) {
        if (clients[client].was_refused() && clients[client].idle()) reconnect(client);
        if (!relentless && !clients[client].idle()) continue;
        clients[client].send({"SET", std::to_string(world.rng().below(400)), value}, [&](const sim::Answer& answer) {
          ++(answer.kind == sim::Answer::Kind::kReply ? written : failed);
          longest = std::max(longest, world.now() - answer.sent);
        });
      }
    }
  }
  void reconnect(size_t client) {
    std::destroy_at(&clients[client]);
    std::construct_at(&clients[client], cluster, verdict, 1 + client % 2);
  }
  int writes_in(Duration time) {
    const int before = written;
    write_for(time);
    return written - before;
  }

  void return_after(Duration absence, Duration disk_write) {
    late().crash(false);
    write_for(absence);
    late().machine.disk().timing().write = {disk_write, disk_write};
    late().start();
  }
  Duration time_until_it_serves() {
    const Duration began = world.now();
    write_for(20s, [&] { return late().node()->state() == feed::NodeState::kServing; });
    return world.now() - began;
  }
  sim::Member& late() { return cluster.node(kLate); }

  sim::World world{sim::first_seed([](sim::Cluster& drawn) { return drawn.nodes().size() == 1; })};
  sim::Verdict verdict{world};
  sim::Cluster cluster{world};
  const Bytes value = testing::random_bytes(world.rng(), kValueBytes);
  std::deque<sim::Connection> clients;
  Duration period = 50ms;
  bool relentless = false;
  int written = 0;
  int failed = 0;
  Duration longest{0};
};

TEST_F(Returning, OneThatBarelyKeepsUpServesInTimeAndNoWriteIsRefused) {
  return_after(4s, 26ms);
  EXPECT_LT(time_until_it_serves(), 10s);
  EXPECT_EQ(failed, 0);
  EXPECT_LT(longest, 500ms);
}

TEST_F(Returning, KnownFaultOneThatIsSlowSlowsTheOthersWrites) {
  const int usual = writes_in(2s);
  return_after(4s, 100ms);
  write_for(20s, [&] { return late().figure("comeback_pleas") >= 5; });
  EXPECT_KNOWN_FAULT(writes_in(2s) < usual * 3 / 4,
                     "they give way, so that it may serve within the time of a recovery");
}

TEST_F(Returning, SmallWritesDoNotWaitBehindLargeOnes) {
  const Bytes large = testing::random_bytes(world.rng(), 200 * kKiB);
  std::list<sim::Connection> uploaders;
  return_after(4s, 100ms);
  while (late().figure("comeback_pleas") < 60 && world.now() < 60s) {
    uploaders.remove_if([](const sim::Connection& uploader) { return uploader.idle(); });
    while (uploaders.size() < 6) uploaders.emplace_back(cluster, verdict, 1).send({"SET", "large", large});
    write_for(200ms);
  }
  EXPECT_GE(late().figure("comeback_pleas"), 60);
  EXPECT_EQ(failed, 0);
  EXPECT_LT(longest, 500ms);
}

TEST_F(Returning, AlsoIfTheClientsDoNotWaitForTheirReplies) {
  relentless = true;
  period = 20ms;
  return_after(4s, 12ms);  // on which it cannot keep up at all
  EXPECT_LT(time_until_it_serves(), 20s);
}

TEST_F(Returning, OneGoesOnAskingUntilItHasClosedIn) {
  relentless = true;
  period = 20ms;
  return_after(4s, 12ms);
  const auto has_closed_in = [&] { return late().node()->lease().left(late().machine.env().loop.now()) > 1s; };
  write_for(20s, has_closed_in);
  EXPECT_TRUE(has_closed_in());
}

TEST_F(Returning, MeanwhileANewSubscriberIsCountedEverywhereAtOnce) {
  return_after(4s, 100ms);
  write_for(20s, [&] { return late().figure("comeback_pleas") > 2; });
  std::deque<sim::Connection> subscribers;
  for (int64_t count = 1; count <= 4; ++count) {
    sim::Connection& subscriber = subscribers.emplace_back(cluster, verdict, 1);
    subscriber.on_push = [](const resp::Value& /*message*/) {};
    subscriber.send({"SUBSCRIBE", "news"});
    write_for(2s, [&] { return subscriber.idle(); });
    sim::Connection publisher(cluster, verdict, 2);
    publisher.send({"PUBLISH", "news", "!"}, [&](const sim::Answer& answer) { EXPECT_EQ(answer.value.number, count); });
    write_for(2s, [&] { return publisher.idle(); });
    write_for(150ms);
  }
  EXPECT_NE(late().node()->state(), feed::NodeState::kServing);
}

TEST_F(Returning, OneThatIsQuickSlowsNobody) {
  return_after(4s, 1ms);
  write_for(5s);
  EXPECT_LT(longest, 100ms);
}

TEST_F(Returning, NorDoesOneThatIsStuck) {
  return_after(4s, 1h);
  write_for(10s);
  EXPECT_LT(longest, 100ms);
}

TEST_F(Returning, OneThatCannotCatchUpIsNotWaitedForLong) {
  const int usual = writes_in(2s);
  return_after(4s, 100ms);
  write_for(40s, [&] { return late().figure("comeback_pleas") == 75; });
  write_for(1s);
  ASSERT_NE(late().node()->state(), feed::NodeState::kServing);
  EXPECT_EQ(writes_in(2s), usual);
  EXPECT_EQ(failed, 0);
}

TEST(WriteSlowdown, EndlessRequestsCostLittleOfTheTime) {
  WriteSlowdown way;
  Duration held{0};
  for (Duration time = 1h; time < 2h; time += 20ms) {
    if (time % SlowdownRequester::kPeriod == 0us) way.on_request(Instant(time));
    way.advance(Instant(time), 3);
    if (way.holds(Instant(time))) held += 20ms;
  }
  EXPECT_GT(held, 30s);
  EXPECT_LT(held, 8min);
}

}  // namespace
}  // namespace lockstep::node
