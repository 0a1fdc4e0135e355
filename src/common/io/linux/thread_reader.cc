// Asynchronous reads where io_uring is forbidden: blocking reads on a pool of threads.
#include <list>
#include <thread>

#include "common/io/linux/async_reader.h"
#include "common/io/linux/thread_pool.h"

namespace lockstep::io {
namespace {

constexpr size_t kThreadsMax = 32;

class ThreadReader final : public AsyncReader {
 public:
  explicit ThreadReader(EventLoop& loop) : pool_(loop, "disk-read", Urgency::kPrompt, kThreadsMax) {}

  void read(Source& source, uint64_t offset, std::span<char> into, Done done) override {
    ++source.reads;
    const auto read = reads_.emplace(reads_.end());
    read->source = &source;
    read->done = std::move(done);
    pool_.run(
        [read, offset, into] {
          const std::lock_guard lock(read->mutex);
          if (read->source != nullptr) read->result = read_fully(*read->source->descriptor, offset, into);
        },
        [this, read] {
          if (read->source != nullptr) finish(*read);
          reads_.erase(read);
        });
  }

  void abandon(Source& source) override {
    for (Read& read : reads_) {
      if (read.source != &source) continue;
      const std::lock_guard lock(read.mutex);
      read.source = nullptr;
      read.done = nullptr;
    }
  }

 private:
  struct Read {
    std::mutex mutex;  // held while the buffer is written to
    Source* source = nullptr;
    Done done;
    ssize_t result = 0;
  };

  static void finish(Read& read) {
    Source& source = *std::exchange(read.source, nullptr);
    --source.reads;
    if (read.result < 0) return read.done(system_error("read", source.path, static_cast<int>(-read.result)));
    read.done(static_cast<size_t>(read.result));
  }

  std::list<Read> reads_;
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
