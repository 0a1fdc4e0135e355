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

}  // namespace
}  // namespace lockstep::machine
