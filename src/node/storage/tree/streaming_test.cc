#include <gtest/gtest.h>

#include "node/storage/tree/tree.h"
#include "testing/cache_rig.h"

namespace lockstep::tree {
namespace {

using testing::CacheRig;

class LooseHome final : public Home {
 public:
  LooseHome(cache::Txn& txn, Bytes& root) : Home(txn, CacheRig::kSpace), root_(root) {}

  View root() const override { return root_; }
  void splice_root(size_t offset, size_t removed, View inserted) override { root_.replace(offset, removed, inserted); }
  PageId new_id() override { return ++last_id_; }
  void discard(View /*garbage*/) override {}

 private:
  Bytes& root_;
  PageId last_id_ = 0;
};

TEST(StreamedWalk, ReadsLeavesOfOneItemSideBySide) {
  constexpr size_t kItems = 1000;
  constexpr Shape kShape{.ordered = false};
  CacheRig rig(1, 64 * kMiB);
  Bytes root;
  const Bytes item(1400, 'v');
  rig.transact([&] {
    root.clear();
    LooseHome home(rig.txn, root);
    Tree(home, kShape).fill(std::vector<View>(kItems, item));
  });
  rig.go_cold();

  cache::RetainedSnapshot snapshot(rig.cache, nullptr);
  cache::Hold hold(rig.cache, [] {});
  cache::Txn txn(rig.cache, cache::Txn::Kind::kRetained);
  const Duration start = rig.world.now();
  txn.read_from(&snapshot);
  txn.fetcher().suspend_with([&] { return rig.world.run_until([&] { return !hold.waiting(); }, 1s); });
  txn.begin({}, &hold);
  txn.stream();
  size_t seen = 0;
  LooseHome home(txn, root);
  Tree(home, kShape).each({}, Direction::kForward, [&](View found) { seen += found == item ? 1 : 0; });
  txn.commit();
  EXPECT_EQ(seen, kItems);
  EXPECT_LT(rig.world.now() - start, 30ms);  // a tenth of what they take one after another
}

}  // namespace
}  // namespace lockstep::tree
