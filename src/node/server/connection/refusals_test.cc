// How refusals end: which connections are closed, and which are served again.
#include "node/server/connection/refusals.h"

#include <gmock/gmock.h>

#include "node/server/limits.h"
#include "testing/front.h"
#include "testing/known_fault.h"

namespace lockstep::server {
namespace {

using feed::NodeState;
using ::testing::AllOf;
using ::testing::Each;
using ::testing::IsEmpty;
using ::testing::StartsWith;

const Bytes kIncrement = "*2\r\n$4\r\nINCR\r\n$1\r\nn\r\n";

class LostLog : public ::testing::Test {
 protected:
  void set_cut_off(bool is_cut_off) { front_.node().condition = is_cut_off ? NodeState::kCutOff : NodeState::kServing; }
  // Again and again, with 10 ms after each.
  void send_for(Duration length, const std::vector<Bytes>& packets) {
    for (const auto until = front_.world.now() + length; front_.world.now() < until;) {
      for (const Bytes& packet : packets) {
        if (!client_.closed) client_.send_raw(packet);
        front_.world.run_for(10ms);
      }
    }
  }
  static Bytes increments(int count) {
    Bytes bytes;
    for (; count > 0; --count) bytes += kIncrement;
    return bytes;
  }

  testing::Front front_;
  testing::Front::Client& client_ = front_.connect(0, Port::kStrict);
};

TEST_F(LostLog, DoesNotCloseASlowPipelineWhosePacketsAllEndWithACommand) {
  for (const bool is_cut_off : {false, true, false}) {
    set_cut_off(is_cut_off);
    send_for(is_cut_off ? 3000ms : 100ms, {increments(40)});
  }
  EXPECT_FALSE(client_.closed);
  EXPECT_THAT(client_.replies, ::testing::Each(::testing::AnyOf(StartsWith("-NOTRUN"), Not(StartsWith("-")))));
  EXPECT_EQ(client_.replies.back(), ":800\r\n");
}

// In one packet, in a packet for each command, and cut inside its commands.
TEST_F(LostLog, MovesAWriterTenSecondsAfterItsLastWriteHoweverItsBytesAreCutOrPaced) {
  const std::vector<std::vector<Bytes>> cuts{
      {increments(40)}, {kIncrement}, {kIncrement.substr(0, 5), kIncrement.substr(5, 5), kIncrement.substr(10)}};
  for (const Port port : {Port::kStrict, Port::kCluster, Port::kPlain}) {
    for (const std::vector<Bytes>& packets : cuts) {
      for (const Duration gap : {10ms, 150ms, 400ms, 1100ms}) {
        SCOPED_TRACE(fmt::format("port {}, {} bytes, {} ms", static_cast<int>(port), packets[0].size(), gap / 1ms));
        set_cut_off(false);
        testing::Front::Client& client = front_.connect(0, port);
        ASSERT_THAT(client("INCR n"), Not(StartsWith("-")));
        const Duration replied = front_.world.now();
        set_cut_off(true);
        size_t sent = 0;
        const auto send_until = [&](Duration time) {
          for (; front_.world.now() - replied < time && !client.closed; front_.world.run_for(gap))
            client.send_raw(packets[sent++ % packets.size()]);
        };
        send_until(10s);
        EXPECT_FALSE(client.closed);
        EXPECT_THAT(client.replies, AllOf(Not(IsEmpty()), Each(StartsWith("-NOTRUN"))));
        send_until(11s + 6 * gap);
        EXPECT_EQ(client.closed, port != Port::kPlain);
        EXPECT_THAT(client.replies.back(), StartsWith(port == Port::kPlain ? "-NOTRUN" : "-CLUSTERDOWN"));
      }
    }
  }
}

TEST_F(LostLog, KeepsAWriterOnThePlainPortForGoodAndRunsItsWritesAgain) {
  testing::Front::Client& client = front_.connect(0, Port::kPlain);
  EXPECT_EQ(client("PUBLISH news 1"), "0");
  front_.world.run_for(1h);
  for (const NodeState state : {NodeState::kCutOff, NodeState::kCatchingUp}) {
    front_.node().condition = state;
    for (const View command : {"GET n", "PING", "INCR n"}) EXPECT_THAT(client(command), StartsWith("-NOTRUN"));
  }
  set_cut_off(false);
  EXPECT_EQ(client("INCR n"), "1");
}

TEST_F(LostLog, CountsTheTenSecondsFromTheReplyToAWriteInDoubt) {
  front_.stall_log();
  EXPECT_EQ(client_.receive(client_.send("INCR n"), 1s), "");
  set_cut_off(true);
  EXPECT_THAT(client_.receive(), StartsWith("-INDOUBT"));
  send_for(10s, {kIncrement});
  EXPECT_THAT(client_.replies, Each(StartsWith("-NOTRUN")));
  send_for(1s, {kIncrement});
  EXPECT_TRUE(client_.closed);
}

TEST_F(LostLog, CountsThemFromWhenThatReplyHasLeft) {
  front_.data({"SET", "save", Bytes(kMiB, 'x')});
  client_.stop_reading();
  client_.send("GETDEL save");
  front_.world.run_for(9s);
  client_.stop_reading(false);
  EXPECT_GT(client_.receive().size(), kMiB);
  set_cut_off(true);
  send_for(9s, {kIncrement});
  EXPECT_THAT(client_.replies, Each(StartsWith("-NOTRUN")));
}

TEST_F(LostLog, TakesAJumpOfTheClockForNoPartOfThem) {
  EXPECT_EQ(client_("INCR n"), "1");
  front_.host.loop().step_clocks(1h);
  set_cut_off(true);
  send_for(10s, {kIncrement});
  EXPECT_THAT(client_.replies, Each(StartsWith("-NOTRUN")));
}

TEST_F(LostLog, InvitesAResendByAClientWhoseWritesHaveHadNoEffect) {
  front_.data.full = true;
  EXPECT_THAT(client_("SET n 1"), StartsWith("-OOM"));
  front_.data.full = false;
  EXPECT_EQ(client_("BLPOP jobs 0.01"), "nil");
  front_.world.run_for(1s);
  front_.stall_log();
  client_.send("INCR n");
  front_.world.run_for(10ms);
  front_.node().answer(0, {}, {.bounced = true});
  EXPECT_THAT(client_.receive(), StartsWith("-TRYAGAIN"));
}

// It stops reading far behind a write that waits.
TEST_F(LostLog, RefusesWhatWaitsInItsSocketBehindARefusal) {
  EXPECT_EQ(client_("INCR n"), "1");
  front_.stall_log();
  client_.send_raw(increments(8000));
  front_.world.run_for(10ms);
  ASSERT_EQ(client_.unsent(), 0);
  front_.node().answer(0, {}, {.bounced = true});
  ASSERT_TRUE(front_.world.run_until([&] { return client_.replies.size() == 8000; }, 100ms));
  EXPECT_THAT(client_.replies, Each(StartsWith("-NOTRUN")));
}

TEST_F(LostLog, ClosesAWorkerThatHasWrittenUnlessItsPopCameBehindAWriteInFlight) {
  testing::Front::Client& worker = front_.connect(0, Port::kPlain);
  EXPECT_EQ(worker("INCR n"), "1");
  front_.stall_log();
  client_.send("INCR n; BLPOP jobs 0");
  front_.world.run_for(10ms);
  set_cut_off(true);
  front_.stall_log(false);
  EXPECT_THAT(client_.receive(2), StartsWith("2; -NOTRUN"));
  EXPECT_EQ(worker("BLPOP jobs 0"), "");
  EXPECT_TRUE(worker.closed && !client_.closed);
}

TEST_F(LostLog, InvitesNoResendOfAPipelineOfLongCommandsThatEachComeWhole) {
  testing::Front::Client& client = front_.connect(0);
  front_.stall_log();
  for (int count = 0; count < 200; ++count) {
    set_cut_off(count >= 10);
    client.send("RPUSH saves " + Bytes(6000, 'x'));
    front_.world.run_for(20ms);
  }
  ASSERT_EQ(client.replies.size(), 200);
  EXPECT_THAT(client.replies.back(), StartsWith("-NOTRUN"));
}

TEST_F(LostLog, DoesNotCloseAPipelineWithAPacketForEachCommand) {
  send_for(100ms, {kIncrement});
  set_cut_off(true);
  send_for(3s, {kIncrement});
  front_.world.run_for(1s);
  EXPECT_FALSE(client_.closed);
  EXPECT_THAT(client_.replies.back(), StartsWith("-NOTRUN"));
}

TEST_F(LostLog, DoesNotCloseAPipelineWhoseReadTimesOutBeforeTheOutageIsKnown) {
  const std::vector<Bytes> packets{"*2\r\n$3\r\nGET\r\n$1\r\nn\r\n", kIncrement};
  send_for(100ms, packets);
  front_.stall_log();
  send_for(kWriteWaitMax + 20ms, packets);
  set_cut_off(true);
  send_for(2s, packets);
  front_.world.run_for(1s);
  EXPECT_FALSE(client_.closed);
  EXPECT_THAT(client_.replies,
              ::testing::Each(::testing::AnyOf(StartsWith("-NOTRUN"), StartsWith("-INDOUBT"), Not(StartsWith("-")))));
}

TEST_F(LostLog, DoesNotCloseAPipelineThatPausesForASecond) {
  send_for(100ms, {increments(40)});
  set_cut_off(true);
  send_for(1s, {increments(40)});
  front_.world.run_for(1100ms);
  send_for(1s, {increments(40)});
  EXPECT_FALSE(client_.closed);
}

TEST_F(LostLog, DoesNotCloseAPipelineWhosePacketsAreFarApart) {
  for (const Duration gap : {300ms, 700ms, 1100ms}) {
    testing::Front::Client& client = front_.connect(0);
    for (int packet = 0; packet < 15; ++packet, front_.world.run_for(gap)) {
      set_cut_off(packet >= 2 && packet < 10);
      if (!client.closed) client.send_raw(increments(40));
    }
    EXPECT_FALSE(client.closed) << gap.count();
    EXPECT_THAT(client.replies, ::testing::Each(::testing::AnyOf(StartsWith("-NOTRUN"), Not(StartsWith("-")))));
  }
}

TEST_F(LostLog, DoesNotCloseAPipelineWhoseShortCommandsAreFarApart) {
  bool is_cut = false;
  for (const Duration gap : {300ms, 700ms, 1100ms}) {
    testing::Front::Client& client = front_.connect(0);
    for (int packet = 0; packet < 15; ++packet, front_.world.run_for(gap)) {
      set_cut_off(packet >= 2 && packet < 10);
      if (!client.closed) client.send_raw(kIncrement);
    }
    is_cut |= client.closed;
  }
  EXPECT_FALSE(is_cut);
}

TEST_F(LostLog, ClosesAWatchingClientAtABlockingPopWhereItsWatchIsLeftBehind) {
  for (const Port port : {Port::kStrict, Port::kPlain}) {
    testing::Front::Client& waiter = front_.connect(0, port);
    testing::Front::Client& newcomer = front_.connect(0, port);
    set_cut_off(false);
    front_.world.run_for(1s);
    EXPECT_EQ(waiter("WATCH gold") + newcomer("WATCH gold"), "OKOK");
    EXPECT_EQ(waiter.receive(waiter.send("BLPOP jobs 0"), 100ms), "");
    set_cut_off(true);
    EXPECT_THAT(waiter.receive() + newcomer("BLPOP jobs 0"),
                ::testing::MatchesRegex(port == Port::kPlain ? "-NOTRUN.*-NOTRUN.*" : ""));
    EXPECT_EQ(waiter.closed && newcomer.closed, port == Port::kStrict);
  }
}

TEST_F(LostLog, ClosesAWatchingWaiterOnThePlainPort) {
  testing::Front::Client& waiter = front_.connect(0, Port::kPlain);
  EXPECT_EQ(waiter.receive(waiter.send("WATCH gold; BLPOP jobs 0"), 100ms), "OK");
  set_cut_off(true);
  EXPECT_KNOWN_FAULT(waiter.receive().starts_with("-NOTRUN"), "a close would lose its watch");
}

TEST_F(LostLog, MovesAWatchingClientOnlyOnceItBeginsAgain) {
  EXPECT_EQ(client_("WATCH gold"), "OK");
  set_cut_off(true);
  for (int count = 0; count < 3; ++count) EXPECT_THAT(client_("WATCH hat"), StartsWith("-NOTRUN"));
  client_("WATCH gold");
  EXPECT_TRUE(client_.closed);
}

TEST_F(LostLog, MovesAWatchingClientThatRetriesAWatchForSeconds) {
  for (const Port port : {Port::kStrict, Port::kPlain}) {
    testing::Front::Client& client = front_.connect(0, port);
    set_cut_off(false);
    front_.world.run_for(1s);
    EXPECT_EQ(client("WATCH gold"), "OK");
    set_cut_off(true);
    for (int second = 0; second < 3; ++second, front_.world.run_for(1100ms))
      EXPECT_THAT(client("WATCH hat"), StartsWith("-NOTRUN"));
    client("WATCH hat");
    EXPECT_EQ(client.closed, port == Port::kStrict);
  }
}

TEST_F(LostLog, GivesAWatchingClientItsTimeAgainInASecondOutage) {
  EXPECT_EQ(client_("WATCH gold"), "OK");
  for (int outage = 0; outage < 2; ++outage) {
    set_cut_off(true);
    for (int count = 0; count < 2; ++count) EXPECT_THAT(client_("WATCH hat"), StartsWith("-NOTRUN"));
    set_cut_off(false);
    front_.world.run_for(5s);
  }
}

class Stop : public LostLog {
 protected:
  void stop() {
    front_.node().drain([this] { has_stopped_ = true; });
  }
  // Only its last packet ends with a command.
  static std::vector<Bytes> slow_link() {
    std::vector<Bytes> packets;
    for (size_t start = 0; start < 21'000; start += 1000) packets.push_back(increments(1000).substr(start, 1000));
    return packets;
  }
  bool stops_soon_beside_cut_pipelines(Duration idle) {
    const Bytes pipeline = increments(40);
    for (int64_t count = -10; count < 200ms / (idle + 2ms) && !client_.closed; ++count) {
      if (count == 0) stop();
      client_.send_raw(pipeline.substr(0, 500));
      front_.world.run_for(2ms);
      client_.send_raw(pipeline.substr(500));
      front_.world.run_for(idle);
    }
    return client_.closed;
  }

  bool has_stopped_ = false;
};

TEST_F(Stop, RefusesNothingOfAClientThatSharesItsConnection) {
  testing::Front::Client& saver = front_.connect(0, Port::kStrict);
  for (int count = 0; count < 20; ++count, front_.world.run_for(20ms)) {
    if (count == 10) stop();
    if (!client_.closed) client_.send_raw(increments(40));
    if (!saver.closed) saver.send("SET key " + Bytes(6000, 'x'));
  }
  EXPECT_TRUE(has_stopped_);
}

TEST_F(Stop, NorIfItsLinkCutsEachOfItsPipelinesInTwo) { EXPECT_TRUE(stops_soon_beside_cut_pipelines(18ms)); }

TEST_F(Stop, NorIfThoseKeepTheLinkAlmostFull) { EXPECT_TRUE(stops_soon_beside_cut_pipelines(2ms)); }

TEST_F(Stop, RefusesNothingOfAClientThatKeepsItsLinkAlmostFull) {
  const Bytes pipeline = increments(40);
  for (int count = -10; count < 2200 && !client_.closed; ++count) {
    if (count == 0) stop();
    for (const Bytes& packet : {pipeline.substr(0, 500), pipeline.substr(500)}) {
      if (!client_.closed) client_.send_raw(packet);
      front_.world.run_for(2ms);
    }
  }
  EXPECT_TRUE(client_.closed);
  EXPECT_EQ(std::ranges::count_if(client_.replies, is_refusal), 0);
  EXPECT_EQ(client_.replies.size() % 40, 0);
  EXPECT_EQ(front_.data({"GET", "n"}), fmt::format("\"{}\"", client_.replies.size()));
}

TEST_F(Stop, RefusesNothingOfAClientThatSendsOnePipelineAfterAnother) {
  for (int count = 0; count < 1000 && !client_.closed; ++count) {
    if (count == 3) stop();
    client_.send_raw(increments(40));
    EXPECT_THAT(client_.receive(40), Not(::testing::HasSubstr("-")));
  }
  EXPECT_TRUE(front_.world.run_until([&] { return has_stopped_; }, 200ms));
}

TEST_F(Stop, EndsBesideAPipelineThatDoesNot) {
  send_for(100ms, slow_link());
  stop();
  send_for(1s, slow_link());
  EXPECT_TRUE(client_.closed && has_stopped_);
}

TEST_F(Stop, AlsoIfNoneOfItsPacketsEndsWithACommand) {
  const std::vector<Bytes> packets{kIncrement.substr(10) + increments(40) + kIncrement.substr(0, 10)};
  client_.send_raw(kIncrement.substr(0, 10));
  send_for(100ms, packets);
  stop();
  send_for(4s, packets);
  EXPECT_TRUE(client_.closed && has_stopped_);
  const auto answered = std::ranges::count_if(client_.replies, [](View reply) { return reply.starts_with(':'); });
  EXPECT_EQ(front_.data({"GET", "n"}), fmt::format("\"{}\"", answered));
}

TEST_F(LostLog, DoesNotCloseAPipelineWithAPacketForEachCommandInALongOutage) {
  send_for(100ms, {kIncrement});
  set_cut_off(true);
  send_for(8s, {kIncrement});
  EXPECT_FALSE(client_.closed);
}

TEST(StoppingNode, ClosesAWaiterThatIsWatching) {
  testing::Front front;
  testing::Front::Client& client = front.connect();
  EXPECT_EQ(client("WATCH gold"), "OK");
  EXPECT_EQ(client.receive(client.send("BLPOP jobs 0"), 100ms), "");
  const size_t replies = client.replies.size();
  front.node().drain([] {});
  front.world.run_for(500ms);
  EXPECT_TRUE(client.closed);
  EXPECT_EQ(client.replies.size(), replies);
}

TEST_F(LostLog, LetsNoWatchMakeUpForAnotherThatWasRefused) {
  for (const bool repeats : {false, true}) {
    EXPECT_EQ(client_("WATCH gold"), "OK");
    set_cut_off(true);
    EXPECT_THAT(client_("WATCH hat"), StartsWith("-NOTRUN"));
    set_cut_off(false);
    EXPECT_EQ(client_(repeats ? "WATCH gold; WATCH hat" : "WATCH gold; WATCH bag"), "OK; OK");
    EXPECT_THAT(client_("MULTI; SET n 1; EXEC"), ::testing::HasSubstr(repeats ? "[OK]" : "-NOTRUN"));
  }
}

TEST_F(LostLog, DoesNotCloseAClientThatIsWatching) {
  EXPECT_EQ(client_("WATCH gold"), "OK");
  set_cut_off(true);
  send_for(10s, {kIncrement});
  EXPECT_FALSE(client_.closed);
}

TEST_F(LostLog, MovesAClientThatHasForgottenItsWatchAfterAnError) {
  EXPECT_EQ(client_("WATCH gold"), "OK");
  set_cut_off(true);
  send_for(13s, {kIncrement});
  EXPECT_TRUE(client_.closed);
}

TEST_F(LostLog, MovesAClientThatEndsEachRefusedWatch) {
  set_cut_off(true);
  EXPECT_THAT(client_("WATCH gold"), StartsWith("-CLUSTERDOWN"));
  EXPECT_EQ(client_("UNWATCH"), "OK");
  EXPECT_EQ(client_("WATCH gold"), "");
  EXPECT_TRUE(client_.closed);
}

TEST_F(LostLog, MovesAClientThatHasGivenUpARefusedWatch) {
  set_cut_off(true);
  EXPECT_THAT(client_("WATCH gold"), StartsWith("-CLUSTERDOWN"));
  send_for(2s, {kIncrement});
  EXPECT_FALSE(client_.closed);
  send_for(2s, {kIncrement});
  EXPECT_TRUE(client_.closed);
}

TEST_F(LostLog, EndsForAConnectionWhosePacketsNeverEndWithACommand) {
  client_.send_raw(kIncrement.substr(0, 10));
  for (const bool is_cut_off : {false, true, false}) {
    set_cut_off(is_cut_off);
    send_for(500ms, {kIncrement.substr(10) + kIncrement.substr(0, 10)});
    EXPECT_EQ(client_.replies.back().starts_with("-NOTRUN"), is_cut_off);
  }
  EXPECT_FALSE(client_.closed);
}

}  // namespace
}  // namespace lockstep::server
