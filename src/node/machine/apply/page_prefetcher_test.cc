#include "node/machine/apply/page_prefetcher.h"

#include <gtest/gtest.h>

#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

using testing::split;
using testing::Words;

constexpr int kElements = 40'000;
constexpr int kWrites = 100;  // in each entry

// A large sorted set, hash and set, and small keys whose reads keep the prepare stage at work.
class ElementWrites : public ::testing::TestWithParam<const char*> {
 protected:
  ElementWrites() {
    const Bytes fill = R"(for i = ARGV[1] + 0, ARGV[1] + 999 do
                            redis.call('ZADD', 'z', i * 7919 % 40000, 'element:' .. i)
                            redis.call('HSET', 'h', 'element:' .. i, i)
                            redis.call('SADD', 's', 'element:' .. i)
                          end
                          redis.call('SET', 'small' .. ARGV[1] / 1000, 0))";
    log_.upgrade();
    for (int first = 0; first < kElements; first += 1000) log_.write({{"EVAL", fill, "0", std::to_string(first)}});
    rig_.play(log_);
    rig_.go_cold();
  }

  Duration play_entry() {
    std::vector<Words> writes = {{"INCR", fmt::format("small{}", entries_++)}};
    while (writes.size() < kWrites) {
      const int element = (next_++ * 7907) % kElements;
      writes.push_back(split(fmt::format(fmt::runtime(GetParam()), fmt::format("element:{}", element))));
    }
    log_.write(writes);
    return rig_.play(log_);
  }
  const ApplyCounters& counters() const { return rig_.machine->applier().counters(); }

  sim::World world_{1};
  testing::WrittenLog log_;
  testing::MachineRig rig_{world_, {}};
  int entries_ = 0;
  int next_ = 0;
};

// As more and more of the pages are in memory, so that no credit for dry runs would last.
TEST_P(ElementWrites, HaveTheirColdPagesReadSideBySide) {
  EXPECT_LT(play_entry() / rig_.options.read_delay, 10);
  while (entries_ < 30) EXPECT_LT(play_entry() / rig_.options.read_delay, 4) << "entry " << entries_;
}

TEST_P(ElementWrites, AreNotRunDryIfTheirPagesAreInMemory) {
  play_entry();
  for (const char* read : {"ZRANGE z 0 -1", "ZSCAN z 0 COUNT 99999", "HGETALL h", "SMEMBERS s"}) rig_.read(read);
  const uint64_t dry_runs = counters().dry_runs;
  for (int entry = 0; entry < 5; ++entry) play_entry();
  EXPECT_LT(counters().dry_runs - dry_runs, 5);  // for leaves so small that they may be joined
}

INSTANTIATE_TEST_SUITE_P(Of, ElementWrites,
                         ::testing::Values("ZINCRBY z 5000 {}", "ZADD z GT 50000 {}", "ZADD z INCR -3000 {}",
                                           "ZADD z 20000 {}:new", "ZREM z {}", "HSET h {} value", "HINCRBY h {} 1",
                                           "HDEL h {}", "SADD s {}:new", "SREM s {}"));

}  // namespace
}  // namespace lockstep::machine
