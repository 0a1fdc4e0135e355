// Watches that are left behind, in a simulated cluster of three nodes.
#include <gmock/gmock.h>

#include "common/base/logging.h"
#include "node/server/tickets.h"
#include "node/server/transactions/held_watches.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/seeds.h"
#include "testing/front.h"
#include "testing/machine_rig.h"

namespace lockstep::server {
namespace {

using machine::WatchTable;
using sim::Connection;

constexpr View kRan = "ran";
constexpr View kDiscarded = "EXECABORT";

class WatchLeftBehind : public ::testing::Test {
 protected:
  void SetUp() override {
    set_least_severity(Severity::kFatal);
    heal();
  }
  void TearDown() override { EXPECT_EQ(verdict.text(), ""); }

  void heal() {
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
  }
  const WatchTable& table(size_t node = 1) { return *cluster.node(node).node()->watch_table(); }

  Connection& connect(size_t node, Port port = Port::kStrict) {
    Connection& connection = connections.emplace_back(cluster, verdict, node, port, &shop);
    connection.may_be_closed = [] { return true; };
    return connection;
  }
  // The last command's reply will be there: "ran" for an array, and the prefix of an error.
  const Bytes& send(Connection& connection, const std::vector<Bytes>& commands) {
    Bytes& last = replies.emplace_back();
    for (const Bytes& command : std::span(commands).first(commands.size() - 1))
      connection.send(testing::split(command));
    connection.send(testing::split(commands.back()), [&last](const sim::Answer& answer) {
      const View text = answer.value.text;
      last = !answer.bytes ? "closed" : answer.is(resp::Type::kArray) ? kRan : text.substr(0, text.find(' '));
      if (last.empty()) last = "nil";
    });
    return last;
  }
  Bytes await(const Bytes& reply) {
    EXPECT_TRUE(world.run_until([&] { return !reply.empty(); }, 10s));
    return reply;
  }
  Bytes ask(Connection& connection, const std::vector<Bytes>& commands) { return await(send(connection, commands)); }
  Bytes rival(const Bytes& command) { return ask(connections.emplace_back(cluster, verdict, 2), {command}); }

  Connection& spoiled_watch(size_t node = 0, Port port = Port::kStrict) {
    Connection& connection = connect(node, port);
    EXPECT_EQ(ask(connection, {"WATCH gold"}), "OK");
    EXPECT_EQ(rival("SET gold 0"), "OK");
    return connection;
  }
  size_t named_by(size_t asked) {
    std::optional<size_t> node;
    connect(asked, Port::kCluster).send({"CLUSTER", "SLOTS"}, [&](const sim::Answer& map) {
      node = map.value.items.at(0).items.at(2).items.at(0).text.back() - '0';
    });
    EXPECT_TRUE(world.run_until([&] { return node.has_value(); }, 10s));
    return node.value_or(0);
  }
  Bytes buy(Connection& connection) { return ask(connection, purchase); }
  // The client has dropped its connections to node 0 with replies unread.
  void drop_unread() {
    world.run_for(1s);
    world.network().reset("node0", "shop");
    world.run_for(100ms);
  }
  void jump_clock() {
    cluster.node(0).machine.loop().step_clocks(1h);
    cluster.node(0).machine.loop().step_wall_clock(-1h);
  }
  uint64_t bounces(size_t node) { return cluster.node(node).node()->machine()->admission().counters().bounces; }

  const std::vector<Bytes> purchase{"MULTI", "INCR gold", "EXEC"};
  sim::World world{sim::first_seed([](sim::Cluster& drawn) { return drawn.nodes().size() == 3; })};
  sim::Verdict verdict{world};
  sim::Cluster cluster{world};
  io::Env& shop = world.add_machine("shop").env();
  std::deque<Bytes> replies;
  std::deque<Connection> connections;
};

TEST_F(WatchLeftBehind, GuardsEveryTransactionWithoutAWatchOnEveryNodeForAMinute) {
  Connection& watcher = spoiled_watch();
  world.run_for(70s);
  watcher.close();
  world.run_for(58s);
  for (size_t node = 0; node < 3; ++node) {
    Connection& next = connect(node);
    EXPECT_EQ(ask(next, {"GET gold"}), "0");
    EXPECT_EQ(buy(next), kDiscarded);
    EXPECT_EQ(buy(next), kDiscarded);
    EXPECT_EQ(ask(next, {"MULTI", "GET gold", "EXEC"}), kDiscarded);
    EXPECT_EQ(ask(next, {"WATCH gold", "MULTI", "SET gold 0", "EXEC"}), kRan);
    EXPECT_EQ(ask(connect(node, Port::kPlain), {"MULTI", "SET gold 0", "EXEC"}), kRan);
    next.close();
  }
  world.run_for(4s);
  EXPECT_EQ(buy(connect(1)), kRan);
  EXPECT_TRUE(table().watches().empty());
}

TEST_F(WatchLeftBehind, BringsOnlyTheTransactionsThatMeetItToTheLoop) {
  for (const View move : {"a connection goes to any thread", "a connection leaves the loop at once"})
    world.chaos().force(move, 0);
  cluster.node(0).machine.loop().set_cores(4);
  cluster.node(0).machine.restart();
  heal();
  const auto moves = [&] {
    Bytes& info = replies.emplace_back();
    connect(0, Port::kPlain).send({"INFO", "lockstep"}, [&](const sim::Answer& answer) { info = answer.value.text; });
    await(info);
    const size_t at = info.find("connections_returned:");
    return info.substr(at, info.find('\r', at) - at);
  };
  Connection& watcher = spoiled_watch();
  Connection& shopper = connect(0);
  const std::vector<Bytes> browse{"MULTI", "INCR visits", "EXEC", "MULTI", "GET visits", "EXEC"};
  for (int time = 0; time < 5; ++time) ask(shopper, browse);
  const Bytes before = moves();
  for (int time = 0; time < 20; ++time) EXPECT_EQ(ask(shopper, browse), kRan);
  EXPECT_EQ(moves(), before);
  watcher.close();
  EXPECT_EQ(buy(shopper), kDiscarded);
  EXPECT_NE(moves(), before);
}

TEST_F(WatchLeftBehind, DiscardsOneTransactionOnEachConnectionThatWatchesOnlyOtherKeys) {
  const std::vector<Bytes> trade{"WATCH hat", "MULTI", "INCR gold", "INCR hat", "EXEC"};
  Connection& first = spoiled_watch();
  Connection& second = spoiled_watch();
  for (size_t node = 0; node < 2; ++node) EXPECT_EQ(ask(connect(node), trade), kRan);
  first.close();
  second.close();
  for (size_t node = 0; node < 2; ++node) {
    Connection& pooled = connect(node);
    EXPECT_EQ(ask(pooled, trade), kDiscarded);
    EXPECT_EQ(ask(pooled, {"WATCH gold", "WATCH hat", "MULTI", "INCR gold", "INCR hat", "EXEC"}), kRan);
    EXPECT_EQ(ask(pooled, trade), kDiscarded);
    EXPECT_EQ(ask(pooled, trade), kRan);
    EXPECT_EQ(buy(pooled), kDiscarded);
  }
}

TEST_F(WatchLeftBehind, SeesAFlushAndAnExpiry) {
  for (const Bytes change : {"FLUSHALL", "SWAPDB 0 1", "PING"}) {
    EXPECT_EQ(rival("SET gold 1 PX 5000"), "OK");
    Connection& watcher = connect(0);
    ask(watcher, {"WATCH gold"});
    watcher.close();
    world.run_for(100ms);
    EXPECT_EQ(ask(connect(1), {"MULTI", "GET gold", "EXEC"}), kRan);
    rival(change);
    if (change == "PING") world.run_for(5100ms);
    EXPECT_EQ(buy(connect(1)), kDiscarded) << change;
    world.run_for(62s);
  }
}

TEST_F(WatchLeftBehind, OfAnAbsentKeyGoesByThatKeyAlone) {
  Connection& watcher = connect(0);
  ask(watcher, {"WATCH gold"});
  watcher.close();
  rival("EVAL for\ti=1,30000\tdo\tredis.call('SET',i,1)redis.call('DEL',i)end 0");
  cluster.node(1).stop();
  world.run_for(3s);
  cluster.node(1).start();
  heal();
  EXPECT_EQ(ask(connect(1), {"MULTI", "GET gold", "EXEC"}), kRan);
  rival("SET gold 1");
  rival("DEL gold");
  EXPECT_EQ(buy(connect(1)), kDiscarded);
}

TEST_F(WatchLeftBehind, ByANodeThatIsKilled) {
  spoiled_watch();
  cluster.node(0).crash(true);
  EXPECT_EQ(buy(connect(1)), kDiscarded);
  cluster.node(0).start();
  heal();
  EXPECT_EQ(buy(connect(0)), kDiscarded);
}

TEST_F(WatchLeftBehind, ByANodeThatIsBrieflyPausedOrCutOffButOnlyForThatTime) {
  Connection& watcher = spoiled_watch();
  cluster.node(0).pause();
  EXPECT_EQ(buy(connect(1)), kDiscarded);
  cluster.node(0).resume();
  world.run_for(500ms);
  EXPECT_EQ(buy(connect(1)), kRan);
  world.network().isolate("node0");
  EXPECT_EQ(buy(connect(1)), kDiscarded);
  world.network().heal();
  heal();
  EXPECT_EQ(buy(watcher), "nil");
}

TEST_F(WatchLeftBehind, ByANodeThatWasCutOffForLongerEvenIfItHasYetToSeeTheClose) {
  spoiled_watch();
  world.network().isolate("node0");
  for (const auto until = world.now() + 3s; world.now() < until; world.run_for(100ms)) rival("INCR visits");
  world.network().heal();
  heal();
  world.run_for(1s);
  for (size_t node = 0; node < 3; ++node) EXPECT_EQ(buy(connect(node)), kDiscarded) << node;
  world.run_for(60s);
  EXPECT_EQ(buy(connect(1)), kRan);
}

TEST_F(WatchLeftBehind, OutlastsARestartOfAllAndReachesANodeThatCopiesAPeer) {
  spoiled_watch();
  for (int count = 0; count < 100; ++count)
    rival("SET filler " + Bytes(100 * kKiB, static_cast<char>('a' + count % 26)));
  world.run_for(5s);
  for (sim::Member& node : cluster.nodes()) node.crash(true);
  cluster.node(0).lose_disk(true);
  for (sim::Member& node : cluster.nodes()) node.start();
  heal();
  EXPECT_GT(cluster.node(0).figure("snapshots_installed"), 0);
  for (size_t node = 0; node < 3; ++node) EXPECT_EQ(buy(connect(node)), kDiscarded);
}

TEST_F(WatchLeftBehind, CountsAtANodeThatHasYetToApplyTheWatch) {
  Connection& next = connect(1);
  EXPECT_EQ(buy(next), kRan);
  for (const sim::Member* member : cluster.members())
    world.network().set_delay(member->machine.name(), "node1", {150ms, 150ms});
  spoiled_watch();
  cluster.node(0).crash(true);
  ASSERT_TRUE(table().watches().empty());
  EXPECT_EQ(buy(next), kDiscarded);
}

TEST_F(WatchLeftBehind, EvenIfExecOvertakesTheClose) {
  for (const size_t node : {0, 1}) {
    Connection& watcher = spoiled_watch();
    const Bytes& outcome = send(connect(node), purchase);
    world.run_for(200ms);
    watcher.close();
    EXPECT_EQ(await(outcome), kDiscarded) << node;
    world.run_for(62s);
  }
}

TEST_F(WatchLeftBehind, AResendOfAnExecThatHasRunIsInDoubtAndDoesNotRunAgain) {
  Connection& watcher = connect(0);
  ask(watcher, {"WATCH gold"});
  world.network().cut("node0", "shop");
  send(watcher, purchase);
  world.run_for(1s);
  world.network().reset("node0", "shop");
  EXPECT_EQ(buy(connect(1)), "INDOUBT");
  EXPECT_EQ(rival("GET gold"), "1");
  EXPECT_EQ(ask(connect(1), {"MULTI", "INCRBY gold 2", "EXEC"}), kRan);
}

TEST_F(WatchLeftBehind, ByAnExecWhoseReplyIsDroppedBehindOneThatHasArrived) {
  Connection& watcher = connect(0);
  ask(watcher, {"WATCH gold"});
  for (const sim::Member* member : cluster.members())
    world.network().set_delay(member->machine.name(), "node0", {100ms, 100ms});
  const Bytes& earlier = send(watcher, {"SET hat 1"});
  world.run_for(50ms);
  const Bytes& outcome = send(watcher, purchase);
  EXPECT_EQ(await(earlier), "OK");
  world.run_for(10ms);
  cluster.node(0).pause();
  world.run_for(200ms);
  world.network().reset("node0", "shop");
  world.network().forget_delays();
  cluster.node(0).resume();
  EXPECT_EQ(await(outcome), "closed");
  world.run_for(1s);
  EXPECT_EQ(buy(connect(1)), "INDOUBT");
  EXPECT_EQ(rival("GET gold"), "1");
}

TEST_F(WatchLeftBehind, ByAnExecInDoubtGuardsItsResendOnTheSameConnection) {
  Connection& watcher = spoiled_watch();
  for (sim::Member& replica : cluster.replicas()) replica.pause();
  EXPECT_EQ(buy(watcher), "INDOUBT");
  for (sim::Member& replica : cluster.replicas()) replica.resume();
  heal();
  world.run_for(1s);
  EXPECT_EQ(buy(watcher), kDiscarded);
}

TEST_F(WatchLeftBehind, ByAnExecThatAJumpOfTheClockPutsInDoubt) {
  Connection& watcher = spoiled_watch();
  for (sim::Member& replica : cluster.replicas()) replica.pause();
  const Bytes& outcome = send(watcher, purchase);
  world.run_for(50ms);
  jump_clock();
  EXPECT_EQ(await(outcome), "INDOUBT");
  for (sim::Member& replica : cluster.replicas()) replica.resume();
  heal();
  world.network().reset("node0", "shop");
  world.run_for(1s);
  EXPECT_EQ(buy(connect(1)), kDiscarded);
}

TEST_F(WatchLeftBehind, ByAnUnreadNilHoweverMuchTimeHasPassed) {
  EXPECT_EQ(buy(spoiled_watch()), "nil");
  world.run_for(1s);
  jump_clock();
  world.run_for(70s);
  drop_unread();
  EXPECT_EQ(buy(connect(1)), kDiscarded);
}

TEST_F(WatchLeftBehind, ByAnUnreadReplyWhateverWasSentBehindIt) {
  for (const bool runs : {false, true}) {
    Connection& watcher = connect(0);
    ask(watcher, {"WATCH gold", runs ? "PING" : "SET gold 0"});
    send(watcher, purchase);
    ask(watcher, {"WATCH hat", "MULTI", "INCR hat", "EXEC"});
    for (const Bytes command : {"PING", "UNWATCH", "WATCH hat"}) ask(watcher, {command});
    drop_unread();
    EXPECT_EQ(buy(connect(1)), runs ? "INDOUBT" : kDiscarded);
  }
  EXPECT_EQ(rival("GET gold"), "1");
}

TEST_F(WatchLeftBehind, ByACloseThatCameBeforeTheReplyThoughAProxyAcknowledgesThat) {
  struct Proxy final : io::Socket::Handler {
    void on_data(View /*bytes*/) override {}
    void on_closed(const Status& /*cause*/) override {}
  } proxy;
  const std::unique_ptr<io::Socket> socket = shop.network.connect(cluster.client_address(0, Port::kStrict));
  socket->start(proxy);
  socket->output() += "WATCH gold\r\nSET gold 0\r\n";
  world.run_for(500ms);
  cluster.node(0).pause();
  socket->output() += "MULTI\r\nINCR gold\r\nEXEC\r\nWATCH hat\r\nSET hat 1\r\n";
  socket->finish_sending();
  world.run_for(300ms);
  cluster.node(0).resume();
  world.run_for(1s);
  EXPECT_EQ(buy(connect(1)), kDiscarded);
}

TEST_F(WatchLeftBehind, DoesNotMakeAScriptBounceForTheNumberOfItsKeys) {
  Bytes command = "WATCH stock";
  for (int count = 0; count < 300; ++count) command += fmt::format(" item{}", count);
  Connection& watcher = connect(0);
  ask(watcher, {command});
  watcher.close();
  world.run_for(100ms);
  EXPECT_EQ(ask(connect(1), {"MULTI", "EVAL return(redis.call('INCR',KEYS[1])) 1 stock", "EXEC"}), kRan);
  EXPECT_EQ(bounces(1), 0);
}

TEST_F(WatchLeftBehind, ByAResetThatFollowsACloseWhichItsResendHasAlreadyMet) {
  struct Library final : io::Socket::Handler {
    void on_data(View /*bytes*/) override {}
    void on_closed(const Status& /*cause*/) override {}
  } library;
  Connection& next = connect(1);
  EXPECT_EQ(buy(next), kRan);
  const std::unique_ptr<io::Socket> socket = shop.network.connect(cluster.client_address(0, Port::kStrict));
  socket->start(library);
  socket->output() += "WATCH gold\r\nMULTI\r\nINCR gold\r\nEXEC\r\n";
  world.run_for(500ms);
  socket->finish_sending();
  world.run_for(5ms);
  const Bytes& outcome = send(next, purchase);
  world.run_for(35ms);
  world.network().reset("node0", "shop");
  EXPECT_EQ(await(outcome), "INDOUBT");
}

TEST_F(WatchLeftBehind, ByAnOutageOfTheLogOnlyIfItsClientWasOutOfReachToo) {
  for (const auto& [length, is_apart] : {std::pair(3s, false), std::pair(20s, false), std::pair(4s, true)}) {
    spoiled_watch();
    if (is_apart) world.network().isolate("shop");
    for (sim::Member& replica : cluster.replicas()) replica.pause();
    world.run_for(length);
    world.network().heal();
    for (sim::Member& replica : cluster.replicas()) replica.resume();
    heal();
    world.run_for(1s);
    EXPECT_EQ(buy(connect(1)), is_apart ? kDiscarded : kRan) << length.count();
  }
}

TEST_F(WatchLeftBehind, ByANodeThatOnlyItsClientCouldReachWhileTheLogWentOn) {
  spoiled_watch();
  for (const sim::Member* member : cluster.members()) world.network().partition({member->machine.name()}, {"node0"});
  for (const auto until = world.now() + 3s; world.now() < until; world.run_for(100ms)) rival("INCR visits");
  world.network().heal();
  heal();
  world.run_for(1s);
  EXPECT_EQ(buy(connect(1)), kDiscarded);
}

TEST_F(WatchLeftBehind, ByAnExecThatWasUndoneGuardsItsKeysAndDoesNotPassForRun) {
  const std::vector<Bytes> costly{"MULTI", "INCR gold", "EVAL while(redis.call('GET','busy'))do(type)(1)end 0", "EXEC"};
  rival("LOCKSTEP SET work-limit-units 100000");
  rival("SET busy 1");
  Connection& watcher = connect(0);
  ask(watcher, {"WATCH gold"});
  EXPECT_EQ(ask(watcher, costly), "ERR");
  drop_unread();
  rival("DEL busy");
  EXPECT_EQ(ask(connect(1), costly), kRan);
  EXPECT_EQ(ask(connect(1), costly), kDiscarded);
}

TEST_F(WatchLeftBehind, ByAnExecThatOnlyReadGuardsOnlyTheSameCommands) {
  const std::vector<Bytes> look{"MULTI", "GET hat", "EXEC"};
  Connection& watcher = connect(0);
  ask(watcher, {"WATCH gold"});
  EXPECT_EQ(ask(watcher, look), kRan);
  drop_unread();
  EXPECT_EQ(ask(connect(1), look), kRan);
  EXPECT_EQ(buy(connect(1)), kRan);
  EXPECT_EQ(ask(connect(1), look), kDiscarded);
}

TEST_F(WatchLeftBehind, IsNotOneWhoseTransactionCanRunNowhere) {
  Connection& watcher = connect(0);
  ask(watcher, {"WATCH gold"});
  EXPECT_EQ(ask(watcher, {"MULTI", "INCR", "EXEC"}), kDiscarded);
  drop_unread();
  EXPECT_EQ(buy(connect(1)), kRan);
  EXPECT_EQ(buy(connect(1)), kRan);
}

TEST_F(WatchLeftBehind, KnowsAResendThatHasAScriptsTextInPlaceOfItsDigest) {
  const Bytes script = "return(redis.call('INCR','gold'))";
  Connection& watcher = connect(0);
  const Bytes digest = ask(watcher, {"WATCH gold", "SCRIPT LOAD " + script});
  EXPECT_EQ(ask(watcher, {"MULTI", "EVALSHA " + digest + " 1 gold", "EXEC"}), kRan);
  drop_unread();
  EXPECT_EQ(ask(connect(1), {"MULTI", "EVAL " + script + " 1 gold", "EXEC"}), "INDOUBT");
}

TEST_F(WatchLeftBehind, GuardsKeysThatNoCommandNames) {
  const auto run = [&](const Bytes& command) { return ask(connect(1), {"MULTI", "INCR tries", command, "EXEC"}); };
  const Bytes script = "EVAL return(redis.call('INCR','gold')) 0";
  rival("RPUSH names ld");
  Connection& watcher = connect(0);
  ask(watcher, {"WATCH gold", "SELECT 1", "WATCH names"});
  watcher.close();
  world.run_for(100ms);
  EXPECT_EQ(run(script), kRan);  // its own write is no change to it
  for (const Bytes& command : {script, Bytes("SORT names BY go*"), Bytes("MOVE names 1"),
                               Bytes("COPY names names DB 1"), Bytes("FLUSHDB"), Bytes("SWAPDB 1 2")})
    EXPECT_EQ(run(command), kDiscarded) << command;
  EXPECT_EQ(ask(connect(1), {"MULTI", "EVAL_RO return(redis.call('GET','gold')) 0", "EXEC"}), kDiscarded);
  EXPECT_EQ(run("EVAL return(redis.call('INCR','hat')) 0"), kRan);
  EXPECT_EQ(run("SWAPDB 2 3"), kRan);
  EXPECT_EQ(rival("STRICT GET tries"), "3");
  EXPECT_EQ(rival("GET gold"), "1");
}

TEST_F(WatchLeftBehind, IsNotOneOnAWholeConnectionWhoseKeyAScriptUses) {
  spoiled_watch();
  EXPECT_EQ(ask(connect(1), {"MULTI", "EVAL return(redis.call('INCR','gold')) 0", "EXEC", "GET gold"}), "1");
}

TEST_F(WatchLeftBehind, IsNotOneWhoseNodeWasHeldUpWithAllOthersByAWriteOfManySeconds) {
  spoiled_watch();
  const auto set_turn = [&](Duration turn) {
    for (sim::Member& member : cluster.nodes()) member.machine.loop().processor().set_costs({.turn = turn});
  };
  const auto is_running = [&] { return cluster.node(0).node()->machine()->applier().suspended(); };
  world.chaos().force("a long operation pauses", 1);
  set_turn(60us);
  connect(2, Port::kPlain).send({"EVAL", "for i = 1, 1e8 do end return redis.call('INCR', 'runs')", "0"});
  world.run_for(1200ms);
  set_turn(1200us);
  world.run_for(10s);
  ASSERT_TRUE(is_running());
  set_turn(0us);
  ASSERT_TRUE(world.run_until([&] { return !is_running(); }, 10s));
  world.run_for(2s);
  EXPECT_EQ(buy(connect(0)), kRan);
  EXPECT_EQ(buy(connect(1)), kRan);
}

TEST_F(WatchLeftBehind, ByANodeThatWasAwayFromAnIdleClusterAndAgainByALaterBreak) {
  for (const auto& [is_paused, length] : {std::pair(true, 3s), std::pair(false, 3s), std::pair(true, 100s)}) {
    Connection& watcher = spoiled_watch();
    is_paused ? cluster.node(0).pause() : world.network().isolate("node0");
    for (const auto until = world.now() + length; world.now() < until; world.run_for(1s)) {
      if (length > 60s) rival("INCR visits");  // so that the table drops the watch
    }
    is_paused ? cluster.node(0).resume() : world.network().heal();
    heal();
    world.run_for(100ms);
    EXPECT_EQ(buy(connect(1)), kDiscarded) << length.count();
    world.run_for(63s);
    EXPECT_EQ(buy(connect(1)), kRan);
    watcher.close();
    EXPECT_EQ(buy(connect(1)), kDiscarded) << length.count();
    world.run_for(62s);
  }
}

TEST_F(WatchLeftBehind, ByARefusedExecWhoseConnectionIsThenReset) {
  Connection& watcher = spoiled_watch();
  for (sim::Member& replica : cluster.replicas()) replica.pause();
  world.run_for(3s);
  EXPECT_EQ(buy(watcher), "NOTRUN");
  for (sim::Member& replica : cluster.replicas()) replica.resume();
  heal();
  world.run_for(1s);
  world.network().reset("node0", "shop");
  EXPECT_EQ(buy(connect(1)), kDiscarded);
}

TEST_F(WatchLeftBehind, ByAClientThatTheMapHasMoved) {
  const size_t home = named_by(0);
  cluster.node(home).stop();
  world.run_for(3s);
  const size_t refuge = named_by((home + 1) % 3);
  Connection& watcher = connect(refuge, Port::kCluster);
  EXPECT_EQ(ask(watcher, {"WATCH gold", "SET gold 0"}), "OK");
  EXPECT_EQ(buy(connect(refuge, Port::kCluster)), kRan);
  cluster.node(home).start();
  heal();
  world.run_for(1s);
  ASSERT_EQ(named_by(refuge), home);
  EXPECT_EQ(buy(connect(home, Port::kCluster)), kDiscarded);
  EXPECT_FALSE(watcher.closed());

  // Its library keeps that connection, and comes back to it at the next failover.
  world.run_for(62s);
  EXPECT_EQ(buy(connect(home, Port::kCluster)), kRan);
  cluster.node(home).stop();
  world.run_for(3s);
  EXPECT_EQ(ask(watcher, {"WATCH gold", "SET gold 0"}), "OK");
  cluster.node(home).start();
  heal();
  world.run_for(1s);
  EXPECT_EQ(buy(connect(home, Port::kCluster)), kDiscarded);
}

TEST_F(WatchLeftBehind, AtAnotherNodeDiscardsOneWriteWithItsHashTagOnEachConnectionToAClusterPort) {
  const auto write = [](View key) { return std::vector<Bytes>{"MULTI", fmt::format("INCR {}", key), "EXEC"}; };
  const size_t home = named_by(0);
  for (const View key : {"{ann}:gold", "bob", "{cy}:gold"})
    EXPECT_EQ(ask(connect(home, Port::kCluster), {fmt::format("WATCH {}", key)}), "OK");
  EXPECT_EQ(rival("MSET {ann}:gold 0 bob 0"), "OK");
  EXPECT_EQ(ask(connect(home, Port::kCluster), write("{ann}:hats")), kRan);
  cluster.node(home).stop();
  world.run_for(3s);
  const size_t heir = named_by((home + 1) % 3);
  for (const View key : {"{ann}:hats", "ann", "{bob}:hats"}) {
    Connection& next = connect(heir, Port::kCluster);
    EXPECT_EQ(ask(next, write("{cy}:hats")), kRan);
    EXPECT_EQ(ask(next, write("{di}:hats")), kRan);
    EXPECT_EQ(ask(next, {"MULTI", "GET {ann}:hats", "EXEC"}), kRan);
    EXPECT_EQ(ask(next, {"WATCH {ann}:gold", "MULTI", "INCR {ann}:hats", "EXEC"}), kRan);
    EXPECT_EQ(ask(next, write(key)), kDiscarded) << key;
    EXPECT_EQ(ask(next, write(key)), kRan) << key;
    EXPECT_EQ(ask(next, write("{ann}:gold")), kDiscarded);
  }
  EXPECT_EQ(ask(connect(heir), write("{ann}:hats")), kRan);
}

TEST_F(WatchLeftBehind, IsNotOneAtAnotherNodeThatOnlySharesAHashTag) {
  const size_t home = named_by(0);
  EXPECT_EQ(ask(connect((home + 1) % 3), {"WATCH {ann}:gold", "SET {ann}:gold 0"}), "OK");
  EXPECT_EQ(ask(connect(home, Port::kCluster), {"MULTI", "INCR {ann}:hats", "EXEC"}), kRan);
}

TEST_F(WatchLeftBehind, IsNotOneWhoseTransactionEndedBeforeTheClose) {
  const std::vector<std::vector<Bytes>> endings{purchase, {"UNWATCH"}, {"MULTI", "DISCARD"}, {"RESET"}, {"QUIT"}};
  for (const std::vector<Bytes>& ending : endings) {
    Connection& watcher = spoiled_watch();
    ask(watcher, ending);
    watcher.close();
    EXPECT_EQ(buy(connect(0)), kRan) << ending.back();
    EXPECT_EQ(buy(connect(1)), kRan) << ending.back();
  }
  world.run_for(100ms);
  EXPECT_TRUE(table().watches().empty());
}

TEST_F(WatchLeftBehind, AFinishedOneEndsAtTheNextCheckAndSetOrQuitOrACleanClose) {
  const std::vector<std::function<void(Connection&)>> endings{[&](Connection& watcher) { ask(watcher, {"QUIT"}); },
                                                              [&](Connection& watcher) { watcher.close(); },
                                                              [&](Connection& watcher) {
                                                                ask(watcher, {"WATCH hat"});
                                                                ask(watcher, {"MULTI", "INCR hat", "EXEC"});
                                                              }};
  for (const auto& ending : endings) {
    Connection& watcher = spoiled_watch();
    EXPECT_EQ(buy(watcher), "nil");
    world.run_for(1s);
    ASSERT_EQ(table().watches().size(), 1);
    const uint64_t id = table().watches().begin()->first;
    ending(watcher);
    world.run_for(1s);
    ASSERT_FALSE(table().watches().contains(id));
    EXPECT_EQ(table().watches().empty(), watcher.closed());
  }
}

TEST_F(WatchLeftBehind, IsNotOneThatIsAskedAboutDuringItsCleanClose) {
  for (const size_t node : {1, 0}) {
    std::vector<Connection*> watchers;
    for (int count = 0; count < 60; ++count) {
      Connection& watcher = *watchers.emplace_back(&connect(0));
      ask(watcher, {"WATCH gold"});
      ASSERT_EQ(buy(watcher), kRan);
    }
    world.run_for(200ms);
    for (Connection* watcher : watchers) {
      watcher->close();
      world.run_for(20ms);
      if (watcher == watchers.front()) send(connect(node), purchase);
    }
    EXPECT_EQ(replies.back(), kRan) << node;
    world.run_for(62s);
  }
}

TEST_F(WatchLeftBehind, FinishedOnesDoNotFillTheTable) {
  Connection& busy = connect(0);
  for (int count = 0; count < 40; ++count) ask(busy, {"WATCH gold", "MULTI", "INCR gold", "EXEC"});
  world.run_for(1s);
  EXPECT_EQ(table().watches().size(), HeldWatches::kFinishedOfConnectionMax + 1);
  for (int count = 0; count < 30; ++count)
    ask(connect(0), {"WATCH " + Bytes(32 * kKiB, 'k'), "MULTI", "GET gold", "EXEC"});
  world.run_for(2s);
  EXPECT_LE(table().room_taken(), HeldWatches::kRoomOfFinished);
}

TEST_F(WatchLeftBehind, IsNotOneOnAWholeConnectionAndAPipelineBesideItKeepsItsOrder) {
  Connection& watcher = spoiled_watch();
  EXPECT_EQ(buy(connect(0)), kRan);
  EXPECT_EQ(ask(connect(1), {"MULTI", "INCR hat", "EXEC"}), kRan);
  EXPECT_EQ(bounces(0) + bounces(1), 0);
  std::vector<Bytes> pipeline;
  Bytes digits;
  for (int count = 0; count < 300; ++count) {
    digits += fmt::format("{0}{0}", count);
    const Bytes append = fmt::format("APPEND digits {}", count);
    pipeline.insert(pipeline.end(), {"MULTI", "INCR gold", append, "EXEC", append});
  }
  pipeline.emplace_back("GET digits");
  EXPECT_EQ(ask(connect(1), pipeline), digits);
  EXPECT_GT(bounces(1), 0);
  EXPECT_EQ(buy(watcher), "nil");
}

TEST_F(WatchLeftBehind, AFullTableRefusesWatchAndItsTransaction) {
  const auto tell = [&](const machine::WatchNote& note) {
    cluster.node(2).node()->submit({.note = machine::bytes_of_note(note)}, Tickets::kNone);
  };
  machine::WatchNews all_end;
  for (uint64_t id = 1; id <= WatchTable::kWatchesMax; ++id) {
    tell(machine::WatchedKeys{.watch = id});
    all_end.ended.push_back(id);
  }
  ASSERT_TRUE(world.run_until([&] { return table().is_full(); }, 5s));
  EXPECT_EQ(ask(connect(1), {"WATCH gold"}), "TRYAGAIN");
  EXPECT_THAT(ask(connect(1), {"WATCH gold", "MULTI", "INCR gold", "EXEC"}), ::testing::AnyOf("TRYAGAIN", "NOTRUN"));
  tell(all_end);
  world.run_for(500ms);
  EXPECT_EQ(ask(connect(1), {"WATCH gold", "MULTI", "INCR gold", "EXEC", "GET gold"}), "1");
}

TEST_F(WatchLeftBehind, OfTooManyKeysToListGuardsEveryKey) {
  Bytes command = "WATCH";
  for (int count = 0; count < 2000; ++count) command += fmt::format(" item{}", count);
  Connection& watcher = connect(0);
  EXPECT_EQ(ask(watcher, {command}), "OK");
  EXPECT_EQ(buy(connect(1)), kRan);
  watcher.close();
  EXPECT_EQ(buy(connect(1)), kDiscarded);
}

}  // namespace
}  // namespace lockstep::server
