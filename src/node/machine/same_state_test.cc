// The same log gives the same state and the same replies, whatever a machine's memory, disk and past.
#include <gtest/gtest.h>

#include <set>

#include "node/storage/catchup/donor.h"
#include "node/storage/catchup/fetch.h"
#include "testing/machine_rig.h"
#include "testing/random_operations.h"

namespace lockstep::machine {
namespace {

using testing::MachineRig;

constexpr int kEntries = 150;

// Replaces the receiver's copy, whatever it holds, as a node does that has fallen off the log.
void fetch_snapshot(MachineRig& giver, MachineRig& receiver) {
  const auto listening = wire::make_endpoint(giver.env.loop, giver.env.network);
  const auto calling = wire::make_endpoint(receiver.env.loop, receiver.env.network);
  catchup::Donor donor(giver.env.loop,
                       {.applied = [&] { return giver.machine->state().position; },
                        .checkpoint = [&](auto done) { giver.machine->checkpoint(std::move(done)); },
                        .stored_bytes = [&] { return giver.machine->cache().stored_bytes(); }},
                       kGiB);
  const Bytes address = fmt::format("node1:{}", 1 + giver.machine->checkpoints());
  ASSERT_TRUE(listening->listen(address).ok());
  listening->serve(wire::Service::kSnapshot, [&](auto link) { donor.accept(std::move(link)); });

  receiver.machine.reset();
  std::optional<Status> result;
  std::optional<catchup::Fetch> fetch;
  fetch.emplace(
      receiver.env.loop, calling->connect(address, wire::Service::kSnapshot),
      [&]() -> Result<std::unique_ptr<store::Store>> {
        return std::make_unique<testing::MemoryStore>(receiver.env.loop, testing::MemoryStore::Options{},
                                                      receiver.image);
      },
      0, [&](const Status& status) { result = status; });
  ASSERT_TRUE(giver.world.run_until([&] { return result.has_value(); }, 100s));
  ASSERT_EQ(result, Status());
  fetch.reset();
  receiver.restart();
}

class SameLog : public ::testing::TestWithParam<int> {};

TEST_P(SameLog, GivesTheSameStateAndReplies) {
  sim::World world(GetParam());
  Rng& rng = world.rng();
  testing::WrittenLog log(rng.chance(0.3) ? 256 * kKiB : 10 * kGiB);  // the small one fills up
  MachineRig roomy(world, {});
  MachineRig cramped(world, {.memory_bytes = 0, .read_delay = 300us});
  MachineRig restarted(world, {.memory_bytes = 128 * kKiB, .read_delay = 50us});
  MachineRig copied(world, {.memory_bytes = kMiB, .read_delay = 2ms});
  world.chaos().force("everything goes cold", rng.chance(0.5) ? 0.2 : 0);
  world.chaos().force("an operation is suspended", rng.chance(0.5) ? 0.2 : 0);

  std::map<uint64_t, Bytes> replies;
  size_t compared = 0;
  const auto compare = [&](uint64_t ticket, View reply) {
    const auto [first, is_first] = replies.try_emplace(ticket, reply);
    EXPECT_EQ(first->second, reply) << "operation " << ticket;
    compared += is_first ? 0 : 1;
  };
  roomy.on_reply = compare;
  cramped.on_reply = compare;
  roomy.on_proposal = [&](Bytes payload) { log.propose(std::move(payload)); };

  uint64_t tickets = 0;
  const auto choose = [&](uint64_t bound) { return rng.below(bound); };
  for (int entry = 1; entry <= kEntries; ++entry) {
    for (uint64_t left = 1 + rng.below(20); left > 0; --left) {
      testing::random_operation(choose, roomy.machine->state(), [&](const Request* request) {
        Bytes muster;
        if (request != nullptr && rng.chance(0.05)) encode_request(*request, muster);
        for (MachineRig* rig : {&roomy, &cramped}) {
          if (!muster.empty()) rig->outbox.add_signal(Kind::kPlace, Bytes(1, 0).append(Decoder(muster).string()));
          request != nullptr ? rig->outbox.add(*request, tickets) : rig->outbox.add_signal(Kind::kSweep);
        }
        tickets += request != nullptr ? 1 : 0;
      });
    }
    log.now += static_cast<UnixMs>(rng.below(4) * rng.below(400));
    world.run_for(world.between(100us, 3ms));
    if (rng.chance(0.05)) log.repeat_last();
    for (MachineRig* rig : {&roomy, &cramped, &restarted, &copied}) {
      if (rng.chance(0.5)) rig->receive(log);
      if (rng.chance(0.1)) rig->machine->checkpoint(nullptr);
    }
    if (rng.chance(0.15)) restarted.restart();
    if (entry % (kEntries / 3 + 10) == 0) ASSERT_NO_FATAL_FAILURE(fetch_snapshot(cramped, copied));
  }

  roomy.play(log);
  const Bytes digest = roomy.digest();
  for (MachineRig* rig : {&cramped, &restarted, &copied}) {
    rig->play(log);
    EXPECT_EQ(rig->machine->fingerprint(), roomy.machine->fingerprint());
    EXPECT_EQ(rig->digest(), digest);
    EXPECT_TRUE(rig->image->checkpoint == roomy.image->checkpoint);
    EXPECT_TRUE(std::ranges::equal(*rig->image->records, *roomy.image->records, [](const auto& one, const auto& other) {
      return one.first == other.first && *one.second == *other.second;
    }));
  }
  world.run_until([&] { return compared == tickets; }, 1s);  // a cold read may finish after the last write
  EXPECT_EQ(compared, tickets);
  EXPECT_GT(cramped.machine->applier().counters().scouted, 0);
}

// A script's clock is its work so far, so the records show any charge that depends on what was in memory.
TEST(BufferedBoard, CostsTheSameHotAndColdAndReadsSideBySide) {
  sim::World world(1);
  Rng& rng = world.rng();
  testing::WrittenLog log;
  Bytes upgrade;
  encode_signal(Kind::kUpgrade, serialize(uint64_t{256 * kKiB}), upgrade);
  log.propose(std::move(upgrade));
  const Bytes script = "redis.call('ZADD', 'z', unpack(ARGV)) redis.call('RPUSH', 'work', tostring(os.clock()))";
  std::set<Bytes> members;
  const auto write_batch = [&](testing::Words words, uint64_t size) {
    for (; size > 0; --size) {
      const Bytes member = fmt::format("{:x<60}", hash64(std::to_string(rng.below(200'000))));
      members.insert(member);
      words.insert(words.end(), {std::to_string(rng.below(1'000'000)), member});
    }
    log.write({words});
  };
  for (int batch = 0; batch < 200; ++batch)
    write_batch({"EVAL", script, "0"}, batch % 2 == 0 ? 600 : 1 + rng.below(40));

  MachineRig roomy(world, {});
  MachineRig cramped(world, {.memory_bytes = 0, .read_delay = 300us});
  MachineRig middling(world, {.memory_bytes = 2 * kMiB, .read_delay = 50us});
  for (MachineRig* rig : {&roomy, &cramped, &middling}) {
    rig->play(log);
    EXPECT_EQ(rig->machine->fingerprint(), roomy.machine->fingerprint());
    EXPECT_EQ(rig->read("LRANGE work 0 -1"), roomy.read("LRANGE work 0 -1"));
    EXPECT_EQ(rig->read("ZCARD z"), std::to_string(members.size()));
  }

  // From a cold start this takes over 350 reads that no filter foresees.
  roomy.go_cold();
  write_batch({"ZADD", "z"}, 600);
  EXPECT_LT(roomy.play(log), 100 * roomy.options.read_delay);
}

int seeds() {
  const char* wanted = std::getenv("SAME_LOG_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return wanted != nullptr ? std::stoi(wanted) : 16;
}

INSTANTIATE_TEST_SUITE_P(Seeds, SameLog, ::testing::Range(0, seeds()));

}  // namespace
}  // namespace lockstep::machine
