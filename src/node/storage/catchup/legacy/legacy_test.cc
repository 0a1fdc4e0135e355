#include <gtest/gtest.h>

#include "node/storage/catchup/donor.h"
#include "node/storage/catchup/legacy/fetch.h"
#include "sim/world.h"
#include "testing/memory_store.h"
#include "testing/store_driver.h"

namespace lockstep::catchup::legacy {
namespace {

using testing::MemoryImage;
using testing::MemoryStore;

void put(MemoryImage& image, store::Space space, const Bytes& name, Bytes value) {
  (*image.records)[{space, hash64(name), name}] = std::make_shared<const Bytes>(std::move(value));
}

std::shared_ptr<MemoryImage> image_of(int records, View checkpoint, size_t value_bytes = 350) {
  auto image = std::make_shared<MemoryImage>();
  image->checkpoint = checkpoint;
  for (int index = 0; index < records; ++index)
    put(*image, 2 + index % 3, std::to_string(index), Bytes(value_bytes, 'v'));
  return image;
}

// Simulated workers have no urgency, so this counts the jobs that would give way to a busy loop.
class UrgencyWatch final : public io::Loop {
 public:
  explicit UrgencyWatch(io::Loop& loop) : loop_(loop) {}

  Instant now() override { return loop_.now(); }
  UnixMs wall_ms() override { return loop_.wall_ms(); }
  uint64_t entropy() override { return loop_.entropy(); }
  std::unique_ptr<io::Alarm> alarm(Task task) override { return loop_.alarm(std::move(task)); }
  void post(Task task) override { loop_.post(std::move(task)); }
  void stop(int status) override { loop_.stop(status); }
  std::unique_ptr<io::Worker> worker(View name, io::Urgency urgency) override {
    std::unique_ptr<io::Worker> made = loop_.worker(name, urgency);
    return urgency == io::Urgency::kPrompt ? std::move(made) : std::make_unique<Counted>(std::move(made), gentle_jobs);
  }

  int gentle_jobs = 0;

 private:
  struct Counted final : io::Worker {
    Counted(std::unique_ptr<io::Worker> counted, int& count) : worker(std::move(counted)), jobs(count) {}
    void run(Task job, Task done) override {
      ++jobs;
      worker->run(std::move(job), std::move(done));
    }
    std::unique_ptr<io::Worker> worker;
    int& jobs;
  };

  io::Loop& loop_;
};

class LegacyCatchUp : public ::testing::Test {
 protected:
  struct Giver {
    Giver(LegacyCatchUp& test, const Bytes& name)
        : address(name + ":1"),
          machine(test.world.add_machine(name)),
          endpoint(wire::make_endpoint(machine.env().loop, machine.env().network)),
          loop(machine.env().loop),
          donor(loop,
                {.applied = [&test] { return test.applied; },
                 .checkpoint =
                     [this, &test](auto done) { done(MemoryStore(machine.env().loop, {}, test.original).snapshot()); },
                 .disk_reads = [reads = uint64_t{0}]() mutable { return ++reads; },
                 .zone = "east",
                 .stored_bytes = [&test] { return test.stored_bytes; }},
                20 * kMiB) {
      EXPECT_TRUE(endpoint->listen(address).ok());
      endpoint->serve(wire::Service::kSnapshot, [this](auto link) { donor.accept_legacy(std::move(link)); });
    }

    Bytes address;
    sim::Machine& machine;
    std::unique_ptr<wire::Endpoint> endpoint;
    UrgencyWatch loop;
    Donor donor;
  };

  void start(const std::shared_ptr<MemoryImage>& into, bool wants_checkpoints = false) {
    result.reset();
    fetch.emplace(receiver_.loop, receiver_endpoint_->connect("donor:1", wire::Service::kSnapshot),
                  opener(into, wants_checkpoints), 5, [this](const Status& status) { result = status; });
  }
  void start_on_disk(uint64_t disk_bytes) {
    result.reset();
    const store::Options options{.directory = "store", .disk_bytes = disk_bytes};
    fetch.emplace(
        receiver_.loop, receiver_endpoint_->connect("donor:1", wire::Service::kSnapshot),
        [=, this] { return store::open(receiver_, options); }, 5, [this](const Status& status) { result = status; });
  }
  void start_with_a_store_that_opens_late(const std::shared_ptr<MemoryImage>& into) {
    fetch.emplace(
        receiver_.loop, receiver_endpoint_->connect("donor:1", wire::Service::kSnapshot),
        [] { return std::unique_ptr<store::Store>(); }, 5, [this](const Status& status) { result = status; });
    world.run_for(1s);
    fetch->fill(opener(into, false)());
  }
  void keep_donor_busy_for_a_second() {
    for (int turn = 0; turn < 250; ++turn) {
      giver.machine.pause();
      world.run_for(3900us);
      giver.machine.resume();
      world.run_for(100us);
    }
  }
  Status finish() {
    EXPECT_TRUE(world.run_until([&] { return result.has_value(); }, 60s));
    return result.value_or(failure("no result"));
  }
  void expect_same(const MemoryImage& copy) const {
    EXPECT_EQ(copy.checkpoint, original->checkpoint);
    EXPECT_TRUE(std::ranges::equal(*copy.records, *original->records, [](const auto& left, const auto& right) {
      return left.first == right.first && *left.second == *right.second;
    }));
  }

  sim::World world{1};
  std::shared_ptr<MemoryImage> original = image_of(60'000, "new");
  Position applied = 5;
  uint64_t stored_bytes = UINT64_MAX;  // as the donors see it
  std::optional<Status> result;

  Giver giver{*this, "donor"};

 private:
  Fetch::OpenStore opener(const std::shared_ptr<MemoryImage>& into, bool wants_checkpoints) {
    return [=, this]() -> Result<std::unique_ptr<store::Store>> {
      return std::make_unique<MemoryStore>(receiver_.loop, MemoryStore::Options{.wants_checkpoints = wants_checkpoints},
                                           into);
    };
  }

  io::Env& receiver_ = world.add_machine("receiver").env();
  std::unique_ptr<wire::Endpoint> receiver_endpoint_ = wire::make_endpoint(receiver_.loop, receiver_.network);

 protected:
  std::optional<Fetch> fetch;
};

TEST_F(LegacyCatchUp, AnEmptyStoreGetsEverythingOnceTheDonorIsFarEnough) {
  applied = 4;
  const auto copy = image_of(0, "");
  start(copy);
  world.run_for(5s);
  EXPECT_FALSE(fetch->offered());
  applied = 5;
  ASSERT_TRUE(finish().ok());
  expect_same(*copy);
}

TEST_F(LegacyCatchUp, ALoneDonorMayBeginBeforeTheStoreIsOpen) {
  const auto copy = image_of(100, "old", 10);
  start_with_a_store_that_opens_late(copy);
  ASSERT_TRUE(finish().ok());
  expect_same(*copy);
}

TEST_F(LegacyCatchUp, OnePercentChangedMovesUnderFivePercent) {
  const auto copy = image_of(60'000, "old");
  for (int index = 0; index < 200; ++index) {
    put(*original, 2, std::to_string(index * 300), Bytes(350, 'w'));
    put(*original, 9, std::to_string(index), Bytes(350, 'n'));
    const Bytes gone = std::to_string(index * 300 + 1);
    ASSERT_EQ(original->records->erase({3, hash64(gone), gone}), 1);
  }
  start(copy);
  ASSERT_TRUE(finish().ok());
  expect_same(*copy);
  EXPECT_LT(fetch->progress().bytes, 60'000 * 350 / 20);
}

TEST_F(LegacyCatchUp, RecordsThatTheDonorLacksGoHoweverManyTheyAre) {
  original = image_of(10, "new");
  const auto copy = image_of(200'000, "old");
  start(copy);
  ASSERT_TRUE(finish().ok());
  expect_same(*copy);
}

TEST_F(LegacyCatchUp, ARecordIsNotTakenForOneOfALikeNameInTheNextSpace) {
  original = image_of(0, "new");
  put(*original, 2, "abc", "same");
  const auto copy = image_of(0, "old");
  for (int last = 0; last < 256; ++last) put(*copy, 3, Bytes("ab") + static_cast<char>(last), "same");
  start(copy);
  ASSERT_TRUE(finish().ok());
  expect_same(*copy);
}

TEST_F(LegacyCatchUp, NamesThatShareAHashMayTakeMoreThanAMessageHolds) {
  for (const auto& [names, value_bytes] : {std::pair(900, 30'000), std::pair(100'000, 60)}) {
    original = image_of(3000, "new", 20);
    const auto copy = image_of(3000, "old", 20);
    for (int number = 0; number < names; ++number) {
      const Bytes name = testing::colliding_name(number);
      if (number % 7 != 0) put(*original, 3, name, Bytes(value_bytes, 'v'));
      if (number % 3 != 0) put(*copy, 3, name, Bytes(value_bytes, number % 5 == 0 ? 'o' : 'v'));
    }
    for (int number = names; value_bytes > 100 && number < names + 100; ++number) {
      put(*original, 3, testing::colliding_name(number), Bytes(value_bytes, 'n'));
    }
    start(copy);
    ASSERT_TRUE(finish().ok());
    expect_same(*copy);
  }
}

TEST_F(LegacyCatchUp, ADonorReadsNoMoreWhileOneReceiverHasNotTakenALargeValue) {
  original = image_of(3, "new", 10 * kMiB);
  io::Env& env = world.add_machine("others").env();
  const auto endpoint = wire::make_endpoint(env.loop, env.network);
  struct Idle final : Conversation {
    Idle(io::Loop& loop, std::unique_ptr<wire::Link> link, int& count)
        : Conversation(loop, std::move(link)), chunks(count) {
      send(Ask{});
    }
    void on_received(Message message) override {
      const Marks* marks = std::get_if<Marks>(&message);
      chunks += marks != nullptr && !marks->marks.empty() ? 1 : 0;
    }
    void on_ended(const Status& /*cause*/) override {}
    int& chunks;
  };
  int chunks = 0;
  std::deque<Idle> receivers;
  for (int left = 4; left > 0; --left) {
    receivers.emplace_back(env.loop, endpoint->connect("donor:1", wire::Service::kSnapshot), chunks);
  }
  world.run_for(1s);
  EXPECT_EQ(chunks, 1);
  world.run_for(10s);
  EXPECT_EQ(chunks, 4) << "but not for ever";
}

// After the first record it is not yet overfull, and the second would pass the disk.
TEST_F(LegacyCatchUp, NoBatchTakesTheStorePastItsDisk) {
  Rng rng(1);
  original = image_of(0, "new");
  for (int index = 0; index < 4; ++index)
    put(*original, 2, std::to_string(index), testing::random_bytes(rng, 5 * kMiB));
  start_on_disk(8 * kMiB);
  uint64_t peak_bytes = 0;
  const auto has_ended = [&] {
    peak_bytes = std::max(peak_bytes, world.machine("receiver").disk().used_bytes());
    return result.has_value();
  };
  ASSERT_TRUE(world.run_until(has_ended, 60s));
  EXPECT_TRUE(absl::IsResourceExhausted(*result));
  EXPECT_LE(peak_bytes, 8 * kMiB);
}

TEST_F(LegacyCatchUp, DataThatTheDiskCannotHoldIsRefusedBeforeItIsFull) {
  Rng rng(1);
  original = image_of(0, "new");
  for (int index = 0; index < 30'000; ++index)
    put(*original, 2, std::to_string(index), testing::random_bytes(rng, 1000));
  start_on_disk(16 * kMiB);
  EXPECT_TRUE(absl::IsResourceExhausted(finish()));
  EXPECT_LT(world.machine("receiver").disk().used_bytes(), 16 * kMiB);
}

TEST_F(LegacyCatchUp, AnInterruptedCopyLeavesTheOldStateWhole) {
  const auto copy = image_of(100, "old");
  start(copy);
  ASSERT_TRUE(world.run_until([&] { return fetch->progress().bytes > 15 * kMiB; }, 60s));
  world.machine("donor").pause();
  EXPECT_FALSE(finish().ok());
  EXPECT_EQ(copy->checkpoint, "old");
  EXPECT_EQ(copy->records->size(), 100);
}

TEST_F(LegacyCatchUp, WhatAnInterruptedCopyMadeDurableIsMarkedAndNotFetchedAgain) {
  const auto copy = image_of(0, "");
  start(copy, true);
  ASSERT_TRUE(world.run_until([&] { return !copy->checkpoint.empty(); }, 60s));
  EXPECT_EQ(copy->checkpoint, store::kUnfinished);
  start(copy, true);
  ASSERT_TRUE(finish().ok());
  expect_same(*copy);
  EXPECT_LT(fetch->progress().bytes, 60'000 * 350 - 2 * kMiB);
}

TEST_F(LegacyCatchUp, ANearlyFullDiskNeverWaitsForFilesThatTheCopyItselfHolds) {
  Rng rng(1);
  original = image_of(0, "new");
  for (const int changed_one_in : {1, 4, 3, 8, 2, 5, 1}) {
    for (int index = 0; index < 8000; index += changed_one_in) {
      Bytes value(1000, '\0');
      std::ranges::generate(value, [&] { return static_cast<char>(rng()); });
      put(*original, 2, std::to_string(index), std::move(value));
    }
    const Duration start = world.now();
    start_on_disk(16 * kMiB);
    ASSERT_TRUE(finish().ok());
    EXPECT_LT(world.now() - start, 15s);
  }
}

TEST_F(LegacyCatchUp, ABusyDonorGivesSmallDataAtFullSpeed) {
  stored_bytes = 20 * kMiB;
  start(image_of(0, ""));
  keep_donor_busy_for_a_second();
  EXPECT_GT(fetch->progress().bytes, 12 * kMiB);
}

TEST_F(LegacyCatchUp, OnlyLargeDataIsReadByAWorkerThatGivesWay) {
  for (const uint64_t bytes : {20 * kMiB, 20 * kGiB}) {
    stored_bytes = bytes;
    start(image_of(0, ""));
    EXPECT_TRUE(finish().ok());
    EXPECT_EQ(giver.loop.gentle_jobs > 0, bytes > kGiB);
  }
}

TEST_F(LegacyCatchUp, SmallDataComesQuicklyThoughEachThreadWaitsLongForACore) {
  stored_bytes = 20 * kMiB;
  for (const char* name : {"donor", "receiver"}) world.machine(name).loop().timing().job = {10ms, 10ms};
  const Duration began = world.now();
  start(image_of(0, ""));
  ASSERT_TRUE(finish().ok());
  EXPECT_LT(world.now() - began, 500ms);  // there are over 80 chunks
}

TEST_F(LegacyCatchUp, ABusyDonorGivesLess) {
  start(image_of(0, ""));
  keep_donor_busy_for_a_second();
  EXPECT_GT(fetch->progress().bytes, kMiB);
  EXPECT_LT(fetch->progress().bytes, 12 * kMiB);  // of the 20 that it may
}

}  // namespace
}  // namespace lockstep::catchup::legacy
