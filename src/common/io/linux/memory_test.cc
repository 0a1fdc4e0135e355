#include "common/io/memory.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

#include "common/base/bytes.h"

namespace lockstep::io {
namespace {

TEST(Memory, AnExcessThatHasBeenFreedIsNotReportedAgain) {
  if (__has_feature(address_sanitizer) || __has_feature(thread_sanitizer))
    GTEST_SKIP() << "it needs the real allocator";
  std::vector<Bytes> blocks(4096, Bytes(64 * kKiB - 1, 'x'));
  const size_t wanted = resident_bytes(0) - 5 * kMiB;  // an excess too small to be worth a purge
  EXPECT_GT(resident_bytes(wanted), wanted);
  blocks.resize(blocks.size() - 96);
  EXPECT_LE(resident_bytes(wanted), wanted);
}

TEST(Memory, WhatWasFreedGoesBackWhileNothingIsAllocated) {
  if (__has_feature(address_sanitizer) || __has_feature(thread_sanitizer))
    GTEST_SKIP() << "it needs the real allocator";
  std::vector<Bytes> blocks(2048, Bytes(64 * kKiB - 1, 'x'));
  const size_t goal = resident_bytes(kGiB) - 112 * kMiB;
  blocks.clear();
  for (int tries = 0; tries < 300 && resident_bytes(kGiB) > goal; ++tries) std::this_thread::sleep_for(100ms);
  EXPECT_LE(resident_bytes(kGiB), goal);
}

TEST(Memory, WhatIsGivenBackOfAHugePageIsNoLongerResidentAndTheRestStays) {
  if (__has_feature(address_sanitizer) || __has_feature(thread_sanitizer))
    GTEST_SKIP() << "it needs the real resident size";
  constexpr size_t kHalf = HugePage::kBytes / 2;
  const std::vector<HugePage> pages(32);
  for (const HugePage& page : pages) std::fill_n(page.data(), HugePage::kBytes, 'x');
  const size_t before = resident_bytes(0);
  for (const HugePage& page : pages) page.give_back(0, kHalf);
  EXPECT_LT(resident_bytes(0), before - 28 * kMiB);
  for (const HugePage& page : pages) EXPECT_EQ(View(page.data() + kHalf, kHalf).find_first_not_of('x'), View::npos);
}

}  // namespace
}  // namespace lockstep::io
