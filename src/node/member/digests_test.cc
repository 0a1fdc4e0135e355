#include <gmock/gmock.h>

#include "common/base/logging.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/new_node.h"
#include "sim/cluster/seeds.h"
#include "testing/known_fault.h"

namespace lockstep::node {
namespace {

TEST(Digests, KnownFaultOneIsRefusedIfKeysAreOverwrittenWhileTheIndexIsFull) {
  constexpr int kKeys = 40'000;
  set_least_severity(Severity::kFatal);
  sim::World world(sim::first_seed([](sim::Cluster& drawn) { return drawn.nodes().size() == 1; }));
  sim::Verdict verdict(world);
  sim::Cluster cluster(world);
  cluster.node(0).retire();
  sim::Member& member = sim::add_node(cluster, 128 * kKiB);
  ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
  sim::Connection writer(cluster, verdict, 1);
  const auto write_from = [&](int first) {
    writer.send({"EVAL", "for i = ARGV[1], ARGV[1] + 499 do redis.call('INCR', i) end", "0", std::to_string(first)});
    ASSERT_TRUE(world.run_until([&] { return writer.idle(); }, 10s));
  };
  for (int first = 0; first < kKeys; first += 500) write_from(first);

  member.machine.disk().timing().read = {5ms, 5ms};
  sim::Connection asker(cluster, verdict, 1);
  Bytes error;
  asker.send({"LOCKSTEP", "DIGEST"}, [&](const sim::Answer& answer) { error = answer.value.text; });
  for (int first = 0; !asker.idle(); first = (first + 500) % kKeys) write_from(first);
  EXPECT_KNOWN_FAULT(error.ends_with("or its memory"), "its snapshot would keep a second index in memory");
}

}  // namespace
}  // namespace lockstep::node
