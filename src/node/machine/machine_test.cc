#include "node/machine/machine.h"

#include <gmock/gmock.h>

#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

using testing::MachineRig;
using testing::split;
using testing::Words;
using testing::WrittenLog;

std::vector<Words> for_keys(int count, View command) {
  std::vector<Words> commands;
  commands.reserve(count);
  for (int key = 0; key < count; ++key) commands.push_back({Bytes(command), "k" + std::to_string(key)});
  return commands;
}

TEST(Machine, AResentProposalIsAppliedOnceAlsoAcrossARestart) {
  WrittenLog log;
  log.write({split("INCR n")});
  log.repeat_last();
  sim::World world(1);
  MachineRig rig(world, {});
  rig.play(log);
  rig.go_cold();
  log.repeat_last();
  rig.play(log);
  EXPECT_EQ(rig.read("GET n"), R"("1")");
}

// The server runs a read again for many causes: it needs the time, writes overtake it, or its reply has no room.
TEST(Machine, EveryTryAtAReadDrawsAlike) {
  WrittenLog log;
  Words add = split("SADD set");
  for (int member = 0; member < 100; ++member) add.push_back(std::to_string(member));
  log.write({add});
  sim::World world(1);
  MachineRig rig(world, {});
  rig.play(log);
  testing::Parsed draw({split("SRANDMEMBER set -20")});
  Backend::Waiter waiter;
  const auto try_it = [&] {
    Bytes out;
    resp::Reply reply(out, resp::Protocol::kResp2);
    Outcome outcome;
    EXPECT_EQ(rig.machine->read(draw.request, 0, reply, waiter, outcome), Backend::Read::kDone);
    return out;
  };
  const Bytes first = try_it();
  EXPECT_EQ(try_it(), first);
  draw.request.is_early = draw.request.brief = true;
  EXPECT_EQ(try_it(), first);
}

TEST(Machine, AClientThreadGivesUpALargeReplyAndDoesNotFailIt) {
  WrittenLog log;
  log.write({split("SETRANGE k 20000 v")});
  sim::World world(1);
  MachineRig rig(world, {});
  rig.play(log);
  Bytes command = "MGET";
  size_t answered = 0;
  for (int keys = 1; keys <= 100; ++keys) {
    Bytes out;
    resp::Reply reply(out, resp::Protocol::kResp2);
    Outcome outcome;
    const bool done =
        rig.machine->read_on_thread(testing::Parsed({split(command += " k")}).request, {}, reply, outcome);
    ASSERT_EQ(out.substr(0, 1), done ? "*" : "") << keys;
    answered += done ? 1 : 0;
  }
  EXPECT_GT(answered, 10);
  EXPECT_LT(answered, 100);
}

TEST(Machine, AClientThreadKeepsNoDraw) {
  WrittenLog log;
  log.write({split("SADD set a b c")});
  sim::World world(1);
  MachineRig rig(world, {});
  rig.play(log);
  Bytes out;
  resp::Reply reply(out, resp::Protocol::kResp2);
  Outcome outcome;
  EXPECT_TRUE(rig.machine->read_on_thread(testing::Parsed({split("SCARD set")}).request, {}, reply, outcome));
  EXPECT_FALSE(rig.machine->read_on_thread(testing::Parsed({split("SRANDMEMBER set")}).request, {}, reply, outcome));
  EXPECT_EQ(out, ":3\r\n");
}

TEST(Machine, ARestartHasOnlyAFewSecondsOfWorkToDoAgain) {
  WrittenLog log;
  sim::World world(1);
  MachineRig rig(world, {});
  rig.on_proposal = [&](Bytes payload) { log.propose(std::move(payload)); };
  rig.on_reply = [&](uint64_t /*ticket*/, View /*reply*/) { static_cast<sim::Loop&>(rig.env.loop).step_clocks(1s); };
  for (uint64_t ticket = 0; ticket < 9; ++ticket) {
    rig.outbox.add(testing::Parsed({split("INCR n")}).request, ticket);
    world.run_for(100ms);
    rig.play(log);
  }
  EXPECT_EQ(rig.machine->checkpoints(), 1);
}

TEST(Machine, TheDiskReadsOfColdWritesOverlap) {
  WrittenLog log;
  log.write(for_keys(1000, "INCR"));
  sim::World world(1);
  MachineRig rig(world, {});
  rig.play(log);
  rig.go_cold();
  log.write(for_keys(1000, "INCR"));
  EXPECT_LT(rig.play(log), 3 * 5ms);  // simulated time, in which a disk read takes 5 ms
  EXPECT_EQ(rig.read("MGET k0 k999"), R"(["2", "2"])");
}

// Some keys of each entry are about to be evicted when it is prepared, and the reads for the others push them out.
TEST(Machine, AKeyThatIsInMemoryWhenItsWriteIsPreparedStaysUntilThatIsApplied) {
  constexpr int kKeys = 40'000;
  constexpr int kEntries = 40;
  WrittenLog log;
  log.write(for_keys(kKeys, "INCR"));
  sim::World world(1);
  MachineRig rig(world, {.memory_bytes = kMiB + kMiB / 2});
  rig.play(log);
  const uint64_t stalls_before = rig.machine->applier().counters().stalls;
  Rng rng(1);
  for (int entry = 0; entry < kEntries; ++entry) {
    std::vector<Words> commands(300);
    for (Words& command : commands) command = {"INCR", fmt::format("k{}", rng.below(kKeys))};
    log.write(commands);
    rig.play(log);
  }
  EXPECT_EQ(rig.machine->applier().counters().stalls - stalls_before, 0);
  EXPECT_GT(rig.machine->usage().disk_reads, 1000);
}

TEST(Machine, TheDiskReadsOfNewEntriesBeginBeforeTheWritesAheadOfThemAreApplied) {
  WrittenLog log;
  log.write(for_keys(10, "INCR"));
  sim::World world(1);
  MachineRig rig(world, {});
  rig.play(log);
  rig.go_cold();
  log.write({split("INCR k0")});
  rig.play(log);

  const uint64_t misses_before = rig.machine->cache().counters().misses;
  std::vector<uint64_t> misses;
  rig.on_entry = [&] { misses.push_back(rig.machine->cache().counters().misses - misses_before); };
  for (const Bytes key : {"k0", "k1", "k2"}) log.write({{"INCR", key}});
  rig.play(log);
  EXPECT_EQ(misses, (std::vector<uint64_t>{2, 2, 2}));
}

TEST(Machine, TheDiskReadsOfEachWideWriteInABacklogOverlap) {
  WrittenLog log;
  log.upgrade();
  sim::World world(1);
  MachineRig rig(world, {.memory_bytes = kMiB});
  for (int part = 0; part < 16; ++part) {
    log.write({{"EVAL", "for i = 1, 15 do redis.call('HSET', KEYS[1], ARGV[1] .. ':' .. i, ('v'):rep(8000)) end", "1",
                fmt::format("from{}", part % 2), std::to_string(part)}});
  }
  rig.play(log);
  rig.go_cold();
  for (int copy = 0; copy < 115; ++copy) log.write({split(fmt::format("COPY from{} to{}", copy % 2, copy))});
  EXPECT_LT(rig.play(log), 4s);  // simulated time, for some 7,000 reads of 5 ms
}

TEST(Machine, TheDiskReadsOfALongBacklogOverlapThoughTheCacheLosesWhatWasHot) {
  constexpr int kKeys = 6000;
  WrittenLog log;
  for (int key = 0; key < kKeys; ++key) log.write({{"SET", std::to_string(key), Bytes(1000, 'v')}});
  sim::World world(1);
  MachineRig rig(world, {.memory_bytes = 2 * kMiB});
  rig.play(log);
  Rng rng(1);
  for (int entry = 0; entry < 1000; ++entry) {
    std::vector<Words> writes;
    for (int left = 20; left > 0; --left) {
      writes.push_back({"SETRANGE", std::to_string(rng.below(1 + rng.below(1 + rng.below(kKeys)))), "0", "w"});
    }
    log.write(writes);
  }
  EXPECT_LT(rig.play(log), 3s);  // simulated time, for some 9,000 reads of 5 ms
}

TEST(Machine, ALongBacklogOfLargeScriptsIsNotRunDryAgainAtEachStall) {
  constexpr uint64_t kScripts = 30;
  WrittenLog log;
  log.write(for_keys(kScripts, "INCR"));
  sim::World world(1);
  MachineRig rig(world, {});
  rig.play(log);
  rig.go_cold();
  // Each meets its cold key only in its turn.
  const Bytes script = R"(for i = 1, 1000 do redis.call('SET', 'hot' .. i, 1) end
                          if redis.call('INCR', 'count') == ARGV[1] + 1 then redis.call('INCR', 'k' .. ARGV[1]) end)";
  for (uint64_t index = 0; index < kScripts; ++index) log.write({{"EVAL", script, "0", std::to_string(index)}});
  rig.play(log);
  EXPECT_EQ(rig.read("MGET k0 k29"), R"(["2", "2"])");
  EXPECT_LT(rig.machine->applier().counters().prepared, 7 * kScripts);
}

TEST(Machine, TheDiskReadsOfScriptsThatPopOneQueueOverlap) {
  WrittenLog log;
  log.write(for_keys(1000, "INCR"));
  Words push{"RPUSH", "jobs"};
  for (const Words& command : for_keys(1000, "")) push.push_back(command[1]);
  log.write({push});
  sim::World world(1);
  MachineRig rig(world, {});
  rig.play(log);
  rig.go_cold();
  log.write(std::vector(1000, Words{"EVAL", "return redis.call('INCR', redis.call('LPOP', 'jobs'))", "0"}));
  EXPECT_LT(rig.play(log), 50 * 5ms);  // in simulated time; one after another they would take 1000 reads
  EXPECT_EQ(rig.read("MGET k0 k999"), R"(["2", "2"])");
}

TEST(Machine, WritesThatWaitedForTheDiskAreAnsweredOverManyTurns) {
  WrittenLog log;
  sim::World world(1);
  MachineRig rig(world, {});
  rig.on_proposal = [&](Bytes payload) { log.propose(std::move(payload)); };
  const auto increment = [&](uint64_t times) {
    for (; times > 0; --times) rig.outbox.add(testing::Parsed({split("INCR n")}).request, times);
    world.run_for(1ms);
    rig.play(log);
  };
  int replies = 0;
  int turns = 0;
  const auto turn_ends = rig.env.loop.alarm([&] { ++turns; });
  rig.on_reply = [&](uint64_t /*ticket*/, View /*reply*/) {
    ++replies;
    turn_ends->this_turn();
  };
  increment(1000);
  EXPECT_LT(turns, 10);
  rig.go_cold();
  increment(1000);
  EXPECT_EQ(replies, 2000);
  EXPECT_GT(turns, 30);
}

TEST(Machine, TheLoopGetsATurnAfterEachLongOperation) {
  WrittenLog log;
  sim::World world(1);
  MachineRig rig(world, {});
  rig.on_proposal = [&](Bytes payload) { log.propose(std::move(payload)); };
  int turns = 0;
  const auto turn_ends = rig.env.loop.alarm([&] { ++turns; });
  rig.on_reply = [&](uint64_t /*ticket*/, View /*reply*/) { turn_ends->this_turn(); };
  const testing::Parsed script({{"EVAL", "for i = 1, 20000 do redis.call('INCR', 'n') end", "0"}});
  for (uint64_t ticket = 1; ticket <= 4; ++ticket) rig.outbox.add(script.request, ticket);
  world.run_for(1ms);
  rig.play(log);
  world.run_for(1ms);
  EXPECT_EQ(turns, 4);
}

TEST(Machine, AColdQueueIsReadAheadOfItsPops) {
  for (const Bytes pop : {"LPOP", "RPOP"}) {
    WrittenLog log;
    log.write({{"EVAL", "for i = 1, 30000 do redis.call('RPUSH', 'jobs', 'the job of player ' .. i) end", "0"}});
    sim::World world(1);
    MachineRig rig(world, {});
    rig.play(log);
    rig.go_cold();
    for (int entry = 0; entry < 500; ++entry) {
      log.write(std::vector(50, Words{pop, "jobs"}));
      rig.play(log);
      world.run_for(1ms);
    }
    EXPECT_EQ(rig.read("LLEN jobs"), "5000");
    EXPECT_GT(rig.machine->usage().disk_reads, 200);
    EXPECT_LT(rig.machine->applier().counters().stalls, 10);
  }
}

TEST(Machine, TheDiskReadsOfAScriptThatNeedsEachValueOverlap) {
  WrittenLog log;
  log.write({{"EVAL", R"(for i = 1, 2000 do redis.call('MSET', 'json:' .. i, '{"gold":2}', 'n:' .. i, 1) end)", "0"}});
  sim::World world(1);
  MachineRig rig(world, {});
  rig.play(log);
  rig.go_cold();
  log.write({{"EVAL",
              "local n = 0 for i = 1, 2000 do "
              "n = n + cjson.decode(redis.call('GET', 'json:' .. i)).gold + redis.call('GET', 'n:' .. i) end "
              "redis.call('SET', 'sum', n)",
              "0"}});
  EXPECT_LT(rig.play(log), 8 * 5ms);
  EXPECT_EQ(rig.read("GET sum"), R"("6000")");
}

TEST(Machine, AScriptThatFollowsAChainOfColdKeysIsSuspendedAndNotRunAgainAndAgain) {
  WrittenLog log;
  log.write({{"EVAL", "for i = 0, 1999 do redis.call('SET', 'k' .. i, i + 1) end", "0"}});
  sim::World world(1);
  MachineRig rig(world, {.read_delay = 100us});
  rig.play(log);
  rig.go_cold();
  log.write(
      {{"EVAL", "local n = 0 for i = 0, 1999 do n = redis.call('GET', 'k' .. n) + 0 end redis.call('SET', 'sum', n)",
        "0"}});
  rig.play(log);
  EXPECT_EQ(rig.read("GET sum"), R"("2000")");
  EXPECT_EQ(rig.machine->applier().counters().suspensions, 1);
  EXPECT_LT(rig.machine->cache().counters().lookups, 20 * 2000);
}

TEST(Machine, RandomKeysOfALargeColdDatabaseShareTheirListingsAndAreSpreadOverIt) {
  WrittenLog log;
  log.write({{"EVAL", "for i = 1, 70000 do redis.call('SET', i, '') end", "0"}});
  sim::World world(1);
  MachineRig rig(world, {});
  rig.play(log);
  rig.go_cold();
  std::set<Bytes> drawn;
  for (int draw = 0; draw < 5000; ++draw) drawn.insert(rig.read("RANDOMKEY"));
  EXPECT_GT(drawn.size(), 4000);
  EXPECT_LT(rig.machine->usage().disk_reads, 100);

  log.write({{"EVAL", "for i = 1, 4000 do redis.call('DEL', i) end", "0"}});
  rig.play(log);
  for (int draw = 0; draw < 1000; ++draw) EXPECT_GT(std::stoi(rig.read("RANDOMKEY").substr(1)), 4000);
}

TEST(Machine, MayEndWhileAnOperationIsSuspended) {
  WrittenLog log;
  log.write(for_keys(50, "INCR"));
  sim::World world(1);
  MachineRig rig(world, {});
  rig.play(log);
  rig.go_cold();
  world.chaos().force("an operation is suspended", 1);
  log.write({{"EVAL", "for i = 0, 49 do redis.call('SET', 'k' .. i, redis.call('GET', 'k' .. i) + 1) end", "0"}});
  rig.receive(log);
  ASSERT_TRUE(world.run_until([&] { return rig.machine->applier().suspended(); }, 1s));
  rig.restart();
  rig.play(log);
  EXPECT_EQ(rig.read("MGET k0 k49"), R"(["2", "2"])");
}

TEST(Machine, AFullClusterRefusesGrowthAndStillDeletes) {
  WrittenLog log(kMiB);
  log.write({{"SET", "big", Bytes(kMiB, 'x')}});
  log.write({split("SET refused 1"), split("DEL big")});
  log.write({split("SET taken 1")});
  sim::World world(1);
  MachineRig rig(world, {});
  rig.play(log);
  EXPECT_EQ(rig.read("MGET big refused taken"), R"([nil, nil, "1"])");
}

TEST(Machine, ASkippedOperationHasNoEffect) {
  WrittenLog log;
  log.write({split("INCRBY n 1"), split("INCRBY n 10"), split("INCRBY n 100")});
  sim::World world(1);
  MachineRig rig(world, {});
  rig.machine->applier().skip({{.position = 2, .index = 1}});
  rig.play(log);
  EXPECT_EQ(rig.read("GET n"), R"("101")");
}

TEST(Machine, ASuspendedOperationGetsOnThoughItTouchesMoreThanTheCacheHolds) {
  WrittenLog log;
  for (int key = 0; key < 5; ++key) log.write({{"SET", "k" + std::to_string(key), Bytes(6 * kMiB, 'v')}});
  sim::World world(1);
  MachineRig rig(world, {.memory_bytes = 16 * kMiB});
  rig.play(log);
  rig.go_cold();
  world.chaos().force("an operation is suspended", 1);
  log.write({{"EVAL", "for i = 0, 4 do redis.call('INCRBY', 'n', 1 % redis.call('STRLEN', 'k' .. i)) end", "0"}});
  rig.play(log);
  EXPECT_EQ(rig.read("GET n"), R"("5")");
}

}  // namespace
}  // namespace lockstep::machine
