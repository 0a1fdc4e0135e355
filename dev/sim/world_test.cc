#include "sim/world.h"

#include <gmock/gmock.h>

#include "common/io/files.h"
#include "testing/recorder.h"

namespace lockstep::sim {
namespace {

using ::testing::ElementsAre;
using testing::SocketRecorder;

// Accepts connections, and keeps writing to the next machine of a ring.
struct Chatter {
  Chatter(io::Env& env, Bytes next) : env(env), next(std::move(next)) { tick->this_turn(); }

  void talk() {
    if (!out || !out->closings.empty()) out.emplace(env.network.connect(next));
    out->socket->output() += std::to_string(env.loop.entropy());
    tick->after(10ms);
  }
  size_t heard() const {
    size_t bytes = 0;
    for (const SocketRecorder& recorder : in) bytes += recorder.received.size();
    return bytes;
  }

  io::Env& env;
  Bytes next;
  std::optional<SocketRecorder> out;
  std::deque<SocketRecorder> in;
  std::unique_ptr<io::Listener> listener = *env.network.listen(
      "0.0.0.0:1", io::Traffic::kMembers, [this](auto socket) { in.emplace_back(std::move(socket)); });
  std::unique_ptr<io::Alarm> tick = env.loop.alarm([this] { talk(); });
};

void make_ring(World& world, size_t size) {
  for (size_t index = 0; index < size; ++index) {
    world.add_machine(fmt::format("m{}", index)).boot([=](io::Env& env) {
      return std::make_unique<Chatter>(env, fmt::format("m{}:1", (index + 1) % size));
    });
  }
  world.run_for(50ms);
}

Chatter& chatter(World& world, size_t index) { return *world.machines().at(index).program<Chatter>(); }

uint64_t storm(uint64_t seed) {
  World world(seed);
  make_ring(world, 5);
  for (int round = 0; round < 100; ++round) {
    Machine& machine = world.machines()[world.rng().below(5)];
    const std::array<std::function<void()>, 8> faults{
        [&] { machine.kill(); },         [&] { machine.power_off(); },
        [&] { machine.pause(); },        [&] { machine.restart(); },
        [&] { machine.start(); },        [&] { world.network().isolate(machine.name()); },
        [&] { world.network().heal(); }, [&] { world.network().reset_all(machine.name()); },
    };
    faults.at(world.rng().below(faults.size()))();
    world.run_for(world.between(0ms, 30ms));
  }
  world.network().heal();
  for (Machine& machine : world.machines()) {
    machine.resume();
    machine.start();
  }
  world.run_for(1s);
  for (size_t index = 0; index < 5; ++index) {
    const size_t before = chatter(world, index).heard();
    world.run_for(50ms);
    EXPECT_GT(chatter(world, index).heard(), before) << "seed " << seed;
  }
  return world.fingerprint();
}

TEST(World, ASeedReplaysAndEveryStormEnds) {
  for (uint64_t seed = 0; seed < 50; ++seed) EXPECT_EQ(storm(seed), storm(seed));
  EXPECT_NE(storm(1), storm(2));
}

TEST(World, HoldsAThousandMachines) {
  World world(1);
  make_ring(world, 1000);
  world.run_for(1s);
  EXPECT_GT(chatter(world, 999).heard(), 1000);
}

TEST(World, OneWayCutHoldsBytesBack) {
  World world(1);
  make_ring(world, 2);
  world.network().cut("m0", "m1");
  const std::array before{chatter(world, 0).heard(), chatter(world, 1).heard()};
  world.run_for(1s);
  EXPECT_GT(chatter(world, 0).heard(), before[0]);
  EXPECT_EQ(chatter(world, 1).heard(), before[1]);
  world.network().mend("m0", "m1");
  world.run_for(300ms);
  EXPECT_GT(chatter(world, 1).heard(), before[1] + 2000);
}

TEST(World, PeersHearOfAKillButNotOfAPowerLoss) {
  World world(1);
  make_ring(world, 2);
  world.machine("m0").power_off();
  world.run_for(1s);
  EXPECT_TRUE(chatter(world, 1).in.back().closings.empty());
  world.machine("m0").start();
  world.run_for(1s);
  world.machine("m0").kill();
  world.run_for(1ms);
  EXPECT_FALSE(chatter(world, 1).in.back().closings.empty());
}

TEST(World, ClocksRunThroughAPauseAndDrift) {
  World world(1);
  Machine& machine = world.add_machine("m");
  Loop& loop = machine.loop();
  const Instant began = loop.now();
  const UnixMs wall_began = loop.wall_ms();
  bool rung = false;
  const auto alarm = loop.alarm([&] { rung = true; });
  alarm->after(1s);
  loop.set_drift(0.5);
  loop.step_wall_clock(-1h);
  machine.pause();
  world.run_for(2s);
  EXPECT_FALSE(rung);
  EXPECT_EQ(loop.now() - began, 3s);
  EXPECT_EQ(loop.wall_ms() - wall_began, 3000 - 3'600'000);
  machine.resume();
  EXPECT_TRUE(world.run_until([&] { return rung; }, 1ms));
}

TEST(World, AProcessThatStopsIsDestroyed) {
  World world(1);
  make_ring(world, 2);
  Machine& machine = world.machine("m0");
  machine.env().loop.stop(3);
  world.run_for(1ms);
  EXPECT_EQ(machine.exit_status(), 3);
  EXPECT_EQ(machine.program<Chatter>(), nullptr);
}

TEST(Disk, PowerLossKeepsWhatWasSyncedAndTearsTheRest) {
  std::set<Bytes> outcomes;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    World world(seed);
    Machine& machine = world.add_machine("m");
    Disk& disk = machine.disk();
    auto file = *disk.create("/f", io::Access::kBuffered);
    ASSERT_TRUE(file->write(0, Bytes(3 * kSectorBytes, 'o')).ok() && file->sync().ok());
    ASSERT_TRUE(disk.sync_directory("/").ok());
    ASSERT_TRUE(file->write(kSectorBytes, Bytes(2 * kSectorBytes, 'n')).ok());
    machine.power_off();
    const Bytes left = *io::read_file(disk, "/f");
    outcomes.insert({left.at(0), left.at(kSectorBytes), left.at(2 * kSectorBytes)});
  }
  EXPECT_THAT(outcomes, ElementsAre("onn", "ono", "oon", "ooo"));
}

TEST(Disk, ACrashInTheMiddleOfSealingLeavesOldOrNew) {
  std::set<Bytes> outcomes;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    World world(seed);
    Machine& machine = world.add_machine("m");
    Disk& disk = machine.disk();
    ASSERT_TRUE(io::write_sealed(disk, "/", "f", "old").ok());
    const auto worker = machine.env().loop.worker("w", io::Urgency::kPrompt);
    worker->run([&] { EXPECT_TRUE(io::write_sealed(disk, "/", "f", "new").ok()); }, [] { ADD_FAILURE(); });
    machine.power_off();
    world.run_for(1s);
    outcomes.insert(io::read_sealed(disk, "/", "f").value() + (disk.paths().size() > 1 ? " and a draft" : ""));
  }
  EXPECT_THAT(outcomes, ElementsAre("new", "old", "old and a draft"));
}

TEST(Disk, FillsUpRotsAndGoesBackInTime) {
  World world(1);
  Disk& disk = world.add_machine("m").disk();
  ASSERT_TRUE(io::write_sealed(disk, "/", "f", "first").ok());
  const DiskImage copy = disk.copy();
  disk.set_capacity(100);
  EXPECT_TRUE(absl::IsResourceExhausted(io::write_sealed(disk, "/", "f", Bytes(100, 'x'))));
  disk.flip_bit("/f", 2);
  EXPECT_TRUE(absl::IsDataLoss(io::read_sealed(disk, "/", "f").status()));
  disk.restore(copy);
  EXPECT_EQ(*io::read_sealed(disk, "/", "f"), "first");
}

}  // namespace
}  // namespace lockstep::sim
