#include "node/storage/cache/queue.h"

#include <gtest/gtest.h>

#include <deque>

#include "common/base/random.h"
#include "node/storage/cache/heap.h"

namespace lockstep::cache {
namespace {

TEST(Queue, AgreesWithADequeWhileItGrowsAndShrinks) {
  Heap heap;
  Queue queue(0);
  std::deque<Item*> model;
  Rng rng(1);
  for (int step = 0; step < 200'000; ++step) {
    const bool grows = step % 50'000 < 20'000;
    if (model.empty() || rng.chance(grows ? 0.7 : 0.38)) {
      queue.push(model.emplace_back(heap.make({}, 0)));
    } else {
      ASSERT_EQ(queue.pop(), model.front());
      Item::destroy(model.front());
      model.pop_front();
    }
    ASSERT_EQ(queue.size(), model.size());
    if (model.empty()) continue;
    const size_t index = rng.below(model.size());
    ASSERT_EQ(queue[index], model[index]);
    Item* item = heap.make({}, 0);
    queue.replace(model[index], item);
    Item::destroy(std::exchange(model[index], item));
  }
}

}  // namespace
}  // namespace lockstep::cache
