#include "node/machine/apply/page_finder.h"

#include <gtest/gtest.h>

#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

using testing::split;

constexpr int kElements = 40'000;
constexpr int kWrites = 200;  // in each entry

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
    const auto until = static_cast<uint16_t>(rig_.machine->state().allowances.mark() + 100);
    Bytes payload;
    const auto add = [&](const Bytes& command) {
      testing::Parsed parsed({split(command)});
      parsed.request.terms = Terms{.connection = 1, .scale = Terms::kOrdinaryScale, .until = until};  // so it is plain
      encode_request(parsed.request, payload);
    };
    add(fmt::format("INCR small{}", entries_++));
    for (int left = kWrites; left > 0; --left)
      add(fmt::format(fmt::runtime(GetParam()), fmt::format("element:{}", (next_++ * 7907) % kElements)));
    log_.propose(std::move(payload));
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
  fmt::print("DBG {} reads {} waits {} dry {} stalls {}\n", GetParam(), reads, taken / rig_.options.read_delay, counters().dry_runs - before.dry_runs, counters().stalls - before.stalls);
  EXPECT_EQ(counters().plain - before.plain, 7 * kWrites);
  EXPECT_LT(taken / rig_.options.read_delay, reads / 5);
  EXPECT_LT(counters().dry_runs - before.dry_runs, reads * 3 / 2);
}

INSTANTIATE_TEST_SUITE_P(Of, ElementWrites,
                         ::testing::Values("ZINCRBY z 5000 {}", "ZADD z GT 50000 {}", "ZADD z INCR -3000 {}",
                                           "ZADD z 20000 {}:new", "ZREM z {}", "HSET h {} value", "HINCRBY h {} 1",
                                           "HDEL h {}", "SADD s {}:new", "SREM s {}"));

}  // namespace
}  // namespace lockstep::machine
