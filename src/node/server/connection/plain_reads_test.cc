// The short path of plain reads: what takes it, and that it skips nothing that matters.
#include <gmock/gmock.h>

#include "testing/front.h"

namespace lockstep::server {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::StartsWith;
using Client = testing::Front::Client;

class PlainReads : public ::testing::TestWithParam<bool> {
 protected:
  PlainReads() { client_("AUTH game g; SET k v"); }

  uint64_t plain_reads_in(View commands) {
    const uint64_t before = node_.plain_reads;
    client_(commands);
    return node_.plain_reads - before;
  }

  testing::Front front_{1, {}, "user game on >g ~k* +@all\nuser root on >r ~* &* +@all\n", GetParam()};
  testing::Front::Node& node_ = front_.node();
  Client& client_ = front_.connect();
};
INSTANTIATE_TEST_SUITE_P(OnTheLoopAndOnAThread, PlainReads, ::testing::Bool());

TEST_P(PlainReads, AreLoneOrPipelinedOrBetweenWrites) {
  EXPECT_EQ(plain_reads_in("GET k"), 1);
  EXPECT_EQ(plain_reads_in("GET k; MGET k k2 k3 k4 k5 k6 k7; HGETALL k8"), 3);
  EXPECT_EQ(plain_reads_in("SET k2 a; GET k; SET k2 b"), 1);
  EXPECT_EQ(client_("SET k 1; GET k; MGET k k k k k k k; INCR k; GET k; INCR k"),
            R"(OK; "1"; ["1", "1", "1", "1", "1", "1", "1"]; 2; "2"; 3)");
  for (const View other : {"STRICT GET k", "MULTI; GET k; EXEC", "DBSIZE", "GET forbidden"})
    EXPECT_EQ(plain_reads_in(other), 0) << other;
}

TEST_P(PlainReads, AreCountedOnceThoughTheyAreColdOrFail) {
  node_.cold.insert("k");
  client_.send("GET k");
  EXPECT_EQ(client_.receive(1, 100ms), "");
  node_.warm("k");
  EXPECT_EQ(client_.receive(), "\"v\"");
  for (int count = 0; count < 200; ++count) client_("GET k");
  EXPECT_THAT(client_("LLEN k"), StartsWith("-WRONGTYPE"));
  EXPECT_THAT(client_("GET forbidden"), StartsWith("-NOPERM"));
  const Bytes info = client_("INFO commandstats errorstats");
  EXPECT_THAT(info, ContainsRegex("cmdstat_get:calls=201,[^:]*rejected_calls=1,failed_calls=0"));
  EXPECT_THAT(info, ContainsRegex("cmdstat_llen:calls=1,[^:]*failed_calls=1"));
  EXPECT_THAT(info, HasSubstr("errorstat_WRONGTYPE:count=1"));
}

TEST_P(PlainReads, OfAnIdleConnectionHeedWhatHasChangedOnTheNode) {
  Client& other = front_.connect();
  other("AUTH root r");
  const auto settle = [&] {
    for (int count = 0; count < 100; ++count) client_("GET k");
  };
  settle();
  other("CLIENT PAUSE 500");
  client_.send("GET k");
  EXPECT_EQ(client_.receive(1, 300ms), "");
  EXPECT_EQ(client_.receive(), "\"v\"");

  settle();
  node_.read_time = 20ms;
  client_("STRLEN k; GET k");
  node_.read_time = 0ms;
  EXPECT_THAT(other("SLOWLOG GET"), ContainsRegex("GET.*STRLEN"));

  settle();
  other("MONITOR");
  client_("GET k");
  EXPECT_THAT(other.receive(), HasSubstr("GET"));
  other.close();

  settle();
  node_.condition = feed::NodeState::kCatchingUp;
  EXPECT_THAT(client_("GET k"), HasSubstr("catching up"));
}

TEST_P(PlainReads, AreNotTakenFromTheMiddleOfAnotherRequest) {
  const View read = "*2\r\n$3\r\nGET\r\n$1\r\nk\r\n";
  for (const Bytes& part : {fmt::format("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n${}\r\n", read.size()), Bytes(read)}) {
    client_.send_raw(part);
    EXPECT_EQ(client_.receive(1, 10ms), "");
  }
  client_.send_raw("\r\n");
  EXPECT_EQ(client_.receive(), "OK");
  EXPECT_EQ(client_("STRLEN k"), std::to_string(read.size()));
}

TEST(Tally, GoesOnSamplingWhenAThreadHandsOverItsCounts) {
  Tally tally;
  int timed = 0;
  for (int run = 0; run < 6100; ++run) {
    if (run % 50 == 0) tally.take();
    timed += tally.next_sample_weight() > 0 ? 1 : 0;
  }
  EXPECT_EQ(timed, 61 + 99);
}

}  // namespace
}  // namespace lockstep::server
