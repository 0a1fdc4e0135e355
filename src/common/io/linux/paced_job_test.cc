#include "common/io/linux/paced_job.h"

#include <gtest/gtest.h>

#include <fstream>

#include "common/base/size.h"
#include "common/io/linux/local_disk.h"
#include "testing/real.h"

namespace lockstep::io {
namespace {

constexpr size_t kFileBytes = (4 * kMiB) + 100;

int64_t writes_of_this_thread() {
  std::ifstream figures("/proc/thread-self/io");
  std::string name;
  int64_t count = 0;
  while (figures >> name >> count && name != "syscw:") continue;
  return count;
}

// The system calls in which a job beside a busy loop writes a file. It reads that back too.
int64_t calls_for_a_write(Urgency urgency, bool has_cold_reads, double lateness) {
  const testing::TemporaryDirectory directory;
  const std::unique_ptr<Disk> disk = make_local_disk(true);
  const std::unique_ptr<File> file = *disk->create(directory.path() + "/file", Access::kBuffered);
  Bytes bytes;
  for (int number = 0; bytes.size() < kFileBytes; ++number) bytes += std::to_string(number);

  const auto group = std::make_shared<EventLoop::Group>();
  EventLoop loop(1, group);
  group->busy_until = Instant::max();
  if (has_cold_reads) group->background.on_cold_read(loop.now() + 1h);
  const std::unique_ptr<Worker> worker = loop.worker("job", urgency);
  int64_t calls = 0;
  absl::Notification hurried;
  absl::Notification ended;
  worker->run(
      [&] {
        hurried.WaitForNotification();
        calls -= writes_of_this_thread();
        EXPECT_TRUE(file->write(7, bytes).ok());
        calls += writes_of_this_thread();
        Bytes read(2 * kFileBytes, '\0');
        read.resize(file->read(7, read).value_or(0));
        EXPECT_TRUE(read == bytes);
        ended.Notify();
      },
      nullptr);
  worker->hurry(lateness);
  hurried.Notify();
  ended.WaitForNotification();
  return calls;
}

TEST(PacedJob, TakesTheDiskInShortTurnsOnlyBesideColdReadsAndUntilItIsFullyLate) {
  EXPECT_GT(calls_for_a_write(Urgency::kSteady, true, 0), 16);
  EXPECT_GT(calls_for_a_write(Urgency::kBackground, true, 0.9), 16);
  EXPECT_EQ(calls_for_a_write(Urgency::kSteady, true, 1), 1);
  EXPECT_EQ(calls_for_a_write(Urgency::kSteady, false, 0), 1);
  EXPECT_EQ(calls_for_a_write(Urgency::kPrompt, true, 0), 1);
}

}  // namespace
}  // namespace lockstep::io
