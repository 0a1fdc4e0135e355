#include "common/wire/link.h"

#include <gmock/gmock.h>

#include "sim/world.h"
#include "testing/quiet.h"
#include "testing/recorder.h"

namespace lockstep::wire {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using testing::LinkRecorder;

struct Pair {
  explicit Pair(uint64_t seed = 1) : world(seed) {
    testing::quiet_logs();
    world.network().timing().split_chance = 0.7;
    CHECK(server->listen("b:1").ok());
    server->serve(Service::kRaft, [this](std::unique_ptr<Link> link) { accepted.emplace(std::move(link)); });
  }

  sim::World world;
  io::Env& a = world.add_machine("a").env();
  io::Env& b = world.add_machine("b").env();
  std::unique_ptr<Endpoint> client = make_endpoint(a.loop, a.network);
  std::unique_ptr<Endpoint> server = make_endpoint(b.loop, b.network);
  std::optional<LinkRecorder> accepted;
};

TEST(Link, MessagesSurviveSplittingAndPauses) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    Pair pair(seed);
    Rng& rng = pair.world.rng();
    LinkRecorder link(pair.client->connect("b:1", Service::kRaft));
    ASSERT_TRUE(pair.world.run_until([&] { return pair.accepted.has_value(); }, 1s));
    bool paused = false;
    pair.accepted->after_message = [&] {
      EXPECT_FALSE(paused);
      pair.accepted->link->pause_reading(paused = rng.chance(0.2));
    };

    std::vector<Bytes> sent;
    for (int count = 0; count < 100; ++count) {
      const Bytes body(rng.below(count % 20 == 0 ? 600'000 : 30), static_cast<char>(count));
      link.link->send({"", body, body});
      sent.push_back(body + body);
    }
    while (pair.accepted->closings.empty()) {
      pair.world.run_for(1ms);
      pair.accepted->link->pause_reading(paused = false);
      if (link.link && link.link->unsent() == 0) link.link.reset();
    }
    EXPECT_TRUE(pair.accepted->messages == sent) << "seed " << seed;
  }
}

TEST(Link, CarriesTheLargestMessageAndMayBeDestroyedByItsHandler) {
  Pair pair;
  LinkRecorder link(pair.client->connect("b:1", Service::kRaft));
  link.after_message = [&] { link.link.reset(); };
  pair.world.run_for(1s);
  pair.accepted->link->send({Bytes(kMessageBytesMax, 'x')});
  pair.accepted->link->send({"unread"});
  pair.world.run_for(10s);
  ASSERT_EQ(link.messages.size(), 1);
  EXPECT_EQ(link.messages[0].size(), kMessageBytesMax);
  EXPECT_EQ(pair.accepted->closings.size(), 1);
}

TEST(Link, AnotherClusterIsRefusedByName) {
  Pair pair;
  pair.client->set_cluster(0xaaaa);
  pair.server->set_cluster(0xbbbb);
  LinkRecorder link(pair.client->connect("b:1", Service::kRaft));
  link.link->send({"hello"});
  pair.world.run_for(1s);
  EXPECT_FALSE(pair.accepted);
  ASSERT_EQ(link.closings.size(), 1);
  EXPECT_TRUE(absl::IsPermissionDenied(link.closings[0]));
  EXPECT_THAT(Bytes(message_of(link.closings[0])), HasSubstr("cluster 000000000000bbbb"));
}

TEST(Link, EachSideTellsWhatItCallsTheCallee) {
  Pair pair;
  pair.server->set_name("other:1");
  LinkRecorder link(pair.client->connect("b:1", Service::kRaft));
  pair.client->set_cluster(7);
  link.link->send({"greets again"});
  pair.world.run_for(1s);
  EXPECT_EQ(link.link->callee_name(), "other:1");
  EXPECT_EQ(pair.accepted->link->callee_name(), "b:1");
}

TEST(Link, EachEndLearnsTheOthersDialect) {
  Pair pair;
  LinkRecorder link(pair.client->connect("b:1", Service::kRaft));
  pair.world.run_for(1s);
  EXPECT_EQ(link.link->peer_dialect(), kDialect);
  EXPECT_EQ(pair.accepted->link->peer_dialect(), kDialect);
}

TEST(Link, ClusterLearntLaterIsAnnouncedAndChecked) {
  Pair pair;
  LinkRecorder link(pair.client->connect("b:1", Service::kRaft));
  link.link->send({"one"});
  pair.client->set_cluster(7);
  link.link->send({"two"});
  pair.world.run_for(1s);
  EXPECT_EQ(pair.accepted->link->peer_cluster(), 7);

  pair.server->set_cluster(8);
  link.link->send({"three"});
  pair.world.run_for(1s);
  EXPECT_THAT(pair.accepted->messages, ElementsAre("one", "two"));
  EXPECT_TRUE(absl::IsPermissionDenied(pair.accepted->closings.at(0)));
  EXPECT_TRUE(absl::IsPermissionDenied(link.closings.at(0)));
}

TEST(Link, MissingServiceIsWorthAnotherTry) {
  Pair pair;
  LinkRecorder link(pair.client->connect("b:1", Service::kSnapshot));
  pair.world.run_for(1s);
  EXPECT_TRUE(absl::IsUnavailable(link.closings.at(0)));
}

TEST(Link, StrangersAndSilentPeersAreDropped) {
  Pair pair;
  testing::SocketRecorder stranger(pair.a.network.connect("b:1"));
  testing::SocketRecorder silent(pair.a.network.connect("b:1"));
  stranger.socket->output() += "*1\r\n$4\r\nPING\r\n";
  pair.world.run_for(1s);
  EXPECT_FALSE(stranger.closings.empty());
  EXPECT_TRUE(silent.closings.empty());
  pair.world.run_for(10s);
  EXPECT_FALSE(silent.closings.empty());
  EXPECT_FALSE(pair.accepted);
}

}  // namespace
}  // namespace lockstep::wire
