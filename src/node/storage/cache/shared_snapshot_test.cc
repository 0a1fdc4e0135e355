#include "node/storage/cache/shared_snapshot.h"

#include <gtest/gtest.h>

#include <mutex>
#include <thread>

#include "testing/cache_rig.h"
#include "testing/interleaved_readers.h"

namespace lockstep::cache {
namespace {

using testing::CacheRig;
constexpr size_t kReaders = 3;

// A writer that edits, erases, drops, spills, evicts and compacts, and readers that check all that they see.
class Race {
 public:
  explicit Race(uint64_t seed, View bug = {}) : rig_(seed, kBudgetBytes, bug), rng_(seed) {
    for (size_t thread = 1; thread <= kReaders; ++thread) readers_.emplace_back(*this, seed + thread);
    rig_.cache.epochs().open();
    publish(latest_);
    publish(old_);
  }
  ~Race() {  // NOLINT(bugprone-exception-escape): only for lack of memory
    for (auto* published : {&latest_, &old_}) rig_.cache.epochs().retire(published->exchange(nullptr));
    rig_.cache.epochs().close();
  }

  void write() {
    const size_t name = rng_.below(rng_.chance(0.5) ? 20 : kNames);
    const uint32_t before = std::exchange(state_.stamps[name], rng_.chance(0.2) ? 0 : ++last_stamp_);
    const uint32_t stamp = state_.stamps[name];
    const bool drops = rng_.chance(0.0003);
    rig_.transact([&] {
      if (drops) return rig_.txn.drop(state_.space);
      if (stamp == 0 && before % 2 == 1)
        return rig_.txn.erase_unread(state_.space, std::to_string(name), value_of(name, before).size());
      Record record = rig_.txn.find(state_.space, std::to_string(name));
      stamp == 0 ? record.erase() : record.assign(value_of(name, stamp));
    });
    if (drops) state_ = {state_.space + 1};
    if (rng_.chance(0.3)) publish(latest_);
    if (rng_.chance(0.002)) publish(old_);
    if (rng_.chance(0.05)) rig_.cache.set_budget(rng_.chance(0.02) ? kKiB : kBudgetBytes);
    if (rng_.chance(0.05)) spill();
  }

  void read(size_t thread) {
    Reader& reader = readers_[thread - 1];
    const Epochs::Guard guard(rig_.cache.epochs(), thread);
    const Published& published = *(reader.rng.chance(0.7) ? latest_ : old_).load();
    reader.snapshot.read_from(&published.records, thread > 1 ? &reader : nullptr);
    const size_t name = reader.rng.below(reader.rng.chance(0.5) ? 20 : kNames);
    reader.txn.begin({});
    try {
      const Record record = reader.txn.find(published.state.space, std::to_string(name));
      io::interleave();
      CHECK(reader.txn.cold() || record.value() == value_of(name, published.state.stamps[name]));
    } catch (const OverWorkLimit&) {
      CHECK(reader.txn.gave_up());
    }
    if (!reader.txn.cold()) checked_.fetch_add(1, std::memory_order_relaxed);
    reader.txn.cold() ? reader.txn.abort() : reader.txn.commit();
  }
  uint64_t checked() const { return checked_.load(std::memory_order_relaxed); }

 private:
  static constexpr size_t kNames = 700;  // enough for the index to split
  static constexpr size_t kBudgetBytes = 600 * kKiB;

  struct State {
    Space space = 1;
    std::array<uint32_t, kNames> stamps{};  // 0: absent
  };
  struct Published {
    RetainedSnapshot records;
    State state;
  };
  // It answers for the store at once, as a filter does for an absent record.
  struct Reader final : ColdRecords {
    Reader(Race& whole, uint64_t seed) : race(whole), rng(seed) { txn.read_from(&snapshot); }
    ~Reader() override { Item::destroy(item); }

    Item* find(const store::Key& key, Lookup /*lookup*/, uint64_t /*store_writes*/) override {
      const size_t name = std::stoul(Bytes(key.name));
      const std::scoped_lock lock(race.stored_mutex_);
      const Bytes value = value_of(name, race.stored_.space == key.space ? race.stored_.stamps[name] : 0);
      Item::destroy(std::exchange(item, heap.make(key, value.size())));
      item->value_bytes = value.copy(item->value_data(), value.size());
      item->present = !value.empty();
      return item;
    }

    Race& race;
    Rng rng;
    Heap heap;
    Item* item = heap.make({}, 0);
    SharedSnapshot snapshot{race.rig_.cache};
    Txn txn{race.rig_.cache, Txn::Kind::kShared};
  };

  // Half of the records keep their size, and so may be edited in place.
  static Bytes value_of(size_t name, uint32_t stamp) {
    return stamp == 0 ? Bytes() : fmt::format("{:{}}", stamp, name % 2 == 0 ? 1000 : 10 + (stamp % 200));
  }
  void publish(std::atomic<Published*>& place) {
    rig_.cache.epochs().retire(place.exchange(new Published{{rig_.cache, nullptr}, state_}));
  }
  void spill() {
    rig_.cache.write("", [] {});
    {
      const std::scoped_lock lock(stored_mutex_);
      stored_ = state_;
    }
    rig_.world.run_for(3ms);
  }

  CacheRig rig_;
  Rng rng_;
  State state_;
  uint32_t last_stamp_ = 0;
  std::mutex stored_mutex_;
  State stored_;
  std::atomic<Published*> latest_ = nullptr;
  std::atomic<Published*> old_ = nullptr;
  std::deque<Reader> readers_;
  std::atomic<uint64_t> checked_ = 0;
};

uint64_t race_on_fibers(View bug = {}) {
  uint64_t checked = 0;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    Race race(seed, bug);
    const testing::InterleavedReaders readers(seed, kReaders, [&](size_t thread) { race.read(thread); });
    for (int step = 0; step < 20'000; ++step) race.write();
    checked += race.checked();
  }
  return checked;
}

TEST(SharedSnapshot, ShowsExactlyWhatWasPublishedWhereverTheThreadsAreStopped) { EXPECT_GT(race_on_fibers(), 50'000); }

TEST(SharedSnapshotDeathTest, ThatTestFindsEachPlantedBug) {
  for (const View bug : {"no-second-probe", "freed-an-epoch-early", "chain-is-evicted"})
    EXPECT_DEATH(race_on_fibers(bug), "") << bug;
}

// Fibers cannot show a missing fence, but ThreadSanitizer can.
TEST(SharedSnapshot, ShowsExactlyWhatWasPublishedToRealThreads) {
  Race race(1);
  std::vector<std::jthread> threads;
  for (size_t thread = 1; thread <= kReaders; ++thread) {
    threads.emplace_back([&race, thread](const std::stop_token& stop) {
      while (!stop.stop_requested()) race.read(thread);
    });
  }
  for (int step = 0; step < 30'000 || race.checked() < 100'000; ++step) race.write();
}

TEST(SharedSnapshot, WhatAThreadHasReadIsAdoptedUnlessItMayBeOutdated) {
  CacheRig rig(1, kMiB);
  const store::Key key = store::Key::of(CacheRig::kSpace, "k");
  rig.put("k", "old");
  rig.go_cold();
  const uint64_t asked_under = rig.cache.store_writes();
  rig.cache.adopt(key, "old", asked_under);
  EXPECT_NE(rig.cache.peek(key), nullptr);
  rig.put("k", "new");
  rig.cache.adopt(key, "old", asked_under);
  EXPECT_EQ(rig.get("k"), "new");
  rig.go_cold();
  rig.cache.adopt(key, "old", asked_under);
  EXPECT_EQ(rig.get("k"), "new");
}

}  // namespace
}  // namespace lockstep::cache
