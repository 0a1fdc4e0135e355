#include <gtest/gtest.h>

#include "testing/machine_rig.h"
#include "testing/requests.h"

namespace lockstep::machine {
namespace {

using testing::split;

// The tickets of a cold read (1) and of the write that it rides on (2), in the order of their replies.
std::vector<uint64_t> order_of_replies(Duration until_expiry) {
  testing::WrittenLog log;
  sim::World world(1);
  testing::MachineRig rig(world, {.memory_bytes = 64 * kMiB, .read_delay = 100ms});
  std::vector<uint64_t> order;
  rig.on_proposal = [&](Bytes payload) { log.propose(std::move(payload)); };
  rig.on_reply = [&](uint64_t ticket, View /*reply*/) { order.push_back(ticket); };
  rig.outbox.add(testing::Parsed({split("SET a 1")}).request, 0);
  world.run_for(1ms);
  rig.play(log);
  rig.go_cold();
  order.clear();

  testing::Parsed read({split("GET a")});
  read.request.expires = rig.env.loop.now() + until_expiry;
  rig.outbox.add(read.request, 1);
  rig.outbox.add(testing::Parsed({split("SET b 2")}).request, 2);
  world.run_for(1ms);
  rig.play(log);
  world.run_until([&] { return order.size() == 2; }, 1s);
  return order;
}

TEST(LateRiders, AWritePassesAColdReadOnlyIfThatHasTimeToFinish) {
  EXPECT_EQ(order_of_replies(1500ms), (std::vector<uint64_t>{2, 1}));
  EXPECT_EQ(order_of_replies(0ms), (std::vector<uint64_t>{1, 2}));
}

}  // namespace
}  // namespace lockstep::machine
