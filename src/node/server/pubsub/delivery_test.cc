#include "node/server/pubsub/delivery.h"

#include <gmock/gmock.h>

#include "node/machine/behaviour.h"
#include "testing/front.h"

namespace lockstep::server {
namespace {

using ::testing::StartsWith;
using Client = testing::Front::Client;

class Messages : public ::testing::Test {
 protected:
  Messages() { front_.data.catalog.behaviour = machine::kBehaviourVersion; }

  void run_for(Duration time) {
    front_.world.run_until([] { return false; }, time);
  }
  void publish_numbered(int number) {
    publisher_(fmt::format("PUBLISH room {}-{}", number, Bytes(kMessageBytes, 'x')));
  }
  // Checks that its messages are numbered from 0 without a hole, and returns how many it has.
  static int count_in_order(const Client& subscriber) {
    int count = 0;
    for (const Bytes& reply : subscriber.replies) {
      if (reply.find("\nmessage\r") == Bytes::npos) continue;
      if (reply.find(fmt::format("\n{}-", count++)) != Bytes::npos) continue;
      ADD_FAILURE() << "message " << count - 1 << " is " << reply.substr(0, 40);
      break;
    }
    return count;
  }

  static constexpr size_t kMessageBytes = 8000;
  testing::Front front_{2, {.buffer_bytes = 4 * kMiB}};
  Client& subscriber_ = front_.connect(0);
  Client& publisher_ = front_.connect(1);
};

TEST_F(Messages, HaveNoHolesForASubscriberThatWritesAndFallsTooFarBehind) {
  subscriber_("HELLO 3; SUBSCRIBE room");
  subscriber_.stop_reading();
  constexpr int kPublished = 1500;
  for (int number = 0; number < kPublished; ++number) {
    if (number % 7 == 0) {
      front_.stall_log();
      publisher_.send(fmt::format("PUBLISH room {}-", number++));
      run_for(5ms);
      subscriber_.send("INCR count");  // in flight as that message comes
      run_for(5ms);
      front_.stall_log(false);
      publisher_.receive();
    }
    publish_numbered(number);
  }
  subscriber_.stop_reading(false);
  run_for(20s);
  EXPECT_TRUE(subscriber_.closed);
  EXPECT_THAT(count_in_order(subscriber_), ::testing::AllOf(::testing::Gt(0), ::testing::Lt(kPublished)));
  const auto is_count = [](const Bytes& reply) { return reply.starts_with(':'); };
  EXPECT_EQ(fmt::format("\"{}\"", std::ranges::count_if(subscriber_.replies, is_count)), publisher_("GET count"));
}

TEST_F(Messages, AllReachASubscriberThatLagsWhileItWritesAndSubscribes) {
  subscriber_("HELLO 3; SUBSCRIBE room");
  subscriber_.stop_reading();
  constexpr int kPublished = 200;
  for (int number = 0; number < kPublished; ++number) {
    subscriber_.send(number % 2 == 0 ? "INCR count" : fmt::format("SUBSCRIBE other{}", number));
    publish_numbered(number);
  }
  subscriber_.stop_reading(false);
  run_for(5s);
  EXPECT_FALSE(subscriber_.closed);
  EXPECT_EQ(count_in_order(subscriber_), kPublished);
  EXPECT_EQ(subscriber_.replies.size(), 2 * kPublished);
}

TEST_F(Messages, ReachASubscriberThatTheyCounted) {
  front_.stall_log();
  subscriber_.send("SUBSCRIBE room");
  run_for(10ms);
  publisher_.send("EVAL return\tredis.call('PUBLISH','room','hi') 0");
  run_for(10ms);
  front_.stall_log(false);
  ASSERT_EQ(publisher_.receive(), "1");
  EXPECT_EQ(subscriber_.receive(2, 1s), R"(["subscribe", "room", 1]; ["message", "room", "hi"])");
}

class Outage : public Messages, public ::testing::WithParamInterface<feed::NodeState> {
 protected:
  Outage() {
    front_.stall_log();
    front_.node(0).condition = GetParam();
  }
  void end_outage() {
    front_.node(0).condition = feed::NodeState::kServing;
    front_.stall_log(false);
    run_for(2s);
  }
};

// Libraries subscribe again by themselves as they reconnect, and only once.
TEST_P(Outage, ASubscriptionIsTakenAndHoldsAfterIt) {
  EXPECT_EQ(subscriber_("SUBSCRIBE room"), R"(["subscribe", "room", 1])");
  EXPECT_EQ(subscriber_("PSUBSCRIBE h*"), R"(["psubscribe", "h*", 2])");
  end_outage();
  EXPECT_EQ(publisher_("PUBLISH room hi"), "1");
  EXPECT_EQ(subscriber_.receive(), R"(["message", "room", "hi"])");
}

TEST_P(Outage, AMessageThatMayBeOlderThanTheSubscriptionClosesIt) {
  publisher_.send("PUBLISH room old");
  run_for(10ms);
  EXPECT_EQ(subscriber_("SUBSCRIBE room"), R"(["subscribe", "room", 1])");
  end_outage();
  EXPECT_EQ(subscriber_.receive(1, 1s), "");
  EXPECT_TRUE(subscriber_.closed);
}

INSTANTIATE_TEST_SUITE_P(, Outage, ::testing::Values(feed::NodeState::kCutOff, feed::NodeState::kCatchingUp));

TEST_F(Messages, ASubscriptionThatTheLogNeverAnswersIsNotRefused) {
  front_.stall_log();
  EXPECT_THAT(subscriber_("SUBSCRIBE room"), StartsWith(R"(["subscribe")"));
  front_.stall_log(false);
  run_for(2s);
  publisher_("PUBLISH room hi");
  EXPECT_TRUE(subscriber_.receive(1, 1s) == R"(["message", "room", "hi"])" || subscriber_.closed);
}

TEST_F(Messages, ThatWereCountedForASubscriberComeBeforeTheReplyToItsNextCommand) {
  std::vector<Client*> leavers;
  const std::array<View, 4> commands{"UNSUBSCRIBE", "RESET", "QUIT", "PING"};
  for (size_t number = 0; number < 600; ++number) (*leavers.emplace_back(&front_.connect(0)))("SUBSCRIBE room");
  constexpr int kPublished = 400;
  int applied = 0;
  front_.after_each_request = [&] {
    if (front_.data.events.empty() || ++applied != kPublished) return;
    for (size_t index = 0; index < commands.size(); ++index) leavers[index]->send(commands.at(index));
  };
  for (int number = 0; number < kPublished; ++number) publisher_.send(fmt::format("PUBLISH room {}-", number));
  run_for(1s);
  for (size_t index = 0; index < commands.size(); ++index) {
    EXPECT_EQ(count_in_order(*leavers[index]), kPublished) << commands.at(index);
    EXPECT_EQ(leavers[index]->replies.back().find("\nmessage\r"), Bytes::npos) << commands.at(index);
  }
}

TEST(Subscriber, WhoseWaitingCommandIsDeniedStillGetsLaterMessagesBeforeItsNextReply) {
  const auto passwords = [](View rule) { return fmt::format("default admin pw\nuser app on >pw &* +@all {}\n", rule); };
  testing::Front front(1, {}, passwords(""));
  Client& publisher = front.connect();
  Client& subscriber = front.connect();
  Client& costly = front.connect();
  Bytes patterns = "AUTH pw; PSUBSCRIBE";
  for (int number = 0; number < 50; ++number) patterns += fmt::format(" *:{}:*", number);
  costly(patterns);
  publisher("AUTH pw");
  const Bytes channel(2000, 'c');
  subscriber("AUTH app pw; SUBSCRIBE " + channel);
  const Bytes burst = "EVAL for\ti=1,200\tdo\tredis.call('PUBLISH',ARGV[1],i)\tend 0 " + channel;
  front.host.loop().timing().turn = {85ms, 85ms};  // so that the file is read while messages are queued
  publisher(burst);
  subscriber.send("UNSUBSCRIBE other");
  front.write_passwords(passwords("-unsubscribe"));
  const Bytes first = subscriber.receive(201);
  ASSERT_LT(first.find("NOPERM"), first.rfind("message"));
  publisher(burst);
  subscriber.send("QUIT");
  EXPECT_THAT(subscriber.receive(201), ::testing::EndsWith(R"("200"]; OK)"));
}

}  // namespace
}  // namespace lockstep::server
