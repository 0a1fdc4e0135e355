#include "node/machine/run/fiber.h"

#include <gtest/gtest.h>

#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

// Pauses inside a `catch`, and then throws again what it has caught.
Task catcher(std::optional<Fiber>& fiber, int thrown, int& caught) {
  return [&fiber, thrown, &caught] {
    try {
      try {
        throw int{thrown};
      } catch (int) {
        fiber->yield();
        throw;
      }
    } catch (int again) {
      caught = again;
    }
  };
}

TEST(Fiber, KeepsItsCaughtExceptionsToItself) {
  std::array<std::optional<Fiber>, 2> fibers;
  std::array<int, 2> caught{};
  for (const int index : {0, 1}) {
    fibers[index].emplace(catcher(fibers[index], index + 1, caught[index]));
    ASSERT_FALSE(fibers[index]->resume());
    EXPECT_FALSE(std::current_exception());
  }
  for (const int index : {0, 1}) ASSERT_TRUE(fibers[index]->resume());
  EXPECT_EQ(caught, (std::array{1, 2}));
}

TEST(Fiber, LeavesNoMeterBehindWhileCodeFailsToCompile) {
  Bytes source;
  for (int line = 0; line < 20'000; ++line) source += "ARGV[1] = KEYS[1]\n";
  testing::WrittenLog log;
  log.write({{"SCRIPT", "LOAD", source + "end"}, {"FUNCTION", "LOAD", "#!lua name=stuck\nwhile true do end"}});
  sim::World world(1);
  testing::MachineRig rig(world, {});
  world.chaos().force("a long operation pauses", 1);
  rig.receive(log);
  int reads_within = 0;
  ASSERT_TRUE(world.run_until(
      [&] {
        if (rig.machine->applier().suspended()) reads_within += rig.read("EVAL_RO return(1) 0") == "1" ? 1 : 0;
        return rig.machine->state().position == log.entries.size();
      },
      10s));
  EXPECT_GE(reads_within, 2);
}

}  // namespace
}  // namespace lockstep::machine
