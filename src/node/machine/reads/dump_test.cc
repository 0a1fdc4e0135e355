#include "node/machine/reads/dump.h"

#include <gtest/gtest.h>

#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

// Tells of each page that is read.
class Watched final : public store::Snapshot {
 public:
  Watched(Machine::SnapshotPtr snapshot, Callback<void() const> on_get)
      : snapshot_(std::move(snapshot)), on_get_(std::move(on_get)) {}

  View checkpoint() const override { return snapshot_->checkpoint(); }
  Result<std::optional<Bytes>> get(const store::Key& key) const override {
    on_get_();
    return snapshot_->get(key);
  }
  Status scan(store::Space space, uint64_t hash, Visitor<bool(const store::Key&, View)> visit) const override {
    return snapshot_->scan(space, hash, visit);
  }

 private:
  Machine::SnapshotPtr snapshot_;
  Callback<void() const> on_get_;
};

TEST(Dump, OneThatIsAbandonedInsideACollectionReadsNoMoreOfIt) {
  sim::World world(1);
  testing::WrittenLog log;
  log.write({{"EVAL", "for i = 1, 20000 do redis.call('RPUSH', 'list', i .. ('e'):rep(40)) end", "0"}});
  testing::MachineRig rig(world, {});
  rig.play(log);
  const auto worker = rig.env.loop.worker("dump", io::Urgency::kBackground);
  Dump dump(rig.env.loop, *worker, [] {}, [](const Status& cause) { ADD_FAILURE() << cause; });
  int reads = 0;
  auto snapshot = std::make_shared<const Watched>(rig.checkpoint(), [&] {
    if (++reads == 10) dump.abandon(failure("short of disk"));
  });
  const std::weak_ptr<const Watched> held = snapshot;
  dump.begin(std::move(snapshot));
  ASSERT_TRUE(world.run_until([&] { return held.expired(); }, 10s));
  EXPECT_EQ(reads, 10);
  EXPECT_EQ(dump.take().status().message(), "short of disk");
}

}  // namespace
}  // namespace lockstep::machine
