#include "node/data/keyspace/upkeep.h"

#include <gtest/gtest.h>

#include <map>

#include "node/data/values/digest.h"
#include "testing/session.h"

namespace lockstep::keyspace {
namespace {

using testing::Session;

class Keyspace : public ::testing::TestWithParam<bool> {
 protected:
  Keyspace() : redis({.all_cold = GetParam()}) {}

  cache::SpaceSize size_of(Space space) {
    cache::SpaceSize size;
    redis.transact([&](Context& context) { size = context.txn.size(space); });
    return size;
  }
  uint64_t records() { return size_of(redis.catalog.databases[0].keys).records; }
  uint64_t pages() { return size_of(redis.catalog.databases[0].pages).records; }

  void set_many(int count, UnixMs lifetime_ms) {
    for (int first = 0; first < count; first += 500) {
      redis.transact([&](Context& context) {
        for (int i = first; i < std::min(count, first + 500); ++i) {
          Database(context, 0).create(fmt::format("k{}", i), Type::kString, "v", redis.now + lifetime_ms);
        }
      });
    }
  }

  Watch watch(View key, int database = 0) const { return {database, key, redis.version, redis.now}; }
  bool changed(const Watch& watched) {
    bool answer = false;
    redis.transact([&](Context& context) { answer = changed_since(context, watched); });
    return answer;
  }

  Session redis;  // NOLINT(readability-identifier-naming)
};

INSTANTIATE_TEST_SUITE_P(HotAndCold, Keyspace, ::testing::Bool());

Bytes digest_of(Session& redis) { return values::digest(*redis.checkpoint(), redis.catalog, redis.now).value(); }

void fill(Session& redis, View command, View key, int first, int step, bool pairs) {
  std::vector<Bytes> args = {Bytes(command), Bytes(key)};
  for (int i = first; i >= 0 && i < 3000; i += step) args.insert(args.end(), pairs ? 2 : 1, std::to_string(i));
  ASSERT_EQ(redis(args), "3000");
}

// The log has one sweep in each of its rounds, however much is written in it.
bool sweeps_keep_up_with(View script, uint64_t memory_bytes) {
  Session redis;
  redis.catalog.behaviour = 3;
  redis.catalog.capacity.memory_bytes = memory_bytes;
  uint64_t stored_by_one = 0;
  for (int round = 1; round <= 12; ++round) {
    EXPECT_EQ(redis({"EVAL", script, "0", fmt::format("{}:", round)}), "nil");
    if (round == 1) stored_by_one = redis.cache().stored_bytes();
    redis.now += 10;
    redis.sweep_once();
  }
  return redis.cache().stored_bytes() < stored_by_one / 10;
}

class Floods : public ::testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(
    Kinds, Floods,
    ::testing::Values(
        "for i = 1, 5000 do redis.call('SET', ARGV[1] .. i, 1, 'PX', 1) end",
        "for i = 1, 5000 do redis.call('SET', ARGV[1] .. i, 1) redis.call('PEXPIRE', ARGV[1] .. i, 1) end",
        "for i = 1, 1000 do redis.call('SET', ARGV[1] .. i, ('v'):rep(5000), 'PX', 1) end",
        "for i = 1, 3000 do redis.call('HSETEX', 'hash', 'PX', 1, 'FIELDS', 1, ARGV[1] .. i, 1) end "
        "redis.call('HSET', 'hash', 'lasting', 1)",
        "local long = ('e'):rep(3000) "
        "for i = 1, 200 do redis.call('RPUSH', 'list', long, long, long) redis.call('DEL', 'list') end"));

TEST_P(Floods, DoNotOutrunTheSweeps) { EXPECT_TRUE(sweeps_keep_up_with(GetParam(), 256 * kMiB)); }

TEST_P(Floods, NorThoseOfASmallNode) { EXPECT_TRUE(sweeps_keep_up_with(GetParam(), 64 * kMiB)); }

TEST(Flood, OfMegabytesInEachRoundDoesNotOutrunTheSweepsOfASmallNode) {
  EXPECT_TRUE(sweeps_keep_up_with(
      "local long = ('v'):rep(5000) for i = 1, 600 do redis.call('SET', ARGV[1] .. i, long, 'PX', 1) end", 64 * kMiB));
}

TEST_P(Keyspace, SweepsStayShortForWhatWasWrittenLongAgo) {
  redis.catalog.behaviour = 3;
  set_many(5000, 2000);
  redis.now += 3000;
  redis.sweep_once();
  redis.sweep_once();
  EXPECT_EQ(records(), 5000 - 2 * SweepPace::kKeysPerStep);
}

TEST_P(Keyspace, AKeyLivesThroughItsDeadlineAndNoLonger) {
  redis("SET k v PX 100");
  redis.now += 100;
  EXPECT_EQ(redis("PTTL k"), "0");
  EXPECT_EQ(next_sweep(redis.catalog), redis.now + 1);
  redis.now += 1;
  EXPECT_EQ(redis("GET k"), "nil");
  EXPECT_EQ(redis("DBSIZE"), "0");
  EXPECT_EQ(redis("KEYS *"), "[]");
  EXPECT_EQ(redis("RANDOMKEY"), "nil");
  EXPECT_EQ(records(), 1);
  redis.sweep();
  ASSERT_EQ(redis.events.size(), 1);
  EXPECT_EQ(redis.events[0].text, "expired");
  EXPECT_EQ(records() + pages(), 0);
  EXPECT_EQ(next_sweep(redis.catalog), std::nullopt);
}

TEST_P(Keyspace, ALaterDeadlineTouchesNoIndexPage) {
  set_many(2000, 100);
  redis.go_cold();
  EXPECT_EQ(redis("SET k7 w PX 500"), "OK");
  EXPECT_EQ(redis.restarts, 1);
  EXPECT_EQ(redis("PERSIST k8"), "1");
  redis.now += 101;
  EXPECT_EQ(redis("DBSIZE"), "2");
  redis.sweep();
  EXPECT_EQ(records(), 2);
  EXPECT_EQ(next_sweep(redis.catalog), redis.now + 400);
}

TEST_P(Keyspace, ManyDueKeysGoInFewStepsWithFewWaits) {
  set_many(10'000, 100);
  redis.now += 5000;
  int steps = 0;
  for (; next_sweep(redis.catalog); ++steps) {
    redis.transact(sweep);
    EXPECT_LE(redis.restarts, 16);
  }
  EXPECT_EQ(steps, 10);
  EXPECT_EQ(records() + pages(), 0);
}

TEST_P(Keyspace, ASweepReadsFewLargeValuesAtOnce) {
  for (int i = 0; i < 100; ++i) redis({"SET", std::to_string(i), Bytes(300'000, 'v'), "PX", "1"});
  redis.go_cold();
  redis.now += 2;
  const uint64_t reads_before = redis.store().usage().disk_reads;
  redis.transact(sweep);
  EXPECT_LE(redis.store().usage().disk_reads - reads_before, 20);
  EXPECT_EQ(records(), 93);
}

TEST_P(Keyspace, DbsizeLeavesOutAnyNumberOfOverdueKeys) {
  set_many(10'000, 100);
  redis.now += 2100;
  redis.transact([](Context& context) { EXPECT_TRUE(Database(context, 0).size() == 0 || context.txn.cold()); });
  EXPECT_EQ(redis("DBSIZE"), "0");
}

TEST_P(Keyspace, DbsizeInAWriteLeavesOutACrowdThatHasJustExpired) {
  set_many(3000, 100);
  redis.now += 101;
  for (const uint32_t behaviour : {2, 3}) {
    redis.catalog.behaviour = behaviour;
    EXPECT_EQ(redis({"EVAL", "return redis.call('DBSIZE')", "0"}), behaviour == 2 ? "3000" : "0");
  }
}

TEST_P(Keyspace, DeadlinesFollowAModel) {
  Rng rng(7);
  std::map<Bytes, UnixMs> model;
  for (int step = 0; step < 4000; ++step) {
    const Bytes key = fmt::format("k{}", rng.below(300));
    const Bytes other = fmt::format("k{}", rng.below(300));
    const auto lifetime_ms = static_cast<UnixMs>(1 + rng.below(2000));
    const uint64_t action = rng.below(8);
    if (action < 3) {
      redis(fmt::format("SET {} v PX {}", key, lifetime_ms));
      model[key] = redis.now + lifetime_ms;
    } else if (action == 3) {
      redis({"SET", key, "v"});
      model[key] = kNever;
    } else if (action == 4) {
      EXPECT_EQ(redis({"DEL", key}), std::to_string(model.erase(key)));
    } else if (action == 5 && redis({"RENAME", key, other}) == "OK") {
      model[other] = model.extract(key).mapped();
    } else if (action == 6) {
      redis.now += lifetime_ms / 50;
      std::erase_if(model, [&](const auto& entry) { return entry.second < redis.now; });
      EXPECT_EQ(redis("DBSIZE"), std::to_string(model.size()));
    } else {
      redis.sweep();
      ASSERT_EQ(records(), model.size());
      ASSERT_EQ(redis.catalog.databases[0].deadlines,
                std::ranges::count_if(model, [](const auto& entry) { return entry.second != kNever; }));
    }
  }
  redis.now += 10'000;
  redis.sweep();
  EXPECT_EQ(pages(), 0);
}

TEST_P(Keyspace, PagesComeBackHoweverAKeyGoes) {
  for (const View ending : {"DEL big", "SET big v", "PEXPIRE big 1", "RENAME small big", "COPY small big REPLACE"}) {
    redis("DEL big");
    redis("SET small v");
    fill(redis, "ZADD", "first", 0, 1, true);
    redis("RENAME first big");
    redis.sweep();
    EXPECT_EQ(redis("ZRANK big 2999"), "2999");
    EXPECT_GT(pages(), 10);
    redis(ending);
    redis.now += 2;
    redis.sweep();
    EXPECT_EQ(pages(), 0) << ending;
  }
}

TEST_P(Keyspace, AStreamWithGroupsMovesAndGoesWhole) {
  for (int i = 0; i < 500; ++i) redis("XADD s * field 0123456789");
  redis("XGROUP CREATE s g 0");
  redis("XREADGROUP GROUP g ann STREAMS s >");
  const Bytes before = redis("XINFO STREAM s FULL COUNT 0");
  EXPECT_EQ(redis("MOVE s 1"), "1");
  redis.sweep();
  EXPECT_EQ(pages(), 0);
  redis("SWAPDB 0 1");
  EXPECT_EQ(redis("XINFO STREAM s FULL COUNT 0"), before);
}

TEST_P(Keyspace, WatchSeesEveryKindOfChange) {
  for (const View change : {"SET k v", "APPEND k x", "DEL k", "EXPIRE k 9", "RENAME k j", "FLUSHDB", "FLUSHALL",
                            "SWAPDB 0 1", "MOVE k 2"}) {
    redis("FLUSHALL");
    redis("SET k v");
    const Watch watched = watch("k");
    redis("SET other v");
    redis("SET k v NX");
    redis("INCR k");
    EXPECT_FALSE(changed(watched));
    redis(change);
    EXPECT_TRUE(changed(watched)) << change;
  }
}

TEST_P(Keyspace, WatchSeesAKeyThatCameAndWent) {
  for (const View ending : {"DEL k", "FLUSHALL", "PEXPIRE k 1"}) {
    const Watch watched = watch("k");
    redis("SET other v");
    redis("FLUSHALL");
    EXPECT_FALSE(changed(watched));
    redis("SET k v");
    redis(ending);
    redis.now += 2;
    redis.sweep();
    EXPECT_TRUE(changed(watched)) << ending;
  }
}

TEST_P(Keyspace, WatchCountsAnExpiryOnlyIfTheKeyWasAlive) {
  redis("SET k v PX 10");
  const Watch alive = watch("k");
  redis.now += 11;
  const Watch dead = watch("k");
  for (int swept = 0; swept < 2; ++swept, redis.sweep()) {
    EXPECT_TRUE(changed(alive));
    EXPECT_FALSE(changed(dead));
  }
}

TEST_P(Keyspace, WatchCountsTheEndOfAHashOnlyIfAFieldWasAlive) {
  redis.catalog.behaviour = 3;
  redis("HSETEX k PX 10 FIELDS 1 a 1");
  redis("HSETEX k PX 20 FIELDS 1 b 1");
  redis("EXPIRE k 1000");
  redis.now += 20;
  const Watch alive = watch("k");
  redis.now += 1;
  const Watch dead = watch("k");
  const auto stops_a_read = [&](const Watch& watched) {
    const std::array<View, 2> args{"EXISTS", "k"};
    const machine::Step step{commands::lookup(args), args};
    return redis.run({.steps = {&step, 1}, .transaction = true, .watches = {&watched, 1}}) == "*-1\r\n";
  };
  for (int removed = 0; removed < 2; ++removed) {  // by the first write that looks
    EXPECT_TRUE(stops_a_read(alive));
    EXPECT_FALSE(stops_a_read(dead));
    EXPECT_FALSE(changed(dead));
    EXPECT_TRUE(changed(alive));
  }

  redis("HSETEX k PX 10 FIELDS 1 a 1");
  redis("HSET k b 1");
  const Watch before_its_last_field_went = watch("k");
  redis("HDEL k b");
  redis.now += 11;
  const Watch after = watch("k");
  redis.sweep();
  EXPECT_TRUE(changed(before_its_last_field_went));
  EXPECT_FALSE(changed(after));
}

TEST_P(Keyspace, WatchSeesAFieldExpireBeforeItIsSwept) {
  redis.catalog.behaviour = 3;
  redis("HSET k lasting 1");
  redis("HSETEX k PX 10 FIELDS 1 brief 1");
  const Watch alive = watch("k");
  redis.now += 10;
  EXPECT_FALSE(changed(alive));
  redis.now += 1;
  EXPECT_TRUE(changed(alive));
  EXPECT_FALSE(changed(watch("k")));
}

TEST_P(Keyspace, WatchSeesTheFlushOfALargeDatabase) {
  set_many(1000, 100'000);
  const Watch watched = watch("k1");
  const Watch elsewhere = watch("k1", 1);
  redis("FLUSHDB");
  EXPECT_TRUE(changed(watched));
  EXPECT_FALSE(changed(elsewhere));
}

TEST_P(Keyspace, ScanGivesEachKeyOnceWithShortCursors) {
  set_many(1000, 100'000);
  std::map<Bytes, int> seen;
  uint64_t cursor = 0;
  do {
    std::vector<Bytes> keys;
    uint64_t next = 0;
    redis.transact([&](Context& context) {
      keys.clear();
      next = Database(context, 0).scan(cursor, 7, [&](View key, Type) { keys.emplace_back(key); });
    });
    for (const Bytes& key : keys) ++seen[key];
    cursor = next;
    EXPECT_LE(std::to_string(cursor).size(), 14);
  } while (cursor != 0);
  EXPECT_EQ(seen.size(), 1000);
  EXPECT_TRUE(std::ranges::all_of(seen, [](const auto& entry) { return entry.second == 1; }));
}

TEST_P(Keyspace, DigestDependsOnContentsAlone) {
  Session other;
  for (const auto& [command, key] : {std::pair("HSET", "h"), {"ZADD", "z"}, {"SADD", "s"}}) {
    fill(redis, command, key, 0, 1, key != View("s"));
    fill(other, command, key, 2999, -1, key != View("s"));
  }
  redis("SET gone v PX 1");
  redis.now += 2;
  for (Session* session : {&redis, &other}) session->operator()("RPUSH l a b");
  Bytes digest = digest_of(redis);
  EXPECT_EQ(digest, digest_of(other));
  for (const View change : {"HSET h 5 x", "ZINCRBY z 1 5", "SREM s 5", "LMOVE l l LEFT RIGHT", "EXPIRE l 9",
                            "RENAME l m", "MOVE m 1", "XADD x 1 a b", "XGROUP CREATE x g 0", "SET k v", "APPEND k v"}) {
    redis(change);
    EXPECT_NE(std::exchange(digest, digest_of(redis)), digest_of(redis)) << change;
  }
}

TEST_P(Keyspace, TheCatalogSurvivesEncodingAndRollback) {
  redis("SET k v EX 10");
  redis("SET j v");
  redis("DEL j");
  const Bytes encoded = redis.catalog.encode();
  EXPECT_EQ(Catalog::decode(encoded).value().encode(), encoded);
  EXPECT_FALSE(Catalog::decode(View(encoded).substr(0, encoded.size() - 1)).ok());
  EXPECT_EQ(redis({"EVAL",
                   "redis.call('DEL', 'k') redis.call('SETEX', 'j', 1, 'v') redis.call('SWAPDB', 0, 1) "
                   "redis.call('FLUSHALL') while true do end",
                   "0"})
                .substr(0, 18),
            "-ERR too much work");
  EXPECT_EQ(redis.catalog.encode(), encoded);
  EXPECT_EQ(redis("GET k"), "\"v\"");
}

}  // namespace
}  // namespace lockstep::keyspace
