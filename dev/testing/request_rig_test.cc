// A plain request must not come to allocate or read the clock more than it does today. These are counts, so a busy
// machine changes nothing. Lower a bound when its path gets cheaper; tools/counts.py prints today's figures.
#include "testing/request_rig.h"

#include <gtest/gtest.h>

#include "testing/quiet.h"

namespace lockstep::testing {
namespace {

struct Bound {
  View name;
  size_t batch;
  double allocations;
  double clock_reads;
};

constexpr auto kBounds = std::to_array<Bound>({
    {"get", 1, 0.1, 3.5},
    {"get", 32, 0.1, 2.5},
    {"hgetall", 1, 0.1, 3.5},
    {"multiplexed", 32, 2, 3},
    {"own-set", 1, 26, 48},
    {"own-set", 32, 5.5, 11.5},
    {"other-set", 1, 13, 20},
    {"other-set", 32, 0.7, 1.5},
    {"other-hincrby", 32, 0.7, 1.5},
    {"other-zincrby", 32, 1.2, 1.5},
});

TEST(RequestCosts, PlainRequestsKeepTheirBoundsOnAllocationsAndClockReads) {
  quiet_logs();
  RequestRig rig({.players = 300});
  for (const Bound& bound : kBounds) {
    SCOPED_TRACE(fmt::format("{} in batches of {}", bound.name, bound.batch));
    rig.prepare(*std::ranges::find(kRequestCases, bound.name, &RequestCase::name), bound.batch);
    const RequestRig::Costs costs = rig.count(512);
    EXPECT_GE(costs.turns * static_cast<double>(bound.batch), 1);  // or the counted node did not do the work
    EXPECT_LE(costs.allocations, bound.allocations);
    EXPECT_LE(costs.clock_reads, bound.clock_reads);
  }
}

}  // namespace
}  // namespace lockstep::testing
