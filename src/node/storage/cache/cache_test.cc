#include <gtest/gtest.h>

#include <ranges>
#include <set>

#include "common/base/codec.h"
#include "testing/cache_rig.h"

namespace lockstep::cache {
namespace {

using Rig = testing::CacheRig;
using Model = Rig::Model;
constexpr Space kSpace = Rig::kSpace;

std::set<Bytes> scan_all(Rig& rig, size_t count) {
  std::set<Bytes> names;
  uint64_t cursor = 0;
  do {
    std::vector<Bytes> step;
    uint64_t next = 0;
    rig.transact([&] {
      step.clear();
      next = rig.txn.scan(kSpace, cursor, count, [&](View name, View) { step.emplace_back(name); });
    });
    EXPECT_TRUE(next == 0 || step.size() == count);
    for (const Bytes& name : step) EXPECT_TRUE(names.insert(name).second);
    cursor = next;
  } while (cursor != 0);
  return names;
}

TEST(Cache, AgreesWithAMapWhileItSpillsCheckpointsAndEvicts) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Rig rig(seed, 30 * kKiB + seed * 4 * kKiB);
    Rng rng(seed);
    Model model;
    for (int round = 0; round < 1500; ++round) {
      const uint64_t steps = rng();
      Model changed;
      if (rng.chance(0.3)) {  // a dry run, whose reads land during later transactions
        rig.txn.begin({});
        Rig::scramble(rig.txn, changed = model, Rng(steps));
        rig.txn.abort();
      } else {
        rig.transact([&] { Rig::scramble(rig.txn, changed = model, Rng(steps)); });
        model = changed;
      }
      if (rig.cache.writes_under_way() < 3 && rng.chance(0.1)) {
        rig.cache.write(rng.chance(0.3) ? std::optional<Bytes>("") : std::nullopt, [] {});
      }
      if (round % 100 == 0) {
        std::set<Bytes> names;
        for (const auto& [name, value] : model) names.insert(name);
        ASSERT_EQ(scan_all(rig, 1 + rng.below(40)), names) << seed;
      }
    }
    uint64_t bytes = 0;
    for (const auto& [name, value] : model) bytes += name.size() + value.size();
    EXPECT_EQ(rig.cache.sizes()[kSpace].records, model.size());
    EXPECT_EQ(rig.cache.sizes()[kSpace].bytes, bytes);
    rig.go_cold();
    EXPECT_EQ(rig.store.record_count(), model.size());
  }
}

TEST(Cache, ALateReadDoesNotReplaceANewerValue) {
  Rig rig(1, kMiB);
  rig.put("k", "old");
  rig.go_cold();
  rig.txn.begin({});
  rig.txn.find(kSpace, "k");
  ASSERT_TRUE(rig.txn.cold());
  rig.txn.abort();
  rig.transact([&] { rig.txn.fresh(kSpace, "k").assign("new"); });
  rig.world.run_for(10ms);
  EXPECT_EQ(rig.get("k"), "new");
}

TEST(Cache, NorOneThatHasSinceBeenWrittenToTheStore) {
  sim::World world(1);
  io::Env& env = world.add_machine("node").env();
  testing::MemoryStore store(env.loop, {.read_delay = 100ms});
  Cache cache(env, store, {}, nullptr);
  const store::Key key = store::Key::of(kSpace, "k");
  const auto put_and_evict = [&](View value) {
    Txn txn(cache);
    txn.begin({});
    txn.fresh(kSpace, "k").assign(value);
    txn.commit();
    cache.write("", [] {});
    world.run_for(1ms);
    cache.evict_all();
  };
  put_and_evict("old");
  ASSERT_FALSE(cache.read_ahead(key, 1));
  put_and_evict("new");
  world.run_for(200ms);
  ASSERT_NE(cache.peek(key), nullptr) << "or a second read of it could have begun beside the first";
  EXPECT_EQ(cache.peek(key)->value(), "new");
  cache.evict_all();
  EXPECT_EQ(cache.peek(key), nullptr);
}

TEST(Cache, ReadsARecordAheadOnceAndTellsItsFirstAsker) {
  Rig rig(1, kMiB);
  const store::Key key = store::Key::of(kSpace, "k");
  rig.put("k", "value");
  rig.go_cold();
  std::vector<std::pair<uint64_t, Bytes>> told;
  rig.cache.on_read_ahead([&](uint64_t tag, const Item& item) { told.emplace_back(tag, item.value()); });
  const uint64_t disk_reads = rig.store.usage().disk_reads;
  EXPECT_FALSE(rig.cache.read_ahead(key, 7));
  EXPECT_FALSE(rig.cache.read_ahead(key, 8));
  rig.world.run_for(10ms);
  EXPECT_TRUE(rig.cache.read_ahead(key, 9));
  EXPECT_EQ(told, (decltype(told){{7, "value"}}));
  EXPECT_EQ(rig.store.usage().disk_reads, disk_reads + 1);
}

TEST(Cache, ManyColdRecordsAreReadTogetherEvenIfTheyOutweighTheBudget) {
  Rig rig(1, 256 * kKiB);
  for (int index = 0; index < 1000; ++index) rig.put(std::to_string(index), Bytes(1000, 'v'));
  rig.go_cold();
  size_t bytes = 0;
  const int waits = rig.transact([&] {
    bytes = 0;
    for (int index = 0; index < 1000; ++index) bytes += rig.txn.find(kSpace, std::to_string(index)).value().size();
  });
  EXPECT_EQ(bytes, 1000 * 1000);
  EXPECT_EQ(waits, 1);
}

TEST(Cache, TheWorkLimitFallsAlikeHotAndCold) {
  Rig rig(1, 8 * kMiB);
  for (int index = 0; index < 100; ++index) rig.put(std::to_string(index), Bytes(1000, 'v'));
  const auto reached = [&] {
    int index = 0;
    const auto read_all = [&] {
      for (index = 0; index < 100; ++index) rig.txn.find(kSpace, std::to_string(index));
    };
    EXPECT_THROW(rig.transact(read_all, {.bytes = 50'000}), OverWorkLimit);
    return index;
  };
  const int hot = reached();
  rig.go_cold();
  EXPECT_EQ(reached(), hot);
}

TEST(Cache, ManyEditsOfOneRecordAreChargedAsOneAndUndoneToAnySavepoint) {
  Rig rig(1, kMiB);
  rig.put("page", Bytes(1000, 'a'));
  rig.transact(
      [&] {
        Record record = rig.txn.find(kSpace, "page");
        Rng rng(1);
        const auto churn = [&] {
          for (int edit = 0; edit < 10'000; ++edit) record.splice(rng.below(900), 4, bytes_of(edit));
          record.splice(0, 0, "longer");
        };
        churn();
        const Bytes midway(record.value());
        const Txn::Savepoint savepoint = rig.txn.mark();
        for (int attempt = 0; attempt < 2; ++attempt) {
          churn();
          record.erase();
          rig.txn.rollback(savepoint);
          EXPECT_EQ(record.value(), midway);
        }
        rig.txn.rollback({});
      },
      {.bytes = 8 * kKiB});
  EXPECT_EQ(rig.get("page"), Bytes(1000, 'a'));
}

TEST(Cache, OnePassOverColdRecordsLeavesTheHotOnes) {
  Rig rig(1, kMiB);
  for (int index = 0; index < 10'000; ++index) rig.put(std::to_string(index), Bytes(1000, 'v'));
  for (int use = 0; use < 3 * 300; ++use) rig.get(std::to_string(use % 300));
  for (int index = 300; index < 10'000; ++index) rig.get(std::to_string(index));
  const uint64_t misses = rig.cache.counters().misses;
  for (int index = 0; index < 300; ++index) rig.get(std::to_string(index));
  EXPECT_EQ(rig.cache.counters().misses, misses);
  EXPECT_LE(rig.cache.memory_bytes(), kMiB);
}

TEST(Cache, ADroppedSpaceLeavesTheStoreUnlessTheDropIsUndone) {
  Rig rig(1, kMiB);
  rig.put("flushed", "v");
  rig.go_cold();
  rig.put("unflushed", "v");
  rig.txn.begin({});
  rig.txn.drop(kSpace);
  rig.txn.abort();
  EXPECT_EQ(rig.get("flushed"), "v");
  rig.transact([&] { rig.txn.drop(kSpace); });
  rig.go_cold();
  EXPECT_EQ(rig.store.record_count(), 0);
  EXPECT_EQ(rig.cache.stored_bytes(), 0);
}

TEST(Cache, SavedWordsGoBackToAnySavepointThatIsNotReleased) {
  Rig rig(1, kMiB);
  std::array<uint64_t, 3> state{};
  const auto churn = [&] {
    for (uint64_t step = 0; step < 5000; ++step) {
      const Txn::Savepoint savepoint = rig.txn.mark();
      rig.txn.save(std::as_writable_bytes(std::span(state).first(1 + (step % 3))));
      ++state[step % 3];
      rig.txn.release(savepoint);
    }
  };
  rig.txn.begin({});
  churn();
  const auto midway = state;
  const Txn::Savepoint savepoint = rig.txn.mark();
  churn();
  EXPECT_LT(rig.txn.mark().words, 4000);
  rig.txn.rollback(savepoint);
  EXPECT_EQ(state, midway);
  rig.txn.abort();
  EXPECT_EQ(state, (std::array<uint64_t, 3>{}));
}

TEST(Cache, ChangedRecordsNeverTakeSoMuchThatItCannotShrink) {
  for (const size_t value_bytes : {1, 100'000}) {
    Rig rig(1, 8 * kMiB);
    for (size_t number = 0; number < 20 * kMiB / (value_bytes + 100); ++number) {
      rig.put(std::to_string(number), Bytes(value_bytes, 'v'));
      ASSERT_FALSE(rig.cache.congested());
      if (number % 97 != 0 || rig.cache.memory_bytes() < 7 * kMiB) continue;
      rig.cache.set_budget(3 * kMiB);
      ASSERT_LT(rig.cache.memory_bytes(), 3200 * kKiB);
      rig.cache.set_budget(8 * kMiB);
    }
  }
}

TEST(Cache, AWriteGetsLateByDegreesAndIsFullyLateBeforeClientsWaitForIt) {
  Rig rig(1, 8 * kMiB);
  std::set<double> degrees;
  for (size_t number = 0; !rig.cache.nearly_congested(); ++number) {
    degrees.insert(rig.cache.write_lateness());
    rig.transact([&] { rig.txn.find(kSpace, std::to_string(number)).assign(Bytes(kKiB, 'v')); });
    ASSERT_TRUE(rig.cache.wants_write() || rig.cache.write_lateness() < 0.01);
  }
  EXPECT_GT(degrees.size(), 20);
  EXPECT_EQ(*degrees.rbegin(), 1);
}

TEST(Cache, SpillsLeaveOutTheRecordsThatKeepChanging) {
  constexpr int kBusy = 600;
  Rig rig(1, 8 * kMiB);
  const Bytes value(kKiB, 'v');
  int once = 0;
  while (once < 3000) rig.put(fmt::format("once {}", once++), value);
  for (int step = 0; step < 40 * kBusy; ++step) {
    rig.put(fmt::format("busy {}", step % kBusy), value);
    if (step % 8 == 0) rig.put(fmt::format("once {}", once++), value);
  }
  const auto stored = [&](View kind, int count) {
    return std::ranges::count_if(std::views::iota(0, count), [&](int number) {
      return rig.store.may_hold(store::Key::of(kSpace, fmt::format("{} {}", kind, number)));  // a 16th by chance
    });
  };
  EXPECT_GT(stored("once", once), once - 1000);
  EXPECT_LT(stored("busy", kBusy), kBusy / 8);
}

TEST(Cache, ATransactionFarOverItsLimitDoesNotReadAllThatItNames) {
  Rig rig(1, kMiB);
  for (int key = 0; key < 4000; ++key) rig.put(std::to_string(key), Bytes(10 * kKiB, 'v'));
  rig.go_cold();
  const uint64_t before = rig.store.usage().disk_reads;
  const auto find_all = [&] {
    for (int key = 0; key < 4000; ++key) rig.txn.find(kSpace, std::to_string(key));
  };
  EXPECT_THROW(rig.transact(find_all, {.bytes = kMiB}), OverWorkLimit);
  rig.world.run_for(1s);
  EXPECT_LT(rig.store.usage().disk_reads - before, 2000);
  EXPECT_EQ(rig.get("3999"), Bytes(10 * kKiB, 'v'));
}

TEST(Cache, ACheckpointLetsGoOfItsBusiestRecordsFirst) {
  Rig rig(1, 16 * kMiB);
  const auto put = [&](int from, int to, char fill) {
    for (int number = from; number < to; ++number) {  // with no spills
      rig.transact([&] { rig.txn.find(kSpace, std::to_string(number)).assign(Bytes(400, fill)); });
    }
  };
  put(0, 20'000, 'a');
  bool done = false;
  rig.cache.write("checkpoint", [&] { done = true; });
  const size_t before = rig.cache.memory_bytes();
  put(0, 2000, 'b');
  EXPECT_GT(rig.cache.memory_bytes(), before + 800'000);
  rig.world.run_for(3ms);
  EXPECT_FALSE(done);
  EXPECT_LT(rig.cache.memory_bytes(), before + 100'000);

  put(19'000, 20'000, 'b');
  ASSERT_TRUE(rig.world.run_until([&] { return done; }, 1s));
  size_t records = 0;
  EXPECT_TRUE(rig.store.snapshot()
                  ->scan(kSpace, 0,
                         [&](const store::Key& /*key*/, View value) {
                           records += value == Bytes(400, 'a') ? 1 : 0;
                           return true;
                         })
                  .ok());
  EXPECT_EQ(records, 20'000);
}

TEST(Cache, ListingsThatWaitForTheirTurnCountAsHeld) {
  Rig rig(1, 4 * kMiB);
  for (int number = 0; number < 1000; ++number) rig.put(std::to_string(number), "v");
  rig.go_cold();
  std::deque<Hold> holds;
  while (!rig.cache.much_is_held() && holds.size() < 100) {
    rig.txn.begin({});
    rig.txn.scan(kSpace, holds.size() << 56, 2000, [](View, View) {});
    rig.txn.abort_and_wait(holds.emplace_back(rig.cache, [] {}));
  }
  EXPECT_LT(holds.size(), 10);
  holds.clear();
  EXPECT_FALSE(rig.cache.much_is_held());
}

// Each pass through the main queue takes a credit from every item in it, so what is left shows how many were made.
TEST(Cache, EvictionGivesUpAfterOnePassThroughManyPinnedItems) {
  Rig rig(1, 4 * kMiB);
  rig.put("cold", "v");
  rig.go_cold();
  for (int number = 0; number < 1000; ++number) rig.put(std::to_string(number), "v");
  const auto read_all = [&] {
    for (int number = 0; number < 1000; ++number) rig.txn.find(kSpace, std::to_string(number));
  };
  for (int use = 0; use < 20; ++use) rig.transact(read_all);
  Hold hold(rig.cache, [] {});
  rig.txn.begin({}, &hold);
  read_all();
  rig.txn.find(kSpace, "cold");
  rig.txn.abort_and_wait(hold);
  rig.cache.evict_all();
  const Item* item = rig.cache.peek(store::Key::of(kSpace, "500"));
  ASSERT_NE(item, nullptr);
  EXPECT_GE(+item->credit, 3);
}

TEST(Cache, NorDoesItGoRoundThemToWearDownAFewThatAreInUse) {
  Rig rig(1, 4 * kMiB);
  for (int number = 0; number < 1010; ++number) rig.put(std::to_string(number), "v");
  rig.put("cold", "v");
  rig.go_cold();
  for (int use = 0; use < 20; ++use) {
    for (int number = 0; number < 1010; ++number) rig.get(std::to_string(number));
  }
  Hold hold(rig.cache, [] {});
  rig.txn.begin({}, &hold);
  for (int number = 0; number < 1000; ++number) rig.txn.find(kSpace, std::to_string(number));
  rig.txn.find(kSpace, "cold");
  rig.txn.abort_and_wait(hold);
  rig.cache.evict_all();
  EXPECT_GE(+rig.cache.peek(store::Key::of(kSpace, "500"))->credit, 3);
}

TEST(Cache, ColdRecordsInPassingLeaveNearlyAllOfItToThoseInUse) {
  constexpr int kInUse = 6400;  // 80% of the budget
  Rig rig(1, 4 * kMiB);
  for (int number = 0; number < 60'000; ++number) rig.put(std::to_string(number), Bytes(440, 'a'));
  rig.go_cold();
  Rng rng(1);
  int waits = 0;
  for (int step = 0; step < 150'000; ++step) {
    if (step % 3 == 0) rig.get(std::to_string(kInUse + (step / 3)));
    const Bytes name = std::to_string(rng.below(kInUse));
    const int waited = rig.transact([&] { rig.txn.find(kSpace, name); });
    if (step >= 100'000) waits += waited;
  }
  EXPECT_LT(waits, 1000);
}

TEST(Cache, ErasesARecordWithoutReadingIt) {
  Rig rig(1, kMiB);
  for (const View name : {"cold", "loading", "hot", "touched", "kept"}) rig.put(name, "value");
  rig.go_cold();
  rig.get("hot");
  rig.get("touched");
  const int waits = rig.transact([&] {
    rig.txn.read_ahead(kSpace, "loading");
    rig.txn.find(kSpace, "touched");
    for (const View name : {"cold", "loading", "hot", "touched"}) rig.txn.erase_unread(kSpace, name, 5);
    const Txn::Savepoint savepoint = rig.txn.mark();
    rig.txn.erase_unread(kSpace, "kept", 5);
    rig.txn.rollback(savepoint);
  });
  EXPECT_EQ(waits, 0);
  EXPECT_EQ(rig.cache.total().bytes, 9);
  rig.go_cold();
  EXPECT_EQ(rig.store.record_count(), 1);
  EXPECT_EQ(rig.get("kept"), "value");
}

// Reading ahead by an outdated list of names does that.
TEST(DroppedSpace, ThatIsMadeAgainKeepsNoneOfItsOldRecords) {
  testing::CacheRig rig(1, kMiB);
  for (int name = 0; name < 100; ++name) rig.put(std::to_string(name), "saved");
  rig.go_cold();
  for (int name = 0; name < 100; ++name)
    name % 2 == 0 ? void(rig.get(std::to_string(name))) : rig.put(std::to_string(name), "changed");
  rig.transact([&] { rig.txn.drop(testing::CacheRig::kSpace); });
  rig.get("another");
  rig.go_cold();
  EXPECT_EQ(rig.store.record_count(), 0);
  EXPECT_EQ(rig.cache.total().records, 0);
  EXPECT_EQ(rig.get("1"), "");
}

TEST(Cache, WorksOffALowerBudgetOverManyTurnsIfItHasLeeway) {
  testing::CacheRig rig(1, 16 * kMiB);
  for (int name = 0; name < 30'000; ++name) rig.put(std::to_string(name), Bytes(200, 'v'));
  rig.cache.write("", [] {});
  rig.world.run_for(1s);
  for (int name = 0; name < 30'000; name += 4) rig.get(std::to_string(name));  // so every slab keeps some
  size_t bytes = rig.cache.memory_bytes();
  ASSERT_GT(bytes, 7 * kMiB);
  rig.cache.set_budget(3 * kMiB, 8 * kMiB);
  size_t largest_step = 0;
  const auto fits = [&] {
    const size_t before = std::exchange(bytes, rig.cache.memory_bytes());
    largest_step = std::max(largest_step, before - std::min(before, bytes));
    return bytes < 3100 * kKiB;
  };
  EXPECT_TRUE(rig.world.run_until(fits, 1s));
  EXPECT_LT(largest_step, 256 * kKiB);
}

}  // namespace
}  // namespace lockstep::cache
