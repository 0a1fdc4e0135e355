#include "node/storage/catchup/tail.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace lockstep::catchup {
namespace {

TEST(Tail, KeepsWithinItsLimitThoughEntriesGoOnArriving) {
  sim::World world(1);
  sim::Machine& machine = world.add_machine("node");
  const auto worker = machine.env().loop.worker("tail", io::Urgency::kPrompt);
  Tail tail(machine.disk(), *worker, "tail", 4 * kMiB, [] {});
  const auto payload = std::make_shared<const Bytes>(kMiB, 'p');
  for (Position position = 1; position <= 7; ++position) {
    tail.append({.position = position, .proposals = {{7, position, *payload}}, .storage = payload, .bytes = kMiB + 64});
    world.run_for(100ms);
  }
  EXPECT_TRUE(tail.full());
  EXPECT_LE(machine.disk().used_bytes(), 4 * kMiB);
  size_t taken = 0;
  EXPECT_TRUE(world.run_until([&] { return (taken += tail.take().size()) == 7; }, 1s));
}

TEST(Tail, SkipsTheFilesThatACheckpointCovers) {
  sim::World world(1);
  sim::Machine& machine = world.add_machine("node");
  const auto worker = machine.env().loop.worker("tail", io::Urgency::kPrompt);
  Tail tail(machine.disk(), *worker, "tail", kGiB, [] {});
  const auto payload = std::make_shared<const Bytes>(kMiB / 2, 'p');  // two fill a file
  for (Position position = 1; position <= 8; ++position)
    tail.append({.position = position, .proposals = {{7, position, *payload}}, .storage = payload, .bytes = kMiB / 2});
  tail.skip_through(5);
  world.run_for(1s);
  EXPECT_LT(machine.disk().used_bytes(), 3 * kMiB);
  std::vector<Position> taken;
  const auto take_all = [&] {
    for (const feed::Entry& entry : tail.take()) taken.push_back(entry.position);
    return tail.empty();
  };
  ASSERT_TRUE(world.run_until(take_all, 1s));
  EXPECT_EQ(taken, (std::vector<Position>{5, 6, 7, 8}));
}

TEST(Tail, GivesBackEveryEntryInOrderWhileMoreArrive) {
  sim::World world(1);
  io::Env& env = world.add_machine("node").env();
  const auto worker = env.loop.worker("tail", io::Urgency::kPrompt);
  Tail tail(env.disk, *worker, "tail", kGiB, [] {});
  Position appended = 0;
  Position taken = 0;
  for (int round = 0; round < 400 || !tail.empty(); ++round) {
    for (int left = round < 400 ? 5 : 0; left > 0; --left) {
      const auto payload = std::make_shared<const Bytes>(9000, static_cast<char>(++appended));
      tail.append({.position = appended, .proposals = {{7, appended, *payload}}, .storage = payload, .bytes = 9000});
    }
    world.run_for(1ms);
    if (round < 200) continue;
    for (const feed::Entry& entry : tail.take()) {
      ASSERT_EQ(entry.position, ++taken);
      ASSERT_EQ(entry.proposals.at(0).payload, Bytes(9000, static_cast<char>(taken)));
    }
  }
  EXPECT_EQ(taken, 2000);
}

}  // namespace
}  // namespace lockstep::catchup
