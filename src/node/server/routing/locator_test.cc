// Which node the Sentinel port and the cluster port name, and what that costs the log.
#include <gmock/gmock.h>

#include "common/base/numbers.h"
#include "testing/front.h"
#include "testing/known_fault.h"

namespace lockstep::server {
namespace {

using ::testing::AllOf;
using ::testing::Each;
using ::testing::ElementsAre;
using testing::Front;
using ::testing::Ge;
using ::testing::HasSubstr;
using ::testing::Le;
using ::testing::Not;
using ::testing::StartsWith;
using Client = Front::Client;

constexpr size_t kNone = SIZE_MAX;

Bytes host(size_t number) { return fmt::format("host{}", number); }

// The nodes whose ports of that kind a reply has, in order.
std::vector<size_t> nodes_in(View reply, Port port) {
  std::vector<size_t> nodes;
  for (size_t at = 0; (at = reply.find("\"servers\", ", at)) != View::npos; ++at) {
    const auto number = static_cast<size_t>(*parse_integer(reply.substr(reply.find_first_of("0123456789", at), 4)));
    EXPECT_EQ(number / 1000, 6 + static_cast<size_t>(port)) << reply;
    nodes.push_back(number % 1000);
  }
  return nodes;
}

Bytes ask(Front& front, size_t node, Port port, const Bytes& from, View command) {
  Client& client = front.connect(node, port, from);
  Bytes reply = client(command);
  client.close();
  return reply;
}

size_t named(Front& front, size_t sentinel, const Bytes& from, View name = "lockstep") {
  const Bytes command = fmt::format("SENTINEL GET-MASTER-ADDR-BY-NAME {}", name);
  const std::vector<size_t> nodes = nodes_in(ask(front, sentinel, Port::kSentinel, from, command), Port::kStrict);
  return nodes.empty() ? kNone : nodes.front();
}

std::vector<size_t> mapped(Front& front, size_t node, const Bytes& from) {
  return nodes_in(ask(front, node, Port::kCluster, from, "CLUSTER SLOTS"), Port::kCluster);
}

Bytes resident_of(Front& front, size_t node) {
  size_t number = 0;
  while (named(front, node, host(number)) != node) ++number;
  return host(number);
}

uint64_t notes_sent(Front& front, size_t nodes) {
  uint64_t sum = 0;
  for (size_t node = 0; node < nodes; ++node) sum += front.node(node).submitted;
  return sum;
}

Client& subscriber(Front& front, size_t node, const Bytes& from, View command = "SUBSCRIBE +switch-master") {
  Client& client = front.connect(node, Port::kSentinel, from);
  EXPECT_THAT(client(command), HasSubstr("subscribe"));
  return client;
}

TEST(Locator, AllNodesNameTheSameNodeAndADeathMovesOnlyItsClients) {
  Front front(5);
  std::vector<size_t> homes;
  std::vector<int> shares(5);
  for (size_t number = 0; number < 200; ++number) {
    homes.push_back(named(front, 0, host(number)));
    ++shares.at(homes.back());
    EXPECT_EQ(named(front, number % 5, host(number)), homes.back());
    EXPECT_EQ(mapped(front, (number + 1) % 5, host(number)).at(0), homes.back());
  }
  EXPECT_THAT(shares, Each(AllOf(Ge(25), Le(55))));

  front.node(4).kill();
  std::set<size_t> heirs;
  for (size_t number = 0; number < homes.size(); ++number) {
    const size_t now = named(front, number % 4, host(number));
    EXPECT_EQ(mapped(front, (number + 1) % 4, host(number)).at(0), now);
    EXPECT_EQ(now == homes[number], homes[number] != 4);
    if (homes[number] == 4) heirs.insert(now);
  }
  EXPECT_THAT(heirs, ElementsAre(0, 1, 2, 3));
}

TEST(Locator, ARequestJustAfterADeathWaitsForAnotherNode) {
  Front front(3);
  const Bytes from = resident_of(front, 2);
  EXPECT_EQ(named(front, 0, from), 2);
  front.node(2).kill();
  const auto died = front.world.now();
  const size_t heir = named(front, 0, from);
  EXPECT_LT(heir, 2);
  EXPECT_EQ(named(front, 1, from), heir);
  EXPECT_LT(front.world.now() - died, 1500ms);
}

// It ends by the clock, and so between any two looks at it.
TEST(Locator, NoDeadNodeIsNamedIfVouchingEndsAmidAnInquiry) {
  Front front(3);
  const Bytes from = resident_of(front, 2);
  EXPECT_EQ(named(front, 0, from), 2);
  front.node(2).kill();
  front.node(0).vouched = [at = front.node(0).applied()]() mutable { return std::exchange(at, 0); };
  EXPECT_LT(named(front, 0, from), 2);
}

// With the leader at most 0.4 s from its majority, a node in another zone takes twice that to the log and back.
TEST(Locator, ADeathIsFoundOutInTimeThroughADistantLog) {
  for (const Duration delay : {200ms, 400ms, 600ms, 800ms}) {
    for (const size_t sentinel : {0, 1}) {
      Front front(3);
      const Bytes from = resident_of(front, 2);
      front.log_delay = delay;
      EXPECT_EQ(named(front, sentinel, from), 2);
      front.node(2).kill();
      const auto died = front.world.now();
      EXPECT_LT(named(front, sentinel, from), 2);
      EXPECT_LT(front.world.now() - died, 3s) << delay / 1ms << " ms to the log and back";
    }
  }
}

TEST(Locator, ASlowLogMovesNobody) {
  for (const Duration delay : {300ms, 800ms, 1300ms, 2000ms, 4000ms}) {
    Front front(3);
    Client& listener = subscriber(front, 0, resident_of(front, 2), "PSUBSCRIBE *");
    subscriber(front, 1, resident_of(front, 2));
    front.log_delay = delay;
    front.world.run_for(30s);
    front.log_delay = 0ms;
    EXPECT_EQ(listener.receive(1, 10s), "") << delay / 1ms << " ms to the log and back";
  }
}

TEST(Locator, NodesThatDieTogetherAreFoundOutTogether) {
  Front front(9);
  const std::vector<size_t> first = mapped(front, 0, host(0));
  size_t survivor = 0;
  while (std::ranges::count(first, survivor) > 0) ++survivor;
  for (size_t node = 0; node < 9; ++node) {
    if (node != survivor) front.node(node).kill();
  }
  const auto died = front.world.now();
  EXPECT_EQ(named(front, survivor, host(0)), survivor);
  EXPECT_LT(front.world.now() - died, 2s);
}

TEST(Locator, ANodeThatStopsIsReplacedAtOnceAndWaitsToSaySo) {
  Front front(3);
  const Bytes from = resident_of(front, 2);
  Client& listener = subscriber(front, 0, from);
  bool stopped = false;
  front.stall_log();
  front.node(2).drain([&] { stopped = true; });
  front.world.run_for(200ms);
  EXPECT_FALSE(stopped);
  front.stall_log(false);
  const auto resumed = front.world.now();
  EXPECT_LT(named(front, 1, from), 2);
  EXPECT_LT(front.world.now() - resumed, 50ms);
  EXPECT_THAT(listener.receive(1, 300ms), HasSubstr("lockstep servers 7002 servers 700"));
  EXPECT_TRUE(stopped);
}

TEST(Locator, ANodeSaysThatItServesOnlyOnceItCanBeNamed) {
  Front front(0);
  front.requests_per_commit = 0;  // barriers pass, as they do while the log's disks are slow
  front.add_node();
  Client& probe = front.connect(0);
  Client& early = front.connect(0, Port::kSentinel);
  early.send("SENTINEL GET-MASTER-ADDR-BY-NAME lockstep");
  EXPECT_EQ(early.receive(1, 500ms), "");
  EXPECT_THAT(probe("INFO lockstep"), HasSubstr("state:catching_up"));
  front.requests_per_commit = SIZE_MAX;
  EXPECT_EQ(early.receive(), R"(["servers", "7000"])");
  EXPECT_THAT(probe("INFO lockstep"), HasSubstr("state:serving"));
}

TEST(Locator, AStallOfTheLogMovesNobody) {
  Front front(3);
  const Bytes from = resident_of(front, 2);
  Client& listener = subscriber(front, 0, from, "PSUBSCRIBE *");
  for (const Duration stall : {700ms, 1500ms, 4000ms, 20'000ms}) {
    front.stall_log();
    front.world.run_for(stall);
    front.node(2).condition = feed::NodeState::kCutOff;  // it is the last to find the new leader
    front.stall_log(false);
    front.world.run_for(900ms);
    front.node(2).condition = feed::NodeState::kServing;
    EXPECT_EQ(listener.receive(1, 2s), "");
  }
  EXPECT_FALSE(listener.closed);
}

TEST(Locator, SubscribersHearWhenTheirNodeGoesAndWhenItReturns) {
  Front front(3);
  const Bytes from = resident_of(front, 2);
  Client& listener = subscriber(front, 0, from, "PSUBSCRIBE *");
  Client& bystander = subscriber(front, 0, resident_of(front, 1));
  EXPECT_EQ(front.connect(0)("PUBLISH +switch-master forged; PUBSUB NUMPAT"), "0; 0");

  front.node(2).condition = feed::NodeState::kCatchingUp;
  const Bytes heard = listener.receive(2, 2s);
  const size_t heir = named(front, 1, from);
  EXPECT_EQ(heard, fmt::format(R"(["pmessage", "*", "+sdown", "master lockstep servers 7002"]; )"
                               R"(["pmessage", "*", "+switch-master", "lockstep servers 7002 servers 700{}"])",
                               heir));
  Client& stayer = subscriber(front, 1 - heir, from, "SUBSCRIBE +sdown");
  front.node(2).condition = feed::NodeState::kServing;
  EXPECT_EQ(listener.receive(2, 2s),
            fmt::format(R"(["pmessage", "*", "+switch-master", "lockstep servers 700{} servers 7002"])", heir));
  EXPECT_EQ(bystander.receive(1, 1s), "");
  EXPECT_TRUE(stayer.replies.empty());
  front.node(heir).kill();
  EXPECT_THAT(stayer.receive(1, 2s), HasSubstr(fmt::format("slave servers:700{}", heir)));
}

TEST(Locator, TheOldNodeHoldsTheWritesOfAnAddressWhileItsSubscribersHearOfAnother) {
  Front front(2);
  const Bytes from = resident_of(front, 1);
  Client& listener = subscriber(front, 0, from);
  Client& follower = front.connect(0, Port::kStrict, from);
  Client& stayer = front.connect(0, Port::kStrict, from);
  Client& neighbour = front.connect(0, Port::kStrict, resident_of(front, 0));
  front.node(1).condition = feed::NodeState::kCatchingUp;
  EXPECT_THAT(listener.receive(), HasSubstr("7001 servers 7000"));
  front.node(1).condition = feed::NodeState::kServing;
  while (named(front, 0, from) != 1) front.world.run_for(10ms);
  front.world.run_for(30ms);
  follower.send("INCR resent");
  stayer.send("INCR awaited");
  EXPECT_EQ(neighbour("INCR other"), "1");
  EXPECT_TRUE(listener.replies.empty());
  EXPECT_THAT(listener.receive(), HasSubstr("7000 servers 7001"));
  follower.close();
  EXPECT_EQ(stayer.receive(1, 500ms), "1");
  EXPECT_EQ(neighbour("GET resent"), "nil");
}

// At the news, a library closes its connection and sends again what was unanswered.
TEST(Locator, ANodeThatStopsIsNamedUntilItRunsNoMoreWritesAndHasAnsweredThoseThatRan) {
  Front front(2);
  front.log_delay = 30ms;
  const Bytes from = resident_of(front, 1);
  Client& listener = subscriber(front, 0, from);
  Client& follower = front.connect(1, Port::kStrict, from);
  const auto send_until = [&](const std::function<bool()>& is_done) {
    for (int count = 0; count < 1000 && !is_done(); ++count, front.world.run_for(5ms)) follower.send_raw("n\r\nINCR ");
  };
  follower.send_raw("INCR ");  // so it is never idle
  front.world.run_for(10ms);
  const Duration began = front.world.now();
  front.node(1).drain([] {});
  send_until([&] { return !listener.replies.empty(); });
  EXPECT_THAT(listener.receive(), HasSubstr("7001 servers 7000"));
  EXPECT_LT(front.world.now() - began, 2s);
  const auto answered = std::ranges::count_if(follower.replies, [](View reply) { return reply.starts_with(':'); });
  EXPECT_GT(answered, 0);
  send_until([&] { return follower.closed; });
  EXPECT_TRUE(follower.closed);
  EXPECT_EQ(front.data({"GET", "n"}), fmt::format("\"{}\"", answered));
}

TEST(Locator, ANodeThatStopsIsNamedUntilItsRepliesToWritesHaveArrivedOrForEightSeconds) {
  for (const auto& [port, unread_for, named_for] :
       {std::tuple(Port::kStrict, 3s, 3s), {Port::kCluster, 60s, 8s}, {Port::kPlain, 60s, 1s}}) {
    Front front(2);
    const Bytes from = resident_of(front, 1);
    Client& listener = subscriber(front, 0, from);
    Client& writer = front.connect(1, port, from);
    front.data({"SET", "save", Bytes(kMiB, 'x')});
    writer.stop_reading();
    writer.send("GETDEL save");
    front.world.run_for(100ms);
    front.node(1).drain([] {});
    EXPECT_EQ(listener.receive(1, named_for), "");
    writer.stop_reading(unread_for > named_for);
    EXPECT_THAT(listener.receive(1, 500ms), HasSubstr("7001 servers 7000"));
  }
}

TEST(Locator, AClientThatAsksWhileItsNodeStopsWaitsForTheNextOne) {
  for (const bool is_busy : {false, true}) {
    Front front(2);
    const Bytes from = resident_of(front, 1);
    front.connect(1, Port::kStrict, from).send_raw(is_busy ? "INCR " : "");
    front.world.run_for(10ms);
    const Duration began = front.world.now();
    front.node(1).drain([] {});
    EXPECT_EQ(named(front, 0, from), 0);
    EXPECT_LT(front.world.now() - began, is_busy ? 1200ms : 100ms);
  }
}

TEST(Locator, ANodeThatStopsAnswersASubscribersWritesThoughItFinishesSending) {
  Front front(2);
  const Bytes from = resident_of(front, 1);
  subscriber(front, 1, from);
  Client& follower = front.connect(1, Port::kStrict, from);
  follower.send_raw("INCR ");
  front.world.run_for(10ms);
  front.node(1).drain([] {});
  follower.send_raw("n\r\n");
  front.world.run_for(30ms);
  follower.finish_sending();
  EXPECT_EQ(follower.receive(1, 100ms), "1");
}

TEST(Locator, OnTheClusterPortOnlyTheMasterOfAClientsMapSaysThatItIsOne) {
  Front front(3);
  const Bytes from = resident_of(front, 1);
  for (const size_t node : mapped(front, 0, from)) {
    const Bytes replies = ask(front, node, Port::kCluster, from, "ROLE; INFO replication; HELLO 2");
    if (node == 1) {
      EXPECT_THAT(replies,
                  AllOf(StartsWith(R"(["master")"), HasSubstr("role:master"), HasSubstr(R"("role", "master")")));
    } else {
      EXPECT_THAT(replies, AllOf(StartsWith(R"(["slave", "servers", 9001, "connected", )"),
                                 HasSubstr("role:slave\r\nmaster_host:servers\r\nmaster_port:9001\r\n"),
                                 HasSubstr(R"("role", "replica")")));
    }
    for (const Port port : {Port::kPlain, Port::kStrict})
      EXPECT_THAT(ask(front, node, port, from, "ROLE"), StartsWith(R"(["master")"));
  }
  front.node(1).kill();
  front.world.run_for(1s);
  const size_t heir = mapped(front, 0, from).front();
  EXPECT_THAT(ask(front, heir, Port::kCluster, from, "ROLE"), StartsWith(R"(["master")"));
}

TEST(Locator, SubscribersDoNotHearOfAnAbsenceThatIsAlreadyOver) {
  Front front(2);
  const Bytes from = resident_of(front, 1);
  Client& listener = subscriber(front, 0, from);
  front.node(1).condition = feed::NodeState::kCatchingUp;
  EXPECT_EQ(named(front, 0, from), 0);
  front.node(1).condition = feed::NodeState::kServing;
  front.connect(1)("SET a 1");  // so it notices
  EXPECT_EQ(listener.receive(1, 2s), "");
}

TEST(Locator, SubscribersHearWhenTheirNodeIsNoMemberAnyMore) {
  Front front(3);
  const Bytes from = resident_of(front, 2);
  const Bytes neighbour = resident_of(front, 1);
  Client& listener = subscriber(front, 0, from);
  EXPECT_EQ(named(front, 0, from), 2);
  front.node(2).kill();
  front.node(2).is_member = false;
  EXPECT_EQ(named(front, 0, neighbour), 1);  // whose answer makes the sentinel forget former members
  EXPECT_THAT(listener.receive(1, 2s), HasSubstr("lockstep servers 7002 servers 700"));
}

TEST(Locator, ANodeThatDoesNotServeNamesNoneAndSendsItsSubscribersAway) {
  Front front(2);
  Client& listener = subscriber(front, 0, host(0));
  front.node(0).condition = feed::NodeState::kCutOff;
  EXPECT_THAT(ask(front, 0, Port::kSentinel, host(0),
                  "SENTINEL MASTERS; SENTINEL GET-MASTER-ADDR-BY-NAME lockstep; SENTINEL MASTER lockstep"),
              StartsWith("[]; nil; -ERR"));
  EXPECT_THAT(ask(front, 0, Port::kCluster, host(0), "CLUSTER INFO; CLUSTER SLOTS"),
              AllOf(HasSubstr("cluster_state:fail"), HasSubstr("-CLUSTERDOWN")));
  listener.receive(1, 1s);
  EXPECT_TRUE(listener.closed);
}

TEST(Locator, ANodeThatHasMissedNotesAgreesWithTheOthersAgain) {
  Front front(3);
  const Bytes from = resident_of(front, 2);
  front.node(2).condition = feed::NodeState::kCatchingUp;
  front.node(2).hears_notes = false;  // nor that it is declared down
  EXPECT_LT(named(front, 0, from), 2);
  front.node(1).hears_notes = false;  // nor that the other is back
  front.node(2).condition = feed::NodeState::kServing;
  for (const size_t node : {2, 1}) {
    front.node(node).hears_notes = true;
    front.node(node).skip_operations();
    front.world.run_for(2s);
  }
  for (const size_t node : {0, 1, 2}) EXPECT_EQ(named(front, node, from), 2);
}

TEST(Locator, NodesWithoutThePortOrSilentOrCatchingUpAreNotNamed) {
  Front front(1);
  front.add_node(Port::kStrict);
  front.add_node(Port::kCluster);
  front.add_node().kill();  // so it sends none of the notes
  front.add_node().condition = feed::NodeState::kCatchingUp;
  front.world.run_for(2s);
  front.node(1).skip_operations();
  std::set<size_t> by_sentinels;
  std::set<size_t> by_maps;
  for (size_t number = 0; number < 40; ++number) {
    by_sentinels.insert(named(front, 1, host(number)));
    const auto began = front.world.now();
    for (const size_t node : mapped(front, 0, host(number))) by_maps.insert(node);
    EXPECT_LT(front.world.now() - began, 200ms);  // a node that has seen the others join does not wait for them
  }
  EXPECT_THAT(by_sentinels, ElementsAre(0, 2));
  EXPECT_THAT(by_maps, ElementsAre(0, 1));
}

TEST(Locator, AZoneNamesAndListsItsOwnNodesIfItHasAny) {
  Front front(5);
  for (const size_t node : {0, 1}) front.node(node).zone = "east";
  for (const size_t node : {2, 3}) front.node(node).zone = "west";
  front.add_node(Port::kStrict).zone = "north";
  front.world.run_for(2s);
  for (size_t number = 0; number < 20; ++number) {
    EXPECT_THAT(mapped(front, number % 2, host(number)), ::testing::UnorderedElementsAre(0, 1));
    EXPECT_THAT(named(front, 2, host(number)), AllOf(Ge(2), Le(3), named(front, 3, host(number))));
    EXPECT_THAT(mapped(front, 4, host(number)), ElementsAre(4));
    EXPECT_LT(named(front, 5, host(number)), 5);
  }
  EXPECT_THAT(ask(front, 0, Port::kSentinel, host(0), "SENTINEL SENTINELS lockstep"),
              AllOf(HasSubstr(R"("port", "8001")"), Not(HasSubstr("], ["))));
}

TEST(Locator, ANumberedNamePrefersOneNodeAndOnlyItsUsersHearOfIt) {
  Front front(3);
  const Bytes from = resident_of(front, 0);
  Client& bystander = subscriber(front, 0, from);
  for (size_t number = 0; number < 7; ++number)
    EXPECT_EQ(named(front, 1, host(number), fmt::format("lockstep-{}", number)), number % 3);
  EXPECT_THAT(ask(front, 0, Port::kSentinel, from, "SENTINEL MASTERS"),
              HasSubstr(R"("lockstep-14", "ip", "servers", "port", "7002")"));
  for (const View name : {"lockstep-", "lockstep-01", "lockstep--1", "lockstep-1000", "other-1", "1", "Lockstep"})
    EXPECT_EQ(named(front, 0, from, name), kNone);

  EXPECT_EQ(named(front, 1, from, "lockstep-2"), 2);
  Client& listener = subscriber(front, 1, from);
  front.node(2).kill();
  const Bytes heard = listener.receive(1, 2s);
  EXPECT_THAT(heard,
              HasSubstr(fmt::format("lockstep-2 servers 7002 servers 700{}", named(front, 0, from, "lockstep-2"))));
  EXPECT_EQ(bystander.receive(1, 1s), "");
}

TEST(Locator, TheListOfMastersNamesNoNodeThatDiedWhileNobodyAsked) {
  Front front(3);
  const Bytes from = resident_of(front, 0);
  EXPECT_THAT(ask(front, 0, Port::kSentinel, from, "SENTINEL MASTERS"), HasSubstr(R"("7002")"));
  front.node(2).kill();
  front.world.run_for(3s);
  EXPECT_THAT(ask(front, 0, Port::kSentinel, from, "SENTINEL MASTERS"),
              AllOf(HasSubstr("lockstep-15"), Not(HasSubstr(R"("7002")"))));
}

TEST(Locator, TheListOfMastersComesThoughTheLogTakesNoProbes) {
  Front front(3);
  const Bytes from = resident_of(front, 0);
  ask(front, 0, Port::kSentinel, from, "SENTINEL MASTERS");
  front.world.run_for(3s);
  front.node(0).hears_notes = false;
  Client& client = front.connect(0, Port::kSentinel, from);
  client.send("SENTINEL MASTERS");
  front.world.run_for(2100ms);
  front.connect(1)("STRICT GET k");  // here only that stirs the nodes, as a real log's beats do
  EXPECT_THAT(client.receive(1, 100ms), HasSubstr(R"("7000")"));
}

TEST(Locator, TheLogIsQuietUnlessSomebodyAsksOrListens) {
  Front front(3);
  front.world.run_for(10s);
  EXPECT_EQ(notes_sent(front, 3), 0);
  Client& listener = subscriber(front, 0, resident_of(front, 1));
  listener.close();
  front.world.run_for(1s);
  const uint64_t sent = notes_sent(front, 3);
  front.world.run_for(30s);
  EXPECT_EQ(notes_sent(front, 3), sent);
}

TEST(Locator, ACrowdOfRequestsCostsTheLogNoMoreThanAFewDo) {
  for (const size_t nodes : {3, 100}) {
    Front front(nodes);
    std::vector<Client*> clients;
    for (size_t number = 0; number < 2000; ++number)
      clients.push_back(&front.connect(number % nodes, Port::kSentinel, host(number / 7)));
    const auto began = front.world.now();
    for (int round = 0; round < 5; ++round) {
      for (Client* client : clients) client->send("SENTINEL GET-MASTER-ADDR-BY-NAME lockstep");
      for (Client* client : clients) ASSERT_THAT(client->receive(), StartsWith(R"(["servers", "70)"));
    }
    EXPECT_LT(front.world.now() - began, 500ms);
    EXPECT_LT(notes_sent(front, nodes), 5 * 4 * nodes);
  }
}

TEST(Redirection, BeginsAtALoneCommandAWatchOrATransactionAndNeverWithinAPipeline) {
  Front front(3);
  const Bytes from = resident_of(front, 2);
  const auto stray = [&]() -> Client& { return front.connect(0, Port::kCluster, from); };
  const Bytes moved = "-MOVED 12182 servers:9002";
  EXPECT_EQ(stray()("INCR foo"), moved);
  EXPECT_EQ(stray()("WATCH foo; GET foo"), moved + "; " + moved);
  EXPECT_THAT(stray()("MULTI; INCR foo; EXEC"), StartsWith("OK; " + moved + "; -EXECABORT"));
  EXPECT_EQ(stray()("INCR foo; INCR bar; GET foo"), R"(1; 1; "1")");
  EXPECT_THAT(stray()("SSUBSCRIBE foo"), HasSubstr("ssubscribe"));
  EXPECT_EQ(front.connect(2, Port::kCluster, from)("INCR foo"), "2");
  EXPECT_EQ(front.connect(0, Port::kStrict, from)("INCR foo"), "3");

  Client& reader = stray();
  reader("READONLY");
  EXPECT_EQ(reader("GET foo"), R"("3")");
  EXPECT_EQ(reader("INCR foo"), moved);
  EXPECT_EQ(reader("INCR foo; INCR foo"), moved + "; " + moved);  // they may have been sent before it read that
  front.world.run_for(1s);
  EXPECT_EQ(reader("INCR foo; INCR foo"), "4; 5");
}

TEST(Redirection, WaitsForTheHeirOfADeadNodeAndLetsAWatchFinishWhenThatReturns) {
  Front front(2);
  const Bytes from = resident_of(front, 1);
  front.node(1).condition = feed::NodeState::kCutOff;
  Client& client = front.connect(0, Port::kCluster, from);
  EXPECT_EQ(client("STRICT INCR foo"), "1");
  EXPECT_THAT(client("INFO commandstats"), HasSubstr("cmdstat_incr:calls=1,"));
  EXPECT_EQ(client("WATCH foo"), "OK");
  front.node(1).condition = feed::NodeState::kServing;
  front.world.run_for(2s);
  EXPECT_EQ(client("GET foo"), R"("1")");
  EXPECT_EQ(client("MULTI; INCR foo; EXEC"), "OK; QUEUED; [2]");
  EXPECT_EQ(client("GET foo"), "-MOVED 12182 servers:9001");
}

TEST(Redirection, AnAddressThatWasSentAwayIsToldToFetchTheMapBeforeItCountsKeysHere) {
  Front front(2);
  const Bytes from = resident_of(front, 1);
  EXPECT_EQ(ask(front, 0, Port::kCluster, from, "DBSIZE"), "0");
  for (const View command : {"DBSIZE", "KEYS *", "SCAN 0"}) {
    for (int run = 0; run < 3; ++run) EXPECT_THAT(ask(front, 0, Port::kCluster, from, "GET foo"), StartsWith("-MOVED"));
    Client& client = front.connect(0, Port::kCluster, from);
    EXPECT_THAT(client(command), StartsWith("-CLUSTERDOWN"));
    EXPECT_THAT(client(command), Not(StartsWith("-")));
    for (const size_t node : {0, 1}) EXPECT_THAT(ask(front, node, Port::kCluster, from, command), Not(StartsWith("-")));
  }
}

TEST(Redirection, EachClientOfAFormerMasterIsToldOnceOnAnyConnectionAndUnderReadonly) {
  Front front(2);
  const Bytes from = resident_of(front, 1);
  front.node(1).condition = feed::NodeState::kCatchingUp;
  EXPECT_THAT(mapped(front, 0, from), ElementsAre(0));
  Client& reader = front.connect(0, Port::kCluster, from);
  Client& pooled = front.connect(0, Port::kCluster, from);
  reader("READONLY");
  for (Client* client : {&reader, &pooled}) EXPECT_EQ((*client)("GET foo"), "nil");
  front.node(1).condition = feed::NodeState::kServing;
  front.world.run_for(2s);
  for (Client* client : {&reader, &pooled}) EXPECT_THAT((*client)("INCR foo"), StartsWith("-MOVED"));
  EXPECT_THAT(reader("DBSIZE"), StartsWith("-CLUSTERDOWN"));
  EXPECT_THAT(ask(front, 0, Port::kCluster, from, "DBSIZE"), StartsWith("-CLUSTERDOWN"));
  EXPECT_EQ(ask(front, 0, Port::kCluster, from, "DBSIZE"), "0");
}

TEST(Redirection, ProgramsAtOneAddressDoNotUseUpEachOthersWarning) {
  Front front(2);
  const Bytes from = resident_of(front, 1);
  const auto move_to_node_0_and_back = [&](const std::function<void()>& meanwhile) {
    front.node(1).condition = feed::NodeState::kCatchingUp;
    EXPECT_THAT(mapped(front, 0, from), ElementsAre(0));
    meanwhile();
    front.node(1).condition = feed::NodeState::kServing;
    front.world.run_for(2s);
  };
  Client& scanner = front.connect(0, Port::kCluster, from);
  move_to_node_0_and_back([&] { scanner("DBSIZE"); });
  EXPECT_THAT(ask(front, 0, Port::kCluster, from, "INCR foo"), StartsWith("-MOVED"));
  EXPECT_THAT(ask(front, 0, Port::kCluster, from, "DBSIZE"), StartsWith("-CLUSTERDOWN"));
  EXPECT_THAT(scanner("DBSIZE"), StartsWith("-CLUSTERDOWN"));
  EXPECT_EQ(scanner("DBSIZE"), "0");

  EXPECT_THAT(ask(front, 0, Port::kCluster, from, "INCR foo"), StartsWith("-MOVED"));
  move_to_node_0_and_back([&] { scanner("DBSIZE"); });
  EXPECT_THAT(ask(front, 0, Port::kCluster, from, "DBSIZE"), StartsWith("-CLUSTERDOWN"));
}

TEST(Redirection, AWarningThatWouldBeNotrunStaysOwed) {
  Front front(2);
  const Bytes from = resident_of(front, 1);
  front.node(1).condition = feed::NodeState::kCatchingUp;
  EXPECT_THAT(mapped(front, 0, from), ElementsAre(0));
  Client& writer = front.connect(0, Port::kCluster, from);
  EXPECT_EQ(writer("DEL foo"), "0");
  front.node(1).condition = feed::NodeState::kServing;
  front.world.run_for(2s);
  EXPECT_EQ(writer("DBSIZE"), "0") << "it has only this master";
  EXPECT_THAT(writer("INCR foo"), StartsWith("-MOVED"));
  for (int count = 0; count < 2; ++count) EXPECT_THAT(writer("DBSIZE"), StartsWith("-NOTRUN"));
  front.world.run_for(9s);
  EXPECT_THAT(writer("DBSIZE"), StartsWith("-CLUSTERDOWN"));
  EXPECT_EQ(writer("DBSIZE"), "0");
}

TEST(Redirection, ANodeThatHasRestartedTellsEachAddressOfAnotherNodeOnce) {
  Front front(2);
  const Bytes from = resident_of(front, 1);
  front.node(0).restarted = true;
  EXPECT_EQ(ask(front, 0, Port::kCluster, resident_of(front, 0), "DBSIZE"), "0");
  EXPECT_THAT(ask(front, 0, Port::kCluster, from, "DBSIZE"), StartsWith("-CLUSTERDOWN"));
  EXPECT_EQ(ask(front, 0, Port::kCluster, from, "DBSIZE"), "0");
}

TEST(Redirection, KnownFaultItTellsOnlyOneOfTheProgramsAtThatAddress) {
  Front front(2);
  const Bytes from = resident_of(front, 1);
  front.node(0).restarted = true;
  ASSERT_THAT(ask(front, 0, Port::kCluster, from, "SCAN 0"), StartsWith("-CLUSTERDOWN"));
  EXPECT_KNOWN_FAULT(!ask(front, 0, Port::kCluster, from, "SCAN 0").starts_with('-'), "it looks like the first again");
}

TEST(Redirection, KnownFaultOneThatHasRestartedEmptyTellsNobody) {
  Front front(2);
  const Bytes from = resident_of(front, 1);
  ASSERT_THAT(ask(front, 0, Port::kCluster, from, "GET foo"), StartsWith("-MOVED"));
  front.node(0).kill();
  front.node(0).is_member = false;
  front.add_node();
  front.world.run_for(2s);
  ASSERT_EQ(mapped(front, 2, from).front(), 1);
  EXPECT_KNOWN_FAULT(!ask(front, 2, Port::kCluster, from, "SCAN 0").starts_with('-'), "it takes itself for a new node");
}

TEST(Redirection, AConnectionIsToldToFetchTheMapEachTimeThatItsNodeReturns) {
  Front front(2);
  const Bytes from = resident_of(front, 1);
  Client& client = front.connect(0, Port::kCluster, from);
  for (int round = 0; round < 2; ++round) {
    front.node(1).condition = feed::NodeState::kCatchingUp;
    EXPECT_THAT(mapped(front, 0, from), ElementsAre(0));
    EXPECT_EQ(client("GET foo"), "nil");
    front.node(1).condition = feed::NodeState::kServing;
    front.world.run_for(2s);
    EXPECT_THAT(client("GET foo"), StartsWith("-MOVED"));
    EXPECT_THAT(client("SCAN 0"), StartsWith("-CLUSTERDOWN"));
  }
}

TEST(Redirection, TheCountsOfSubscribersAddUpOverAMapHoweverOldItIs) {
  Front front(2);
  const Bytes from = resident_of(front, 1);
  front.connect(0)("SUBSCRIBE room; PSUBSCRIBE r*");
  const View count = "PUBSUB NUMSUB room; PUBSUB NUMPAT";
  const View all = R"(["room", 1]; 1)";
  const View none = R"(["room", 0]; 0)";
  Client& client = front.connect(0, Port::kCluster, from);
  EXPECT_EQ(client(count), none);
  EXPECT_EQ(front.connect(1, Port::kCluster, from)("PUBSUB NUMSUB room"), R"(["room", 1])");

  front.node(1).condition = feed::NodeState::kCatchingUp;
  EXPECT_THAT(mapped(front, 0, from), ElementsAre(0));
  EXPECT_EQ(client(count), all);
  front.node(1).condition = feed::NodeState::kServing;
  front.world.run_for(2s);
  EXPECT_EQ(client(count), all);
  client("READONLY");
  EXPECT_EQ(client(count), none);
  client("READWRITE");
  EXPECT_THAT(client("GET foo"), StartsWith("-MOVED"));
  EXPECT_EQ(client(count), none);
}

TEST(Redirection, EndsForAClientThatKeepsComingBack) {
  Front front(2);
  Client& client = front.connect(0, Port::kCluster, resident_of(front, 1));
  const auto began = front.world.now();
  while (client("INCR foo") != "1" && front.world.now() - began < 10s) front.world.run_for(50ms);
  EXPECT_THAT(front.world.now() - began, AllOf(Ge(3s), Le(4s)));
  EXPECT_EQ(client("INCR foo"), "2");
}

}  // namespace
}  // namespace lockstep::server
