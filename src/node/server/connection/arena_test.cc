#include "node/server/connection/arena.h"

#include <gtest/gtest.h>

#include <deque>

#include "common/base/random.h"

namespace lockstep::server {
namespace {

TEST(Arena, KeepsEachStringAndHoldsLittleMoreThanThoseThatAreLeft) {
  Rng rng(1);
  for (const size_t depth : {1, 3, 1000}) {
    Arena arena;
    std::deque<std::pair<Arena::String, Bytes>> queue;
    size_t bytes = 0;
    for (int count = 0; count < 20'000; ++count) {
      const Bytes text(rng.below(rng.chance(0.01) ? 20'000 : 500), static_cast<char>(count));
      queue.emplace_back(Arena::String(arena, text), text);
      bytes += text.size();
      if (queue.size() <= depth) continue;
      if (rng.chance(0.2)) std::swap(queue[0], queue[1]);
      ASSERT_EQ(queue.front().first.view(), queue.front().second);
      bytes -= queue.front().second.size();
      queue.pop_front();
      ASSERT_LE(arena.held_bytes(), bytes + (bytes / 2) + (16 * kKiB));
    }
    queue.clear();
    EXPECT_EQ(arena.held_bytes(), 0);
    const Arena::String alone(arena, "reply");
    EXPECT_LE(arena.held_bytes(), 32);
  }
}

}  // namespace
}  // namespace lockstep::server
