// How refusals end: which connections are closed, and which are served again.
#include "node/server/connection/refusals.h"

#include <gmock/gmock.h>

#include "node/server/limits.h"
#include "testing/front.h"
#include "testing/known_fault.h"

namespace lockstep::server {
namespace {

using feed::NodeState;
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

TEST_F(LostLog, MovesAClientThatSendsOnePipelineAfterAnother) {
  send_for(100ms, {increments(40)});
  set_cut_off(true);
  send_for(9s, {increments(40)});
  EXPECT_TRUE(client_.closed);
}

TEST_F(LostLog, MovesAClientWhoseCommandsEachComeInPieces) {
  const std::vector<Bytes> pieces_and_pause{kIncrement.substr(0, 10), kIncrement.substr(10), "", "", ""};
  front_.stall_log();
  send_for(500ms, pieces_and_pause);
  set_cut_off(true);
  send_for(11s, pieces_and_pause);  // 8 s from its first refusal, which follows those in doubt
  EXPECT_TRUE(client_.closed);
}

TEST_F(LostLog, DoesNotCloseAPipelineWhoseCommandsComeInPiecesWithoutAPause) {
  std::vector<Bytes> pieces;
  for (size_t start = 0; start < kIncrement.size(); start += 3) pieces.push_back(kIncrement.substr(start, 3));
  front_.stall_log();
  send_for(500ms, pieces);
  set_cut_off(true);
  send_for(12s, pieces);
  EXPECT_FALSE(client_.closed);
  EXPECT_THAT(client_.replies.back(), StartsWith("-NOTRUN"));
}

TEST_F(LostLog, DoesNotCloseAPipelineThatKeepsItsLinkBusyHoweverLongTheOutage) {
  const std::vector<Bytes> pieces{kIncrement.substr(0, 5), kIncrement.substr(5, 5), kIncrement.substr(10)};
  front_.stall_log();
  send_for(500ms, pieces);
  set_cut_off(true);
  send_for(12s, pieces);
  EXPECT_FALSE(client_.closed);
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
  EXPECT_KNOWN_FAULT(is_cut, "they are taken for separate requests");
}

TEST_F(LostLog, InvitesAResendByAClientThatAwaitsItsReplies) {
  EXPECT_EQ(client_("INCR n"), "1");
  set_cut_off(true);
  EXPECT_THAT(client_.receive(client_.send("INCR n"), 500ms), StartsWith("-CLUSTERDOWN"));
}

TEST_F(LostLog, InvitesAResendByAClientThatWritesOnATimer) {
  for (int tick = 0; tick < 3; ++tick, front_.world.run_for(500ms)) {
    set_cut_off(tick == 2);
    client_.send("INCR n");
  }
  ASSERT_EQ(client_.replies.size(), 3);
  EXPECT_THAT(client_.replies.back(), StartsWith("-CLUSTERDOWN"));
}

TEST_F(LostLog, MovesAClientThatNeverAwaitsItsReplies) {
  for (const Duration gap : {10ms, 150ms, 400ms}) {
    testing::Front::Client& client = front_.connect(0, Port::kStrict);
    set_cut_off(false);
    client("INCR n");
    set_cut_off(true);
    for (Duration time{0}; time < 6s && !client.closed; time += gap, front_.world.run_for(gap)) client.send("INCR n");
    EXPECT_TRUE(client.closed) << gap.count();
  }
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

TEST_F(LostLog, NotWhileThatWatchWouldEndTheGuardOfItsFirst) {
  front_.node().behaviour_in_force = 3;
  EXPECT_EQ(client_("WATCH gold"), "OK");
  set_cut_off(true);
  for (int second = 0; second < 6; ++second, front_.world.run_for(1100ms))
    EXPECT_THAT(client_("WATCH hat"), StartsWith("-NOTRUN"));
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

TEST_F(Stop, DoesNotCloseASlowPipelineBetweenItsPackets) {
  send_for(100ms, slow_link());
  stop();
  send_for(5s, slow_link());
  EXPECT_FALSE(client_.closed);
  EXPECT_TRUE(front_.world.run_until([&] { return has_stopped_; }, 500ms));
  EXPECT_EQ(client_.replies.size(), 25'000);
  EXPECT_EQ(std::ranges::count_if(client_.replies, [](View reply) { return reply.starts_with('-'); }), 0);
}

TEST_F(Stop, NorAtAHiccupInTheMiddleOfACommand) {
  send_for(100ms, slow_link());
  stop();
  send_for(4s, slow_link());
  client_.send_raw(slow_link().front());
  front_.world.run_for(200ms);
  EXPECT_FALSE(client_.closed);
}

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

TEST_F(Stop, KnownFaultItTakesLongIfThoseKeepTheLinkAlmostFull) {
  EXPECT_KNOWN_FAULT(!stops_soon_beside_cut_pipelines(2ms), "they look like one slow pipeline");
}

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
  send_for(9s, slow_link());
  EXPECT_TRUE(client_.closed && has_stopped_);
}

TEST_F(Stop, AlsoIfNoneOfItsPacketsEndsWithACommand) {
  const std::vector<Bytes> packets{kIncrement.substr(10) + increments(40) + kIncrement.substr(0, 10)};
  client_.send_raw(kIncrement.substr(0, 10));
  send_for(100ms, packets);
  stop();
  send_for(12s, packets);
  EXPECT_TRUE(client_.closed && has_stopped_);
  const auto answered = std::ranges::count_if(client_.replies, [](View reply) { return reply.starts_with(':'); });
  EXPECT_EQ(front_.data({"GET", "n"}), fmt::format("\"{}\"", answered));
}

TEST_F(Stop, DoesNotCloseAPipelineWhosePacketsAllEndWithACommand) {
  send_for(100ms, {increments(40)});
  stop();
  send_for(100ms, {increments(40)});
  EXPECT_KNOWN_FAULT(client_.closed, "a node that stops takes these for separate requests");
}

TEST_F(Stop, KnownFaultItClosesASlowPipelineThatPausesBetweenTwoCommands) {
  send_for(100ms, slow_link());
  stop();
  send_for(1s, slow_link());
  ASSERT_FALSE(client_.closed);
  front_.world.run_for(60ms);
  EXPECT_KNOWN_FAULT(client_.closed, "that looks like its end");
}

TEST_F(Stop, KnownFaultOrThatPausesForLongInTheMiddleOfOne) {
  const std::vector<Bytes> packets = slow_link();
  const auto outlasts = [&](Duration pause) {
    send_for(1ms, {packets.begin(), packets.end() - 1});
    front_.world.run_for(pause);
    send_for(1ms, {packets.back()});
    return !client_.closed;
  };
  send_for(100ms, packets);
  stop();
  ASSERT_TRUE(outlasts(200ms));
  EXPECT_KNOWN_FAULT(!outlasts(300ms), "its link no longer looks slow");
}

TEST_F(Stop, KnownFaultOrThatLastsForEightSeconds) {
  send_for(100ms, slow_link());
  stop();
  send_for(7s, slow_link());
  ASSERT_FALSE(client_.closed);
  send_for(2s, slow_link());
  EXPECT_KNOWN_FAULT(client_.closed, "a stop has to end");
}

TEST_F(Stop, KnownFaultOrOneOnAFastLink) {
  const Bytes pipeline = increments(1000);
  for (size_t start = 0; start < pipeline.size() && !client_.closed; start += 50) {
    if (start == 1000) stop();
    client_.send_raw(View(pipeline).substr(start, 50));
    front_.world.run_for(300us);
  }
  ASSERT_FALSE(client_.replies.empty());
  EXPECT_KNOWN_FAULT(client_.closed && client_.replies.size() < 1000,
                     "only packets that are a millisecond apart are evidence of a pipeline");
}

TEST_F(LostLog, DoesNotCloseAPipelineWithAPacketForEachCommandInALongOutage) {
  send_for(100ms, {kIncrement});
  set_cut_off(true);
  send_for(8s, {kIncrement});
  EXPECT_KNOWN_FAULT(client_.closed, "it is moved, as a shared connection has to be");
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
