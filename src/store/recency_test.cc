#include "store/recency.h"

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "base/random.h"

namespace lockstep::store {
namespace {

TEST(Recency, IsNeverBeforeTheLastWriteEvenAsItsStampsRunOut) {
  Recency recency(4096);
  Rng rng(1);
  std::vector<uint64_t> last_written(5000);
  for (int batches = 0; batches < 140'000; ++batches) {
    const uint64_t written = rng.below(last_written.size());
    last_written[written] = recency.begin_batch();
    recency.note_write(Rng(written)());
    const uint64_t asked = rng.below(last_written.size());
    ASSERT_GE(recency.last_batch(Rng(asked)()), last_written[asked]);
    ASSERT_EQ(recency.last_batch(Rng(written)()), last_written[written]);
  }
}

TEST(Recency, RulesOutTheLatestBatchesForNearlyAllOtherKeys) {
  Recency recency(256 * kKiB);
  Rng rng(1);
  for (int batch = 1; batch <= 100; ++batch) {
    recency.begin_batch();
    for (int key = 0; key < 1000; ++key) recency.note_write(rng());
  }
  int passed = 0;
  for (int key = 0; key < 10'000; ++key) passed += recency.last_batch(rng()) > 90 ? 1 : 0;
  EXPECT_LT(passed, 350);
}

}  // namespace
}  // namespace lockstep::store
