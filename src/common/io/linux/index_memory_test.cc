#include "common/io/index_memory.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>
#include <span>
#include <thread>
#include <utility>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/random.h"

namespace lockstep::io {
namespace {

// Each array is filled with a byte of its own, so two that overlap are found out.
class Arrays {
 public:
  Arrays(IndexMemory& memory, uint64_t seed) : memory_(memory), rng_(seed) {}
  Arrays(const Arrays&) = delete;
  Arrays& operator=(const Arrays&) = delete;
  ~Arrays() { shrink_to(0); }

  void grow_to(size_t bytes) {
    while (bytes_ < bytes) {
      const size_t size = 1 + rng_.below(rng_.chance(0.01) ? 2 * IndexMemory::kArrayBytesMax : 32 * kKiB);
      arrays_.emplace_back(static_cast<char*>(memory_.allocate(size)), size);
      std::memset(arrays_.back().data(), static_cast<char>(size), size);
      bytes_ += size;
      memory_.await_page();
    }
  }
  void shrink_to(size_t bytes) {
    while (bytes_ > bytes) {
      const std::span<char> array = std::exchange(arrays_[rng_.below(arrays_.size())], arrays_.back());
      arrays_.pop_back();
      EXPECT_EQ(std::ranges::count(array, static_cast<char>(array.size())), array.size());
      memory_.free(array.data(), array.size());
      bytes_ -= array.size();
    }
  }
  double share_in_pages() const {
    const auto count = std::ranges::count_if(arrays_, [&](auto array) { return memory_.is_in_page(array.data()); });
    return static_cast<double>(count) / static_cast<double>(arrays_.size());
  }

 private:
  IndexMemory& memory_;
  Rng rng_;
  std::vector<std::span<char>> arrays_;
  size_t bytes_ = 0;
};

TEST(IndexMemory, TakesNoPageWithoutALimitOrForLittle) {
  IndexMemory memory;
  Arrays arrays(memory, 1);
  arrays.grow_to(8 * kMiB);
  arrays.shrink_to(0);
  memory.set_limit(16 * kMiB);
  arrays.grow_to(100 * kKiB);
  EXPECT_EQ(memory.page_bytes(), 0);
}

TEST(IndexMemory, FillsItsHolesKeepsToItsLimitAndGivesItsPagesBack) {
  IndexMemory memory;
  memory.set_limit(16 * kMiB);
  Arrays arrays(memory, 1);
  for (int round = 0; round < 50; ++round) {
    arrays.shrink_to(3 * kMiB);
    arrays.grow_to(6 * kMiB);
  }
  EXPECT_GT(arrays.share_in_pages(), 0.9);
  EXPECT_LE(memory.page_bytes(), 10 * kMiB);
  arrays.grow_to(40 * kMiB);
  EXPECT_EQ(memory.page_bytes(), 16 * kMiB);
  arrays.shrink_to(0);
  EXPECT_EQ(memory.page_bytes(), 0);
}

TEST(IndexMemory, ServesThreadsAtOnce) {
  IndexMemory memory;
  memory.set_limit(16 * kMiB);
  std::vector<std::jthread> threads;
  for (uint64_t seed = 0; seed < 4; ++seed) {
    threads.emplace_back([&memory, seed] {
      Arrays arrays(memory, seed);
      for (int round = 0; round < 20; ++round) {
        arrays.grow_to(3 * kMiB);
        arrays.shrink_to(round % 4 == 0 ? 0 : kMiB);
      }
    });
  }
}

}  // namespace
}  // namespace lockstep::io
