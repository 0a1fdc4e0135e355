#include "node/storage/cache/slab_pool.h"

#include <gtest/gtest.h>

#include "common/base/random.h"
#include "sim/world.h"

namespace lockstep::cache {
namespace {

// Each slab is filled with a byte of its own, which it must still hold when it is freed.
class SlabPoolTest : public ::testing::Test {
 protected:
  ~SlabPoolTest() override { shrink_to(0); }

  void grow_to(size_t bytes) {
    while (slabs_.size() * SlabPool::kSlabBytes < bytes) {
      const auto& [slab, byte] = slabs_.emplace_back(static_cast<char*>(pool_.allocate()), 'a' + rng_.below(26));
      std::memset(slab, byte, SlabPool::kSlabBytes);
      world_.run_for(100ms);
    }
    std::shuffle(slabs_.begin(), slabs_.end(), rng_);
  }
  void shrink_to(size_t bytes) {
    for (; slabs_.size() * SlabPool::kSlabBytes > bytes; slabs_.pop_back()) {
      const auto [slab, byte] = slabs_.back();
      EXPECT_TRUE(View(slab, SlabPool::kSlabBytes) == Bytes(SlabPool::kSlabBytes, byte));
      pool_.free(slab);
    }
  }

  sim::World world_{1};
  Rng rng_{1};
  SlabPool pool_{&world_.add_machine("node").env().loop};
  std::vector<std::pair<char*, char>> slabs_;
};

TEST_F(SlabPoolTest, ASmallCacheHasNoHugePage) {
  grow_to(10 * kMiB);
  EXPECT_EQ(pool_.huge_page_bytes(), 0);
}

TEST_F(SlabPoolTest, ALargeOneIsMostlyInHugePagesAndCanShrinkALittleWithoutSplittingAny) {
  grow_to(80 * kMiB);
  const size_t huge_bytes = pool_.huge_page_bytes();
  EXPECT_GT(huge_bytes, 55 * kMiB);
  std::ranges::partition(slabs_, [&](const auto& slab) { return pool_.is_in_huge_page(slab.first); });
  shrink_to(65 * kMiB);
  EXPECT_EQ(pool_.huge_page_bytes(), huge_bytes);
}

TEST_F(SlabPoolTest, ItKeepsLittleOfWhatIsFreedAllOverAndGetsHugePagesAgain) {
  for (int round = 0; round < 3; ++round) {
    grow_to(80 * kMiB);
    EXPECT_GT(pool_.huge_page_bytes(), 50 * kMiB);
    shrink_to(20 * kMiB);
    EXPECT_LT(pool_.unused_bytes(), 3 * kMiB);
  }
}

}  // namespace
}  // namespace lockstep::cache
