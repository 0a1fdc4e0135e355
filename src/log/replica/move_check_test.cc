#include "log/replica/move_check.h"

#include <gtest/gtest.h>

#include "common/io/files.h"
#include "sim/world.h"

namespace lockstep::log {
namespace {

// The simulator's clock stands still while a replica reads its log, so no test of a cluster shows this.
TEST(MoveCheck, TheTimeThatItTookToReadTheLogCountsTowardsTheWaitAfterAMove) {
  for (const Duration reading : {3s, 20s}) {
    sim::World world(1);
    sim::Machine& machine = world.add_machine("log");
    Options options{.directory = "log"};
    options.directory_id = 2;
    machine.boot([&](io::Env& env) {
      EXPECT_TRUE(env.disk.make_directory("log").ok());
      EXPECT_TRUE(io::write_sealed(env.disk, "log", "home", "elsewhere").ok());
      const Instant started = env.loop.now() - reading;
      auto check = std::make_unique<MoveCheck>(env, options, 1, started);
      EXPECT_EQ(check->settled_at() - started, 8s);
      return check;
    });
    const auto moved_in = [&] { return io::read_sealed(machine.disk(), "log", "home").value_or("") != "elsewhere"; };
    const Duration began = world.now();
    ASSERT_TRUE(world.run_until(moved_in, 20s));
    EXPECT_NEAR((world.now() - began) / 1ms, std::max<Duration>(8s - reading, 0s) / 1ms, 100);
  }
}

}  // namespace
}  // namespace lockstep::log
