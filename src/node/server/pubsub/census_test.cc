#include "node/server/pubsub/census.h"

#include <gmock/gmock.h>

#include "common/base/glob.h"
#include "common/base/random.h"
#include "testing/front.h"
#include "testing/known_fault.h"

namespace lockstep::server {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;
using Client = testing::Front::Client;

Bytes numbered(View before, int from, int to, View after = {}) {
  Bytes words;
  for (int number = from; number < to; ++number) words += fmt::format(" {}{}{}", before, number, after);
  return words;
}

class Subscribers : public ::testing::Test {
 protected:
  Subscribers() { front_.data.catalog.behaviour = 2; }

  Client& subscribe(size_t node, const Bytes& command) {
    Client& client = front_.connect(node);
    client.send(command);
    EXPECT_THAT(client.receive(std::ranges::count(command, ' ')), Not(HasSubstr("ERR")));
    return client;
  }
  void run_for(Duration time) {
    front_.world.run_until([] { return false; }, time);
  }

  testing::Front front_{3, {.buffer_bytes = 12 * kMiB}};
  Client& asker_ = front_.connect(2);
};

TEST_F(Subscribers, AreCountedOnAllNodesOnceConfirmed) {
  for (const size_t node : {0, 0, 1, 2}) subscribe(node, "SUBSCRIBE room");
  subscribe(0, "PSUBSCRIBE r* x*");
  subscribe(2, "PSUBSCRIBE r*");
  subscribe(1, "SSUBSCRIBE room hall");
  EXPECT_EQ(asker_("SPUBLISH hall hi; PUBLISH room hi; PUBLISH xyz hi; PUBLISH hall hi"), "1; 6; 1; 0");
  EXPECT_EQ(asker_("PUBSUB NUMSUB room hall; PUBSUB SHARDNUMSUB room; PUBSUB NUMPAT"),
            R"(["room", 4, "hall", 0]; ["room", 1]; 2)");
  EXPECT_EQ(asker_("PUBSUB CHANNELS; PUBSUB SHARDCHANNELS h*"), R"(["room"]; ["hall"])");
  EXPECT_EQ(asker_("MULTI; PUBLISH room hi; PUBSUB NUMPAT; EXEC"), "OK; QUEUED; QUEUED; [6, 2]");
}

TEST_F(Subscribers, AreCountedThoughTheirNodeHoldsBackWrites) {
  front_.node(0).overloaded = true;
  subscribe(0, "SUBSCRIBE room");
  run_for(1s);
  EXPECT_EQ(asker_("PUBLISH room hi"), "1");
}

TEST_F(Subscribers, AreCountedInScripts) {
  front_.data.options.all_cold = true;
  const auto in_script = [&](View call) { return asker_(fmt::format("EVAL return\tredis.call({}) 0", call)); };
  for (const size_t node : {0, 0, 1, 2}) subscribe(node, "SUBSCRIBE room");
  subscribe(0, "PSUBSCRIBE r* x* *om ro?m room [q-r]oom r*x *" + numbered("r*", 0, 500));
  Client& leaver = subscribe(2, "PSUBSCRIBE r*");
  subscribe(1, "SSUBSCRIBE room hall");
  EXPECT_EQ(in_script("'PUBLISH','room',1"), "11");
  EXPECT_EQ(in_script("'PUBLISH','r499',1"), "6");
  EXPECT_EQ(in_script("'SPUBLISH','room',1"), "1");
  EXPECT_EQ(in_script("'PUBSUB','NUMSUB','room','hall'"), R"(["room", 4, "hall", 0])");
  EXPECT_EQ(in_script("'PUBSUB','SHARDCHANNELS','h*'"), R"(["hall"])");
  EXPECT_EQ(in_script("'PUBSUB','NUMPAT'"), "508");
  leaver.receive(2);  // its messages
  leaver("PUNSUBSCRIBE");
  EXPECT_EQ(in_script("'PUBLISH','room',1"), "10");

  const auto pass = [&](Duration time) {
    for (Duration left = time; left > 0s; left -= 500ms, front_.data.now += 500) run_for(500ms);
  };
  front_.node(0).condition = feed::NodeState::kCutOff;
  pass(4s);
  EXPECT_EQ(in_script("'PUBLISH','room',1"), "2");
  pass(60s);
  front_.node(0).condition = feed::NodeState::kServing;
  pass(1500ms);
  EXPECT_EQ(in_script("'PUBLISH','room',1"), "10") << "a node that was forgotten lists its subscribers again";
}

TEST_F(Subscribers, ThatLeaveOrDieWithTheirNodeStopCounting) {
  Client& polite = subscribe(0, "SUBSCRIBE room");
  Client& abrupt = subscribe(0, "SUBSCRIBE room");
  subscribe(1, "SUBSCRIBE room");
  run_for(10s);
  EXPECT_EQ(asker_("PUBSUB NUMSUB room"), R"(["room", 3])");
  polite("UNSUBSCRIBE");
  EXPECT_EQ(asker_("PUBSUB NUMSUB room"), R"(["room", 2])");
  abrupt.close();
  front_.node(1).kill();
  run_for(3100ms);
  EXPECT_EQ(asker_("PUBSUB NUMSUB room; PUBSUB CHANNELS"), R"(["room", 0]; [])");
  const uint64_t submitted = front_.node(0).submitted;
  run_for(10s);
  EXPECT_EQ(front_.node(0).submitted, submitted) << "a node without subscribers sends nothing";
}

TEST_F(Subscribers, OfANodesEarlierProcessAreNotCountedByTheLog) {
  front_.data.catalog.behaviour = machine::kBehaviourVersion;
  subscribe(0, "SUBSCRIBE room");
  subscribe(1, "SUBSCRIBE room");
  front_.node(1).kill();
  front_.node(1).is_member = false;
  front_.add_node().restarted = true;
  run_for(100ms);
  EXPECT_EQ(asker_("ONCE me 1 PUBLISH room hi"), "1");
}

TEST_F(Subscribers, OfANodeThatHasRestartedEmptyAreNotCountedByTheLog) {
  front_.data.catalog.behaviour = machine::kBehaviourVersion;
  subscribe(0, "SUBSCRIBE room");
  subscribe(1, "SUBSCRIBE room");
  front_.add_node();
  subscribe(3, "SUBSCRIBE room");
  front_.node(3).kill();
  front_.node(3).is_member = false;
  front_.add_node();
  run_for(100ms);
  EXPECT_EQ(asker_("ONCE me 1 PUBLISH room hi"), "2");
}

TEST_F(Subscribers, OfADeadNodeAreNotCountedAfterAPause) {
  front_.data.catalog.behaviour = machine::kBehaviourVersion;
  subscribe(0, "SUBSCRIBE room");
  subscribe(1, "SUBSCRIBE room");
  front_.node(1).kill();
  run_for(10ms);
  front_.host.pause();
  run_for(5s);
  front_.data.now += 5000;
  front_.host.resume();
  run_for(10ms);
  EXPECT_EQ(asker_("PUBLISH room hi; PUBSUB NUMSUB room"), R"(1; ["room", 1])");
}

TEST_F(Subscribers, OfADeadNodeAreNotCountedByOneThatWasCutOff) {
  subscribe(1, "SUBSCRIBE room");
  front_.node(1).kill();
  front_.node(2).condition = feed::NodeState::kCutOff;
  run_for(5s);
  front_.node(2).condition = feed::NodeState::kServing;
  EXPECT_EQ(asker_("PUBLISH room hi; PUBSUB NUMSUB room"), R"(0; ["room", 0])");
}

TEST_F(Subscribers, KnownFaultTheyAreIfAllWereCutOff) {
  subscribe(1, "SUBSCRIBE room");
  front_.node(1).kill();
  for (const size_t node : {0, 2}) front_.node(node).condition = feed::NodeState::kCutOff;
  run_for(5s);
  front_.node(2).condition = feed::NodeState::kServing;
  EXPECT_KNOWN_FAULT(asker_("PUBLISH room hi") == "1", "a live node would have been just as silent");
}

TEST_F(Subscribers, AreStillCountedIfTheirNodeSpeaksBeforeAnotherSaysThatItIsSilent) {
  subscribe(1, "SUBSCRIBE room");
  run_for(1100ms);
  front_.node(2).observer().on_note(1, serialize(Note(Silent{.node = 2, .last_number = 1})), {});
  EXPECT_EQ(asker_("PUBLISH room hi"), "1");
}

TEST_F(Subscribers, AreCountedAsOfTheMessagesPlaceInTheLog) {
  front_.stall_log();
  Client& subscriber = front_.connect(0);
  subscriber.send("SUBSCRIBE room");
  run_for(10ms);
  asker_.send("PUBLISH room hi");
  run_for(10ms);
  front_.stall_log(false);
  EXPECT_THAT(subscriber.receive(2), HasSubstr("hi"));
  EXPECT_EQ(asker_.receive(), "1");
}

TEST_F(Subscribers, AreCountedAgainAfterTheirNodeWasCutOff) {
  subscribe(0, "SUBSCRIBE" + numbered("a-room-with-a-long-name:", 0, 10'000));
  Client& leaver = subscribe(0, "SUBSCRIBE room");
  front_.node(0).condition = feed::NodeState::kCutOff;
  leaver.close();
  run_for(4s);
  EXPECT_EQ(asker_("PUBSUB CHANNELS"), "[]");
  front_.node(0).condition = feed::NodeState::kServing;
  run_for(1100ms);
  EXPECT_EQ(asker_("PUBLISH a-room-with-a-long-name:0 x; PUBLISH a-room-with-a-long-name:9999 x; PUBLISH room x"),
            "1; 1; 0");
}

TEST_F(Subscribers, AreCountedAtOnceByANodeThatHasSkippedTheirNotes) {
  front_.node(2).hears_notes = false;
  subscribe(0, "SUBSCRIBE room");
  subscribe(1, "PSUBSCRIBE r*");
  front_.node(2).hears_notes = true;
  front_.stall_log();
  front_.node(2).skip_operations();
  Client& counter = front_.connect(2);
  counter.send("PUBSUB NUMSUB room");
  asker_.send("PUBLISH room hello");
  run_for(10ms);
  front_.stall_log(false);
  EXPECT_EQ(asker_.receive(), "2");
  EXPECT_EQ(counter.receive(), R"(["room", 1])");
  EXPECT_EQ(asker_("PUBLISH room hello"), "2");
}

TEST_F(Subscribers, AreLimitedForTheWholeCluster) {
  const Bytes name(kMiB, 'x');
  for (const size_t node : {0, 1}) subscribe(node, "SUBSCRIBE" + numbered(name, 3 * node, 3 * node + 3));
  EXPECT_THAT(front_.connect(0)("SUBSCRIBE " + name), StartsWith("-ERR this node holds too many"));
  EXPECT_THAT(asker_("SUBSCRIBE" + numbered(name, 7, 9)), StartsWith("-ERR the cluster holds too many"));
}

TEST_F(Subscribers, GetQueuedMessagesInOrderAndNoneFromBeforeTheyCame) {
  subscribe(0, "PSUBSCRIBE" + numbered("*:", 0, 2000, ":*"));
  Client& early = subscribe(0, "PSUBSCRIBE *o*");
  early("SUBSCRIBE room");
  asker_("EVAL for\ti=1,500\tdo\tredis.call('PUBLISH','room',i)\tend 0");
  Client& late = subscribe(0, "SUBSCRIBE room");
  for (int i = 1; i <= 500; ++i) {
    ASSERT_EQ(early.receive(2), fmt::format(R"(["message", "room", "{0}"]; ["pmessage", "*o*", "room", "{0}"])", i));
  }
  EXPECT_EQ(late.receive(1, 10ms), "");
}

TEST_F(Subscribers, WhosePatternsFillTheQueueAreClosedAndOthersLoseNothing) {
  Client& costly = subscribe(0, "PSUBSCRIBE" + numbered("*:", 0, 20'000, ":*"));
  Client& modest = subscribe(0, "PSUBSCRIBE r*");
  asker_("EVAL for\ti=1,40000\tdo\tredis.call('PUBLISH','room',i)\tend 0");
  EXPECT_TRUE(front_.world.run_until([&] { return modest.replies.size() == 40'000; }, 10s));
  EXPECT_TRUE(costly.closed);
}

TEST_F(Subscribers, GetAndAreCountedForAMatchThatTakesManyTurns) {
  const Bytes pattern = "*" + Bytes(2000, 'a') + "?b*";
  Client& here = subscribe(2, "PSUBSCRIBE " + pattern + " end*");
  Client& there = subscribe(0, "PSUBSCRIBE " + pattern + " end*");
  EXPECT_EQ(asker_("PUBLISH " + Bytes(9000, 'a') + "b news; PUBLISH " + Bytes(9000, 'a') + " no; PUBLISH end later"),
            "2; 0; 2");
  for (Client* client : {&here, &there}) {
    EXPECT_THAT(client->receive(), ::testing::EndsWith(R"("news"])"));
    EXPECT_THAT(client->receive(), ::testing::EndsWith(R"("later"])"));
  }
}

TEST_F(Subscribers, ThatCannotBeCountedInTimeAreSentNothing) {
  Client& subscriber = subscribe(0, "PSUBSCRIBE *[" + Bytes(60'000, 'b') + "]*");
  EXPECT_THAT(asker_("PUBLISH " + Bytes(5000, 'a') + "b news"), StartsWith("-ERR matching"));
  EXPECT_EQ(asker_("PUBLISH b later"), "1");
  EXPECT_THAT(subscriber.receive(), ::testing::EndsWith(R"("later"])"));
}

TEST_F(Subscribers, WithHugePatternsKeepNobodyFromPublishing) {
  for (int number = 0; number < 5; ++number)
    subscribe(0, fmt::format("PSUBSCRIBE *[{}]{}*", Bytes(60'000, 'x'), number));
  EXPECT_EQ(asker_("PUBLISH " + Bytes(1000, 'c') + "x3 news"), "1");
}

TEST_F(Subscribers, AreAllCountedAmongVeryManyPatterns) {
  subscribe(0, "PSUBSCRIBE" + numbered("*:", 0, 20'000, ":*"));
  EXPECT_EQ(asker_("PUBLISH " + Bytes(1000, 'x') + ":0:9999: news"), "2");
}

TEST_F(Subscribers, NamedConnectionsOfAllNodesAreListed) {
  Client& worker = front_.connect(0);
  const Bytes id = worker("CLIENT ID");
  worker("CLIENT SETNAME worker");
  front_.connect(1)("PING");
  const Bytes list = asker_("CLIENT LIST");
  EXPECT_THAT(list, HasSubstr("name=worker "));
  EXPECT_THAT(list, HasSubstr("id=" + id + " "));
  EXPECT_THAT(list, Not(HasSubstr("laddr=servers:6001")));
  EXPECT_THAT(asker_("CLIENT LIST TYPE pubsub"), Not(HasSubstr("worker")));
  EXPECT_EQ(asker_("CLIENT KILL ID " + id), "0") << "an id from another node must not hit a stranger";
  front_.node(0).kill();
  EXPECT_THAT(asker_("CLIENT LIST"), Not(HasSubstr("worker")));
}

TEST(ManyNodes, EachSendsOneNoteASecondAndOneListAfterAnOutage) {
  constexpr size_t kNodes = 100;
  testing::Front front(kNodes);
  const auto notes_in = [&](Duration time) {
    for (size_t node = 0; node < kNodes; ++node) front.node(node).submitted = 0;
    front.world.run_until([] { return false; }, time);
    uint64_t notes = 0;
    for (size_t node = 0; node < kNodes; ++node) notes += front.node(node).submitted;
    return notes;
  };
  for (size_t node = 0; node < kNodes; ++node) front.connect(node).send(fmt::format("SUBSCRIBE all own:{}", node));
  notes_in(1s);
  EXPECT_EQ(notes_in(2s), 2 * kNodes);
  front.node(1).condition = feed::NodeState::kCutOff;
  notes_in(4s);
  Client& asker = front.connect(0);
  EXPECT_EQ(asker("PUBLISH all hi"), fmt::format("{}", kNodes - 1));
  front.node(1).condition = feed::NodeState::kServing;
  EXPECT_LE(notes_in(2s), 3 * kNodes + 1);  // and a request from each, which one list answers
  EXPECT_EQ(asker("PUBLISH all hi"), fmt::format("{}", kNodes));
}

TEST(RemoteSubscriptions, AGapIsNoticedOnceAndMendedByAList) {
  RemoteSubscriptions remote(kMiB);
  const auto note = [&](uint64_t number, bool begins, View topic) {
    return remote.on_note(7, {number, begins, false, {{TopicKind::kChannel, Bytes(topic), 1}}}, 0);
  };
  EXPECT_FALSE(note(1, true, "left-unseen"));
  EXPECT_TRUE(note(3, false, "b"));
  EXPECT_FALSE(note(4, false, "c"));
  EXPECT_THAT(remote.incomplete(), ::testing::ElementsAre(7));
  EXPECT_FALSE(note(5, true, "c"));
  EXPECT_EQ(remote.totals(TopicKind::kChannel), (RemoteSubscriptions::Totals{{"c", 1}}));
  EXPECT_TRUE(remote.incomplete().empty());
  remote.forget_nodes_if([](auto, auto&) { return true; });
  EXPECT_TRUE(remote.has_room(kMiB));
}

TEST(PatternIndex, FindsWhatTryingEveryPatternFindsAlsoWhenInterrupted) {
  Rng rng(1);
  const auto draw = [&](View alphabet) {
    Bytes text(rng.below(7), ' ');
    for (char& c : text) c = alphabet[rng.below(alphabet.size())];
    return text;
  };
  std::set<Bytes> patterns;
  PatternIndex index;
  for (int i = 0; i < 3000; ++i) index.insert(*patterns.insert(draw("aaabbb**?[]\\-^")).first);
  for (int i = 0; i < 300; ++i) {
    const Bytes channel = draw("aaaabbbb*]\\");
    std::multiset<View> expected;
    for (const Bytes& pattern : patterns) {
      if (glob_match(pattern, channel)) expected.insert(pattern);
    }
    std::multiset<View> found;
    PatternSearch search;
    const auto add = [&](View pattern) { found.insert(*patterns.find(Bytes(pattern))); };
    for (uint64_t steps = 0; !search.run(index, channel, steps, steps + rng.below(100), add);) {
    }
    ASSERT_EQ(found, expected) << channel;
  }
}

}  // namespace
}  // namespace lockstep::server
