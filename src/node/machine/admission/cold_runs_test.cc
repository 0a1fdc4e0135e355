// A run that has met a cold record goes on over data that is not there. That must harm nothing, and must end.
#include <gtest/gtest.h>

#include "log/raft/membership.h"
#include "node/machine/behaviour.h"
#include "node/resp/reply_parser.h"
#include "testing/large_commands.h"
#include "testing/machine_rig.h"
#include "testing/seeds.h"

namespace lockstep::machine {
namespace {

using testing::LargeCommands;
using testing::MachineRig;
using testing::Parsed;
using testing::Words;

constexpr uint64_t kTinyMemory = 128 * kKiB;  // so that a sorted set of 1,024 members is buffered

// Leaves each record in memory with that chance.
void make_patchy(MachineRig& rig, double share) {
  rig.checkpoint();
  auto& cache = const_cast<cache::Cache&>(rig.machine->cache());  // NOLINT(cppcoreguidelines-pro-type-const-cast)
  cache.evict_all();
  cache::Txn txn(cache);
  for (const auto& [key, value] : *rig.image->records) {
    if (rig.world.rng().chance(share)) txn.read_ahead(std::get<0>(key), std::get<2>(key));
  }
  rig.world.run_for(2 * rig.options.read_delay);
}

// A machine that has all in memory, and others that must do and say the same.
class Copies {
 public:
  Copies(uint64_t seed, uint64_t memory_bytes, uint32_t behaviour = kBehaviourVersion) : world(seed) {
    const Bytes member = serialize(feed::Member{.disk_bytes = 10 * kGiB, .behaviour_version = behaviour});
    log.entries[0].control = join_ = serialize(raft::Control(raft::Join{"node", 1, member}));
    hot.on_proposal = [this](Bytes payload) { log.propose(std::move(payload)); };
    for (MachineRig* rig : all()) {
      rig->on_reply = [this](uint64_t ticket, View reply) {
        EXPECT_TRUE(replies.try_emplace(ticket, reply).first->second == reply) << "operation " << ticket;
      };
      rig->outbox.add_signal(Kind::kUpgrade, serialize(memory_bytes));
    }
    play();
  }

  void add(std::vector<Words> commands) {
    const bool transaction = commands.size() > 1;
    const Parsed parsed(std::move(commands), transaction);
    for (MachineRig* rig : all()) rig->outbox.add(parsed.request, tickets_);
    ++tickets_;
  }
  void sweep() {
    for (MachineRig* rig : all()) rig->outbox.add_signal(Kind::kSweep);
  }
  void play() {
    world.run_for(3ms);
    for (MachineRig* rig : all()) rig->play(log);
    for (MachineRig* rig : all()) ASSERT_EQ(rig->machine->fingerprint(), hot.machine->fingerprint());
  }
  Bytes last_reply() const { return resp::describe(replies.at(tickets_ - 1)); }

  sim::World world;
  testing::WrittenLog log;
  MachineRig hot{world, {}};
  MachineRig patchy{world, {.read_delay = 100us}};
  MachineRig cramped{world, {.memory_bytes = 0, .read_delay = 300us}};
  std::map<uint64_t, Bytes> replies;

 private:
  std::array<MachineRig*, 3> all() { return {&hot, &patchy, &cramped}; }
  Bytes join_;
  uint64_t tickets_ = 0;
};

class RandomColdRuns : public ::testing::TestWithParam<uint64_t> {};

TEST_P(RandomColdRuns, DoWhatHotOnesDo) {
  constexpr auto kTypes = std::to_array<View>({"z", "h", "z", "x", "l", "e", "s", "ze", "shelzx"});
  Copies copies(GetParam(), GetParam() % 4 == 3 ? kGiB : kTinyMemory, GetParam() % 5 == 4 ? 2 : kBehaviourVersion);
  Rng& rng = copies.world.rng();
  copies.world.chaos().force("an operation is suspended", rng.chance(0.3) ? 0.2 : 0);
  copies.world.chaos().force("an operation seems long", rng.chance(0.5) ? 0.3 : 0);
  copies.world.chaos().force("a long operation pauses", rng.chance(0.5) ? 0.5 : 0);
  LargeCommands source(rng(), Bytes(kTypes.at(GetParam() % kTypes.size())), copies.log.now);
  for (int entry = 0; entry < 40; ++entry) {
    make_patchy(copies.patchy, static_cast<double>(rng.below(10)) / 10);
    for (uint64_t left = 1 + rng.below(4); left > 0; --left) {
      const std::vector<Words> commands = source.batch();
      if (const uint64_t form = rng.below(3); form == 0) {
        for (const Words& command : commands) copies.add({command});
      } else {
        copies.add(form == 1 ? commands : std::vector<Words>{LargeCommands::as_script(commands)});
      }
    }
    if (rng.chance(0.3)) copies.sweep();
    copies.log.now += static_cast<UnixMs>(rng.below(400));
    ASSERT_NO_FATAL_FAILURE(copies.play());
  }
  EXPECT_EQ(copies.patchy.digest(), copies.hot.digest());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomColdRuns,
                         ::testing::Range(testing::seeds(18).first,
                                          testing::seeds(18).first + testing::seeds(18).second));

Words scores(Rng& rng, uint64_t members, int count) {
  Words words{"ZADD", "z"};
  for (; count > 0; --count)
    words.insert(words.end(), {std::to_string(rng.below(members)), fmt::format("{:.<40}", rng.below(members))});
  return words;
}

TEST(ColdRun, UsesItsOwnCopyOfACollection) {
  Copies copies(1, kGiB);
  Words add{"ZADD", "z"};
  for (int index = 0; index < 3000; ++index) add.insert(add.end(), 2, std::to_string(index));
  copies.add({add});
  copies.play();
  make_patchy(copies.patchy, 0);
  copies.add({testing::split("COPY z best"), testing::split("ZREMRANGEBYRANK best 0 -101"),
              testing::split("ZPOPMIN best"), testing::split("ZREVRANGE best 0 0")});
  copies.play();
  EXPECT_EQ(copies.last_reply(), R"([1, 2900, ["2900", "2900"], ["2999"]])");
}

TEST(ColdRun, PreparesMovesOfLongMembersInABufferedSet) {
  Copies copies(1, kTinyMemory);
  Rng& rng = copies.world.rng();
  const auto long_member = [](int index) { return fmt::format("{:x<3500}", index); };
  for (int index = 0; index < 100; ++index) copies.add({{"ZADD", "z", std::to_string(index * 50), long_member(index)}});
  for (int round = 0; round < 20; ++round) copies.add({scores(rng, 5000, 200)});
  copies.play();
  for (int round = 0; round < 4; ++round) {
    copies.add({scores(rng, 5000, 200)});
    copies.play();
    make_patchy(copies.patchy, 0.5);
    for (int index = 0; index < 100; ++index) copies.add({{"ZINCRBY", "z", "7", long_member(index)}});
    copies.play();
  }
  EXPECT_EQ(copies.last_reply(), R"("4978")");
}

// Reads arrive, and their records leave again, while the transaction pauses.
TEST(ColdRun, OfManyBatchesOnABufferedSetEnds) {
  constexpr uint64_t kMembers = 60'000;
  Copies copies(1, kTinyMemory);
  Rng& rng = copies.world.rng();
  for (int round = 0; round < 40; ++round) copies.add({scores(rng, kMembers, 2000)});
  copies.play();
  copies.world.chaos().force("a long operation pauses", 1);
  for (MachineRig* rig : {&copies.patchy, &copies.cramped}) {
    rig->options.read_delay = 1us;
    rig->go_cold();
  }
  for (int round = 0; round < 5; ++round) {
    std::vector<Words> commands(20);
    for (Words& command : commands) command = scores(rng, kMembers, 100);
    copies.add(commands);
    ASSERT_NO_FATAL_FAILURE(copies.play());
  }
}

// Each pop has to be seen to have happened, or all of them would ask for the first element's page.
TEST(ColdRun, OfPopsFindsTheirPagesSideBySide) {
  sim::World world(1);
  testing::WrittenLog log;
  log.upgrade();
  for (int index = 0; index < 600; ++index) {
    const Bytes job = fmt::format("{:j<5000}", index);
    log.write({{"RPUSH", "q", job}, {"ZADD", "z", std::to_string(index), job}});
  }
  MachineRig rig(world, {});
  rig.play(log);
  rig.go_cold();
  for (const Words& pop : {Words{"LPOP", "q"}, Words{"ZPOPMIN", "z"}}) {
    log.write(std::vector<Words>(500, pop));
    EXPECT_LT(rig.play(log), 150 * rig.options.read_delay) << pop[0];
  }
  EXPECT_EQ(rig.read("LLEN q"), "100");
  EXPECT_EQ(rig.read("ZCARD z"), "100");
}

// More names than a small cache may keep listed, while the keys change, expire and are evicted.
TEST(ColdRun, OfScansBetweenWritesDoesWhatAHotOneDoes) {
  const auto [first, count] = testing::seeds(1);
  for (uint64_t seed = first; seed < first + count; ++seed) {
    Copies copies(seed, kGiB);
    Rng& rng = copies.world.rng();
    copies.world.chaos().force("a long operation pauses", seed % 2 == 0 ? 0.5 : 0);
    const auto on_keys = [&](View call, uint64_t from, uint64_t keys) {
      return Words{"EVAL", fmt::format("for i = {}, {} do redis.call({}) end", from, from + keys, call), "0"};
    };
    copies.add({on_keys("'SET', i, 'v'", 0, 30'000)});
    copies.play();
    for (int round = 0; round < 4; ++round) {
      make_patchy(copies.patchy, static_cast<double>(rng.below(10)) / 10);
      copies.add({on_keys("'DEL', i", rng.below(30'000), rng.below(5000)),
                  on_keys("'HSETEX', 'h' .. i, 'PX', 1, 'FIELDS', 1, 'f', 'v'", rng.below(500), rng.below(100)),
                  on_keys("'RENAME', redis.call('RANDOMKEY'), 'r' .. i", rng.below(500), rng.below(200)),
                  {"EVAL", "redis.call('SET', 'count', #redis.call('KEYS', '*'))", "0"},
                  {"SCAN", std::to_string(rng.below(uint64_t{1} << 46)), "COUNT", "3000"}});
      copies.log.now += 5;
      ASSERT_NO_FATAL_FAILURE(copies.play());
    }
  }
}

class HugeFields : public ::testing::Test {
 protected:
  static constexpr int kFields = 150;

  HugeFields() {
    log_.upgrade();
    log_.write({{"LOCKSTEP", "SET", "work-limit-bytes", "4mb"}});
    for (int field = 0; field < kFields; ++field) log_.write({{"HSET", "h", std::to_string(field), Bytes(kMiB, 'v')}});
    rig_.play(log_);
    rig_.go_cold();
  }

  sim::World world_{1};
  testing::WrittenLog log_;
  MachineRig rig_{world_, {}};
};

TEST_F(HugeFields, AreReadOnlyAsFarAsOneCommandCanUseThem) {
  Words command{"HDEL", "h"};
  for (int field = 0; field < kFields; ++field) command.push_back(std::to_string(field));
  log_.write({command});
  rig_.play(log_);
  world_.run_for(1s);
  EXPECT_LT(rig_.machine->cache().memory_bytes(), 40 * kMiB);
  EXPECT_EQ(rig_.read("HLEN h"), std::to_string(kFields));
}

TEST_F(HugeFields, AreNotAwaitedForRequestsBehindOneThatHasBounced) {
  Bytes payload;
  for (int field = 0; field < kFields; ++field) {
    Parsed parsed({{"HDEL", "h", std::to_string(field)}});
    parsed.request.terms = {.connection = 1, .scale = 9};
    encode_request(parsed.request, payload);
  }
  log_.propose(payload);
  EXPECT_LT(rig_.play(log_), 6 * rig_.options.read_delay);
  EXPECT_EQ(rig_.read("HLEN h"), std::to_string(kFields));
}

TEST_F(HugeFields, CountAsWorkByTheirSize) {
  log_.write({{"LOCKSTEP", "SET", "work-limit-units", "2500"}, {"HDEL", "h", "0", "1", "2"}, {"HDEL", "h", "3", "4"}});
  rig_.play(log_);
  EXPECT_EQ(rig_.read("HLEN h"), std::to_string(kFields - 2));
}

}  // namespace
}  // namespace lockstep::machine
