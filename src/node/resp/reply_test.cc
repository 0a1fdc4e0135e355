#include "node/resp/reply.h"

#include <gtest/gtest.h>

#include <cmath>

#include "node/resp/reply_parser.h"

namespace lockstep::resp {
namespace {

void write_every_shape(Reply& reply) {
  reply.array(9);
  reply.ok();
  reply.error("ERR two\r\nlines");
  reply.integer(INT64_MIN);
  reply.bulk("a");
  reply.null();
  reply.boolean(true);
  reply.verbatim("text");
  reply.pairs(1);
  reply.pair();
  reply.bulk("member");
  reply.real(1.5);
  reply.keyed(1);
  reply.keyed_pair();
  reply.bulk("key");
  reply.set(0);
}

TEST(Reply, ThatIsTooLongToStoreIsWrittenOnlyForItsHeirUntilItIsRewound) {
  const Bytes item(kMiB, 'v');
  for (const int protocol : {0, 2, 3}) {
    Bytes sent;
    Bytes expected;
    Reply heir(protocol == 2 ? &sent : nullptr, protocol == 3 ? &sent : nullptr);
    Reply plain(protocol == 2 ? &expected : nullptr, protocol == 3 ? &expected : nullptr);
    Bytes resp2;
    Bytes resp3;
    Reply both(&resp2, &resp3);
    Reply::Growing ignored = [](size_t /*bytes*/) {};
    both.limit_weight(kGiB, &ignored);
    both.narrow_past(kMiB, heir);
    both.null();
    plain.null();
    const Reply::Mark start = both.mark();
    for (Reply* reply : {&both, &plain}) {
      const Reply::Gap gap = reply->leave_gap();
      for (int count = 0; count < 4; ++count) reply->bulk(item);
      const Reply::Mark middle = reply->mark();
      reply->bulk(item);
      reply->rewind(middle);
      write_every_shape(*reply);
      reply->insert_at(gap, [](Reply& head) { head.set(5); });
    }
    EXPECT_LT(resp2.size() + resp3.size(), expected.size() + (3 * kMiB));
    heir.take(resp2, resp3);
    EXPECT_TRUE(sent == expected);
    both.rewind(start);
    both.boolean(true);
    EXPECT_EQ(resp2 + resp3, "$-1\r\n:1\r\n_\r\n#t\r\n");
  }
}

TEST(Reply, WritesBothProtocolsAtOnce) {
  Bytes resp2;
  Bytes resp3;
  Reply reply(&resp2, &resp3);
  write_every_shape(reply);
  EXPECT_EQ(describe(resp2),
            R"([OK, -ERR two  lines, -9223372036854775808, "a", nil, 1, "text", ["member", "1.5"], [["key", []]]])");
  EXPECT_EQ(
      describe(resp3),
      R"([OK, -ERR two  lines, -9223372036854775808, "a", nil, true, "txt:text", [["member", 1.5]], {"key": []}])");
}

TEST(Reply, PrintsDoublesAsRedisDoes) {
  const std::pair<double, View> cases[] = {{0.0, "0"},        {-0.0, "-0"},          {3, "3"},
                                           {-2.5, "-2.5"},    {0.1, "0.1"},          {1e-6, "0.000001"},
                                           {1e-7, "1e-7"},    {1.5e300, "1.5e+300"}, {1e17, "100000000000000000"},
                                           {1e19, "1e+19"},   {-INFINITY, "-inf"},   {0.1 + 0.2, "0.30000000000000004"},
                                           {5e-324, "5e-324"}};
  for (const auto& [value, text] : cases) EXPECT_EQ(RealText(value).view(), text);
}

TEST(Reply, WeighsTheSameWhateverIsWritten) {
  const auto fits = [](Bytes* out, uint64_t limit) {
    Reply reply(out, nullptr);
    reply.limit_weight(limit);
    try {
      write_every_shape(reply);
      return true;
    } catch (const Reply::TooHeavy&) {
      return false;
    }
  };
  Bytes out;
  for (uint64_t limit = 0; limit < 400; ++limit) EXPECT_EQ(fits(&out, limit), fits(nullptr, limit));
  EXPECT_FALSE(fits(nullptr, 100));
  EXPECT_TRUE(fits(nullptr, 400));
}

TEST(Reply, InsertsACountThatIsKnownLast) {
  Bytes out = "+earlier\r\n";
  Reply reply(out, Protocol::kResp2);
  const Reply::Mark mark = reply.mark();
  const Reply::Gap gap = reply.leave_gap();
  reply.integer(1);
  reply.insert_at(gap, [](Reply& head) { head.array(1); });
  EXPECT_EQ(out, "+earlier\r\n*1\r\n:1\r\n");
  reply.rewind(mark);
  EXPECT_EQ(out, "+earlier\r\n");
}

TEST(ReplyParser, FindsTheSameRepliesHoweverTheStreamIsCut) {
  Bytes one;
  Reply reply(one, Protocol::kResp3);
  write_every_shape(reply);
  const Bytes stream = one + "$-1\r\n" + one;
  for (size_t piece = 1; piece <= stream.size(); ++piece) {
    ReplyParser parser;
    std::vector<Bytes> replies;
    for (size_t at = 0; at < stream.size(); at += piece) {
      ASSERT_TRUE(parser.feed(View(stream).substr(at, piece), [&](View whole) { replies.emplace_back(whole); }));
    }
    EXPECT_EQ(replies, (std::vector<Bytes>{one, "$-1\r\n", one}));
  }
}

TEST(ReplyParser, RejectsWhatIsNotTheProtocol) {
  for (const View bad : {"?\r\n", ":x\r\n", "$1\r\nabc\r\n", "*-2\r\n", "\r\n"}) {
    EXPECT_FALSE(ReplyParser().feed(bad, [](View) {})) << bad;
  }
}

}  // namespace
}  // namespace lockstep::resp
