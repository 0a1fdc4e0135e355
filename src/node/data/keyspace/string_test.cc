#include "node/data/keyspace/string.h"

#include <gmock/gmock.h>

#include "node/data/values/digest.h"
#include "testing/machine_rig.h"
#include "testing/session.h"

namespace lockstep::keyspace {
namespace {

Bytes random_bytes(Rng& rng, size_t size) {
  Bytes bytes(size, rng.below(2) == 0 ? '\0' : '\xff');  // long runs, for BITPOS to cross
  for (int marks = 0; marks < 3 && size > 0; ++marks) bytes[rng.below(size)] = static_cast<char>(rng());
  return bytes;
}

// Its offsets and lengths lie near the ends of pieces, and near the length at which pieces begin.
std::vector<Bytes> random_command(Rng& rng) {
  const auto key = [&] { return Bytes(1, static_cast<char>('a' + rng.below(3))); };
  const auto place = [&] {
    const uint64_t edge = rng.below(5) == 0 ? String::kWholeBytesMax : rng.below(4) * String::kPieceBytes;
    return std::max<uint64_t>(edge + rng.below(8), 4) - 4;
  };
  const auto byte = [&] { return std::to_string(place()); };
  const auto bit = [&] { return std::to_string(8 * place() + rng.below(8)); };
  const auto value = [&] { return random_bytes(rng, place()); };
  const auto binary = [&] { return std::to_string(rng.below(2)); };
  const std::vector<std::function<std::vector<Bytes>()>> commands{
      [&] { return std::vector<Bytes>{"SET", key(), value(), "PX", "50"}; },
      [&] { return std::vector<Bytes>{"SET", key(), value(), "GET", "KEEPTTL"}; },
      [&] { return std::vector<Bytes>{"APPEND", key(), value()}; },
      [&] { return std::vector<Bytes>{"SETRANGE", key(), byte(), value()}; },
      [&] { return std::vector<Bytes>{"GETRANGE", key(), byte(), byte()}; },
      [&] { return std::vector<Bytes>{"MGET", key(), key()}; },
      [&] { return std::vector<Bytes>{"STRLEN", key()}; },
      [&] { return std::vector<Bytes>{"PTTL", key()}; },
      [&] { return std::vector<Bytes>{"DUMP", key()}; },
      [&] { return std::vector<Bytes>{"OBJECT", "ENCODING", key()}; },
      [&] { return std::vector<Bytes>{"GETDEL", key()}; },
      [&] { return std::vector<Bytes>{"INCR", key()}; },
      [&] { return std::vector<Bytes>{"PFCOUNT", key()}; },
      [&] { return std::vector<Bytes>{"RENAME", key(), key()}; },
      [&] { return std::vector<Bytes>{"COPY", key(), key(), "REPLACE"}; },
      [&] { return std::vector<Bytes>{"MOVE", key(), "1"}; },
      [&] { return std::vector<Bytes>{"SWAPDB", "0", "1"}; },
      [&] { return std::vector<Bytes>{"SETBIT", key(), bit(), binary()}; },
      [&] { return std::vector<Bytes>{"BITFIELD", key(), "INCRBY", "i61", bit(), "-123456789", "GET", "u33", bit()}; },
      [&] { return std::vector<Bytes>{"BITCOUNT", key(), bit(), bit(), "BIT"}; },
      [&] { return std::vector<Bytes>{"BITPOS", key(), binary(), bit(), bit(), "BIT"}; },
      [&] { return std::vector<Bytes>{"BITPOS", key(), binary(), byte()}; },
      [&] { return std::vector<Bytes>{"BITOP", rng.below(2) == 0 ? "AND" : "XOR", key(), key(), key()}; },
      [&] {
        return std::vector<Bytes>{"EVAL", "redis.call('SET', KEYS[1], redis.call('GET', KEYS[1]) .. 'x')", "1", key()};
      },
  };
  return commands[rng.below(commands.size())]();
}

Bytes digest_of(testing::Session& redis) { return *values::digest(*redis.checkpoint(), redis.catalog, redis.now); }

// Behaviour 1 keeps every string whole, so it is the model. `upgraded` begins under it too.
TEST(LongStrings, BehaveAsWholeOnesDoAndLeaveNoPieces) {
  testing::Session whole;
  testing::Session hot;
  testing::Session cold({.all_cold = true});
  testing::Session upgraded;
  hot.catalog.behaviour = cold.catalog.behaviour = 2;
  Rng rng(1);
  for (int step = 1; step <= 2500; ++step) {
    const std::vector<Bytes> command = random_command(rng);
    const Bytes expected = whole.raw(std::vector<View>(command.begin(), command.end()));
    upgraded.catalog.behaviour = step < 100 ? 1 : 2;
    for (testing::Session* redis : {&hot, &cold, &upgraded}) {
      ASSERT_TRUE(redis->raw(std::vector<View>(command.begin(), command.end())) == expected) << step << command[0];
    }
    for (testing::Session* redis : {&whole, &hot, &cold, &upgraded}) {
      ++redis->now;
      if (step % 20 == 0) redis->sweep();
    }
    if (step % 250 == 0) ASSERT_EQ(digest_of(cold), digest_of(whole));
  }
  EXPECT_EQ(hot.fingerprint(), cold.fingerprint());
  for (const char* words : {"DEL a b c", "SWAPDB 0 1", "DEL a b c"}) cold(words);
  cold.now += 100;
  cold.sweep();
  cold.checkpoint();
  EXPECT_EQ(cold.store().record_count(), 1) << "the script";
}

TEST(LongStrings, ABitmapStoresOnlyThePiecesThatWereWritten) {
  testing::Session redis({.all_cold = true});
  redis.catalog.behaviour = 2;
  EXPECT_EQ(redis("SETBIT b 100000007 1"), "0");
  EXPECT_EQ(redis("SETBIT b 4294967295 1"), "0");
  EXPECT_EQ(redis("COPY b copy"), "1");
  EXPECT_EQ(redis("STRLEN copy"), "536870912");
  EXPECT_EQ(redis("BITCOUNT copy"), "2");
  EXPECT_EQ(redis("BITPOS copy 1 12500001"), "4294967295");
  EXPECT_EQ(redis("BITFIELD_RO copy GET u8 100000000 GET u8 3000000000"), "[1, 0]");
  redis.checkpoint();
  EXPECT_EQ(redis.store().record_count(), 6);
  EXPECT_THAT(redis("APPEND b x"), ::testing::StartsWith("-ERR string exceeds"));
  for (const char* words : {"GET b", "DUMP b", "INCR b", "BITOP NOT c b", "LCS b b"}) {
    EXPECT_THAT(redis(words), ::testing::StartsWith("-ERR too much work")) << words;
  }
  redis("DEL b copy");
  redis.checkpoint();
  EXPECT_EQ(redis.store().record_count(), 0);

  redis("SETBIT monday 100000007 1");
  redis("SETBIT tuesday 7 1");
  EXPECT_EQ(redis("BITOP OR week monday tuesday"), "12500001");
  EXPECT_EQ(redis("BITCOUNT week"), "2");
}

TEST(LongStrings, AreReadOnlyAsFarAsACommandNeedsThem) {
  testing::Session redis({.all_cold = true});
  redis.catalog.behaviour = 2;
  const Bytes value(300 * kKiB, 'v');
  const auto reads_of = [&](const std::vector<Bytes>& command) {
    redis("FLUSHALL");
    redis({"SET", "k", value});
    const uint64_t before = redis.cache().counters().misses;
    redis(command);
    return redis.cache().counters().misses - before;
  };
  for (const char* name : {"STRLEN", "EXISTS", "DEL", "PERSIST"}) EXPECT_EQ(reads_of({name, "k"}), 1) << name;
  EXPECT_EQ(reads_of({"EXPIRE", "k", "10"}), 1);
  EXPECT_EQ(reads_of({"RENAME", "k", "j"}), 1);
  EXPECT_EQ(reads_of({"SET", "k", value}), 1);
  EXPECT_EQ(reads_of({"SETBIT", "k", "1000000", "1"}), 2);
  EXPECT_EQ(reads_of({"APPEND", "k", "more"}), 2);
  EXPECT_EQ(reads_of({"GET", "k"}), 11);
  EXPECT_EQ(redis.restarts, 2) << "the pieces are read side by side";

  redis({"SET", "middling", Bytes(String::kWholeBytesMax, 'v')});
  redis("GET middling");
  EXPECT_EQ(redis.restarts, 1);
}

TEST(LongString, IsReadForWritesOnlyAFewPiecesAtATime) {
  sim::World world(1);
  testing::WrittenLog log;
  log.upgrade();
  std::vector<testing::Words> increments;
  for (int key = 0; key < 30; ++key) {
    log.write({{"SET", std::to_string(key), Bytes(kMiB, 'v')}});
    increments.push_back({"INCR", std::to_string(key)});
  }
  testing::MachineRig rig(world, {});
  rig.play(log);
  rig.go_cold();
  log.write(increments);
  rig.receive(log);
  world.run_for(4 * rig.options.read_delay);
  EXPECT_LT(rig.machine->cache().memory_bytes(), 10 * kMiB);
}

TEST(LongString, CostsAWriteAllThatItReadsFromTheDisk) {
  for (const bool cold : {false, true}) {
    testing::Session redis({.all_cold = cold});
    redis.catalog.behaviour = 3;
    redis({"SET", "k", Bytes(4 * kMiB, 'v')});
    const std::vector<std::vector<Bytes>> commands{
        {"INCR", "k"}, {"INCRBYFLOAT", "k", "1"}, {"EVAL", "for i = 1, 9 do redis.call('bitpos', 'k', 1) end", "0"}};
    for (const std::vector<Bytes>& command : commands) {
      redis(command);
      EXPECT_GT(redis.units(), 4096) << command[0];
      EXPECT_LT(redis.units(), 2 * 4096) << command[0];
    }
  }
}

}  // namespace
}  // namespace lockstep::keyspace
