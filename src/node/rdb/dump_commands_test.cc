#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "node/rdb/reader.h"
#include "node/rdb/writer.h"
#include "node/resp/reply_parser.h"
#include "testing/costs.h"
#include "testing/machine_rig.h"
#include "testing/session.h"

namespace lockstep::rdb {
namespace {

using ::testing::StartsWith;

class Dump : public ::testing::TestWithParam<bool> {
 protected:
  Bytes payload(std::initializer_list<View> command) {
    const Bytes reply = redis.raw(command);
    View rest = reply;
    resp::Token token;
    resp::next_token(rest, token);
    return Bytes(token.text);
  }

  void expect_round_trip(View fill, const std::vector<Bytes>& show) {
    redis("FLUSHALL");
    ASSERT_EQ(redis({"EVAL", fill, "0"}), "nil");
    const Bytes before = redis(show);
    const Bytes dumped = payload({"DUMP", "k"});
    EXPECT_EQ(redis({"RESTORE", "k", "0", dumped, "REPLACE"}), "OK");
    EXPECT_EQ(redis(show), before) << fill;
  }

  testing::Session redis{{.all_cold = GetParam()}};
};
INSTANTIATE_TEST_SUITE_P(HotAndCold, Dump, ::testing::Bool());

Bytes from_hex(View hex) { return absl::HexStringToBytes(absl::StrReplaceAll(to_absl(hex), {{" ", ""}})); }

Bytes with_footer(Bytes payload, int version = kRedis88Version) {
  Encoder(payload).fixed<uint16_t>(version);
  Checksum checksum;
  checksum.process_bytes(payload.data(), payload.size());
  Encoder(payload).fixed<uint64_t>(checksum.checksum());
  return payload;
}

Bytes sealed(View hex) { return with_footer(from_hex(hex)); }

TEST_P(Dump, NewerVersionsAndTypesAreKnownFromBehaviour6) {
  const Bytes array = sealed("1c 01 00  00 00 0161");
  const Bytes templated = sealed("1f 01 02 0161 0162  0178 0179");
  redis.catalog.behaviour = 5;
  for (const int version : {kRedis812Version, kValkey92Version}) {
    EXPECT_EQ(redis({"RESTORE", "k", "0", with_footer(from_hex("00 0176"), version)}),
              "-ERR DUMP payload version or checksum are wrong");
  }
  for (const Bytes& payload : {array, templated})
    EXPECT_EQ(redis({"RESTORE", "k", "0", payload}), "-ERR Bad data format");

  redis.catalog.behaviour = 6;
  for (const int version : {kRedis812Version, kValkey92Version}) {
    EXPECT_EQ(redis({"RESTORE", "k", "0", with_footer(from_hex("00 0176"), version), "REPLACE"}), "OK");
    EXPECT_EQ(redis({"RESTORE", "k", "0", with_footer(from_hex("00 0177"), version + 1), "REPLACE"}),
              "-ERR DUMP payload version or checksum are wrong");
  }
  EXPECT_EQ(redis({"RESTORE", "k", "0", array, "REPLACE"}), "-ERR an array is not supported");
  EXPECT_EQ(redis("GET k"), R"("v")");
  EXPECT_EQ(redis({"RESTORE", "h", "0", templated}), "OK");
  EXPECT_EQ(redis("HGET h b"), R"("y")");
}

TEST_P(Dump, AStreamThatMiscountsItsEntriesComesWithTheRightLength) {
  const Bytes payload = sealed(
      "0f 01  10 0000000000000001 0000000000000001  1d 1d000000 0a00 0101 0001 0101 816102 0001"
      "0201 0001 0001 816202 0401 ff  03 0101 00");
  redis.catalog.behaviour = 1;
  EXPECT_EQ(redis({"RESTORE", "k", "0", payload}), "-ERR Bad data format");
  redis.catalog.behaviour = 2;
  EXPECT_EQ(redis({"RESTORE", "k", "0", payload}), "OK");
  EXPECT_EQ(redis("XRANGE k - +"), R"([["1-1", ["a", "b"]]])");
  EXPECT_EQ(redis("XLEN k"), "1");
}

TEST_P(Dump, AStreamsProducerIdsAreRefusedAndNotDropped) {
  constexpr View kStream = "1a 00  00 0101 0000 0101 01  00  4064 4064";
  redis.catalog.behaviour = 2;
  EXPECT_EQ(redis({"RESTORE", "k", "0", sealed(fmt::format("{} 01 0170 01 0169 0101  01 00", kStream))}),
            "-ERR a stream's record of XADD IDMP ids is not supported");
  EXPECT_EQ(redis({"RESTORE", "k", "0", sealed(fmt::format("{} 00  00 00", kStream))}), "OK");
}

// A listpack of short items, of which the one at `long_index` is `text` in its place and ends in `trailer`.
Bytes listpack_with(std::initializer_list<uint8_t> numbers, size_t long_index, View text, View trailer) {
  Bytes items;
  size_t index = 0;
  for (const uint8_t number : numbers) {
    if (index++ == long_index) {
      Encoder(items).fixed<uint8_t>(0xf0).fixed<uint32_t>(text.size()).raw(text).raw(from_hex(trailer));
    } else {
      Encoder(items).fixed(number).fixed<uint8_t>(1);
    }
  }
  const auto size = static_cast<uint32_t>(items.size() + 7);
  Bytes packed;
  Encoder out(packed);
  out.fixed(kLength32Bits).fixed(__builtin_bswap32(size));
  out.fixed(size).fixed<uint16_t>(numbers.size()).raw(items).fixed<uint8_t>(0xff);
  return packed;
}

TEST_P(Dump, ElementsOfTheSizesThatValkey91PacksDifferentlyAreTakenInBothForms) {
  for (const auto& [size, trailer, is_old] : {std::tuple<size_t, View, bool>(16'378, "00ffff", true),
                                              {16'378, "7fff", false},
                                              {16'377, "7ffe", true},
                                              {122, "7f", true},
                                              {2'097'146, "00ffffff", true},
                                              {2'097'146, "7fffff", false}}) {
    const Bytes text(size, 'x');
    const Bytes list = with_footer(from_hex("12 01 02") + listpack_with({1, 0, 3}, 1, text, trailer));
    const Bytes stream =
        with_footer(from_hex("0f 01  10 0000000000000001 0000000000000001") +
                    listpack_with({1, 0, 1, 7, 0, 2, 0, 0, 0, 4}, 8, text, trailer) + from_hex("01 0101 00"));
    redis.catalog.behaviour = 2;
    EXPECT_EQ(redis({"RESTORE", "l", "0", list, "REPLACE"}), is_old ? "OK" : "-ERR Bad data format");
    redis.catalog.behaviour = 3;
    ASSERT_EQ(redis({"RESTORE", "l", "0", list, "REPLACE"}), "OK") << size << ' ' << trailer;
    ASSERT_EQ(redis({"RESTORE", "s", "0", stream, "REPLACE"}), "OK") << size << ' ' << trailer;
    EXPECT_TRUE(payload({"LINDEX", "l", "1"}) == text);
    EXPECT_EQ(redis("LINDEX l 2"), R"("3")");
    EXPECT_TRUE(payload({"EVAL", "return redis.call('XRANGE', 's', '-', '+')[1][2][2]", "0"}) == text);
  }
}

TEST_P(Dump, EveryTypeComesBackSmallOrLarge) {
  for (const int size : {1, 3000}) {
    const auto fill = [&](View command) { return fmt::format("for i = 1, {} do redis.call({}) end", size, command); };
    expect_round_trip(fill("'APPEND', 'k', i"), {"GET", "k"});
    expect_round_trip(fill("'RPUSH', 'k', -i"), {"LRANGE", "k", "0", "-1"});
    expect_round_trip(fill("'SADD', 'k', 'm' .. i"), {"SMEMBERS", "k"});
    expect_round_trip(fill("'HSET', 'k', i, ('v'):rep(i % 90)"), {"HGETALL", "k"});
    expect_round_trip(fill("'ZADD', 'k', 1 / (i - 2), i"), {"ZRANGE", "k", "0", "-1", "WITHSCORES"});
    expect_round_trip(fill("'XADD', 'k', i * 1000 .. '-' .. i % 7, 'f' .. i % 2, i") +
                          " redis.call('XGROUP', 'CREATE', 'k', 'g', 0)"
                          " redis.call('XREADGROUP', 'GROUP', 'g', 'c', 'COUNT', 500, 'STREAMS', 'k', '>')"
                          " redis.call('XGROUP', 'CREATECONSUMER', 'k', 'g', 'idle') redis.call('XDEL', 'k', '1000-1')",
                      {"XINFO", "STREAM", "k", "FULL", "COUNT", "0"});
  }
}

TEST_P(Dump, RestoreSetsDeadlinesAndRefusesWhatItShould) {
  redis("SET k v");
  const Bytes dumped = payload({"DUMP", "k"});
  EXPECT_EQ(redis("DUMP none"), "nil");
  EXPECT_THAT(redis({"RESTORE", "k", "0", dumped}), StartsWith("-BUSYKEY"));
  EXPECT_EQ(redis({"RESTORE", "a", "5000", dumped, "IDLETIME", "3"}), "OK");
  EXPECT_EQ(redis("PTTL a"), "5000");
  EXPECT_EQ(redis({"RESTORE", "a", "1", dumped, "ABSTTL", "REPLACE"}), "OK");
  EXPECT_EQ(redis("EXISTS a"), "0");
  EXPECT_EQ(redis({"RESTORE", "a", "-1", dumped}), "-ERR Invalid TTL value, must be >= 0");
  EXPECT_EQ(redis({"RESTORE", "a", "0", "x" + dumped}), "-ERR DUMP payload version or checksum are wrong");
}

Bytes set_of(std::initializer_list<View> members) {
  Writer writer(kRedis70Version);
  writer.begin(Type::kSet);
  for (const View member : members) writer.element(member, {});
  writer.end();
  return writer.take_payload();
}

TEST_P(Dump, APieceOfAHashMayHaveOnlyExpiredFields) {
  const auto piece = [](std::optional<UnixMs> deadline) {
    Writer writer(kRedis70Version);
    writer.begin_timed_hash();
    if (deadline) writer.timed_field("field", "value", *deadline);
    writer.end();
    return writer.take_payload();
  };
  redis.catalog.behaviour = 3;
  redis("SET k old");
  EXPECT_EQ(redis({"RESTORE", "k", "0", piece(std::nullopt), "REPLACE"}), "-ERR Bad data format");
  EXPECT_EQ(redis({"RESTORE", "k", "5000", piece(1), "REPLACE"}), "OK");
  EXPECT_EQ(redis({"LOCKSTEP", "EXTEND", "k", piece(1)}), "OK");
  EXPECT_EQ(redis("EXISTS k"), "0");
  EXPECT_EQ(redis({"LOCKSTEP", "EXTEND", "k", piece(keyspace::kNoDeadline)}), "OK");
  EXPECT_EQ(redis("HGET k field"), R"("value")");
}

TEST_P(Dump, ABadPayloadLeavesTheOldValue) {
  redis("SET k old");
  EXPECT_EQ(redis({"RESTORE", "k", "0", set_of({"a", "a"}), "REPLACE"}), "-ERR Bad data format");
  EXPECT_EQ(redis({"RESTORE", "k", "0", set_of({}), "REPLACE"}), "-ERR Bad data format");
  EXPECT_EQ(redis("GET k"), R"("old")");
}

TEST_P(Dump, ExtendAddsAPiece) {
  EXPECT_EQ(redis({"LOCKSTEP", "EXTEND", "k", set_of({"a"})}), "-ERR no such key");
  redis({"RESTORE", "k", "9000", set_of({"a"})});
  EXPECT_EQ(redis({"LOCKSTEP", "EXTEND", "k", set_of({"b"})}), "OK");
  EXPECT_EQ(redis("SMEMBERS k"), R"(["a", "b"])");
  EXPECT_EQ(redis("PTTL k"), "9000");
  redis("LPUSH list a");
  EXPECT_THAT(redis({"LOCKSTEP", "EXTEND", "list", set_of({"b"})}), StartsWith("-WRONGTYPE"));
}

TEST_P(Dump, LibrariesComeBackByEachPolicy) {
  redis({"FUNCTION", "LOAD", "#!lua name=one\nredis.register_function('f', function() return 1 end)"});
  const Bytes dumped = payload({"FUNCTION", "DUMP"});
  EXPECT_EQ(redis({"FUNCTION", "RESTORE", dumped}), "-ERR Library one already exists");
  redis({"FUNCTION", "LOAD", "#!lua name=two\nredis.register_function('g', function() return 2 end)"});
  EXPECT_EQ(redis({"FUNCTION", "RESTORE", dumped, "REPLACE"}), "OK");
  EXPECT_EQ(redis("FCALL g 0"), "2");
  EXPECT_EQ(redis({"FUNCTION", "RESTORE", dumped, "FLUSH"}), "OK");
  EXPECT_EQ(redis("FCALL g 0"), "-ERR Function not found");
  EXPECT_EQ(redis("FCALL f 0"), "1");
}

constexpr int64_t kRuns = 30'000;
constexpr int64_t kOnes = 132 * kRuns + 1;

// A stream of 90 KB. Its listpack has the given items before and behind four million times the number 1.
Bytes stream_of_ones(std::initializer_list<int64_t> before, std::initializer_list<int64_t> behind) {
  const auto items = [](std::initializer_list<int64_t> numbers) {
    Bytes bytes;
    for (const int64_t number : numbers) Encoder(bytes).fixed<uint8_t>(0xf4).fixed(number).fixed<uint8_t>(9);
    return bytes;
  };
  const Bytes tail = items(behind) + '\xff';
  const auto size = static_cast<uint32_t>(6 + items(before).size() + 2 * kOnes + tail.size());
  Bytes head;
  Encoder(head).fixed(size).fixed<uint16_t>(UINT16_MAX).raw(items(before)).raw("\x01\x01");
  Bytes compressed;
  for (const char byte : head) compressed += {'\0', byte};
  for (int64_t run = 0; run < kRuns; ++run) compressed += "\xe0\xff\x01";
  for (const char byte : tail) compressed += {'\0', byte};
  Bytes contents = from_hex("15 01  10 0000000000000001 0000000000000000  c3");
  for (const size_t length : {compressed.size(), size_t{size}}) {
    Encoder(contents).fixed(kLength32Bits).fixed(__builtin_bswap32(length));
  }
  return with_footer(contents + compressed);
}

// The charges under behaviour 2 are those of release 0.3.0.
TEST(HugeWhenUnpacked, AStreamIsRefusedInLittleMemory) {
  struct Case {
    Bytes payload;
    View reply;
    uint64_t old_units;
  };
  for (const auto& [payload, reply, old_units] :
       {Case{stream_of_ones({1, 0, kOnes}, {}), "-ERR Bad data format", 804},
        Case{stream_of_ones({1, 0, 0, 0, kEntryDeleted, 0, 0, kOnes / 2}, {}), "-ERR Bad data format", 804},
        Case{stream_of_ones({1, 0, 0, 0, 0, 0, 0, kOnes / 2}, {}), "-ERR too much work", 3'960'796}}) {
    for (const uint32_t behaviour : {2, 3}) {
      testing::Session redis;
      redis.catalog.behaviour = behaviour;
      EXPECT_LT(testing::peak_bytes([&] { EXPECT_THAT(redis({"RESTORE", "k", "0", payload}), StartsWith(reply)); }),
                12 * kMiB);
      if (behaviour == 2) EXPECT_EQ(redis.units(), old_units);
      if (behaviour == 3) EXPECT_GT(redis.units(), kOnes / 40);
    }
  }
}

TEST(HugeWhenUnpacked, AStreamOfTinyItemsIsChargedForTheirNumber) {
  for (const uint32_t behaviour : {3, 4}) {
    testing::Session redis;
    redis.catalog.behaviour = behaviour;
    EXPECT_THAT(redis({"RESTORE", "k", "0", stream_of_ones({1, 0, kOnes}, {})}), StartsWith("-ERR Bad data format"));
    EXPECT_EQ(redis.units() > kOnes / 16, behaviour == 4) << redis.units();
  }
}

TEST(HugeWhenUnpacked, ADumpOfMembersThatBeginAlikeStopsGrowingAtTheLimit) {
  for (const uint32_t behaviour : {2, 3}) {
    testing::Session redis;
    redis.catalog.behaviour = behaviour;
    for (int from = 100'000; from < 200'000; from += 5000) {
      redis({"EVAL", "for i = ARGV[1], ARGV[1] + 4999 do redis.call('ZADD', 'k', 0, ARGV[2] .. i) end", "0",
             std::to_string(from), Bytes(240, 'p')});
    }
    ASSERT_EQ(redis("ZCARD k"), "100000");
    redis.catalog.settings.work.bytes = 4 * kMiB;
    const testing::Parsed transaction({{"DUMP", "k"}, {"DUMP", "k"}}, true);
    const auto dump_in_transaction = [&] {
      EXPECT_THAT(redis.run(transaction.request), ::testing::HasSubstr("too much work"));
    };
    EXPECT_LT(testing::peak_bytes(dump_in_transaction), 14 * kMiB);
    if (behaviour == 2) EXPECT_EQ(redis.units(), 251'112);  // as in release 0.3.0

    // A lone read's limit does not fall below twice the largest record that the smallest node allows.
    const uint64_t memory_bytes = std::exchange(redis.catalog.capacity.memory_bytes, 64 * kMiB);
    const uint64_t limit = 2 * keyspace::record_bytes_max(64 * kMiB);
    const auto dump_alone = [&] { EXPECT_THAT(redis("DUMP k"), StartsWith("-ERR too much work")); };
    EXPECT_LT(testing::peak_bytes(dump_alone), limit * 14 / 4);
    redis.catalog.capacity.memory_bytes = memory_bytes;
    redis.catalog.settings.work.bytes = 64 * kMiB;
    EXPECT_GT(redis.raw({{"DUMP", "k"}}).size(), 100'000 * 240);
  }
}

}  // namespace
}  // namespace lockstep::rdb
