// Each command on a queue finds its element only once the one before has run. Many in a row must not wait one by one.
#include <gtest/gtest.h>

#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

using testing::split;
using testing::Words;

constexpr int kElements = 600;
constexpr int kCommands = 500;

class ColdQueue : public ::testing::TestWithParam<const char*> {};

TEST_P(ColdQueue, IsWorkedOffWithFewWaits) {
  sim::World world(1);
  testing::WrittenLog log;
  log.upgrade();
  for (int index = 1; index <= kElements; ++index) {
    const Bytes job = fmt::format("{:j<5000}", index);
    const Bytes number = std::to_string(index);
    log.write({{"XADD", "x", number, "job", job}, {"RPUSH", "l", job}, {"ZADD", "z", number, job}});
  }
  log.write({split("XGROUP CREATE x fresh 0"), split("XGROUP CREATE x taken 0"),
             split("XREADGROUP GROUP taken first STREAMS x >")});
  log.now += 100'000;
  testing::MachineRig rig(world, {});
  rig.play(log);
  rig.go_cold();
  log.write(std::vector<Words>(kCommands, split(GetParam())));
  EXPECT_LT(rig.play(log) / rig.options.read_delay, kCommands / 8);
}

INSTANTIATE_TEST_SUITE_P(Of, ColdQueue,
                         ::testing::Values("XREADGROUP GROUP fresh one COUNT 1 STREAMS x >",
                                           "XREADGROUP GROUP fresh one COUNT 2 NOACK STREAMS x >",
                                           "XAUTOCLAIM x taken second 50000 - COUNT 1", "XADD x MAXLEN 600 * job small",
                                           "XADD x MAXLEN ~ 600 * job small", "LMOVE l done LEFT RIGHT",
                                           "ZREMRANGEBYRANK z 0 0", "EVAL return(redis.call('lpop',KEYS[1])) 1 l",
                                           "EVAL return(redis.call('rpop',KEYS[1])) 1 l"));

// Each of these removes several pages of small elements.
class ColdBacklog : public ::testing::TestWithParam<const char*> {};

TEST_P(ColdBacklog, IsWorkedOffInBatchesWithFewWaits) {
  constexpr int kBatches = 400;
  sim::World world(1);
  testing::WrittenLog log;
  log.upgrade();
  const Bytes batch = GetParam();
  const auto names = [&](View key) { return batch.find(key) != Bytes::npos; };
  const View add = names(" z ") ? "'ZADD', 'z', i" : names(" x ") ? "'XADD', 'x', i, 'job'" : "'RPUSH', 'l'";
  const Bytes fill = fmt::format("for i = ARGV[1] + 1, ARGV[1] + 4000 do redis.call({}, i .. ('j'):rep(100)) end", add);
  for (int first = 0; first < 100 * kBatches; first += 4000) log.write({{"EVAL", fill, "0", std::to_string(first)}});
  testing::MachineRig rig(world, {});
  rig.play(log);
  rig.go_cold();
  std::vector<Words> batches;
  for (int done = 1; done < kBatches; ++done) batches.push_back(split(fmt::format(fmt::runtime(batch), 100 * done)));
  log.write(batches);
  EXPECT_LT(rig.play(log) / rig.options.read_delay, kBatches / 3);
  EXPECT_LT(rig.machine->applier().counters().stalls, kBatches);
}

INSTANTIATE_TEST_SUITE_P(
    Of, ColdBacklog,
    ::testing::Values("LTRIM l 100 -1", "LTRIM l 0 -101", "LPOP l 100", "RPOP l 100", "ZPOPMIN z 100",
                      "ZREMRANGEBYRANK z 0 99", "ZREMRANGEBYSCORE z 0 {}", "XTRIM x MINID {}",
                      "EVAL redis.call('lrange',KEYS[1],0,99)redis.call('ltrim',KEYS[1],100,-1) 1 l"));

// No two of these scripts are of one kind, so none is rehearsed. On real cores there is no time for that either.
TEST(ColdSortedSet, IsPoppedInBatchesWithFewWaitsFromEitherEnd) {
  constexpr int kPops = 200;
  for (const View pop : {"zpopmin", "zpopmax"}) {
    sim::World world(1);
    testing::WrittenLog log;
    log.upgrade();
    for (const Bytes first : {"0", "20000"}) {
      log.write({{"EVAL", "for i = ARGV[1] + 1, ARGV[1] + 20000 do redis.call('ZADD', 'z', i, i .. ('j'):rep(100)) end",
                  "0", first}});
    }
    testing::MachineRig rig(world, {});
    rig.play(log);
    rig.go_cold();
    std::vector<Words> pops;
    for (int index = 0; index < kPops; ++index)
      pops.push_back({"EVAL", fmt::format("redis.call('{}', KEYS[1], 40) return {}", pop, index), "1", "z"});
    log.write(pops);
    EXPECT_LT(rig.play(log) / rig.options.read_delay, kPops / 2) << pop;
    EXPECT_EQ(rig.read("ZCARD z"), "32000");
  }
}

TEST(SlowDisk, GetsManyReadsAtOnceThoughTheLoopIsBusy) {
  constexpr int kKeys = 20'000;
  sim::World world(1);
  testing::WrittenLog log;
  log.write({{"EVAL", "for i = 1, ARGV[1] do redis.call('SET', i, 1) end", "0", std::to_string(kKeys)}});
  testing::MachineRig rig(world, {.read_delay = 10ms});
  rig.play(log);
  rig.go_cold();
  std::unique_ptr<io::Alarm> other_work = rig.env.loop.alarm([&] {
    world.machines().front().loop().processor().work(Duration(world.rng().below(6000)));
    other_work->after(2ms);
  });
  other_work->after(2ms);
  Words erase{"DEL"};
  for (int key = 1; key <= kKeys; ++key) erase.push_back(std::to_string(key));
  log.write({erase});
  EXPECT_LT(rig.play(log) / rig.options.read_delay, kKeys / 200);
}

}  // namespace
}  // namespace lockstep::machine
