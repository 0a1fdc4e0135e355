#include <gmock/gmock.h>

#include "testing/front.h"

namespace lockstep::server {
namespace {

class Tracking : public ::testing::Test {
 protected:
  Tracking() { client_("HELLO 3"); }
  Bytes told() { return client_.receive(100, 100ms); }

  testing::Front front_{2, {.buffer_bytes = 300 * kKiB}};
  testing::Front::Client& client_ = front_.connect(0);
  testing::Front::Client& writer_ = front_.connect(1);
};

TEST_F(Tracking, AKeyThatWasReadIsInvalidatedOnceFromAnyNode) {
  client_("CLIENT TRACKING ON; MGET a b");
  writer_("SET a 1; SET a 2; SET c 1");
  EXPECT_EQ(told(), R"(>["invalidate", ["a"]])");
  writer_("FLUSHALL");
  EXPECT_EQ(told(), R"(>["invalidate", nil])");
}

TEST_F(Tracking, AReadBetweenWritesIsInvalidatedBehindItsReply) {
  client_("CLIENT TRACKING ON");
  client_.send("SET a 1; GET a; SET a 2");
  EXPECT_THAT(told(), ::testing::MatchesRegex(R"(OK; "1"; OK(; >\["invalidate", \["a"\]\])+)"));
  client_("MULTI; GET a; INCR a; EXEC");
  EXPECT_EQ(told(), R"(>["invalidate", ["a"]])");
}

TEST_F(Tracking, AnInvalidationNeverOvertakesTheReplyThatItConcerns) {
  client_("CLIENT TRACKING ON; SET a 1");
  EXPECT_EQ(client_("MULTI; GET a; INCR a; UNWATCH; EXEC"), R"(OK; QUEUED; QUEUED; QUEUED; ["1", 2, OK])");
  EXPECT_EQ(told(), R"(>["invalidate", ["a"]])");
}

TEST_F(Tracking, AnInvalidationFollowsItsOwnWriteAndDoesNotWaitForLaterOnes) {
  client_("CLIENT TRACKING ON; GET a");
  front_.requests_per_commit = 1;
  client_.send("SET a 1; SET b 1");
  EXPECT_EQ(told(), R"(OK; >["invalidate", ["a"]]; OK)");
}

TEST_F(Tracking, NorDoesThatOfANodeThatStopsServing) {
  client_("CLIENT TRACKING ON; GET a");
  front_.stall_log();
  client_.send("SET b 1");
  front_.world.run_for(10ms);
  front_.node(0).condition = feed::NodeState::kCutOff;
  EXPECT_EQ(client_.receive(1, 1100ms), R"(>["invalidate", nil])");
}

TEST_F(Tracking, OptionsChooseWhatIsTold) {
  client_("CLIENT TRACKING ON OPTIN; GET a; CLIENT CACHING YES; GET b; GET c");
  writer_("MSET a 1 b 1 c 1");
  EXPECT_EQ(told(), R"(>["invalidate", ["b"]])");
  client_("CLIENT TRACKING OFF; CLIENT TRACKING ON BCAST PREFIX user: NOLOOP; SET user:own 1; DEL user:none");
  writer_("MSET user:1 1 user:2 1 other 1");
  EXPECT_EQ(told(), R"(>["invalidate", ["user:1", "user:2"]])");
}

TEST_F(Tracking, ARejectedCommandUsesUpTheWishNotToCache) {
  client_("CLIENT TRACKING ON OPTOUT; CLIENT CACHING NO; GET; GET a");
  writer_("SET a 1");
  EXPECT_EQ(told(), R"(>["invalidate", ["a"]])");
}

TEST(ManyCaches, AreToldToForgetAllWhenListingTheKeysWouldStallTheNode) {
  testing::Front front;
  std::vector<testing::Front::Client*> caches;
  for (int i = 0; i < 300; ++i) (*caches.emplace_back(&front.connect()))("HELLO 3; CLIENT TRACKING ON BCAST PREFIX u");
  Bytes wide = "MSET";
  for (int i = 0; i < 30'000; ++i) wide += fmt::format(" u{} 1", i);
  testing::Front::Client& writer = front.connect();
  EXPECT_EQ(writer(wide), "OK");
  for (testing::Front::Client* cache : caches)
    ASSERT_THAT(cache->receive(100, 100ms), ::testing::EndsWith(R"(>["invalidate", nil])"));
  writer("MSET u1 2 u2 2");
  EXPECT_EQ(caches.front()->receive(), R"(>["invalidate", ["u1", "u2"]])");
}

TEST(ManyCaches, AreToldOfManySmallWritesInFewMessages) {
  testing::Front front;
  front.requests_per_commit = 1;
  std::vector<testing::Front::Client*> caches;
  for (int i = 0; i < 300; ++i) (*caches.emplace_back(&front.connect()))("HELLO 3; CLIENT TRACKING ON BCAST PREFIX u");
  constexpr int kWrites = 600;
  Bytes writes = "SET u0 1";
  for (int i = 1; i < kWrites; ++i) writes += fmt::format("; SET u{} 1", i);
  front.connect()(writes);
  front.world.run_for(1s);
  EXPECT_LT(caches.back()->replies.size(), kWrites / 4);
  const Bytes told = caches.back()->receive(kWrites, 1ms);
  for (int i = 0; i < kWrites; ++i) ASSERT_THAT(told, ::testing::HasSubstr(fmt::format("\"u{}\"", i)));
}

TEST_F(Tracking, ANodeThatStopsServingInvalidatesEverything) {
  client_("CLIENT TRACKING ON; GET a");
  front_.node(0).condition = feed::NodeState::kCutOff;
  EXPECT_EQ(client_.receive(1, 1100ms), R"(>["invalidate", nil])");
}

TEST_F(Tracking, SoDoesOneWhoseSweepsAreFarBehindAndAgainWhileThatLasts) {
  client_("CLIENT TRACKING ON; GET a");
  front_.node(0).sweeps_behind = 500ms;
  EXPECT_EQ(client_.receive(1, 2s), "");
  front_.node(0).sweeps_behind = 1s;
  for (int round = 0; round < 2; ++round) EXPECT_EQ(client_.receive(1, 1500ms), R"(>["invalidate", nil])");
}

TEST_F(Tracking, ADeadlineThatIsLongPastWhenItIsSetEmptiesNoCache) {
  client_("CLIENT TRACKING ON; GET a");
  front_.world.run_for(1500ms);
  for (int round = 0; round < 30; ++round) {
    for (const Duration lag : {Duration(1h), Duration(0)}) {  // before its sweep, and after
      front_.node(0).sweeps_behind = lag;
      writer_("SET other 1");
      front_.world.run_for(50ms);
    }
  }
  EXPECT_EQ(client_.receive(1, 2s), "");
}

TEST_F(Tracking, ATransactionThatChangesWhatItHasReadIsFollowedByAnInvalidation) {
  client_("CLIENT TRACKING ON");
  client_.send("SET a 1; MULTI; GET a; SET a 2; EXEC");
  EXPECT_THAT(told(), ::testing::EndsWith(R"(["1", OK]; >["invalidate", ["a"]])"));
}

TEST_F(Tracking, AFullTableInvalidatesWhatItForgets) {
  client_("CLIENT TRACKING ON");
  constexpr size_t kKeys = 2000;
  for (size_t i = 0; i < kKeys; ++i) client_.send(fmt::format("GET key{}", i));
  front_.world.run_for(1s);
  const size_t kept = front_.node(0).figure("tracking_total_keys");
  EXPECT_LT(kept, kKeys);
  EXPECT_EQ(client_.replies.size(), kKeys + (kKeys - kept));
}

TEST_F(Tracking, ABroadcastThatOvertakesAnOldReplyIsMadeUpFor) {
  client_("SET price old; CLIENT TRACKING ON BCAST PREFIX price");
  front_.stall_log();
  client_.send("SET a 1; GET slow; GET price; SET price new");
  front_.world.run_for(5ms);
  front_.node().cold = {"slow"};
  front_.stall_log(false);
  EXPECT_THAT(client_.receive(100, 300ms), ::testing::StartsWith(R"(OK; >["invalidate", ["price"]])"));
  front_.node().warm("slow");
  EXPECT_THAT(told(), ::testing::MatchesRegex(R"(.*"old";.* >\["invalidate", (nil|\["price"\])\].*)"));
}

TEST_F(Tracking, ANodeThatHasSkippedChangesHasItsClientsForgetEverything) {
  client_("CLIENT TRACKING ON BCAST");
  front_.node().skip_operations();
  EXPECT_EQ(told(), R"(>["invalidate", nil])");
}

}  // namespace
}  // namespace lockstep::server
