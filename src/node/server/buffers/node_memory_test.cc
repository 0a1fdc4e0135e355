// What a client can make a node hold besides its requests and the replies to data commands.
#include <gmock/gmock.h>

#include "testing/front.h"

namespace lockstep::server {
namespace {

using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::StartsWith;

constexpr size_t kBufferBytes = 2 * kMiB;

Bytes keys(View prefix, int count) {
  Bytes words;
  for (int number = 0; number < count; ++number) words += fmt::format(" {}{}", prefix, number);
  return words;
}

Bytes times(int count, View text) {
  Bytes all;
  for (int number = 0; number < count; ++number) all += text;
  return all;
}

TEST(NodeMemory, WaitersShareABoundThatSparesSmallOnes) {
  testing::Front front(1, {.buffer_bytes = kBufferBytes});
  auto& first = front.connect();
  auto& second = front.connect();
  first.send("BLPOP" + keys("a", 2200) + " 0");
  front.connect().send("BLPOP" + keys("e", 2200) + " 0");
  EXPECT_EQ(first.receive(1, 100ms), "");
  const Bytes pop = "BLPOP" + keys("b", 1000) + " 0.01";
  EXPECT_THAT(second(pop), HasSubstr("wait on too many keys"));
  EXPECT_THAT(second("XREAD BLOCK 10 STREAMS" + keys("s", 1000) + times(1000, " $")), HasSubstr("too many keys"));
  EXPECT_EQ(second("BLPOP c d 0.01; RPUSH b999 x; " + pop), R"(nil; 1; ["b999", "x"])");
  second("RPUSH a7 x");
  EXPECT_EQ(first.receive(), R"(["a7", "x"])");
  EXPECT_EQ(second(pop), "nil");
}

TEST(NodeMemory, AWatchOfTooManyKeysIsRefusedAndSoIsItsTransaction) {
  testing::Front front(1, {.buffer_bytes = kBufferBytes});
  auto& client = front.connect();
  EXPECT_THAT(client("WATCH" + keys("k", 20'000)), StartsWith("-ERR transaction too large"));
  EXPECT_THAT(client("MULTI; INCR n; EXEC"), HasSubstr("-NOTRUN"));
  EXPECT_EQ(client("WATCH" + keys("k", 10'000) + "; MULTI; INCR n; EXEC"), "OK; OK; QUEUED; [1]");
}

TEST(NodeMemory, TheNodesOwnCommandsHaveBoundedReplies) {
  testing::Front front(1, {.buffer_bytes = kBufferBytes});
  auto& client = front.connect();
  EXPECT_THAT(client("COMMAND DOCS" + times(850, " client") + "; PING"),
              AllOf(StartsWith("-ERR the reply is too large"), EndsWith("; PONG")));
  client("MULTI" + times(200, "; COMMAND DOCS") + "; CLIENT SETNAME me; INCR n");
  const Bytes replies = client("EXEC");
  EXPECT_LT(replies.size(), kBufferBytes);
  EXPECT_TRUE(replies.starts_with(R"([["acl", )") && replies.ends_with("are full, OK, 1]"));
  EXPECT_THAT(client("MULTI" + times(5000, "; CLIENT ID") + "; EXEC"), EndsWith("because of previous errors."));
}

}  // namespace
}  // namespace lockstep::server
