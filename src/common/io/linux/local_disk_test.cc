#include "common/io/linux/local_disk.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "common/io/aligned_buffer.h"
#include "testing/real.h"

namespace lockstep::io {
namespace {

constexpr size_t kCalls = 24;

// Returns how many of the calls other threads made.
size_t overlap(Disk& disk, Visitor<Duration(size_t)> length_of) {
  std::atomic<size_t> made = 0;
  std::atomic<size_t> elsewhere = 0;
  disk.overlap(kCalls, [&, caller = std::this_thread::get_id()](size_t index) {
    made += index + 1;
    elsewhere += std::this_thread::get_id() == caller ? 0 : 1;
    std::this_thread::sleep_for(length_of(index));
  });
  EXPECT_EQ(made, kCalls * (kCalls + 1) / 2);
  return elsewhere;
}

TEST(LocalDisk, OverlapsTheCallsOfASlowDisk) {
  const std::unique_ptr<Disk> disk = make_local_disk(false);
  for (int round = 0; round < 3; ++round) EXPECT_GT(overlap(*disk, [](size_t) { return 20ms; }), 0);
}

// As when a merge reads a megabyte of its largest input, and a little of each of the others.
TEST(LocalDisk, StartsNoThreadsForAQuickDiskOnWhichSomeCallsAreLong) {
  const std::unique_ptr<Disk> disk = make_local_disk(false);
  overlap(*disk, [](size_t) { return 20ms; });
  const auto every_eighth = [](size_t index) { return index % 8 == 7 ? 1100us : 0us; };
  int rounds = 0;
  while (rounds < 1000 && overlap(*disk, every_eighth) > 0) ++rounds;
  EXPECT_LT(rounds, 1000);
}

TEST(LocalDisk, MakesManyReadsTogetherAsItWouldEachAlone) {
  constexpr size_t kBlocks = 150;
  const testing::TemporaryDirectory directory;
  for (const bool io_uring : {true, false}) {
    const std::unique_ptr<Disk> disk = make_local_disk(io_uring);
    const std::unique_ptr<File> file = *disk->create(directory.path() + "/file", Access::kDirect);
    const AlignedBuffer buffer(2 * (kBlocks + 2) * kBlockBytes);
    for (size_t at = 0; at < kBlocks * kBlockBytes; ++at) buffer.data()[at] = static_cast<char>(at % 251);
    const Bytes contents(buffer.data(), kBlocks * kBlockBytes);
    ASSERT_TRUE(file->write(0, {buffer.data(), contents.size()}).ok());

    std::vector<Disk::Read> reads;
    for (size_t block = 0; block <= kBlocks; ++block) {
      char* into = buffer.data() + (2 * (kBlocks - block) * kBlockBytes);
      reads.push_back({file.get(), block * kBlockBytes, {into, 2 * kBlockBytes}});
    }
    reads.push_back({file.get(), uint64_t{1} << 63, buffer.first(kBlockBytes)});
    disk->read_all(reads);
    EXPECT_FALSE(reads.back().outcome.ok());
    for (const Disk::Read& read : std::span(reads).first(kBlocks + 1)) {
      ASSERT_TRUE(read.outcome.ok());
      EXPECT_TRUE(View(read.into.data(), *read.outcome) == View(contents).substr(read.offset, read.into.size()));
    }
  }
}

}  // namespace
}  // namespace lockstep::io
