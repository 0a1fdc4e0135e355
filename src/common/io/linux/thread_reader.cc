// Asynchronous reads where io_uring is forbidden: blocking reads on a pool of threads.
#include <thread>

#include "common/io/aligned_buffer.h"
#include "common/io/linux/async_reader.h"
#include "common/io/linux/thread_pool.h"
#include "common/io/read_timer.h"

namespace lockstep::io {
namespace {

constexpr size_t kThreadsMax = 32;

class ThreadReader final : public AsyncReader {
 public:
  explicit ThreadReader(EventLoop& loop) : timer_(loop), pool_(loop, "disk-read", Urgency::kPrompt, kThreadsMax) {}

  void read(File& file, uint64_t offset, size_t bytes, Done done) override {
    timer_.sample(done);
    auto read = std::make_unique<Read>(static_cast<SystemFile&>(file), AlignedBuffer(bytes));
    Task job = [&read = *read, offset, bytes] {
      read.returned = read_fully(read.file.number(), offset, read.buffer.first(bytes));
    };
    pool_.run(std::move(job), [read = std::move(read), done = std::move(done)]() mutable {
      done(read->file.outcome_of_read(read->buffer.data(), read->returned));
    });
  }

 private:
  struct Read {
    const SystemFile& file;
    AlignedBuffer buffer;
    ssize_t returned = 0;
  };

  ReadTimer timer_;
  ThreadPool pool_;
};

}  // namespace

bool is_worth_retrying(int error, int retries) {
  constexpr int kRetriesInShortage = 5s / kReadRetryPause;  // of the kernel's memory, which says nothing of the disk
  constexpr int kRetriesOfDisk = 2;                         // each of which may take a failing disk seconds
  if (error == ENOMEM || error == EAGAIN || error == EINTR) return retries < kRetriesInShortage;
  return error == EIO && retries < kRetriesOfDisk;
}

ssize_t read_fully(int descriptor, uint64_t offset, std::span<char> into) {
  constexpr size_t kCallBytesMax = kGiB;  // below this, a file gives a short read only at its end
  size_t filled = 0;
  int retries = 0;
  while (filled < into.size()) {
    const size_t wanted = std::min(into.size() - filled, kCallBytesMax);
    const ssize_t length =
        TEMP_FAILURE_RETRY(pread(descriptor, into.data() + filled, wanted, static_cast<off_t>(offset + filled)));
    if (length < 0) {
      if (!is_worth_retrying(errno, retries++)) return -errno;
      std::this_thread::sleep_for(kReadRetryPause);
      continue;
    }
    filled += length;
    if (static_cast<size_t>(length) < wanted) break;
  }
  return static_cast<ssize_t>(filled);
}

std::unique_ptr<AsyncReader> make_thread_reader(EventLoop& loop) { return std::make_unique<ThreadReader>(loop); }

}  // namespace lockstep::io
