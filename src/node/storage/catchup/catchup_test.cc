#include <gtest/gtest.h>

#include "node/storage/catchup/donor.h"
#include "node/storage/catchup/fetch.h"
#include "node/storage/catchup/tail.h"
#include "sim/world.h"
#include "testing/memory_store.h"
#include "testing/store_driver.h"

namespace lockstep::catchup {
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
  void let_threads_read() override { loop_.let_threads_read(); }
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

class CatchUp : public ::testing::Test {
 protected:
  struct Giver {
    Giver(CatchUp& test, const Bytes& name)
        : address(name + ":1"),
          machine(test.world.add_machine(name)),
          endpoint(wire::make_endpoint(machine.env().loop, machine.env().network)),
          loop(machine.env().loop),
          donor(loop,
                {.applied = [&test] { return test.applied; },
                 .checkpoint =
                     [this, &test](auto done) {
                       done(MemoryStore(machine.env().loop, {}, image ? image : test.original).snapshot());
                     },
                 .time = [this] { return time; },
                 .zone = "east",
                 .stored_bytes = [&test] { return test.stored_bytes; }},
                20 * kMiB) {
      EXPECT_TRUE(endpoint->listen(address).ok());
      for (const wire::Service service : {wire::Service::kSnapshot, wire::Service::kShare}) {
        endpoint->serve(service, [this](auto link) { donor.accept(std::move(link)); });
      }
    }

    Bytes address;
    sim::Machine& machine;
    std::shared_ptr<MemoryImage> image;  // if it is not the original
    UnixMs time = kTime;
    std::unique_ptr<wire::Endpoint> endpoint;
    UrgencyWatch loop;
    Donor donor;
  };
  static constexpr UnixMs kTime = 1000;

  CatchUp() {
    for (const char* name : {"donor", "second", "third", "fourth"}) givers.emplace_back(*this, name);
  }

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
  void start_from_all(const std::shared_ptr<MemoryImage>& into, bool wants_checkpoints = false, Bytes zone = "east") {
    result.reset();
    std::vector<std::unique_ptr<wire::Link>> links;
    for (const Giver& giver : givers)
      links.push_back(receiver_endpoint_->connect(giver.address, wire::Service::kShare));
    fetch.emplace(receiver_.loop, std::move(links), opener(into, wants_checkpoints),
                  AskShare{{5}, kTime, std::move(zone)}, [this](const Status& status) { result = status; });
  }
  void keep_donor_busy_for_a_second() {
    for (int turn = 0; turn < 250; ++turn) {
      givers[0].machine.pause();
      world.run_for(3900us);
      givers[0].machine.resume();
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

  std::deque<Giver> givers;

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

TEST_F(CatchUp, AnEmptyStoreGetsEverythingOnceTheDonorIsFarEnough) {
  applied = 4;
  const auto copy = image_of(0, "");
  start(copy);
  world.run_for(5s);
  EXPECT_FALSE(fetch->offered());
  applied = 5;
  ASSERT_TRUE(finish().ok());
  expect_same(*copy);
}

TEST_F(CatchUp, ALoneDonorMayBeginBeforeTheStoreIsOpen) {
  const auto copy = image_of(100, "old", 10);
  start_with_a_store_that_opens_late(copy);
  ASSERT_TRUE(finish().ok());
  expect_same(*copy);
}

TEST_F(CatchUp, OnePercentChangedMovesUnderFivePercent) {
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
  EXPECT_LT(fetch->bytes_received(), 60'000 * 350 / 20);
}

TEST_F(CatchUp, RecordsThatTheDonorLacksGoHoweverManyTheyAre) {
  original = image_of(10, "new");
  const auto copy = image_of(200'000, "old");
  start(copy);
  ASSERT_TRUE(finish().ok());
  expect_same(*copy);
}

TEST_F(CatchUp, ARecordIsNotTakenForOneOfALikeNameInTheNextSpace) {
  original = image_of(0, "new");
  put(*original, 2, "abc", "same");
  const auto copy = image_of(0, "old");
  for (int last = 0; last < 256; ++last) put(*copy, 3, Bytes("ab") + static_cast<char>(last), "same");
  start(copy);
  ASSERT_TRUE(finish().ok());
  expect_same(*copy);
}

TEST_F(CatchUp, NamesThatShareAHashMayTakeMoreThanAMessageHolds) {
  for (const bool shared : {false, true}) {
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
      shared ? start_from_all(copy) : start(copy);
      ASSERT_TRUE(finish().ok());
      expect_same(*copy);
    }
  }
}

TEST_F(CatchUp, ADonorReadsNoMoreWhileOneReceiverHasNotTakenALargeValue) {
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
TEST_F(CatchUp, NoBatchTakesTheStorePastItsDisk) {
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

TEST_F(CatchUp, DataThatTheDiskCannotHoldIsRefusedBeforeItIsFull) {
  Rng rng(1);
  original = image_of(0, "new");
  for (int index = 0; index < 30'000; ++index)
    put(*original, 2, std::to_string(index), testing::random_bytes(rng, 1000));
  start_on_disk(16 * kMiB);
  EXPECT_TRUE(absl::IsResourceExhausted(finish()));
  EXPECT_LT(world.machine("receiver").disk().used_bytes(), 16 * kMiB);
}

TEST_F(CatchUp, AnInterruptedCopyLeavesTheOldStateWhole) {
  const auto copy = image_of(100, "old");
  start(copy);
  ASSERT_TRUE(world.run_until([&] { return fetch->bytes_received() > 15 * kMiB; }, 60s));
  world.machine("donor").pause();
  EXPECT_FALSE(finish().ok());
  EXPECT_EQ(copy->checkpoint, "old");
  EXPECT_EQ(copy->records->size(), 100);
}

TEST_F(CatchUp, WhatAnInterruptedCopyMadeDurableIsMarkedAndNotFetchedAgain) {
  const auto copy = image_of(0, "");
  start(copy, true);
  ASSERT_TRUE(world.run_until([&] { return !copy->checkpoint.empty(); }, 60s));
  EXPECT_EQ(copy->checkpoint, kUnfinished);
  start(copy, true);
  ASSERT_TRUE(finish().ok());
  expect_same(*copy);
  EXPECT_LT(fetch->bytes_received(), 60'000 * 350 - 4 * kMiB);
}

TEST_F(CatchUp, ANearlyFullDiskNeverWaitsForFilesThatTheCopyItselfHolds) {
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

TEST_F(CatchUp, DonorsShareTheWork) {
  const auto copy = image_of(20'000, "old", 300);
  put(*copy, 7, "gone", "v");
  start_from_all(copy);
  ASSERT_TRUE(finish().ok());
  expect_same(*copy);
  for (const Giver& giver : givers) EXPECT_NEAR(giver.donor.bytes_sent(), fetch->bytes_received() / 4.0, 2 * kMiB);
}

TEST_F(CatchUp, ABusyDonorGivesSmallDataAtFullSpeed) {
  stored_bytes = 20 * kMiB;
  start(image_of(0, ""));
  keep_donor_busy_for_a_second();
  EXPECT_GT(fetch->bytes_received(), 12 * kMiB);
}

TEST_F(CatchUp, OnlyLargeDataIsReadByAWorkerThatGivesWay) {
  for (const uint64_t bytes : {20 * kMiB, 20 * kGiB}) {
    stored_bytes = bytes;
    start(image_of(0, ""));
    EXPECT_TRUE(finish().ok());
    EXPECT_EQ(givers[0].loop.gentle_jobs > 0, bytes > kGiB);
  }
}

TEST_F(CatchUp, SmallDataComesQuicklyThoughEachThreadWaitsLongForACore) {
  stored_bytes = 20 * kMiB;
  for (const char* name : {"donor", "receiver"}) world.machine(name).loop().timing().job = {10ms, 10ms};
  const Duration began = world.now();
  start(image_of(0, ""));
  ASSERT_TRUE(finish().ok());
  EXPECT_LT(world.now() - began, 500ms);  // there are over 80 chunks
}

TEST_F(CatchUp, ABusyDonorGivesLess) {
  start(image_of(0, ""));
  keep_donor_busy_for_a_second();
  EXPECT_GT(fetch->bytes_received(), kMiB);
  EXPECT_LT(fetch->bytes_received(), 12 * kMiB);  // of the 20 that it may
}

TEST_F(CatchUp, ADonorWhoseCheckpointIsAnotherIsNotUsed) {
  givers[3].image = image_of(60'000, "older", 10);
  givers[3].time = kTime - 1;  // so it offers last
  const auto copy = image_of(0, "");
  start_from_all(copy);
  ASSERT_TRUE(finish().ok());
  expect_same(*copy);
  EXPECT_EQ(fetch->donors_used(), 3);
}

TEST_F(CatchUp, DonorsTakeNoShareFromAnotherZone) {
  start_from_all(image_of(0, ""), false, "west");
  EXPECT_FALSE(finish().ok());
  EXPECT_FALSE(fetch->offered());
}

TEST_F(CatchUp, TheOthersFinishWhatFailedDonorsBegan) {
  const auto copy = image_of(70'000, "old", 20);
  for (int index = 0; index < 60'000; index += 2) put(*copy, 2 + index % 3, std::to_string(index), Bytes(350, 'v'));
  start_from_all(copy, true);
  for (size_t failed = 1; failed < givers.size(); ++failed) {
    ASSERT_TRUE(world.run_until([&] { return fetch->bytes_received() > failed * 2 * kMiB; }, 60s));
    failed == 1 ? givers[failed].machine.pause() : givers[failed].donor.hang_up();
  }
  ASSERT_TRUE(finish().ok());
  expect_same(*copy);
}

TEST_F(CatchUp, WhatWasErasedForADonorThatThenFailedIsFetchedAgain) {
  givers[1].image = image_of(60'000, "new", 349);  // so that all its marks differ
  const auto copy = image_of(60'000, "old");
  start_from_all(copy);
  ASSERT_TRUE(world.run_until([&] { return givers[1].donor.bytes_sent() > 0; }, 60s));
  world.network().stall("receiver", "second", 10s);
  ASSERT_TRUE(finish().ok());
  expect_same(*copy);
}

TEST_F(CatchUp, WithNoDonorLeftItFailsAndLeavesTheOldStateWhole) {
  const auto copy = image_of(100, "old");
  start_from_all(copy);
  ASSERT_TRUE(world.run_until([&] { return fetch->bytes_received() > 12 * kMiB; }, 60s));
  for (Giver& giver : givers) giver.donor.hang_up();
  EXPECT_FALSE(finish().ok());
  EXPECT_EQ(copy->checkpoint, "old");
}

TEST_F(CatchUp, OnePercentOfSmallRecordsChangedMovesUnderFivePercent) {
  constexpr int kRecords = 150'000;
  original = image_of(kRecords, "new", 24);
  const auto copy = image_of(kRecords, "old", 24);
  for (int index = 0; index < kRecords; index += 300) {
    put(*original, 2, std::to_string(index), Bytes(24, 'w'));
    put(*original, 3, fmt::format("n{}", index), Bytes(24, 'n'));
    const Bytes gone = std::to_string(index + 2);
    ASSERT_EQ(original->records->erase({4, hash64(gone), gone}), 1);
  }
  start_from_all(copy);
  ASSERT_TRUE(finish().ok());
  expect_same(*copy);
  EXPECT_LT(fetch->bytes_received(), kRecords * 30 / 20);
}

TEST(Tail, KeepsWithinItsLimitThoughEntriesGoOnArriving) {
  sim::World world(1);
  sim::Machine& machine = world.add_machine("node");
  const auto worker = machine.env().loop.worker("tail", io::Urgency::kPrompt);
  Tail tail(machine.disk(), *worker, "tail", 4 * kMiB, [] {});
  const auto payload = std::make_shared<const Bytes>(kMiB, 'p');
  for (Position position = 1; position <= 7; ++position) {
    tail.append({.position = position, .proposals = {{7, position, *payload}}, .storage = payload, .bytes = kMiB + 64});
    world.run_for(100ms);
  }
  EXPECT_TRUE(tail.full());
  EXPECT_LE(machine.disk().used_bytes(), 4 * kMiB);
  size_t taken = 0;
  EXPECT_TRUE(world.run_until([&] { return (taken += tail.take().size()) == 7; }, 1s));
}

TEST(Tail, GivesBackEveryEntryInOrderWhileMoreArrive) {
  sim::World world(1);
  io::Env& env = world.add_machine("node").env();
  const auto worker = env.loop.worker("tail", io::Urgency::kPrompt);
  Tail tail(env.disk, *worker, "tail", kGiB, [] {});
  Position appended = 0;
  Position taken = 0;
  for (int round = 0; round < 400 || !tail.empty(); ++round) {
    for (int left = round < 400 ? 5 : 0; left > 0; --left) {
      const auto payload = std::make_shared<const Bytes>(9000, static_cast<char>(++appended));
      tail.append({.position = appended, .proposals = {{7, appended, *payload}}, .storage = payload, .bytes = 9000});
    }
    world.run_for(1ms);
    if (round < 200) continue;
    for (const feed::Entry& entry : tail.take()) {
      ASSERT_EQ(entry.position, ++taken);
      ASSERT_EQ(entry.proposals.at(0).payload, Bytes(9000, static_cast<char>(taken)));
    }
  }
  EXPECT_EQ(taken, 2000);
}

}  // namespace
}  // namespace lockstep::catchup
