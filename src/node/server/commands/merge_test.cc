#include <gmock/gmock.h>

#include "testing/front.h"

namespace lockstep::server {
namespace {

using ::testing::EndsWith;
using ::testing::HasSubstr;

TEST(Merge, ASubscriptionBeginsExactlyAtItsTransaction) {
  for (const Bytes look : {"INCRBY n 0", "STRLEN n"}) {
    testing::Front front(2);
    auto& subscriber = front.connect();
    auto& publisher = front.connect(1);
    subscriber("MULTI; SUBSCRIBE news; " + look);
    front.stall_log();
    for (const auto& [client, commands] : {std::pair{&publisher, "SET n 1; PUBLISH news 1"},
                                           {&subscriber, "EXEC"},
                                           {&publisher, "SET n 22; PUBLISH news 22"}}) {
      client->send(commands);
      front.world.run_for(10ms);
    }
    front.stall_log(false);
    EXPECT_EQ(subscriber.receive(3, 1s), R"([["subscribe", "news", 1], 1]; ["message", "news", "22"])");
  }
}

TEST(Merge, ATransactionThatDoesNotRunSubscribesToNothing) {
  testing::Front front;
  auto& client = front.connect();
  EXPECT_EQ(client("WATCH k; SET k v; MULTI; SUBSCRIBE news; EXEC; PUBLISH news x"), "OK; OK; OK; QUEUED; nil; 0");
}

TEST(Merge, ReadsAreTrackedAsTheirTransactionAsks) {
  testing::Front front;
  auto& writer = front.connect();
  auto& opting = front.connect();
  opting("HELLO 3; CLIENT TRACKING ON OPTIN; MULTI; CLIENT CACHING YES; GET price; EXEC; GET other");
  writer("INCR other; INCR price");
  EXPECT_THAT(opting.receive(2, 1s), EndsWith(R"(["invalidate", ["price"]])"));
  auto& starting = front.connect();
  starting("HELLO 3; MULTI; CLIENT TRACKING ON; GET price; EXEC");
  writer("INCR price");
  EXPECT_THAT(starting.receive(), HasSubstr("invalidate"));
}

TEST(Merge, ReadsAreStrictAsTheirTransactionAsks) {
  testing::Front front;
  front.connect()("MULTI; CONSISTENCY STRICT; GET k; EXEC");
  EXPECT_EQ(front.node().barriers, 1);
}

TEST(Merge, AnOrderThatCannotBeKeptIsRefused) {
  testing::Front front(1, {}, "default admin pw\nboard read-only pw\n");
  for (const Bytes queued : {"AUTH board pw; SET k v", "HELLO 3; SET k v", "SUBSCRIBE news; SET k v; PUBLISH news x"}) {
    EXPECT_THAT(front.connect()("AUTH pw; MULTI; " + queued + "; EXEC; GET k"),
                ::testing::MatchesRegex(".*QUEUED; -EXECABORT [^;]*; nil"));
  }
}

}  // namespace
}  // namespace lockstep::server
