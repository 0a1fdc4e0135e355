#include "node/member/auditor.h"

#include <gtest/gtest.h>

#include "node/member/options.h"
#include "testing/machine_rig.h"

namespace lockstep::node {
namespace {

TEST(Auditor, GoesThroughDataOfAnySizeInADay) {
  for (const uint64_t stored : {kMiB, 3 * kGiB, 200 * kGiB, 3072 * kGiB}) {
    EXPECT_LE(stored / Auditor::range_bytes(stored, 2) * Options().audit_interval, 24h) << stored;
  }
}

TEST(Auditor, KeepsTheOldReleasesRangesUntilAllNodesAreNew) {
  EXPECT_EQ(Auditor::range_bytes(3072 * kGiB, 1), 16 * kMiB);
}

class AuditOfMemory : public ::testing::Test {
 protected:
  static constexpr int kKeys = 20'000;

  void SetUp() override {
    write_all("old");
    rig.checkpoint();
  }
  void write_all(const Bytes& value) {
    std::vector<testing::Words> commands(kKeys);
    for (int key = 0; key < kKeys; ++key) commands[key] = {"SET", std::to_string(key), value};
    log.write(commands);
    rig.play(log);
  }
  void begin() {
    const uint64_t before = rig.machine->checkpoints();
    auditor.audit(true);
    ASSERT_TRUE(world.run_until([&] { return rig.machine->checkpoints() > before; }, 60s));
  }
  bool passes() {
    EXPECT_TRUE(world.run_until([&] { return passed.has_value(); }, 60s));
    return passed.value_or(false);
  }

  testing::WrittenLog log;
  sim::World world{1};
  testing::MachineRig rig{world, {}};
  std::optional<bool> passed;
  Auditor auditor{*rig.machine, rig.env.loop.worker("audit", io::Urgency::kBackground), [this](View) { passed = true; },
                  [this](Identity::Health, const Status&) { passed = false; }};
};

TEST_F(AuditOfMemory, GoesOnOverManyTurnsAndFindsAFlippedBitInTheLastRecord) {
  const cache::Item* last = nullptr;
  for (int key = 0; key < kKeys; ++key) {
    const cache::Item* item =
        rig.machine->cache().peek(store::Key::of(rig.machine->state().catalog.databases[0].keys, std::to_string(key)));
    if (last == nullptr || item->hash > last->hash) last = item;
  }
  begin();
  const_cast<char&>(last->value().back()) ^= 1;  // NOLINT(cppcoreguidelines-pro-type-const-cast): as bad memory would
  EXPECT_FALSE(passes());
}

TEST_F(AuditOfMemory, IsNotMisledByAWriteToTheStoreMeanwhile) {
  static_cast<sim::Loop&>(rig.env.loop).processor().set_costs({.turn = 10ms});
  begin();
  write_all("new");
  rig.checkpoint();
  EXPECT_TRUE(passes());
}

}  // namespace
}  // namespace lockstep::node
