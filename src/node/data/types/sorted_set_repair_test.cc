#include "node/data/types/sorted_set_repair.h"
#include "common/base/logging.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "node/data/keyspace/homes.h"
#include "node/data/keyspace/upkeep.h"
#include "node/data/types/sorted_set.h"
#include "node/data/types/sorted_set_shape.h"
#include "testing/seeds.h"
#include "testing/session.h"

namespace lockstep::types {
namespace {

using Scores = std::map<Bytes, double>;
using Listed = std::multimap<Bytes, double>;

// Does to every member what behaviour 2 did only at the end of a pass: its index has two items for a moment.
void split_moves(keyspace::Context& context, View key, const Listed& members) {
  keyspace::Database db(context, 0);
  keyspace::Object object = db.find(key);
  if (!object) return;
  keyspace::IndexHome home(db, object);
  tree::Tree index(home, shape_for(object, true));
  for (const bool adds : {true, false}) {
    for (const auto& [member, score] : members) {
      if (members.count(member) > 1) continue;
      tree::Scratch item;
      NameTree::write_key(item, member);
      const tree::Change change{item.raw(ScoreBytes(score - 0.123).view()).view(), adds};
      index.apply({&change, 1}, tree::Writing::kWhileWarm);
    }
  }
}

// Two copies, of which one goes cold now and then.
class Board : public ::testing::TestWithParam<uint64_t> {
 protected:
  static constexpr uint64_t kNames = 4000;

  void start(uint32_t behaviour) {
    for (testing::Session* redis : {&hot_, &cold_}) {
      redis->catalog.behaviour = behaviour;
      if (GetParam() % 2 == 0) redis->catalog.capacity.memory_bytes = 256 * kKiB;  // buffered from 2,048 members
    }
  }
  Bytes run(const std::vector<Bytes>& command) {
    if (rng_.chance(0.1)) cold_.go_cold();
    Bytes reply = hot_(command);
    EXPECT_EQ(cold_(command), reply);
    return reply;
  }
  void sweep_once() {
    if (rng_.chance(0.5)) cold_.go_cold();
    for (testing::Session* redis : {&hot_, &cold_}) redis->sweep_once();
  }

  // Long names make small leaves, which are often split.
  Bytes some_name() { return fmt::format("{:x<100}", hash64(std::to_string(rng_.below(kNames)))); }
  Scores add_batch(const Bytes& key) {
    Scores batch;
    for (int left = 200; left > 0; --left) batch[some_name()] = static_cast<double>(rng_.below(100'000));
    std::vector<Bytes> command{"ZADD", key};
    for (const auto& [name, score] : batch) command.insert(command.end(), {fmt::format("{}", score), name});
    run(command);
    return batch;
  }
  void churn(const Bytes& key, int rounds) {
    for (; rounds > 0; --rounds) {
      add_batch(key);
      for (int left = 10; left > 0; --left) {
        run({"ZINCRBY", key, std::to_string(rng_.below(50'000)), some_name()});
        run({"ZREM", key, some_name()});
      }
      if (rng_.chance(0.1)) run({"ZPOPMIN", key, std::to_string(rng_.below(300))});
    }
  }

  void look(Visitor<void(keyspace::Context&)> body) {
    hot_.transact(body);
    --hot_.version;
  }
  Listed listed(View key) {
    Listed all;
    look([&](keyspace::Context& context) {
      const SortedSet set(keyspace::Database(context, 0), key);
      set.each({}, Direction::kForward, [&](View member, double score) { all.emplace(member, score); });
    });
    return all;
  }
  // Members that ZSCORE misses or that are listed twice, and the surplus of the index.
  int faults(View key) {
    const Listed all = listed(key);
    int64_t count = 0;
    look([&](keyspace::Context& context) {
      const SortedSet set(keyspace::Database(context, 0), key);
      int64_t indexed = 0;
      set.scan(0, UINT32_MAX,
               [&](View member, double /*score*/) { ++indexed, count += all.count(Bytes(member)) != 1; });
      for (const auto& [member, score] : all) count += set.score(member) != score;
      count += std::abs(indexed - std::ssize(all)) + (set.size() != all.size() ? 1 : 0);
    });
    return static_cast<int>(count);
  }

  void split_leaves(View key) {
    const Listed all = listed(key);
    for (testing::Session* redis : {&hot_, &cold_})
      redis->transact([&](keyspace::Context& context) { split_moves(context, key, all); });
  }
  void damage(const Bytes& key) {
    start(2);
    churn(key, 30);
    for (int round = 0; round < 3; ++round) {
      split_leaves(key);
      churn(key, 10);
    }
    ASSERT_GE(faults(key), 3);
  }
  void upgrade() {
    start(3);
    for (testing::Session* redis : {&hot_, &cold_}) begin_repair(redis->catalog, redis->cache().sizes());
  }
  bool repairing() const { return hot_.catalog.since3.repair.under_way(); }

  Rng rng_{GetParam()};
  testing::Session hot_;
  testing::Session cold_;
};

// Whether ZSCORE has missed a member, in a set that grows by batches of new members and old ones.
bool loses_a_member(uint32_t behaviour, uint64_t seed) {
  testing::Session redis;
  redis.catalog.behaviour = behaviour;
  Rng rng(seed);
  std::set<Bytes> members;
  for (int round = 0; round < 120; ++round) {
    std::vector<Bytes> command{"ZADD", "z"};
    for (int left = 200; left > 0; --left) {
      const Bytes member = fmt::format("{:x<40}", hash64(std::to_string(rng.below(2 * members.size() + 400))));
      command.insert(command.end(), {std::to_string(rng.below(100'000)), *members.insert(member).first});
    }
    redis(command);
  }
  return std::ranges::any_of(members, [&](const Bytes& member) { return redis({"ZSCORE", "z", member}) == "nil"; });
}

// The old fault has to stay, or a node would not replay entries of behaviour 2 as they first ran.
TEST(BatchesOfScores, LoseMembersInBehaviour2AndNoLonger) {
  uint64_t seed = 1;
  while (!loses_a_member(2, seed)) ASSERT_LT(++seed, 100);
  EXPECT_FALSE(loses_a_member(3, seed));
}

TEST_P(Board, ThatWasDamagedKeepsEachListedMemberOnceAndStaysSound) {
  ASSERT_NO_FATAL_FAILURE(damage("z"));
  const Listed before = listed("z");
  upgrade();
  while (repairing()) sweep_once();
  ASSERT_EQ(faults("z"), 0);
  const Listed after = listed("z");
  for (const auto& [member, score] : before) EXPECT_EQ(after.count(member), 1);
  for (const auto& entry : after) {
    const auto [first, end] = before.equal_range(entry.first);
    EXPECT_NE(std::find(first, end, entry), end);
  }
  churn("z", 40);
  EXPECT_EQ(faults("z"), 0);
  EXPECT_EQ(cold_.fingerprint(), hot_.fingerprint());

  run({"DEL", "z"});
  hot_.sweep();
  EXPECT_EQ(hot_.cache().sizes()[hot_.catalog.databases[0].pages].records, 0);
}

TEST_P(Board, KeepsTheScoreThatWasFound) {
  start(2);
  while (faults("z") == 0) {
    add_batch("z");
    split_leaves("z");
  }
  const Listed members = listed("z");
  std::vector<Bytes> read{"ZMSCORE", "z"};
  for (const auto& [member, score] : members) run({"ZINCRBY", "z", "5", read.emplace_back(member)});
  ASSERT_NE(run({"ZCARD", "z"}), std::to_string(members.size()));
  const Bytes scores = run(read);
  upgrade();
  while (repairing()) sweep_once();
  EXPECT_EQ(run({"ZCARD", "z"}), std::to_string(members.size()));
  EXPECT_TRUE(run(read) == scores);
}

TEST_P(Board, LogsNoRepairThatIsUndone) {
  start(2);
  run({"ZADD", "small", "1", "ada", "2", "adb"});
  hot_.transact([](keyspace::Context& context) {
    keyspace::Object set = keyspace::Database(context, 0).find("small");
    set.splice(set.body().rfind('b'), 1, "a");
  });
  upgrade();
  set_least_severity(Severity::kWarning);
  ::testing::internal::CaptureStderr();
  EXPECT_THAT(hot_({"EVAL", "redis.call('rename', 'small', 'undone') return #string.rep('x', 6e7)", "0"}),
              ::testing::HasSubstr("too much work"));
  hot_("RENAME small kept");
  hot_.sweep();
  const Bytes lines = ::testing::internal::GetCapturedStderr();
  EXPECT_EQ(std::ranges::count(lines, '\n'), 1) << lines;
  EXPECT_THAT(lines, ::testing::HasSubstr(R"("kept" in database 0: the member "ada" was listed twice: it loses 2)"));
}

TEST_P(Board, IsRepairedWhileItIsWrittenRenamedAndCopied) {
  ASSERT_NO_FATAL_FAILURE(damage("a"));
  for (int index = 0; index < 1500; ++index) run({"SET", std::to_string(index), "filler"});
  for (const auto& [member, score] : listed("a")) {  // a small set that has a member twice, if any is
    if (hot_({"ZSCORE", "a", member}) == fmt::format("\"{}\"", score)) continue;
    run({"ZADD", "a", "-2", member});
    run({"ZADD", "a", "-1", member});
  }
  run({"ZRANGESTORE", "small", "a", "0", "19"});
  upgrade();
  const std::vector<Bytes> keys{"a", "b", "c", "d", "small"};
  for (int steps = 0; repairing(); ++steps) {
    ASSERT_LT(steps, 2000);
    const Bytes& from = keys[rng_.below(keys.size())];
    const Bytes& to = keys[rng_.below(keys.size())];
    const std::vector<std::vector<Bytes>> moves{
        {"RENAMENX", from, to}, {"COPY", from, to}, {"ZRANGESTORE", "stored", from, "0", "-1"}};
    run(moves[rng_.below(moves.size())]);
    if (rng_.chance(0.2)) churn(from, 1);
    const bool swaps = rng_.chance(0.2);
    if (swaps) run({"SWAPDB", "0", "1"});
    sweep_once();
    if (swaps) run({"SWAPDB", "0", "1"});
  }
  EXPECT_EQ(faults("stored"), 0);
  for (const Bytes& key : keys) {
    EXPECT_EQ(faults(key), 0) << key;
    churn(key, 5);
    EXPECT_EQ(faults(key), 0) << key;
  }
  EXPECT_EQ(cold_.fingerprint(), hot_.fingerprint());
}

INSTANTIATE_TEST_SUITE_P(Seeds, Board,
                         ::testing::Range(testing::seeds(2).first, testing::seeds(2).first + testing::seeds(2).second));

}  // namespace
}  // namespace lockstep::types
