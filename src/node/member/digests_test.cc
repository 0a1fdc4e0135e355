#include <gmock/gmock.h>

#include "common/base/logging.h"
#include "node/machine/reads/dump.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/new_node.h"
#include "sim/cluster/seeds.h"
#include "testing/known_fault.h"

namespace lockstep::node {
namespace {

// A node whose index is nearly full, and whose disk is slow to read.
class FullIndex : public ::testing::Test {
 protected:
  static void SetUpTestSuite() { set_least_severity(Severity::kFatal); }
  void SetUp() override {
    cluster.node(0).retire();
    sim::add_node(cluster, 128 * kKiB);
    ASSERT_TRUE(world.run_until([&] { return cluster.healthy(); }, 15s));
    for (int first = 0; first < kKeys; first += 500) write_from(first);
    cluster.node(1).machine.disk().timing().read = {5ms, 5ms};
  }
  void overwrite_until(Visitor<bool()> done) {
    const Duration end = world.now() + 60s;
    for (int first = 0; !done() && !HasFailure(); first = (first + 500) % kKeys) {
      ASSERT_LT(world.now(), end);
      write_from(first);
    }
  }
  Bytes text_of_reply_beside_overwrites(const sim::Words& words) {
    sim::Connection asker(cluster, verdict, 1);
    Bytes text;
    asker.send(words, [&](const sim::Answer& answer) { text = answer.value.text; });
    overwrite_until([&] { return asker.idle(); });
    return text;
  }

  sim::World world{sim::first_seed([](sim::Cluster& drawn) { return drawn.nodes().size() == 1; })};
  sim::Verdict verdict{world};
  sim::Cluster cluster{world};

 private:
  static constexpr int kKeys = 40'000;

  void write_from(int first) {
    if (!writer_ || !writer_->sound()) writer_.emplace(cluster, verdict, 1);
    writer_->send({"EVAL", "for i = ARGV[1], ARGV[1] + 499 do redis.call('INCR', i) end", "0", std::to_string(first)});
    ASSERT_TRUE(world.run_until([&] { return writer_->idle(); }, 10s));
  }

  std::optional<sim::Connection> writer_;
};

using Digests = FullIndex;

TEST_F(Digests, KnownFaultOneIsRefusedIfKeysAreOverwrittenWhileTheIndexIsFull) {
  bool is_refused = false;
  for (int tries = 0; tries < 10 && !is_refused; ++tries)
    is_refused = text_of_reply_beside_overwrites({"LOCKSTEP", "DIGEST"}).ends_with("or its memory");
  EXPECT_KNOWN_FAULT(is_refused, "its snapshot would keep a second index in memory");
}

TEST_F(FullIndex, KnownFaultOverwritesEndADump) {
  const std::shared_ptr<machine::Dump> dump = cluster.node(1).node()->dump([] {}).value();
  Status status;
  overwrite_until([&] {
    status = dump->take().status();
    return !status.ok() || (dump->steps() > 0 && !dump->holds_snapshot());
  });
  EXPECT_KNOWN_FAULT(message_of(status).ends_with("short of memory"), "it gives way as a digest does");
}

TEST_F(FullIndex, KnownFaultOverwritesEndALongRead) {
  world.chaos().force("a long read is overtaken", 1);  // so it begins again on a checkpoint
  const sim::Words read{"KEYS", "none*"};
  cluster.node(1).machine.disk().timing().read = {30ms, 30ms};
  Bytes text;
  for (int tries = 0; tries < 10 && text.empty(); ++tries) text = text_of_reply_beside_overwrites(read);

  world.run_for(10s);  // for the merges
  sim::Connection alone(cluster, verdict, 1);
  alone.send(read, [](const sim::Answer& answer) { EXPECT_TRUE(answer.is(resp::Type::kArray)); });
  ASSERT_TRUE(world.run_until([&] { return alone.idle(); }, 60s));
  EXPECT_KNOWN_FAULT(text.starts_with("TRYAGAIN writes needed"), "its checkpoint gives way as a digest's does");
}

}  // namespace
}  // namespace lockstep::node
