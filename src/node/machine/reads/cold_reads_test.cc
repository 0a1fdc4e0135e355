#include "node/machine/reads/cold_reads.h"

#include <gtest/gtest.h>

#include "node/resp/reply_parser.h"
#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

using testing::split;
using Read = Backend::Read;

// The loop stands in for a client thread, so that each test decides what happens between two runs of a read.
class ThreadsColdReads : public ::testing::Test {
 protected:
  static constexpr int kKeys = 2000;

  struct Client {
    Bytes command;
    Bytes reply;
    bool woken = false;
    Backend::Waiter waiter{.wake = [](void* self) { static_cast<Client*>(self)->woken = true; }, .owner = this};
  };

  void SetUp() override {
    std::vector<testing::Words> commands{split("SET gold old")};
    Rng rng(1);
    Bytes noise;
    for (int key = 0; key < kKeys; ++key) {
      commands.push_back(split(fmt::format("SET key{} {:01000}", key, key)));
      commands.push_back(split(fmt::format("ZADD board {} player{}", key, key)));
      noise += fmt::format("{:x}{:x}{:x}{:x}", rng(), rng(), rng(), rng());
    }
    commands.push_back({"SET", "large", noise});
    log.write(commands);
    rig.play(log);
    rig.go_cold();
    Client first{"GET nothing"};
    run(first);  // which has the machine begin to publish
    write("SET other 1");
  }

  void write(const Bytes& command) {
    log.write({split(command)});
    rig.play(log);
  }
  void write_and_evict(const Bytes& command) {
    write(command);
    rig.checkpoint();
    write("INCR other");
    cache().evict_all();
    cache().evict_all();
    ASSERT_FALSE(is_cached("gold"));
  }
  cache::Cache& cache() const { return rig.machine->ground().cache; }
  bool is_cached(View key) const {
    return cache().peek(store::Key::of(rig.machine->state().catalog.databases[0].keys, key)) != nullptr;
  }
  void give_offers() {
    world.run_for(10ms);
    for (const ColdReads::Offer& offer : std::exchange(offers, {})) offer.give_to(cache());
  }

  Read run(Client& client) {
    const testing::Parsed parsed({split(client.command)});
    resp::Reply reply(client.reply, resp::Protocol::kResp2);
    Outcome outcome;
    return reads.run(rig.machine->store(), client.waiter, [&] {
      return rig.machine->read_on_thread(parsed.request, {.thread = 1, .cold_records = &reads}, reply, outcome);
    });
  }
  void await(Client& client) {
    EXPECT_TRUE(world.run_until([&] { return client.woken; }, 1s));
    client.woken = false;
  }
  Bytes finish(Client& client) {
    Read result = run(client);
    for (; result == Read::kCold; result = run(client)) await(client);
    EXPECT_EQ(client.waiter.hold, nullptr);
    return result == Read::kDone ? resp::describe(client.reply) : client.reply + "for the loop";
  }
  Bytes ask(const Bytes& command) {
    Client client{command};
    return finish(client);
  }

  testing::WrittenLog log;
  sim::World world{1};
  testing::MachineRig rig{world, {.read_delay = 0ms, .on_disk = true}};
  std::shared_ptr<ColdReads::Shared> shared = std::make_shared<ColdReads::Shared>(256 * kMiB);
  std::vector<ColdReads::Offer> offers;
  ColdReads reads{rig.env.loop, rig.env, shared,
                  [this](ColdReads::Offer offer) { offers.push_back(std::move(offer)); }};
};

TEST_F(ThreadsColdReads, AnswerAsTheLoopDoesWithoutItsHelp) {
  std::map<Bytes, Bytes> replies;
  for (const Bytes command :
       {"GET gold", "MGET key1 nothing key2 key1", "ZREVRANK board player700", "ZRANGE board 900 1100"}) {
    replies[command] = ask(command);
  }
  EXPECT_EQ(rig.machine->usage().disk_reads, 0);
  give_offers();
  for (const auto& [command, reply] : replies) EXPECT_EQ(reply, rig.read(command));
  EXPECT_EQ(rig.machine->usage().disk_reads, 0) << "the cache should have taken the records";
  EXPECT_EQ(shared->used_bytes, 0);
}

TEST_F(ThreadsColdReads, ShareADiskReadThatOneOfThemGivesUp) {
  Client leaving{"GET gold"}, staying{"STRLEN gold"};  // NOLINT(readability-isolate-declaration)
  ASSERT_EQ(run(leaving), Read::kCold);
  ASSERT_EQ(run(staying), Read::kCold);
  leaving.waiter.hold.reset();
  await(staying);
  EXPECT_EQ(finish(staying), "3");
  EXPECT_FALSE(leaving.woken);
  EXPECT_EQ(shared->disk_reads, 1);
}

TEST_F(ThreadsColdReads, NeitherUseNorPassOnARecordThatWasReplacedAndEvictedMeanwhile) {
  Client client{"MGET gold key1"};
  ASSERT_EQ(run(client), Read::kCold);
  await(client);
  write_and_evict("MSET gold new key1 new");
  give_offers();
  EXPECT_FALSE(is_cached("gold"));
  EXPECT_EQ(finish(client), R"(["new", "new"])");
}

TEST_F(ThreadsColdReads, DoNotBringBackWhatWasDeletedOrFlushedMeanwhile) {
  for (const auto& [read, removal] : {std::pair("GET gold", "DEL gold"), {"GET key1", "FLUSHALL"}}) {
    Client client{read};
    ASSERT_EQ(run(client), Read::kCold);
    await(client);
    write(removal);
    EXPECT_EQ(finish(client), "nil");
    give_offers();
    EXPECT_EQ(rig.read(read), "nil");
  }
}

TEST_F(ThreadsColdReads, GoToTheLoopIfTheStoreIsWrittenDuringEveryWait) {
  Client client{"GET gold"};
  int waits = 0;
  for (; run(client) == Read::kCold; ++waits) {
    await(client);
    rig.checkpoint();
  }
  EXPECT_EQ(client.reply, "");
  EXPECT_EQ(waits, 3);
}

TEST_F(ThreadsColdReads, LeaveLargeRecordsAndErrorsToTheLoop) {
  EXPECT_EQ(ask("GET large"), "for the loop");
  EXPECT_EQ(shared->disk_reads, 0);
  static_cast<sim::Disk&>(rig.env.disk).fail_reads(true);
  EXPECT_EQ(ask("GET gold"), "for the loop");
}

TEST_F(ThreadsColdReads, KeepToTheirMemoryWhileTheLoopTakesNoOffers) {
  shared->memory_bytes = 32 * kMiB;
  int answered = 0;
  while (answered < kKeys && ask(fmt::format("GET key{}", answered)) != "for the loop") ++answered;
  EXPECT_GT(answered, 500);
  EXPECT_LT(answered, 1050);
  give_offers();
  EXPECT_EQ(ask("GET gold"), R"("old")");
}

}  // namespace
}  // namespace lockstep::machine
