// Asynchronous reads on io_uring: one system call for a batch of reads, and none for their results.
//
// In a virtual machine, ringing the disk's doorbell and taking its interrupt cost several times what one more read in
// the batch does. So a busy loop lets the reads of many clients gather for a moment.
#include <liburing.h>

#include <deque>

#include "common/base/check.h"
#include "common/io/disk.h"
#include "common/io/linux/async_reader.h"

namespace lockstep::io {
namespace {

constexpr unsigned kDepth = 256;  // reads at the disk at once; the rest wait their turn
constexpr Duration kBatchSpacing = 400us;
constexpr size_t kFullBatch = 32;
constexpr Duration kCrowdedFor = 2ms;

class RingReader final : public AsyncReader, EventLoop::Sender, CallQueue::Caller {
 public:
  RingReader(EventLoop& loop, Crew& crew, const io_uring& ring)
      : loop_(loop),
        crew_(crew),
        ring_(ring),
        deliver_(loop.alarm([this] { deliver(); })),
        batch_due_(loop.alarm([this] { loop_.send_later(*this); })),
        retry_(loop.alarm([this] { retry(); })) {
    for (Read& slot : slots_) free_.push_back(&slot);
    watch_.emplace(loop, ring_.ring_fd, [this](uint32_t) { deliver(); }).set(EPOLLIN);
  }
  ~RingReader() override {
    crew_.submissions().discard_all();
    watch_.reset();
    io_uring_queue_exit(&ring_);
  }

  void read(Source& source, uint64_t offset, std::span<char> into, Done done) override {
    ++source.reads;
    waiting_.push_back({&source, offset, into, std::move(done)});
    loop_.send_later(*this);
  }

  void hurry() override {
    next_batch_ = {};
    if (!waiting_.empty()) loop_.send_later(*this);
  }

  void abandon(Source& source) override {
    const auto is_abandoned = [&](const Read& read) { return read.source == &source; };
    std::erase_if(waiting_, is_abandoned);
    std::erase_if(failed_, is_abandoned);
    for (Read& read : slots_) {
      if (read.source != &source) continue;
      while (!read.result) {
        io_uring_submit_and_wait(&ring_, 1);
        reap();
      }
      read.source = nullptr;
      read.done = nullptr;
    }
    deliver_->this_turn();
  }

 private:
  struct Read {
    Source* source = nullptr;
    uint64_t offset = 0;
    std::span<char> into;
    Done done;
    int retries = 0;
    std::optional<int> result;
    const char* pinned = nullptr;
  };
  // A short read goes through memory that stays pinned, since copying it is cheaper than pinning its own.
  struct alignas(kBlockBytes) Page {
    std::array<char, kBlockBytes> bytes;
  };

  // Reads that follow one from another are never held, since nothing would join them.
  bool holds_batch() {
    const Instant now = loop_.now();
    if (free_.size() < kDepth) crowded_until_ = now + kCrowdedFor;
    if (now < next_batch_ && now < crowded_until_ && waiting_.size() < kFullBatch && loop_.busy(now)) {
      if (!batch_due_->pending()) batch_due_->after(next_batch_ - now);
      return true;
    }
    batch_due_->cancel();
    next_batch_ = now + kBatchSpacing;
    return false;
  }

  // At the first read, so that only a data node pays for it. The limit on locked memory may forbid it.
  bool has_pinned_pages() {
    if (!std::exchange(tried_pinning_, true)) {
      pages_.resize(kDepth);
      const iovec all{pages_.data(), kDepth * sizeof(Page)};
      if (io_uring_register_buffers(&ring_, &all, 1) != 0) pages_ = std::vector<Page>();
    }
    return !pages_.empty();
  }

  void send_gathered() override {
    if (!waiting_.empty() && holds_batch()) return;
    for (; !waiting_.empty() && !free_.empty(); waiting_.pop_front(), free_.pop_back()) {
      Read& read = *free_.back() = std::move(waiting_.front());
      io_uring_sqe* request = io_uring_get_sqe(&ring_);
      const int file = *read.source->descriptor;
      if (read.into.size() <= sizeof(Page) && has_pinned_pages()) {
        char* page = pages_[&read - slots_.data()].bytes.data();
        io_uring_prep_read_fixed(request, file, page, read.into.size(), read.offset, 0);
        read.pinned = page;
      } else {
        io_uring_prep_read(request, file, read.into.data(), read.into.size(), read.offset);
      }
      io_uring_sqe_set_data(request, &read);
    }
    if (io_uring_sq_ready(&ring_) == 0) return;
    // Published without a system call, which any thread may then make.
    ring_.sq.sqe_head = ring_.sq.sqe_tail;
    io_uring_smp_store_release(ring_.sq.ktail, ring_.sq.sqe_tail);
    if (crew_.submit(*this, ring_.ring_fd) == nullptr) note_submitted(submit_all(ring_.ring_fd));
  }

  void on_returned(Bytes& /*bytes*/, ssize_t result) override { note_submitted(result); }
  void note_submitted(ssize_t result) {
    if (result < 0) loop_.send_later(*this);  // the kernel was short of memory
  }

  void reap() {
    io_uring_cqe* completion = nullptr;
    while (io_uring_peek_cqe(&ring_, &completion) == 0) {
      auto* read = static_cast<Read*>(io_uring_cqe_get_data(completion));
      read->result = completion->res;
      finished_.push_back(read);
      io_uring_cqe_seen(&ring_, completion);
    }
  }

  void deliver() {
    reap();
    while (!finished_.empty()) {
      Read read = std::exchange(*finished_.front(), {});
      free_.push_back(finished_.front());
      finished_.pop_front();
      if (read.source == nullptr) continue;
      const int result = read.result.value_or(0);
      if (result < 0 && is_worth_retrying(-result, read.retries)) {
        failed_.push_back({read.source, read.offset, read.into, std::move(read.done), read.retries + 1});
        if (!retry_->pending()) retry_->after(kReadRetryPause);
        continue;
      }
      --read.source->reads;
      if (read.pinned != nullptr && result > 0) std::memcpy(read.into.data(), read.pinned, result);
      read.done(result < 0 ? Result<size_t>(system_error("read", read.source->path, -result)) : result);
      loop_.let_threads_read();
    }
    const bool left_behind = io_uring_sq_ready(&ring_) > 0 && crew_.submissions().waiting() == 0;
    if (!waiting_.empty() || left_behind) loop_.send_later(*this);
  }

  void retry() {
    for (Read& read : std::exchange(failed_, {})) waiting_.push_back(std::move(read));
    loop_.send_later(*this);
  }

  EventLoop& loop_;
  Crew& crew_;
  io_uring ring_;
  std::optional<EventLoop::Watch> watch_;
  std::unique_ptr<Alarm> deliver_;
  std::unique_ptr<Alarm> batch_due_;
  std::unique_ptr<Alarm> retry_;
  Instant next_batch_;
  Instant crowded_until_;
  std::vector<Page> pages_;  // one for each slot
  bool tried_pinning_ = false;
  std::deque<Read> waiting_;
  std::vector<Read> failed_;  // until they are tried again
  std::array<Read, kDepth> slots_;
  std::vector<Read*> free_;
  std::deque<Read*> finished_;
};

}  // namespace

std::unique_ptr<AsyncReader> make_ring_reader(EventLoop& loop, Crew& crew) {
  io_uring ring{};
  // A finished read waits for its thread's next system call, instead of interrupting it.
  if (io_uring_queue_init(kDepth, &ring, IORING_SETUP_COOP_TASKRUN | IORING_SETUP_SUBMIT_ALL) != 0) return nullptr;
  return std::make_unique<RingReader>(loop, crew, ring);
}

}  // namespace lockstep::io
