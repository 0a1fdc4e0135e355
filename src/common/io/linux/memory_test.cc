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

}  // namespace
}  // namespace lockstep::io
