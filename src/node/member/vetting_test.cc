#include "node/member/vetting.h"

#include <gtest/gtest.h>

#include "testing/machine_rig.h"

namespace lockstep::node {
namespace {

// Release 0.2.0 had behaviour 1, under which no limit followed a node's memory.
TEST(Vetting, FindsAValueFromBehaviour1ThatIsTooLargeForTheNode) {
  sim::World world(1);
  testing::MachineRig rig(world, {});
  testing::WrittenLog log;
  log.write({{"HSET", "save", "blob", Bytes(6 * kMiB, 'v')}});
  rig.play(log);
  ASSERT_EQ(rig.machine->state().catalog.behaviour, 1);

  const auto verdict_for = [&](uint64_t memory_bytes) {
    std::optional<Status> verdict;
    const Vetting vetting(*rig.machine, rig.env.loop.worker("vet", io::Urgency::kPrompt), memory_bytes,
                          [&](const Status& status) { verdict = status; });
    world.run_until([&] { return verdict.has_value(); }, 10s);
    return verdict.value_or(absl::DeadlineExceededError("no verdict"));
  };
  EXPECT_TRUE(Vetting::is_needed(*rig.machine, 64 * kMiB));
  EXPECT_TRUE(absl::IsOutOfRange(verdict_for(64 * kMiB)));
  EXPECT_EQ(verdict_for(128 * kMiB), Status());
}

}  // namespace
}  // namespace lockstep::node
