// How fast a donor gives. What it gives is in range_fetch_test.cc.
#include "node/storage/catchup/transfer.h"

#include <gtest/gtest.h>

#include "sim/world.h"
#include "testing/store_driver.h"

namespace lockstep::catchup {
namespace {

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

// Wants everything, and writes nothing down.
class Receiver final : public Conversation {
 public:
  Receiver(io::Loop& loop, std::unique_ptr<wire::Link> link, wire::Link* stalls)
      : Conversation(loop, std::move(link)), stalls_(stalls) {
    send(Ask{});
  }

  uint64_t bytes = 0;
  bool has_all = false;

 private:
  void on_received(Message message) override {
    if (const auto* chunk = std::get_if<store::Chunk>(&message)) {
      bytes += chunk->records.size();
      has_all = chunk->last;
      send(Written{});
    } else {
      send(Want{.window_bytes = 4 * kMiB});
      if (stalls_ != nullptr) stalls_->pause_reading(true);
    }
  }
  void on_ended(const Status& /*cause*/) override {}

  wire::Link* stalls_;  // its own, if it reads nothing after the offer
};

class Giving : public ::testing::Test {
 protected:
  Giving() {
    EXPECT_TRUE(endpoint_->listen("donor:1").ok());
    endpoint_->serve(wire::Service::kSnapshot, [this](auto link) { donor.accept(std::move(link)); });
  }

  void fill(int records = 20'000, size_t value_bytes = 1000) {
    store::OwnedBatch batch;
    for (int number = 0; number < records; ++number)
      batch.add({store::Key::of(1, std::to_string(number)), testing::random_bytes(world.rng(), value_bytes)});
    batch.checkpoint = "any";
    driver_.write(batch);
  }
  Receiver& connect(bool stalls = false) {
    std::unique_ptr<wire::Link> link = calling_->connect("donor:1", wire::Service::kSnapshot);
    wire::Link* own = stalls ? link.get() : nullptr;
    return receivers_.emplace_back(others_.loop, std::move(link), own);
  }
  bool gets_all_within(Duration limit) {
    const Receiver& receiver = connect();
    return world.run_until([&] { return receiver.has_all; }, limit);
  }
  uint64_t bytes_in_a_busy_second() {
    const Receiver& receiver = connect();
    for (int turn = 0; turn < 250; ++turn) {
      machine.pause();
      world.run_for(3900us);
      machine.resume();
      world.run_for(100us);
    }
    return receiver.bytes;
  }

  sim::World world{1};
  sim::Machine& machine = world.add_machine("donor");
  UrgencyWatch loop{machine.env().loop};
  uint64_t stored_bytes = 20 * kMiB;  // as the donor sees it

 private:
  static store::Mark mark_of(View checkpoint) { return checkpoint.empty() ? store::Mark() : store::Mark{1, 1, 1}; }

  testing::StoreDriver driver_{
      store::open(machine.env(), {.directory = "store", .memory_bytes = 256 * kMiB, .mark_of = mark_of}).value(),
      [this](auto done) { return world.run_until(done, 10min); }};
  std::unique_ptr<wire::Endpoint> endpoint_ = wire::make_endpoint(machine.env().loop, machine.env().network);
  io::Env& others_ = world.add_machine("others").env();
  std::unique_ptr<wire::Endpoint> calling_ = wire::make_endpoint(others_.loop, others_.network);
  std::deque<Receiver> receivers_;

 protected:
  Donor donor{loop,
              {.applied = [] { return Position{1}; },
               .checkpoint = [this](auto done) { done(driver_.store().snapshot()); },
               .disk_reads = [reads = uint64_t{0}]() mutable { return ++reads; },
               .stored_bytes = [this] { return stored_bytes; }},
              20 * kMiB};
};

TEST_F(Giving, ADonorReadsNoMoreWhileOneReceiverHasNotTakenALargeValue) {
  fill(3, 14 * kMiB);
  for (int left = 4; left > 0; --left) connect(true);
  world.run_for(1s);
  EXPECT_EQ(donor.chunks_sent(), 1);
  world.run_for(2s);
  EXPECT_EQ(donor.chunks_sent(), 2) << "but not for ever";
}

TEST_F(Giving, ABusyDonorGivesSmallDataAtFullSpeed) {
  fill();
  EXPECT_GT(bytes_in_a_busy_second(), 12 * kMiB);
}

TEST_F(Giving, ABusyDonorGivesLessOfLargeData) {
  fill();
  stored_bytes = 20 * kGiB;
  const uint64_t bytes = bytes_in_a_busy_second();
  EXPECT_GT(bytes, kMiB);
  EXPECT_LT(bytes, 12 * kMiB);  // of the 20 that it may
}

TEST_F(Giving, OnlyLargeDataIsReadByAWorkerThatGivesWay) {
  fill();
  for (const uint64_t bytes : {20 * kMiB, 20 * kGiB}) {
    stored_bytes = bytes;
    EXPECT_TRUE(gets_all_within(60s));
    EXPECT_EQ(loop.gentle_jobs > 0, bytes > kGiB);
  }
}

TEST_F(Giving, SmallDataComesQuicklyThoughItsWorkerWaitsLongForACore) {
  fill();
  machine.loop().timing().job = {10ms, 10ms};
  EXPECT_TRUE(gets_all_within(500ms));  // there are about 80 chunks
}

}  // namespace
}  // namespace lockstep::catchup
