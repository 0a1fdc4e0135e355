#include "common/io/linux/async_reader.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <atomic>

#include "common/io/files.h"
#include "testing/real.h"

namespace {

std::atomic<int> failures_left = 0;
std::atomic<int> failure_code = 0;

}  // namespace

// Takes the place of the C library's in this test program.
extern "C" ssize_t pread(int fd, void* buf, size_t nbytes, off_t offset) {
  if (failures_left == 0) return syscall(SYS_pread64, fd, buf, nbytes, offset);
  --failures_left;
  errno = failure_code;
  return -1;
}

namespace lockstep::io {
namespace {

Result<size_t> read_async(System& system, File& file, uint64_t offset, std::span<char> into) {
  std::optional<Result<size_t>> result;
  const std::unique_ptr<AsyncReader> reader = system.env().disk.reader(system.env().loop);
  reader->read(file, offset, into.size(), [&](const Result<View>& bytes) {
    result = bytes.ok() ? Result<size_t>(bytes->copy(into.data(), into.size())) : bytes.status();
  });
  EXPECT_TRUE(testing::run_until(system, [&] { return result.has_value(); }));
  return result.value_or(absl::DeadlineExceededError(""));
}

TEST(ReadErrors, AreReportedOnlyIfTheyLast) {
  const testing::TemporaryDirectory directory;
  const std::unique_ptr<System> system = make_system({.io_uring = false});
  const std::unique_ptr<File> file = *system->env().disk.create(directory.path() + "/file", Access::kBuffered);
  ASSERT_TRUE(file->write(0, "gold").ok());
  for (const bool is_async : {false, true}) {
    const auto survives = [&](int code, int failures) {
      failure_code = code;
      failures_left = failures;
      Bytes bytes(4, '\0');
      const bool ok = (is_async ? read_async(*system, *file, 0, bytes) : file->read(0, bytes)).ok();
      failures_left = 0;
      return ok && bytes == "gold";
    };
    EXPECT_TRUE(survives(ENOMEM, 10));
    EXPECT_TRUE(survives(EAGAIN, 10));
    EXPECT_TRUE(survives(EIO, 1));
    EXPECT_FALSE(survives(EIO, 10));
    EXPECT_FALSE(survives(EBADF, 1));
  }
}

// A page of this process that maps an empty file cannot be read through /proc, until the file grows.
class RingReadErrors : public ::testing::Test {
 protected:
  void SetUp() override {
    if (const Status status = try_io_uring(); !status.ok()) GTEST_SKIP() << status;
    Result<std::unique_ptr<File>> opened = system_->env().disk.open("/proc/self/mem", Access::kBuffered);
    if (!opened.ok()) GTEST_SKIP() << opened.status();
    memory_ = *std::move(opened);
  }
  ~RingReadErrors() override { munmap(page_, kBlockBytes); }

  uint64_t address() const { return reinterpret_cast<uintptr_t>(page_); }

  std::unique_ptr<System> system_ = make_system();
  Descriptor backing_{memfd_create("page", MFD_CLOEXEC)};
  void* page_ = mmap(nullptr, kBlockBytes, PROT_READ, MAP_SHARED, *backing_, 0);
  Bytes bytes_ = Bytes(4, '\0');
  std::unique_ptr<File> memory_;
};

TEST_F(RingReadErrors, AreReportedOnlyIfTheyLast) {
  EXPECT_FALSE(read_async(*system_, *memory_, address(), bytes_).ok());
  const auto mend = system_->env().loop.alarm([&] { EXPECT_EQ(::write(*backing_, "gold", 4), 4); });
  mend->after(kReadRetryPause / 2);
  EXPECT_TRUE(read_async(*system_, *memory_, address(), bytes_).ok());
  EXPECT_EQ(bytes_, "gold");
}

TEST_F(RingReadErrors, AreNotRetriedOnceTheReaderHasEnded) {
  bool answered = false;
  std::unique_ptr<AsyncReader> reader = system_->env().disk.reader(system_->env().loop);
  reader->read(*memory_, address(), bytes_.size(), [&](const auto& /*bytes*/) { answered = true; });
  const auto close = system_->env().loop.alarm([&] { reader.reset(); });
  close->after(kReadRetryPause / 2);
  EXPECT_FALSE(testing::run_until(*system_, [&] { return answered; }, 10 * kReadRetryPause));
}

}  // namespace
}  // namespace lockstep::io
