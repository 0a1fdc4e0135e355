#include "node/storage/store/read_thread.h"

#include <gtest/gtest.h>

#include "sim/world.h"
#include "testing/store_driver.h"

namespace lockstep::store {
namespace {

constexpr Duration kThreadsDelay = 30ms;  // by which a test tells that the thread has made a read

class ReadsAside : public ::testing::Test {
 protected:
  ReadsAside() {
    machine_.loop().set_cores(4);
    world_.chaos().force("a read goes to the read thread", 1);
    Rng rng(1);
    OwnedBatch batch;
    for (int number = 0; number < 50; ++number) {
      const Bytes name = std::to_string(number);
      // Of the large ones, the second is small on disk.
      const Bytes value =
          number == 20 ? Bytes(100 * kKiB, 'v') : testing::random_bytes(rng, number == 10 ? 100 * kKiB : 100);
      if (number % 7 != 1) batch.add({Key::of(1, name), value});
      keys_.push_back({1, hash64(name), name});
    }
    batch.checkpoint = "checkpoint";
    driver_.write(batch);
    testing::apply(batch, model_);
  }

  sim::World world_{1};
  sim::Machine& machine_ = world_.add_machine("node");
  Options options_{.directory = "/store",
                   .read_thread = std::make_shared<ReadThread>(machine_.env(), kGiB, kThreadsDelay)};
  testing::StoreDriver driver_{open(machine_.env(), options_).value(),
                               [this](Visitor<bool()> done) { return world_.run_until(done, 10s); }};
  std::vector<testing::RecordKey> keys_;
  testing::Records model_;
};

TEST_F(ReadsAside, FindSmallLargeAndAbsentRecords) {
  const Duration start = world_.now();
  EXPECT_TRUE(driver_.read(keys_).value() == model_);
  EXPECT_GE(world_.now() - start, kThreadsDelay);
  EXPECT_GE(driver_.store().usage().disk_reads, model_.size());
}

TEST_F(ReadsAside, AreNotMadeForALoneRead) {
  const Duration start = world_.now();
  EXPECT_EQ(driver_.read({keys_[0]})->size(), 1);
  EXPECT_LT(world_.now() - start, kThreadsDelay);
}

TEST_F(ReadsAside, MayOutlastTheirStore) {
  for (const auto& [space, hash, name] : keys_) driver_.store().read({space, hash, name});
  world_.run_for(10us);
  driver_.reopen([&] { return open(machine_.env(), options_).value(); });
  EXPECT_EQ(driver_.read({keys_[0], keys_[2], keys_[3]})->size(), 3);
}

}  // namespace
}  // namespace lockstep::store
