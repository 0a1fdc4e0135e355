#include "node/machine/apply/preparer.h"

#include <gtest/gtest.h>

#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

using testing::split;

constexpr int kElements = 40'000;
constexpr int kWrites = 200;  // in each entry

// As one entry of plain writes, which have terms.
void write_plain(testing::WrittenLog& log, const testing::MachineRig& rig, const std::vector<Bytes>& commands) {
  const auto until = static_cast<uint16_t>(rig.machine->state().allowances.mark() + 100);
  Bytes payload;
  for (const Bytes& command : commands) {
    testing::Parsed parsed({split(command)});
    parsed.request.terms = Terms{.connection = 1, .scale = Terms::kOrdinaryScale, .until = until};
    encode_request(parsed.request, payload);
  }
  log.propose(std::move(payload));
}

// The large values do not fit in the cache together, so most are lost again before their turn. Some keys come twice.
TEST(PlainWrites, HaveTheirColdKeysReadSideBySide) {
  for (const int value_bytes : {10, 20'000}) {
    constexpr int kKeys = 400;
    sim::World world(1);
    testing::WrittenLog log;
    log.upgrade();
    for (int key = 0; key < kKeys; ++key) log.write({{"SET", fmt::format("k{}", key), Bytes(value_bytes, 'v')}});
    testing::MachineRig rig(world, {.memory_bytes = 2 * kMiB});
    rig.play(log);
    for (int round = 0; round < 3; ++round) {
      rig.go_cold();
      std::vector<Bytes> writes;
      for (int key = 0; key < kKeys; ++key)
        writes.insert(writes.end(), key % 10 == 0 ? 2 : 1, fmt::format("APPEND k{} w", key));
      write_plain(log, rig, writes);
      EXPECT_LT(rig.play(log) / rig.options.read_delay, kKeys / 20) << value_bytes;
    }
    EXPECT_EQ(rig.read("STRLEN k10"), std::to_string(value_bytes + 6));
  }
}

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
    std::vector<Bytes> writes = {fmt::format("INCR small{}", entries_++)};
    for (int left = kWrites; left > 0; --left)
      writes.push_back(fmt::format(fmt::runtime(GetParam()), fmt::format("element:{}", (next_++ * 7907) % kElements)));
    write_plain(log_, rig_, writes);
    return rig_.play(log_);
  }
  const ApplyCounters& counters() const { return rig_.machine->applier().counters(); }

  sim::World world_{1};
  testing::WrittenLog log_;
  testing::MachineRig rig_{world_, {}};
  int entries_ = 0;
  int next_ = 0;
};

// More and more of the pages are in memory as it goes on.
TEST_P(ElementWrites, HaveTheirColdPagesReadSideBySideAndAreRunDryOnlyForThose) {
  while (entries_ < 3) EXPECT_LT(play_entry() / rig_.options.read_delay, 20);
  const ApplyCounters before = counters();
  const uint64_t reads_before = rig_.machine->usage().disk_reads;
  Duration taken{0};
  while (entries_ < 10) taken += play_entry();
  const uint64_t reads = rig_.machine->usage().disk_reads - reads_before;
  EXPECT_GT(counters().plain - before.plain, 3 * kWrites);  // one that waits at the front takes the general path
  EXPECT_LT(taken / rig_.options.read_delay, reads / 5);
  EXPECT_LT(counters().dry_runs - before.dry_runs, reads * 3 / 2);
}

// One write in 50 meets a cold page, which is too few to keep dry runs going in a short queue.
TEST_P(ElementWrites, DoNotStallWhenFewOfTheirPagesAreCold) {
  const auto play_short_entry = [&] {
    std::vector<Bytes> writes = {fmt::format("INCR small{}", entries_++)};
    const auto write_to = [&](int element) {
      writes.push_back(fmt::format(fmt::runtime(GetParam()), fmt::format("element:{}", element)));
    };
    while (writes.size() < 50) write_to(0);
    write_to((++next_ * 7907) % kElements);
    write_plain(log_, rig_, writes);
    rig_.play(log_);
  };
  while (entries_ < 10) play_short_entry();
  const uint64_t stalls_before = counters().stalls;
  while (entries_ < 30) play_short_entry();
  // A member's place among the scores is known only once its score has been read, and by then its write is the first.
  const int second_reads = View(GetParam()).starts_with('Z') ? 20 : 0;
  EXPECT_LT(counters().stalls - stalls_before, 5 + second_reads);
}

INSTANTIATE_TEST_SUITE_P(Of, ElementWrites,
                         ::testing::Values("ZINCRBY z 5000 {}", "ZADD z GT 50000 {}", "ZADD z INCR -3000 {}",
                                           "ZADD z 20000 {}:new", "ZREM z {}", "HSET h {} value", "HINCRBY h {} 1",
                                           "HDEL h {}", "SADD s {}:new", "SREM s {}"));

}  // namespace
}  // namespace lockstep::machine
