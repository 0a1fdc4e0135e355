#include "node/machine/capacity.h"

#include <gmock/gmock.h>

#include "log/raft/membership.h"
#include "testing/machine_rig.h"
#include "testing/session.h"

namespace lockstep::machine {
namespace {

using ::testing::StartsWith;

constexpr uint64_t kCapacityBytes = 64 * kKiB;

class Room : public ::testing::TestWithParam<bool> {
 protected:
  Room() {
    redis.catalog.behaviour = 2;
    redis.catalog.capacity.stored_bytes = kCapacityBytes;
  }
  // Returns the first error.
  Bytes repeat(Visitor<Bytes(const Bytes& number)> command) {
    for (int number = 0; number < 10'000; ++number) {
      Bytes reply = command(std::to_string(number));
      EXPECT_LE(redis.cache().stored_bytes(), kCapacityBytes / 32 * 34);
      if (reply.starts_with('-')) return reply;
    }
    return {};
  }

  testing::Session redis{{.all_cold = GetParam()}};
  const Bytes long_name = Bytes(1000, 'n');
};
INSTANTIATE_TEST_SUITE_P(HotAndCold, Room, ::testing::Bool());

TEST_P(Room, CommandsThatAreNotKnownToAddDataStopAtTheCeilingToo) {
  for (int key = 0; key < 100; ++key) redis({"SET", std::to_string(key), "v"});
  EXPECT_THAT(repeat([&](const Bytes& key) { return redis({"RENAME", key, long_name + key}); }), StartsWith("-OOM"));
  EXPECT_THAT(redis({"EXPIRE", long_name + "0", "100"}), StartsWith("-OOM"));
  EXPECT_EQ(redis({"DEL", long_name + "0"}), "1");
  EXPECT_EQ(redis("FLUSHALL"), "OK");

  redis("XADD s * f v");
  redis("XGROUP CREATE s g 0");
  EXPECT_THAT(repeat([&](const Bytes& name) {
                return redis({"XREADGROUP", "GROUP", "g", long_name + name, "STREAMS", "s", "0"});
              }),
              StartsWith("-OOM"));
  EXPECT_EQ(redis("DEL s"), "1");
  redis.sweep();
  EXPECT_EQ(redis.cache().stored_bytes(), 0);
}

TEST_P(Room, DeletingWorksHoweverFarTheCapacityHasFallen) {
  for (int member = 0; member < 20; ++member) redis({"SADD", "set", long_name + std::to_string(member)});
  redis("SET k v EX 100");
  redis.catalog.capacity.stored_bytes = 4 * kKiB;
  EXPECT_EQ(redis("DEL k set"), "2");
}

TEST_P(Room, RemovalsThatNeedRoomForAWhileGetIt) {
  redis.catalog.behaviour = 3;
  redis.catalog.capacity = {.memory_bytes = 64 * kKiB};  // so that the board's erasures wait in its inner pages
  redis({"EVAL", "for i = 1, 5000 do redis.call('ZADD', 'board', i * 7919 % 5003, 'player:' .. i) end", "0"});
  redis({"EVAL", "for i = 1, 40 do redis.call('RPUSH', 'jobs', string.rep(i, 3000)) end", "0"});
  redis.catalog.capacity.index_bytes = 0;
  redis.catalog.capacity.stored_bytes = redis.cache().stored_bytes() / 2;
  for (int member = 1; member <= 100; ++member) {
    ASSERT_EQ(redis({"ZREM", "board", fmt::format("player:{}", member * 37)}), "1");
    ASSERT_THAT(redis("ZPOPMIN board"), StartsWith("["));
  }
  EXPECT_EQ(redis("LTRIM jobs 4 -1"), "OK");
  EXPECT_THAT(redis("LPOP jobs 2"), StartsWith("["));
  testing::Parsed wrapped({{"LTRIM", "jobs", "4", "-1"}});
  redis.catalog.capacity.index_bytes = UINT64_MAX;
  wrapped.request.once = Once{"client", 1};
  EXPECT_EQ(redis.run(wrapped.request), "+OK\r\n");
  EXPECT_THAT(redis({"EVAL", "redis.call('ZPOPMIN', 'board') redis.call('RENAME', 'jobs', ARGV[1])", "0", long_name}),
              StartsWith("-OOM"));
}

TEST_P(Room, FlushingAFewLongKeysIsLittleWork) {
  redis.catalog.behaviour = 3;
  redis.catalog.capacity = {};
  redis.catalog.settings.work.bytes = 4 * kMiB;
  for (int key = 0; key < 100; ++key) redis({"SET", Bytes(60'000, 'k') + std::to_string(key), "v"});
  EXPECT_EQ(redis("SWAPDB 0 1"), "OK");
  EXPECT_EQ(redis("FLUSHALL"), "OK");
}

TEST_P(Room, OneOperationChangesAtMostAQuarterOfIt) {
  const Bytes value(kCapacityBytes / 8, 'v');
  EXPECT_EQ(redis({"SET", "a", value}), "OK");
  EXPECT_EQ(redis({"SET", "b", value}), "OK");
  EXPECT_THAT(redis({"EVAL", "redis.call('SETBIT', 'a', 0, 1) redis.call('SETBIT', 'b', 0, 1)", "0"}),
              StartsWith("-OOM one command"));
  EXPECT_EQ(redis("GETBIT a 0"), "0");
}

TEST_P(Room, TinyKeysStopAtTheIndexThatFitsInMemory) {
  redis.catalog.capacity.index_bytes = 320;
  EXPECT_THAT(repeat([&](const Bytes& key) { return redis({"SET", key, ""}); }), StartsWith("-OOM"));
  EXPECT_EQ(redis("DBSIZE"), "169");
  EXPECT_LT(redis.catalog.capacity.limit_bytes(redis.cache().total()), redis.cache().stored_bytes());
}

TEST_P(Room, ScriptsAndFunctionsKeepToTheirShares) {
  const auto script = [&](const Bytes& number) { return "return " + number + " --" + Bytes(200, 'x'); };
  for (int number = 0; number < 100; ++number) {
    EXPECT_EQ(redis({"EVAL", script(std::to_string(number)), "0"}), std::to_string(number));
  }
  EXPECT_THAT(redis({"SCRIPT", "LOAD", script("-1")}), StartsWith("\"")) << "EVAL leaves room for it";
  EXPECT_THAT(repeat([&](const Bytes& number) { return redis({"SCRIPT", "LOAD", script(number)}); }),
              StartsWith("-OOM scripts"));
  EXPECT_THAT(repeat([&](const Bytes& number) {
                return redis({"FUNCTION", "LOAD",
                              fmt::format("#!lua name=l{0}\nredis.register_function('f{0}', function() end)", number)});
              }),
              StartsWith("-OOM functions"));
  EXPECT_LE(redis.cache().stored_bytes(), kCapacityBytes / 8);
}

TEST(Capacity, FollowsTheSmallestMemoryThroughRestartsAndCheckpoints) {
  Checkpoint state;
  state.catalog.behaviour = 2;
  const auto start = [&](const Bytes& address) {
    const Bytes member = serialize(feed::Member{.peer_address = address, .disk_bytes = 10 * kGiB});
    state.roster.observe(
        {.position = ++state.position, .control = serialize(raft::Control(raft::Join{address, 1, member}))});
    measure_capacity(state);
    return state.position;
  };
  note_memory(state, start("a"), serialize(kGiB));
  note_memory(state, start("b"), serialize(256 * kMiB));
  const feed::Incarnation again = start("b");
  state = *Checkpoint::decode(state.encode());
  measure_capacity(state);
  EXPECT_EQ(state.catalog.capacity.index_bytes, 116 * kMiB);
  EXPECT_FALSE(wants_memory(state, again, 256 * kMiB));
  EXPECT_TRUE(wants_memory(state, again, 2 * kGiB));
  note_memory(state, again, serialize(2 * kGiB));
  EXPECT_EQ(state.catalog.capacity.index_bytes, 500 * kMiB);
}

TEST(Capacity, IsTheSameKeptUpAsMeasuredAnew) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    Rng rng(seed);
    Checkpoint state;
    state.catalog.behaviour = 2;
    for (int step = 0; step < 200; ++step) {
      const Bytes address = std::to_string(rng.below(8));
      const Bytes member = serialize(feed::Member{.disk_bytes = (1 + rng.below(9)) * kGiB});
      const size_t members = state.roster.seats().size();
      const raft::Control change =
          rng.below(3) == 0 ? raft::Control(raft::Remove{address}) : raft::Control(raft::Join{address, 1, member});
      if (rng.below(2) == 0) {
        if (rng.below(20) == 0) state.catalog.behaviour = 3;
        note_memory(state, state.position - rng.below(3), serialize((1 + rng.below(9)) * 64 * kMiB));
      } else if (state.roster.observe({.position = ++state.position, .control = serialize(change)})) {
        follow_members(state, members);
      }
      Checkpoint anew = state;
      measure_capacity(anew);
      ASSERT_EQ(state.encode(), anew.encode()) << seed;
      ASSERT_EQ(bytes_of(state.catalog.capacity), bytes_of(anew.catalog.capacity)) << seed;
    }
  }
}

}  // namespace
}  // namespace lockstep::machine
