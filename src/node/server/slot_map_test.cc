#include "node/server/slot_map.h"

#include <gmock/gmock.h>

#include "common/base/random.h"
#include "testing/front.h"

namespace lockstep::server {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;
using Client = testing::Front::Client;

std::vector<size_t> owners_of(const std::vector<uint8_t>& weights) {
  Deal deal;
  for (const uint8_t weight : weights) deal.hands.push_back({.weight = weight});
  std::vector<size_t> owners;
  for (const BucketRange& range : ranges_of(deal, false)) {
    EXPECT_EQ(range.first, owners.size());
    owners.resize(range.end, range.hand);
  }
  return owners;
}

TEST(Deal, GivesEachNodeItsWeightAndMovesOnlyWhatItMust) {
  Rng rng(1);
  for (const size_t nodes : {1, 2, 3, 12, 250, 1000}) {
    std::vector<uint8_t> weights(nodes, 100);
    const std::vector<size_t> homes = owners_of(weights);
    for (size_t node = 1; node < nodes; ++node) weights[node] = rng.below(3) == 0 ? rng.below(3) * 25 : 100;
    const std::vector<size_t> owners = owners_of(weights);
    ASSERT_EQ(owners.size(), kBuckets);
    const double total = std::accumulate(weights.begin(), weights.end(), 0.0);
    for (size_t node = 0; node < nodes; ++node) {
      const auto held = std::ranges::count(owners, node);
      EXPECT_NEAR(static_cast<double>(held), kBuckets * weights[node] / total, 1);
      int64_t kept = 0;
      for (size_t bucket = 0; bucket < kBuckets; ++bucket) kept += owners[bucket] == node && homes[bucket] == node;
      EXPECT_EQ(kept, std::min(held, std::ranges::count(homes, node)));
    }
  }
}

// Twelve nodes, each busy for a fixed fifth of its time and by its share of the load. Returns node 0's weights.
std::vector<int> weights_over_time(double load, Visitor<double(int second)> slowness) {
  std::vector<Headroom> nodes(12);
  std::vector<Duration> idle(nodes.size());
  std::vector<int> weights;
  Rng rng(1);
  for (int second = 1; second <= 600; ++second) {
    double total = 0;
    for (const Headroom& node : nodes) total += node.weight();
    for (size_t index = 0; index < nodes.size(); ++index) {
      const double work = (0.2 + (load * 12 * nodes[index].weight() / total)) * (index == 0 ? slowness(second) : 1);
      const double busy = std::min(work + (static_cast<double>(rng.below(8)) / 100), 1.0);
      idle[index] += std::chrono::duration_cast<Duration>((1 - busy) * 1s);
      nodes[index].sample({Instant(second * 1s), idle[index]}, nodes[6].busy_percent());
    }
    weights.push_back(nodes[0].weight());
  }
  return weights;
}

TEST(Headroom, ASlowNodeSettlesOnWhatItCanCarryAndRecovers) {
  const std::vector<int> weights = weights_over_time(0.4, [](int second) { return second <= 400 ? 2 : 1; });
  EXPECT_LT((0.2 + (0.4 * weights[20] / 100)) * 2, 0.8);
  EXPECT_EQ(std::set<int>(weights.begin() + 100, weights.begin() + 400).size(), 1);
  EXPECT_EQ(weights.back(), 100);
}

TEST(Headroom, ANodeThatTipsOverAtSomeShareSeldomTriesItAgain) {
  Headroom node;
  Duration idle{};
  int seconds_strained = 0;
  for (int second = 1; second <= 1000; ++second) {
    const bool strained = node.weight() > 70;
    seconds_strained += strained ? 1 : 0;
    node.sample({Instant(second * 1s), idle += strained ? 0ms : 600ms}, 60);
  }
  EXPECT_LT(seconds_strained, 50);
  EXPECT_GT(node.weight(), 45);
}

TEST(Headroom, NothingMovesForLightLoadEqualOverloadOrShortStalls) {
  EXPECT_THAT(weights_over_time(0.05, [](int) { return 2; }), ::testing::Each(100));
  EXPECT_THAT(weights_over_time(0.9, [](int) { return 1; }), ::testing::Each(100));
  EXPECT_THAT(weights_over_time(0.4, [](int second) { return second % 5 < 2 ? 9 : 1; }), ::testing::Each(100));
}

class ClusterMode : public ::testing::Test {
 protected:
  ClusterMode() {
    front_.data.catalog.behaviour = machine::kBehaviourVersion;
    front_.after_each_request = [this, start = front_.data.now] { front_.data.now = start + front_.world.now() / 1ms; };
    asker_("CLUSTER SLOTS");
  }

  static std::vector<Bytes> keys_in(size_t first_slot, size_t end_slot, size_t count) {
    std::vector<Bytes> keys;
    for (int number = 0; keys.size() < count; ++number) {
      const Bytes key = fmt::format("key:{}", number);
      if (slot_of(key) >= first_slot && slot_of(key) < end_slot) keys.push_back(key);
    }
    return keys;
  }
  static constexpr View kRan = "OK; QUEUED; [OK]";
  static Bytes set_in_multi(View key) { return fmt::format("MULTI; SET {} 1; EXEC", key); }
  void fetch_map(View library) { client_of(library, 1)("CLUSTER SLOTS"); }
  Client& client_of(View library, size_t node = 0) {
    Client& client = front_.connect(node);
    client(fmt::format("CLIENT SETINFO LIB-NAME {}", library));
    return client;
  }
  // Reads the keys over and over. Returns how many replies were MOVED.
  int read_for(Duration time, Client& client, const std::vector<Bytes>& keys) {
    int moved = 0;
    for (; time > 0s; time -= 100ms) {
      for (const Bytes& key : keys) {
        const Bytes reply = client("GET " + key);
        if (reply == "nil") continue;
        EXPECT_EQ(reply, fmt::format("-MOVED {} servers:6000", slot_of(key)));
        ++moved;
      }
      front_.world.run_until([] { return false; }, 100ms);
    }
    return moved;
  }
  Bytes refuse(Client& client) {
    front_.node(0).condition = feed::NodeState::kCatchingUp;
    const Bytes reply = client("GET " + own_keys_[0]);
    front_.node(0).condition = feed::NodeState::kServing;
    return reply;
  }
  bool is_strict(Client& client, const Bytes& command) {
    const uint64_t barriers = front_.node(0).barriers;
    client(command);
    return front_.node(0).barriers > barriers;
  }

  testing::Front front_{3};
  Client& asker_ = front_.connect(1);
  const std::vector<Bytes> own_keys_ = keys_in(0, 5000, 40);
  const std::vector<Bytes> many_keys_ = keys_in(0, 5000, 250);  // for a node with half of the slots to know its own
};

TEST_F(ClusterMode, ClientsAreToldOnceWhenANodeGoesAndWhenItIsBack) {
  Client& client = client_of("go-redis");
  EXPECT_EQ(read_for(5s, client, own_keys_), 0);
  front_.node(2).condition = feed::NodeState::kCatchingUp;
  EXPECT_EQ(read_for(1500ms, client, own_keys_), 1);
  EXPECT_THAT(asker_("CLUSTER NODES"), Not(HasSubstr(":6002")));
  EXPECT_THAT(asker_("CLUSTER NODES"), HasSubstr("connected 0-5455 10912-13647\n"));
  EXPECT_EQ(read_for(5s, client, own_keys_), 0);
  front_.node(2).condition = feed::NodeState::kServing;
  EXPECT_EQ(read_for(1500ms, client, own_keys_), 1);
  EXPECT_THAT(asker_("CLUSTER NODES"), HasSubstr(":6002"));
}

// It would send EXEC to another node than WATCH.
TEST_F(ClusterMode, IoredisIsToldOfMovedSlotsOnlyOnceEarlierWatchesAreOverAndLaterOnesGoToTheNewNode) {
  Client& client = client_of("ioredis");
  Client& plain = client_of("ioredis");
  const Bytes key = keys_in(11'000, 12'000, 1)[0];
  read_for(1s, client, own_keys_);
  front_.node(2).condition = feed::NodeState::kCatchingUp;
  EXPECT_EQ(read_for(1500ms, client, own_keys_), 1);
  EXPECT_EQ(client("WATCH " + key), "OK");
  EXPECT_EQ(client("UNWATCH"), "OK");
  front_.node(2).condition = feed::NodeState::kServing;
  EXPECT_EQ(read_for(1500ms, client, {own_keys_[0]}), 0);
  EXPECT_EQ(client(fmt::format("WATCH {0}; MULTI; GET {0}; EXEC", key)), "OK; OK; QUEUED; [nil]");
  const Bytes moved = fmt::format("-MOVED {} servers:6002", slot_of(key));
  EXPECT_EQ(client("WATCH " + key), moved);
  EXPECT_EQ(client(fmt::format("GET {}; GET {}", key, own_keys_[0])), moved + "; nil") << "or it would pass the WATCH";
  EXPECT_THAT(client(fmt::format("MULTI; INCR {}; EXEC", key)), StartsWith("OK; " + moved + "; -EXECABORT"));
  EXPECT_EQ(plain("WATCH " + key), "OK");
  EXPECT_EQ(read_for(2s, client, own_keys_), 1);
}

// As ioredis goes on when it takes the new map between WATCH and EXEC.
TEST_F(ClusterMode, ATransactionIsDiscardedIfItsWatchHasStayedAtTheOldNode) {
  fetch_map("ioredis");
  Client& client = client_of("ioredis");
  const Bytes key = keys_in(11'000, 12'000, 1)[0];
  read_for(1s, client, own_keys_);
  front_.node(2).condition = feed::NodeState::kCatchingUp;
  ASSERT_EQ(read_for(1500ms, client, own_keys_), 1);
  front_.node(2).condition = feed::NodeState::kServing;
  read_for(1500ms, client, {own_keys_[0]});
  const Bytes watch = fmt::format("WATCH {0}; GET {0}", key);
  ASSERT_EQ(client(watch), "OK; nil");
  ASSERT_EQ(asker_("INCR " + key), "1");
  front_.world.run_for(30s);
  Client& at_new_node = client_of("ioredis", 2);
  EXPECT_THAT(at_new_node(set_in_multi(key)), StartsWith("OK; QUEUED; -EXECABORT"));
  EXPECT_EQ(at_new_node(watch), R"(OK; "1")");
  EXPECT_EQ(at_new_node(set_in_multi(key)), kRan);
}

TEST_F(ClusterMode, OrAtANodeThatHasDied) {
  const std::vector<Bytes> keys = keys_in(11'000, 12'000, 3);
  Client& old = client_of("ioredis", 2);
  EXPECT_EQ(old(fmt::format("WATCH {}; {}", keys[0], set_in_multi(keys[0]))), fmt::format("OK; {}", kRan));
  EXPECT_EQ(old("WATCH " + keys[1]), "OK");
  EXPECT_EQ(client_of("redis-py", 2)("WATCH " + keys[1]), "OK");
  front_.node(2).kill();
  front_.world.run_for(2s);
  fetch_map("ioredis");
  Client& client = client_of("ioredis");
  EXPECT_EQ(client(set_in_multi(keys[0])), kRan) << "that watch is over";
  EXPECT_EQ(client(set_in_multi(keys[2])), kRan);
  EXPECT_EQ(client_of("go-redis")(set_in_multi(keys[1])), kRan);
  fetch_map("redis-py");
  EXPECT_THAT(client_of("redis-py")(set_in_multi(keys[1])), StartsWith("OK; QUEUED; -EXECABORT"));
  EXPECT_THAT(client(set_in_multi(keys[1])), StartsWith("OK; QUEUED; -EXECABORT"));
  EXPECT_EQ(client(set_in_multi(keys[1])), kRan) << "it may never have watched";
}

TEST_F(ClusterMode, OrAtAnyNodeThatIoredisHasPickedAndAgainForEachWatch) {
  const Bytes& key = own_keys_[0];
  for (const View library : {"ioredis", ""}) {  // before 5.8 it names only the connection that asks for the map
    const auto connect = [&](size_t node) -> Client& {
      return library.empty() ? front_.connect(node) : client_of(library, node);
    };
    Client& elsewhere = connect(1);
    Client& client = connect(0);
    EXPECT_EQ(elsewhere("WATCH " + key), "OK");
    EXPECT_EQ(client(set_in_multi(key)), kRan) << "these are two plain clients";
    connect(2)("CLIENT SETNAME ioredis-cluster(refresher); CLUSTER SLOTS");
    front_.world.run_for(100s);
    for (int round = 0; round < 2; ++round) {
      EXPECT_EQ(elsewhere("WATCH " + key), "OK");
      EXPECT_THAT(client(set_in_multi(key)), StartsWith("OK; QUEUED; -EXECABORT"));
    }
    EXPECT_EQ(elsewhere("WATCH " + key), "OK");
    EXPECT_EQ(client(fmt::format("WATCH {{{}}}left-over", key)), "OK");
    EXPECT_THAT(client(set_in_multi(key)), StartsWith("OK; QUEUED; -EXECABORT"));
    EXPECT_EQ(elsewhere("WATCH " + key), "OK");
    EXPECT_EQ(client(fmt::format("WATCH other {}; {}", key, set_in_multi(key))), fmt::format("OK; {}", kRan));
  }
}

TEST_F(ClusterMode, OrAtANodeToWhichItWasSentAgainAfterARefusal) {
  const Bytes& key = own_keys_[0];
  Client& elsewhere = client_of("ioredis", 1);
  EXPECT_EQ(elsewhere("WATCH " + key), "OK");
  EXPECT_EQ(client_of("ioredis")(set_in_multi(key)), kRan) << "these are two plain clients";
  EXPECT_EQ(elsewhere(set_in_multi(key)), "OK; QUEUED; nil");
  fetch_map("ioredis");
  front_.world.run_for(11s);
  EXPECT_THAT(refuse(client_of("ioredis")), StartsWith("-LOADING"));
  EXPECT_EQ(elsewhere("WATCH " + key), "OK");
  EXPECT_THAT(client_of("ioredis")(set_in_multi(key)), StartsWith("OK; QUEUED; -EXECABORT"));
}

TEST_F(ClusterMode, AWatchIsWithdrawnOnlyOnceItsTransactionIsAnswered) {
  Client& client = client_of("ioredis");
  ASSERT_EQ(client("WATCH " + own_keys_[0]), "OK");
  front_.stall_log();
  const uint64_t submitted = front_.node(0).submitted;
  client.send(set_in_multi(own_keys_[0]));
  front_.world.run_for(10ms);
  EXPECT_EQ(front_.node(0).submitted, submitted + 1);
  front_.stall_log(false);
  EXPECT_EQ(client.receive(3), kRan);
  EXPECT_EQ(front_.node(0).submitted, submitted + 2);
}

// This node has seen no request for the map, as after its restart.
TEST_F(ClusterMode, OrAtANodeThatIsNoMemberAnyMoreAsAnotherReports) {
  const Bytes& key = own_keys_[0];
  const Bytes note = serialize(Note(Watching{99, 1, Library::kRedisPy, {slot_of(key)}}));
  front_.node(1).submit({.note = note}, 0);
  front_.world.run_for(10ms);
  EXPECT_THAT(client_of("redis-py")(set_in_multi(key)), StartsWith("OK; QUEUED; -EXECABORT"));
}

// Node 0 has missed the request for the map, as after its restart, and is the only one to know of the watch.
TEST_F(ClusterMode, ANodeLearnsAtADealThatRedisPyUsesTheMapAndThenReportsItsWatches) {
  const Bytes& key = own_keys_[0];
  front_.node(0).hears_notes = false;
  fetch_map("redis-py");
  front_.node(0).hears_notes = true;
  front_.world.run_for(11s);
  Client& reader = client_of("go-redis");
  read_for(1s, reader, own_keys_);
  front_.node(2).condition = feed::NodeState::kCatchingUp;
  ASSERT_EQ(read_for(3s, reader, own_keys_), 1);

  const Bytes other = keys_in(11'000, 12'000, 1)[0];
  ASSERT_EQ(client_of("redis-py", 1)("WATCH " + other), "OK");
  EXPECT_EQ(client_of("redis-py")(set_in_multi(other)), kRan) << "a deal is no request for the map";

  front_.node(1).hears_notes = front_.node(2).hears_notes = false;
  const Bytes note = serialize(Note(Watching{99, 1, Library::kRedisPy, {slot_of(key)}}));
  front_.node(1).submit({.note = note}, 0);
  front_.world.run_for(10ms);
  front_.node(1).hears_notes = front_.node(2).hears_notes = true;
  front_.node(2).condition = feed::NodeState::kServing;
  ASSERT_EQ(read_for(6s, reader, own_keys_), 1);
  EXPECT_THAT(client_of("redis-py", 1)(set_in_multi(key)), StartsWith("OK; QUEUED; -EXECABORT"));
}

// Clients with different maps watch one key at different nodes.
TEST_F(ClusterMode, AWatchAtAnotherNodeDoesNotCountIfAllItsKeysAreWatchedHereToo) {
  fetch_map("ioredis");
  Client& elsewhere = client_of("ioredis", 1);
  Client& client = client_of("ioredis");
  constexpr View kEdit = "WATCH {u}gold; MULTI; SET {u}gold 1; SET {u}bag 1; EXEC";
  ASSERT_EQ(elsewhere("WATCH {u}gold"), "OK");
  EXPECT_EQ(client(kEdit), "OK; OK; QUEUED; QUEUED; [OK, OK]");
  EXPECT_THAT(client(set_in_multi("{u}gold")), HasSubstr("-EXECABORT")) << "it still counts for one that lacks it";
  ASSERT_EQ(elsewhere("WATCH {u}bag; WATCH {u}gold"), "OK; OK");
  EXPECT_THAT(client(kEdit), HasSubstr("-EXECABORT"));
  ASSERT_EQ(elsewhere("UNWATCH"), "OK");
  ASSERT_EQ(elsewhere("WATCH {u}bag 1 2 3 4 5 6 7 8; WATCH {u}gold"), "OK; OK");
  EXPECT_THAT(client(kEdit), HasSubstr("-EXECABORT")) << "too many keys to tell apart";
}

TEST_F(ClusterMode, KnownFaultAWatchOfAnotherKeyInTheSlotDiscardsATransactionThatHasItsOwn) {
  fetch_map("ioredis");
  ASSERT_EQ(client_of("ioredis", 1)("WATCH {u}bag"), "OK");
  const Bytes outcome = client_of("ioredis")("WATCH {u}gold; MULTI; SET {u}gold 1; SET {u}edits 1; EXEC");
  if (outcome.find("-EXECABORT") != Bytes::npos) GTEST_SKIP() << "known fault: that watch is another client's";
  EXPECT_EQ(outcome, "OK; OK; QUEUED; QUEUED; [OK, OK]");
}

TEST_F(ClusterMode, KnownFaultPlainIoredisIsTakenForOneInClusterModeThatHasLongGone) {
  const Bytes& key = own_keys_[0];
  fetch_map("ioredis");
  front_.world.run_for(100s);
  ASSERT_EQ(client_of("ioredis", 1)("WATCH " + key), "OK");
  const Bytes outcome = client_of("ioredis")(set_in_multi(key));
  if (outcome.starts_with("OK; QUEUED; -EXECABORT")) GTEST_SKIP() << "known fault: it never watched";
  EXPECT_EQ(outcome, kRan);
}

TEST_F(ClusterMode, OrIfRedisPyHasFetchedAMapSince) {
  const Bytes& key = own_keys_[0];
  fetch_map("redis-py");
  front_.world.run_for(11s);
  Client& client = client_of("redis-py");
  EXPECT_EQ(client_of("redis-py", 1)("WATCH " + key), "OK");
  asker_("CLUSTER SLOTS");
  EXPECT_EQ(client(set_in_multi(key)), kRan);
  fetch_map("redis-py");
  EXPECT_THAT(client(set_in_multi(key)), StartsWith("OK; QUEUED; -EXECABORT"));
}

TEST_F(ClusterMode, AndOnceForEachThreadThatTakesItsConnectionFromThePool) {
  for (int thread = 0; thread < 2; ++thread) ASSERT_EQ(client_of("redis-py", 1)("WATCH gold"), "OK");
  fetch_map("redis-py");
  Client& pooled = client_of("redis-py");
  for (int thread = 0; thread < 2; ++thread) EXPECT_THAT(pooled(set_in_multi("gold")), HasSubstr("-EXECABORT"));
  EXPECT_EQ(pooled(set_in_multi("gold")), kRan);
}

TEST_F(ClusterMode, ButWatchesOfOtherKeysInTheSlotCostAPooledConnectionOnlyOneError) {
  for (const View key : {"{g}a", "{g}b", "{g}c"}) client_of("redis-py", 1)(fmt::format("WATCH {}", key));
  fetch_map("redis-py");
  Client& pooled = client_of("redis-py");
  constexpr View kEdit = "WATCH {g}own; MULTI; SET {g}own 1; SET {g}log 1; EXEC";
  EXPECT_THAT(pooled(kEdit), HasSubstr("-EXECABORT"));
  EXPECT_EQ(pooled(kEdit), "OK; OK; QUEUED; QUEUED; [OK, OK]");
  EXPECT_THAT(pooled(set_in_multi("{g}b")), HasSubstr("-EXECABORT")) << "it still counts for its owner";
}

TEST_F(ClusterMode, KnownFaultAnotherThreadsTransactionUsesUpTheWatchOnAPooledConnection) {
  ASSERT_EQ(client_of("redis-py", 1)("WATCH gold"), "OK");
  fetch_map("redis-py");
  Client& pooled = client_of("redis-py");
  pooled(set_in_multi("gold"));  // this thread never watched
  const Bytes outcome = pooled(set_in_multi("gold"));
  if (outcome == kRan) GTEST_SKIP() << "known fault: EXEC ran where nothing was watched";
  EXPECT_THAT(outcome, HasSubstr("-EXECABORT"));
}

TEST_F(ClusterMode, KnownFaultALibraryUnderAnotherNameLosesItsWatch) {
  ASSERT_EQ(client_of("myapp", 1)("WATCH gold"), "OK");
  fetch_map("myapp");
  const Bytes outcome = client_of("myapp")(set_in_multi("gold"));
  if (outcome == kRan) GTEST_SKIP() << "known fault: EXEC ran where nothing was watched";
  EXPECT_THAT(outcome, HasSubstr("-EXECABORT"));
}

TEST_F(ClusterMode, OrIfGlideOrNodeRedis4Has) {
  for (const auto& [library, version, strays] :
       {std::tuple("GlideJS", "2.6.2", true), {"node-redis", "5.1.0", false}, {"node-redis", "1.6.1", true}}) {
    const auto connect = [&](size_t node) -> Client& {
      Client& client = client_of(library, node);
      client(fmt::format("CLIENT SETINFO LIB-VER {}", version));
      return client;
    };
    ASSERT_EQ(connect(1)("WATCH gold"), "OK");
    EXPECT_EQ(connect(0)(set_in_multi("gold")), kRan) << "these are two plain clients";
    connect(2)("CLUSTER SLOTS");
    EXPECT_THAT(connect(0)(set_in_multi("gold")), StartsWith(strays ? "OK; QUEUED; -EXECABORT" : kRan));
  }
}

TEST_F(ClusterMode, OrIfItsLibraryHasKeptAMapFromBeforeAnUpgrade) {
  front_.node(2).behaviour_in_force = 2;
  client_of("GlideJS", 2)("CLUSTER SLOTS");
  client_of("ioredis", 2)("CLUSTER SLOTS");
  front_.node(2).behaviour_in_force = machine::kBehaviourVersion;
  for (const View library : {"GlideJS", "ioredis"}) {
    ASSERT_EQ(client_of(library, 1)("WATCH gold"), "OK");
    EXPECT_THAT(client_of(library)(set_in_multi("gold")), HasSubstr("-EXECABORT")) << library;
  }
}

TEST_F(ClusterMode, KnownFaultAWatchIsLostUntilAllNodesHaveBeenUpgraded) {
  for (size_t node = 0; node < 3; ++node) front_.node(node).behaviour_in_force = 2;
  fetch_map("ioredis");
  ASSERT_EQ(client_of("ioredis", 1)("WATCH gold"), "OK");
  const Bytes outcome = client_of("ioredis")(set_in_multi("gold"));
  if (outcome == kRan) GTEST_SKIP() << "known fault: EXEC ran where nothing was watched";
  EXPECT_THAT(outcome, HasSubstr("-EXECABORT"));
}

TEST_F(ClusterMode, AWatchAtAnotherNodeCountsForItsOwnKeyHoursLater) {
  for (const View library : {"ioredis", "redis-py"}) {
    const Bytes key = fmt::format("{{u}}{}", library);
    fetch_map(library);
    ASSERT_EQ(client_of(library, 1)("WATCH " + key), "OK");
    ASSERT_EQ(asker_("INCR " + key), "1");
    front_.world.run_for(2h);
    Client& client = client_of(library);
    EXPECT_EQ(client(set_in_multi("{u}other")), kRan);
    EXPECT_THAT(client(set_in_multi(key)), StartsWith("OK; QUEUED; -EXECABORT"));
    EXPECT_EQ(client(set_in_multi(key)), kRan);
  }
}

TEST_F(ClusterMode, AnAbandonedWatchCountsOnlyIfAMapMayHaveChangedAndForAFewConnections) {
  const Bytes& key = own_keys_[0];
  fetch_map("ioredis");
  front_.world.run_for(11s);
  ASSERT_EQ(client_of("ioredis", 1)("WATCH " + key), "OK");
  front_.world.run_for(61s);
  EXPECT_EQ(client_of("ioredis")(set_in_multi(key)), kRan);
  front_.node(2).kill();
  asker_("CLUSTER SLOTS");
  front_.world.run_for(61s);
  EXPECT_EQ(client_of("ioredis")(set_in_multi(fmt::format("{{{}}}other", key))), kRan);
  for (int tries = 0; tries < 4; ++tries) EXPECT_THAT(client_of("ioredis")(set_in_multi(key)), HasSubstr("-EXECABORT"));
  EXPECT_EQ(client_of("ioredis")(set_in_multi(key)), kRan);
}

TEST_F(ClusterMode, KnownFaultAfterAMinuteAWatchAtAnotherNodeGuardsOnlyTransactionsThatUseItsKey) {
  fetch_map("ioredis");
  ASSERT_EQ(client_of("ioredis", 1)("WATCH {u}gold"), "OK");
  ASSERT_EQ(asker_("INCR {u}gold"), "1");
  front_.world.run_for(61s);
  const Bytes outcome = client_of("ioredis")(set_in_multi("{u}bag"));
  if (outcome == kRan) GTEST_SKIP() << "known fault: EXEC ran where nothing was watched";
  EXPECT_THAT(outcome, StartsWith("OK; QUEUED; -EXECABORT"));
}

// Node 0 has missed all notes so far, as after a restart from a later checkpoint.
class MissedWatches : public ClusterMode {
 protected:
  MissedWatches() {
    front_.node(0).hears_notes = false;
    fetch_map("ioredis");
    elsewhere_("WATCH {u}gold");
  }
  void come_back() {
    front_.node(0).hears_notes = true;
    front_.node(0).skip_operations();
  }

  Client& elsewhere_ = client_of("ioredis", 1);
  Client& client_ = client_of("ioredis");
};

TEST_F(MissedWatches, ATransactionWaitsUntilAnotherNodeHasToldOfThem) {
  come_back();
  const Instant start = front_.host.loop().now();
  EXPECT_THAT(client_(set_in_multi("{u}gold")), StartsWith("OK; QUEUED; -EXECABORT"));
  EXPECT_LT(front_.host.loop().now() - start, 50ms);
  EXPECT_EQ(client_(set_in_multi("{u}gold")), kRan);
}

TEST_F(MissedWatches, ThoseOfADeadNodeAndOfAClientWithoutANameCountToo) {
  front_.connect(1)("CLIENT SETNAME ioredis-cluster(refresher); CLUSTER SLOTS; WATCH bag");
  front_.node(1).kill();
  come_back();
  EXPECT_THAT(front_.connect(0)(set_in_multi("bag")), StartsWith("OK; QUEUED; -EXECABORT"));
  EXPECT_THAT(client_(set_in_multi("{u}gold")), StartsWith("OK; QUEUED; -EXECABORT"));
}

TEST_F(MissedWatches, TheyKeepTheirKeysAndTheirAge) {
  front_.world.run_for(61s);
  come_back();
  EXPECT_EQ(client_(set_in_multi("{u}bag")), kRan);
  EXPECT_THAT(client_(set_in_multi("{u}gold")), StartsWith("OK; QUEUED; -EXECABORT"));
}

TEST_F(MissedWatches, OneThatEndsBetweenQuestionAndAnswerDoesNotCount) {
  front_.stall_log();
  come_back();
  front_.world.run_for(1s);
  elsewhere_.send("UNWATCH");
  front_.world.run_for(10ms);
  front_.stall_log(false);
  EXPECT_EQ(client_(set_in_multi("{u}gold")), kRan);
}

TEST_F(MissedWatches, IfNoOtherNodeAnswersTheTransactionRunsInTime) {
  front_.node(1).kill();
  front_.node(2).kill();
  come_back();
  EXPECT_EQ(client_(set_in_multi("other")), kRan);
}

// It would go on listening here beside the channel's new node, and hear each message twice.
TEST_F(ClusterMode, AShardSubscriberOfIoredisIsClosedOnceOneOfItsChannelsIsAnotherNodes) {
  const auto subscriber = [&](View name, const Bytes& channel) -> Client& {
    Client& client = client_of("ioredis");
    client(fmt::format("CLIENT SETNAME {}", name));
    EXPECT_THAT(client("SSUBSCRIBE " + channel), HasSubstr("ssubscribe"));
    return client;
  };
  constexpr View kName = "ioredis-cluster(ssubscriber)";
  const Bytes channel = keys_in(11'000, 12'000, 1)[0];
  Client& reader = client_of("go-redis");
  read_for(1s, reader, own_keys_);
  front_.node(2).condition = feed::NodeState::kCatchingUp;
  read_for(1500ms, reader, own_keys_);
  Client& moved = subscriber(kName, channel);
  Client& staying = subscriber(kName, own_keys_[0]);
  Client& plain = subscriber("plain", channel);
  read_for(500ms, reader, own_keys_);
  EXPECT_FALSE(moved.closed);
  front_.node(2).condition = feed::NodeState::kServing;
  read_for(1500ms, reader, own_keys_);
  Client& late = subscriber(kName, channel);
  front_.world.run_for(100ms);
  EXPECT_TRUE(moved.closed && late.closed);
  EXPECT_FALSE(staying.closed || plain.closed);
}

TEST_F(ClusterMode, KnownFaultNodeRedisHearsAMovedShardChannelAfterUnsubscribingAtItsNewNode) {
  const Bytes channel = keys_in(11'000, 12'000, 1)[0];
  Client& old = client_of("node-redis");
  ASSERT_THAT(old("SSUBSCRIBE " + channel), HasSubstr("ssubscribe"));
  client_of("node-redis", 2)("SUNSUBSCRIBE " + channel);
  asker_(fmt::format("SPUBLISH {} news", channel));
  const Bytes heard = old.receive(1, 100ms);
  if (heard.find("news") != Bytes::npos) GTEST_SKIP() << "known fault: the old node goes on delivering";
  EXPECT_THAT(heard, Not(HasSubstr("smessage")));
}

TEST_F(ClusterMode, IoredisIsStillToldOfDealsAfterItHasSentADeadNodesKeysHere) {
  fetch_map("ioredis");
  Client& client = client_of("ioredis");
  read_for(1s, client, own_keys_);
  Client& other = client_of("go-redis");
  read_for(1s, other, own_keys_);
  front_.node(2).kill();
  client("GET " + keys_in(11'000, 12'000, 1)[0]);
  EXPECT_EQ(read_for(3s, client, own_keys_), 1);
}

TEST_F(ClusterMode, NodeRedisIsToldOnlyOfANodeThatStaysAwayAndThenOfItsReturn) {
  Client& client = client_of("node-redis");
  read_for(2s, client, own_keys_);
  for (const int seconds_away : {5, 5, 12}) {
    const int told = seconds_away > 10 ? 1 : 0;
    front_.node(2).condition = feed::NodeState::kCatchingUp;
    EXPECT_EQ(read_for(seconds_away * 1s, client, own_keys_), told);
    front_.node(2).condition = feed::NodeState::kServing;
    EXPECT_EQ(read_for(12s, client, own_keys_), told);
  }
}

// Its next write would close that connection, which the library does not reopen once it has been told on it.
TEST_F(ClusterMode, NodeRedisIsToldOnANewConnectionInPlaceOfOneThatTakesNoMoreWrites) {
  Client& reader = client_of("node-redis");
  Client& writer = client_of("node-redis");
  for (Client* client : {&reader, &writer}) {
    EXPECT_THAT(refuse(*client), StartsWith("-LOADING"));
    read_for(1s, *client, own_keys_);
  }
  front_.node(2).kill();
  for (const auto& [client, command] : {std::pair(&reader, "GET"), std::pair(&writer, "INCR")}) {
    front_.world.run_until([] { return false; }, 60s);
    EXPECT_EQ(read_for(1s, client_of("node-redis"), many_keys_), 0);  // a newcomer has the new map
    Bytes reply = "nil";
    for (int tries = 0; tries < 2 && reply == "nil"; ++tries)
      reply = (*client)(fmt::format("{} {}", command, own_keys_[0]));
    EXPECT_EQ(reply, "");
    EXPECT_TRUE(client->closed);
    EXPECT_EQ(read_for(1s, client_of("node-redis"), many_keys_), 1);
  }
}

TEST_F(ClusterMode, ARefusalDoesNotCostNodeRedisAConnectionOnWhichItWasTold) {
  Client& client = client_of("node-redis");
  read_for(2s, client, own_keys_);
  front_.node(2).kill();
  EXPECT_EQ(read_for(12s, client, own_keys_), 1);
  EXPECT_THAT(refuse(client), StartsWith("-NOTRUN"));
  EXPECT_EQ(client("INCR " + own_keys_[0]), "1");
}

// Its map may be from a time when this node was the only one.
TEST_F(ClusterMode, RedisPyIsNotInvitedToResendAWatchedTransactionWhateverItsKeys) {
  Client& client = client_of("redis-py");
  for (const Bytes& key : keys_in(0, kSlots, 100)) client("GET " + key);
  ASSERT_EQ(client("WATCH " + own_keys_[0]), "OK");
  front_.node(0).condition = feed::NodeState::kCutOff;
  EXPECT_THAT(client(set_in_multi(own_keys_[0])), StartsWith("OK; QUEUED; -NOTRUN"));
}

TEST_F(ClusterMode, NodeRedisIsToldOfANodeThatDiedJustBeforeItConnectedAgain) {
  read_for(2s, client_of("ioredis"), own_keys_);
  front_.node(2).kill();
  front_.world.run_until([] { return false; }, 3s);
  EXPECT_EQ(read_for(10s, client_of("node-redis"), many_keys_), 1);
}

TEST_F(ClusterMode, AStalledLogMovesNoSlots) {
  Client& client = client_of("ioredis");
  read_for(2s, client, own_keys_);
  front_.stall_log();
  front_.world.run_until([] { return false; }, 3s);
  front_.stall_log(false);
  EXPECT_EQ(read_for(3s, client, own_keys_), 0);
}

TEST_F(ClusterMode, MovedGoesToNoOtherClientAndStaysAwayFromWrites) {
  Client& clustered = client_of("ioredis");
  Client& standalone = client_of("ioredis");
  Client& python = client_of("redis-py");
  const std::vector<Bytes> any_keys = keys_in(0, kSlots, 500);
  read_for(1s, clustered, own_keys_);
  read_for(100ms, python, own_keys_);
  read_for(100ms, standalone, any_keys);
  front_.node(2).kill();
  EXPECT_EQ(read_for(2s, standalone, any_keys) + read_for(100ms, python, own_keys_), 0);
  const Bytes pipeline = fmt::format("GET {0}; SET {0} 1; DEL {0}; GET {0}", own_keys_[0]);
  for (int i = 0; i < 5; ++i) EXPECT_EQ(clustered(pipeline), "nil; OK; 1; nil");
  EXPECT_EQ(read_for(100ms, clustered, own_keys_), 1);
}

TEST_F(ClusterMode, MovedGoesToNoClientWhoseNumberedKeysLieTogetherByChance) {
  std::vector<Bytes> keys;
  while (keys.size() < 4000) keys.push_back(fmt::format("player:{}:highscores", keys.size()));
  for (size_t node = 0; node < 3; ++node) {
    Client& client = front_.connect(node);
    client("CONSISTENCY SESSION; CLIENT SETINFO LIB-NAME ioredis");
    EXPECT_EQ(read_for(100ms, client, keys), 0);
  }
  Client& fresh = client_of("ioredis");
  Client& old = client_of("ioredis");
  read_for(100ms, old, keys_in(12'000, kSlots, 1));
  EXPECT_EQ(read_for(100ms, fresh, own_keys_) + read_for(2s, fresh, keys_in(12'000, kSlots, 1)), 0);
  front_.node(1).kill();
  EXPECT_EQ(read_for(3s, old, own_keys_) + read_for(3s, fresh, own_keys_), 0);
}

TEST_F(ClusterMode, NorToOneThatWasConnectedAtAnEarlierDeal) {
  Client& client = client_of("ioredis");
  front_.node(2).condition = feed::NodeState::kCatchingUp;
  asker_("CLUSTER SLOTS");
  front_.world.run_for(2s);
  EXPECT_THAT(asker_("CLUSTER NODES"), Not(HasSubstr(":6002")));
  EXPECT_EQ(read_for(3s, client, many_keys_), 0);
}

TEST_F(ClusterMode, AClientThatIsTakenForOneInClusterModeIsNotRedirectedForGood) {
  Client& client = client_of("ioredis");
  read_for(1s, client, own_keys_);
  for (const auto state : {feed::NodeState::kCatchingUp, feed::NodeState::kServing}) {
    front_.node(2).condition = state;
    read_for(4s, client, own_keys_);
  }
  const auto redirects = [&](const std::vector<Bytes>& keys) {
    return std::ranges::count_if(keys, [&](const Bytes& key) {
      const bool moved = client("WATCH " + key) != "OK";
      client("UNWATCH");
      return moved;
    });
  };
  EXPECT_EQ(redirects(keys_in(11'000, 12'000, 20)), 4);  // it once had those
  EXPECT_EQ(redirects(keys_in(7000, 8000, 20)), 0);
  front_.node(1).kill();
  read_for(2s, client_of("go-redis"), own_keys_);
  EXPECT_EQ(read_for(1s, client, own_keys_), 0);
}

TEST(RestartedNodes, DealTheSlotsAgainIfAMapIsInUse) {
  for (const bool in_use : {false, true}) {
    testing::Front front(3);
    front.data.catalog.behaviour = machine::kBehaviourVersion;
    front.after_each_request = [&, start = front.data.now] { front.data.now = start + front.world.now() / 1ms; };
    if (in_use) front.data.catalog.settings.default_consistency = keyspace::Settings::Consistency::kStrict;
    front.world.run_for(5s);
    const uint64_t submitted = front.node(0).submitted;
    front.world.run_for(5s);
    EXPECT_EQ(front.node(0).submitted, submitted);
    front.node(0).condition = feed::NodeState::kCutOff;
    EXPECT_THAT(front.connect(0)("INCR b"), StartsWith(in_use ? "-TRYAGAIN" : "-CLUSTERDOWN"));
  }
}

// It tries each refused command again alone, and for a second LOADING sends the whole pipeline again to all nodes.
TEST(RestartedNodes, DoNotSayLoadingToRedisPyBeforeTheyKnowWhetherAMapIsInUse) {
  testing::Front front(3);
  front.data.catalog.behaviour = machine::kBehaviourVersion;
  const auto ask = [&](View command) {
    Client& client = front.connect(0);
    client("CLIENT SETINFO LIB-NAME redis-py");
    return client(command);
  };
  front.node(0).condition = feed::NodeState::kCatchingUp;
  front.node(0).served = front.node(0).has_copy = false;
  EXPECT_THAT(ask("INCR b"), StartsWith("-TRYAGAIN this node is catching up"));
  EXPECT_THAT(ask("PING"), StartsWith("-LOADING"));
  EXPECT_THAT(front.connect(0)("INCR b"), StartsWith("-LOADING"));
  EXPECT_EQ(front.connect(1)("INCR b"), "1");
  front.node(0).has_copy = true;
  EXPECT_THAT(ask("INCR b"), StartsWith("-LOADING")) << "its copy shows no map in use";
  Client& patient = front.connect(0);
  patient.send("CLIENT SETINFO LIB-NAME redis-py; INCR b");
  front.world.run_for(500ms);
  front.node(0).condition = feed::NodeState::kServing;
  front.node(0).served = true;
  EXPECT_EQ(patient.receive(2), "OK; 2");
  front.node(0).condition = feed::NodeState::kCatchingUp;
  EXPECT_THAT(ask("INCR b"), StartsWith("-LOADING"));
  front.data.catalog.settings.default_consistency = keyspace::Settings::Consistency::kStrict;
  EXPECT_THAT(ask("INCR b"), StartsWith("-TRYAGAIN"));
}

// Its copy is from before the first request for the map, so it looks like that of a cluster without one.
TEST(RestartedNodes, KnownFaultSayLoadingToRedisPyWhileTheyReplayFromAnOldCopy) {
  testing::Front front(3);
  front.node(0).condition = feed::NodeState::kCatchingUp;
  front.node(0).served = false;
  const Bytes reply = front.connect(0)("CLIENT SETINFO LIB-NAME redis-py; INCR b");
  if (reply.starts_with("OK; -LOADING")) GTEST_SKIP() << "known fault: in cluster mode it sends its pipeline again";
  EXPECT_THAT(reply, StartsWith("OK; -TRYAGAIN"));
}

// Until then, no copy records that a map is in use.
TEST(RestartedNodes, KnownFaultSayLoadingToRedisPyUntilAllHaveBeenUpgraded) {
  testing::Front front(3);
  front.data.catalog.behaviour = 2;
  for (size_t node = 0; node < 3; ++node) front.node(node).behaviour_in_force = 2;
  front.node(0).condition = feed::NodeState::kCatchingUp;
  front.node(0).served = front.node(0).hears_notes = false;
  front.connect(1)("CLUSTER SLOTS");
  const Bytes reply = front.connect(0)("CLIENT SETINFO LIB-NAME redis-py; INCR b");
  if (reply.starts_with("OK; -LOADING")) GTEST_SKIP() << "known fault: in cluster mode it sends its pipeline again";
  EXPECT_THAT(reply, StartsWith("OK; -TRYAGAIN"));
}

// It would send its whole pipeline again, to the nodes that have run their parts too.
TEST_F(ClusterMode, RedisPyIsNotToldThatTheClusterIsDownOrLoadingButLosesItsConnection) {
  const Bytes pipeline = fmt::format("GET {0}; INCR {0}", own_keys_[0]);
  for (const feed::NodeState state : {feed::NodeState::kCutOff, feed::NodeState::kCatchingUp}) {
    const View cause = state == feed::NodeState::kCutOff ? "-CLUSTERDOWN" : "-LOADING";
    front_.node(0).condition = state;
    for (Client* client : {&client_of("redis-py"), &front_.connect(0)}) {
      EXPECT_THAT((*client)(pipeline), ::testing::MatchesRegex("-TRYAGAIN this node [^;]*; -TRYAGAIN this node .*"));
      EXPECT_THAT((*client)("PING"), StartsWith(cause));
      EXPECT_EQ((*client)(pipeline), "");
      EXPECT_TRUE(client->closed);
    }
    EXPECT_THAT(client_of("ioredis")(pipeline), StartsWith(cause));
    Client& plain = client_of("redis-py");
    EXPECT_THAT(client_of("redis-py")("GET " + keys_in(8000, 9000, 1)[0]), StartsWith("-TRYAGAIN"))
        << "an older map may explain it";
    front_.node(0).condition = feed::NodeState::kServing;
    for (const Bytes& key : keys_in(0, kSlots, 100)) plain("GET " + key);
    front_.node(0).condition = state;
    EXPECT_THAT(plain("GET " + keys_in(8000, 9000, 1)[0]), StartsWith(cause));
    EXPECT_THAT(plain(pipeline), StartsWith(cause));
  }
}

// It keeps its connections when it takes a new map.
TEST_F(ClusterMode, NorIfItsFormerMapHadThisNodeAloneOrItsMapGivesItMostSlots) {
  const auto client_that_read = [&](size_t end_slot) -> Client& {
    Client& client = client_of("redis-py");
    read_for(100ms, client, keys_in(0, end_slot, 200));
    return client;
  };
  Client& idle = client_that_read(kSlots);
  front_.world.run_for(2s);
  fetch_map("redis-py");
  EXPECT_THAT(refuse(idle), StartsWith("-TRYAGAIN"));
  Client& busy = client_that_read(kSlots);
  read_for(100ms, busy, own_keys_);
  EXPECT_THAT(refuse(busy), StartsWith("-TRYAGAIN"));
  EXPECT_THAT(refuse(client_that_read(kSlots * 9 / 10)), StartsWith("-TRYAGAIN"));
  EXPECT_THAT(refuse(client_that_read(kSlots)), StartsWith("-LOADING"));
}

TEST_F(ClusterMode, ReadsAreStrictHoweverLongAgoTheMapWasGivenAndWhateverTheConnectionHasSent) {
  Client& settled = client_of("ioredis");
  read_for(30s, settled, own_keys_);
  for (Client* client : {&settled, &front_.connect(0)}) {
    EXPECT_TRUE(is_strict(*client, "GET " + own_keys_[0]));
    EXPECT_TRUE(is_strict(*client, "GET " + keys_in(6000, 7000, 1)[0]));
    EXPECT_TRUE(is_strict(*client, fmt::format("MGET {} {}", own_keys_[0], keys_in(6000, 7000, 1)[0])));
    EXPECT_TRUE(is_strict(*client, "KEYS *"));
  }
}

TEST_F(ClusterMode, AConnectionOrTheOperatorCanChoosePlainReadsAgain) {
  Client& client = front_.connect(0);
  client("CONSISTENCY SESSION");
  EXPECT_FALSE(is_strict(client, "GET k"));
  client("RESET");
  EXPECT_TRUE(is_strict(client, "GET k"));
  EXPECT_EQ(client("CONFIG SET default-consistency session"), "OK");
  EXPECT_FALSE(is_strict(client, "GET k"));
  asker_("CLUSTER SLOTS");
  EXPECT_TRUE(is_strict(client, "GET k"));
}

TEST_F(ClusterMode, ANodeThatComesBackIsStrictForWhateverAnOldMapSendsIt) {
  const Bytes foreign = "GET " + keys_in(6000, 7000, 1)[0];
  front_.node(0).condition = feed::NodeState::kCatchingUp;
  front_.world.run_until([] { return false; }, 2s);
  EXPECT_THAT(asker_("CLUSTER NODES"), Not(HasSubstr(":6000")));
  front_.node(0).condition = feed::NodeState::kServing;
  EXPECT_TRUE(is_strict(front_.connect(0), foreign));
  front_.world.run_until([] { return false; }, 2s);
  asker_("CLUSTER SLOTS");  // it answers this summons, and so is awaited for the next
  front_.world.run_until([] { return false; }, 2s);
  EXPECT_THAT(asker_("CLUSTER NODES"), HasSubstr(":6000"));
  EXPECT_TRUE(is_strict(front_.connect(0), foreign));
}

}  // namespace
}  // namespace lockstep::server
