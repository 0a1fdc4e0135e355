// What store.h promises, checked on every implementation against a map.
#include "node/storage/store/store.h"

#include <gtest/gtest.h>

#include <limits>

#include "sim/world.h"
#include "testing/memory_store.h"
#include "testing/real.h"
#include "testing/store_driver.h"

namespace lockstep::store {
namespace {

using testing::RecordKey;
using testing::Records;

enum class Kind : uint8_t { kMemory, kSimulatedDisk, kRealDisk };

constexpr uint64_t kLastHash = std::numeric_limits<uint64_t>::max();

class StoreContract : public ::testing::TestWithParam<Kind> {
 protected:
  StoreContract() { reopen(); }

  bool simulated() const { return GetParam() <= Kind::kSimulatedDisk; }
  io::Env& env() { return simulated() ? machine_.env() : system_->env(); }
  Store& store() { return driver_->store(); }

  void reopen() {
    driver_.reset();
    std::unique_ptr<Store> store;
    if (GetParam() == Kind::kMemory) {
      store = std::make_unique<testing::MemoryStore>(env().loop, testing::MemoryStore::Options{options_.read_delay},
                                                     image_);
    } else {
      store = open(env(), options_).value();
    }
    driver_.emplace(std::move(store), [this](Visitor<bool()> done) {
      return simulated() ? world_.run_until(done, 60s) : testing::run_until(*system_, done);
    });
  }

  void write(OwnedBatch batch, std::optional<Bytes> checkpoint = "checkpoint") {
    batch.checkpoint = std::move(checkpoint);
    driver_->write(batch);
    testing::apply(batch, model_);
    for (size_t index = 0; index < batch.size(); ++index) {
      touched_.emplace(testing::record_key(batch.at(index).key.space, batch.at(index).key.name));
    }
  }

  void expect_reads_match() {
    EXPECT_TRUE(driver_->read({touched_.begin(), touched_.end()}).value() == model_);
    for (const auto& [key, value] : model_) ASSERT_TRUE(store().may_hold(testing::key_of(key)));
  }

  void expect_listing_matches(Space space, size_t count) {
    auto expected = model_.lower_bound({space, 0, ""});
    for (uint64_t from = 0;;) {
      const Listing listing = driver_->list(space, from, count).value();
      ASSERT_GE(listing.last, from);
      for (const Listing::Item& item : listing.items) {
        ASSERT_TRUE(expected != model_.end() && expected->first == RecordKey(space, item.hash, item.name));
        ASSERT_EQ(item.head, expected->second.substr(0, Listing::kHeadBytes));
        ASSERT_LE(item.hash, listing.last);
        ++expected;
      }
      ASSERT_TRUE(expected == model_.end() || std::get<0>(expected->first) > space ||
                  std::get<1>(expected->first) > listing.last);
      if (listing.last == kLastHash) break;
      from = listing.last + 1;
    }
  }

  sim::World world_{1};
  sim::Machine& machine_ = world_.add_machine("node");
  std::unique_ptr<io::System> system_ = io::make_system();
  testing::TemporaryDirectory directory_;
  Options options_{.directory = directory_.path() + "/store", .memory_bytes = 2 * kMiB, .disk_bytes = kGiB};
  std::shared_ptr<testing::MemoryImage> image_ = std::make_shared<testing::MemoryImage>();
  std::optional<testing::StoreDriver> driver_;
  Records model_;
  std::set<RecordKey> touched_;
  Rng rng_{7};
};

TEST_P(StoreContract, StartsEmpty) {
  EXPECT_EQ(store().snapshot()->checkpoint(), "");
  EXPECT_TRUE(testing::all_records(*store().snapshot()).value().empty());
  EXPECT_TRUE(driver_->read({testing::record_key(1, "absent")}).value().empty());
  expect_listing_matches(1, 10);
}

TEST_P(StoreContract, FollowsRandomWritesDropsAndRestarts) {
  std::vector<Space> spaces = {0, 1, 2};
  Records saved;
  Bytes saved_checkpoint;
  for (int round = 0; round < 80 && !HasFailure(); ++round) {
    std::vector<Space> dropped;
    if (rng_.chance(0.08)) dropped.push_back(std::exchange(spaces[rng_.below(spaces.size())], round + 10));
    OwnedBatch batch = testing::random_batch(rng_, spaces, 800, rng_.below(400));
    batch.dropped = dropped;
    if (rng_.chance(0.6)) {
      write(std::move(batch), std::nullopt);
    } else {
      saved_checkpoint = fmt::format("round {}", round);
      write(std::move(batch), saved_checkpoint);
      saved = model_;
    }
    if (round % 5 == 0 || !dropped.empty()) {
      expect_reads_match();
      expect_listing_matches(dropped.empty() ? spaces[0] : dropped[0], 1 + rng_.below(60));
    }
    if (round % 20 == 19) {
      reopen();
      model_ = saved;
      EXPECT_EQ(store().snapshot()->checkpoint(), saved_checkpoint);
      EXPECT_TRUE(testing::all_records(*store().snapshot()).value() == model_);
    }
  }
}

TEST_P(StoreContract, ASnapshotOutlastsLaterWrites) {
  write(testing::random_batch(rng_, {1, 2}, 500, 500), "first");
  const std::shared_ptr<const Snapshot> snapshot = store().snapshot();
  const Records then = model_;
  for (int round = 0; round < 30; ++round) write(testing::random_batch(rng_, {1}, 500, 300));
  OwnedBatch drop;
  drop.dropped = {2};
  write(std::move(drop));

  EXPECT_EQ(snapshot->checkpoint(), "first");
  EXPECT_TRUE(testing::all_records(*snapshot).value() == then);
  for (const RecordKey& key : touched_) {
    ASSERT_EQ(snapshot->get(testing::key_of(key)).value(),
              then.contains(key) ? std::optional(then.at(key)) : std::nullopt);
  }
}

TEST_P(StoreContract, AScanStartsAtAnyPoint) {
  for (int round = 0; round < 4; ++round) write(testing::random_batch(rng_, {1, 3}, 600, 300));
  const std::shared_ptr<const Snapshot> snapshot = store().snapshot();
  for (const auto& [space, hash, name] : touched_) {
    const uint64_t from = hash + rng_.below(2);
    std::optional<RecordKey> first;
    ASSERT_TRUE(snapshot
                    ->scan(space, from,
                           [&](const Key& key, View) {
                             first = testing::record_key(key.space, key.name);
                             return false;
                           })
                    .ok());
    const auto expected = model_.lower_bound({space, from, ""});
    ASSERT_TRUE(first == (expected == model_.end() ? std::nullopt : std::optional(expected->first)));
  }
}

TEST_P(StoreContract, AScanGoesOnInSteps) {
  for (int round = 0; round < 6; ++round) write(testing::random_batch(rng_, {1, 3}, 2000, 500));
  const std::shared_ptr<const Snapshot> snapshot = store().snapshot();
  Space space = 0;
  uint64_t from = 0;
  for (auto expected = model_.begin(); expected != model_.end(); expected = model_.lower_bound({space, from, ""})) {
    uint64_t left = rng_.below(20);
    const Status status = snapshot->scan(space, from, [&](const Key& key, View value) {
      EXPECT_TRUE(expected != model_.end() && testing::key_of(expected->first) == key && expected->second == value);
      ++expected;
      space = key.space;
      from = key.hash;
      return left-- > 0 && !HasFailure();
    });
    ASSERT_TRUE(status.ok() && !HasFailure());
    from += rng_.below(2);
  }
}

TEST_P(StoreContract, TellsNamesOfOneHashApart) {
  ASSERT_EQ(hash64(testing::colliding_name(1)), hash64(testing::colliding_name(2)));
  for (uint64_t round = 0; round < 12; ++round) {
    OwnedBatch batch;
    for (uint64_t number = round % 3; number < 300; number += 3) {
      const Bytes value = testing::random_bytes(rng_, rng_.chance(0.05) ? 20'000 : 100);
      batch.add(
          {Key::of(1, testing::colliding_name(number)), rng_.chance(0.2) ? std::nullopt : std::optional<View>(value)});
    }
    write(std::move(batch));
    expect_reads_match();
    expect_listing_matches(1, 5);
  }
}

TEST_P(StoreContract, KeepsValuesOfEverySize) {
  OwnedBatch batch;
  for (const size_t size : {size_t{0}, size_t{1}, size_t{256}, 8 * kKiB, (8 * kKiB) + 1, kMiB, kMiB + 1, 16 * kMiB}) {
    batch.add({Key::of(1, fmt::format("random {}", size)), testing::random_bytes(rng_, size)});
    batch.add({Key::of(1, fmt::format("uniform {}", size)), Bytes(size, 'v')});
  }
  write(std::move(batch));
  reopen();
  expect_reads_match();
  expect_listing_matches(1, 3);
  EXPECT_TRUE(testing::all_records(*store().snapshot()).value() == model_);
}

TEST_P(StoreContract, WaitsForTheReadDelay) {
  write(testing::random_batch(rng_, {1}, 100, 100));
  options_.read_delay = 20ms;
  reopen();
  const Instant began = env().loop.now();
  expect_reads_match();
  EXPECT_GE(env().loop.now() - began, 20ms);
}

TEST_P(StoreContract, EndsItsCallbacksWhenDestroyed) {
  write(testing::random_batch(rng_, {1}, 1000, 1000));
  OwnedBatch batch = testing::random_batch(rng_, {1}, 1000, 1000);
  batch.checkpoint = "late";
  int calls = 0;
  for (const RecordKey& key : touched_) store().read(testing::key_of(key));
  store().list(1, 0, 100, [&](const Listing&) { ++calls; });
  store().write(batch, [&] { ++calls; });
  reopen();

  if (store().snapshot()->checkpoint() == "late") testing::apply(batch, model_);
  expect_reads_match();
  EXPECT_EQ(calls, 0);
}

INSTANTIATE_TEST_SUITE_P(Stores, StoreContract,
                         ::testing::Values(Kind::kMemory, Kind::kSimulatedDisk, Kind::kRealDisk));

}  // namespace
}  // namespace lockstep::store
