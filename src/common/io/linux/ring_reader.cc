// Asynchronous reads on io_uring: one system call for a batch of reads, and none for their results. Each loop has a
// ring of its own, which no other thread touches, so it never waits for the ring's lock.
//
// In a virtual machine, ringing the disk's doorbell and taking its interrupt cost several times what one more read in
// the batch does. So a busy loop lets the reads of many clients gather for a moment.
#include <liburing.h>

#include <deque>

#include "common/io/aligned_buffer.h"
#include "common/io/linux/async_reader.h"
#include "common/io/read_timer.h"

namespace lockstep::io {
namespace {

constexpr unsigned kBatchMax = 128;
constexpr size_t kPinnedBuffers = 64;
constexpr size_t kPinnedBytes = 2 * kBlockBytes;  // each
constexpr Duration kBatchSpacing = 400us;
constexpr Duration kBatchSpacingWhenShortOfCores = 1ms;
constexpr size_t kFullBatch = 32;
constexpr Duration kCrowdedFor = 2ms;

int set_up(io_uring& ring) {
  // A finished read waits for its thread's next system call, instead of interrupting it.
  io_uring_params wanted{.cq_entries = DeviceQueue::kDepthMax,
                         .flags = IORING_SETUP_COOP_TASKRUN | IORING_SETUP_SUBMIT_ALL | IORING_SETUP_CQSIZE};
  return io_uring_queue_init_params(kBatchMax, &ring, &wanted);
}

class RingReader final : public AsyncReader, EventLoop::Sender {
 public:
  RingReader(EventLoop& loop, DeviceQueue& device, const io_uring& ring)
      : loop_(loop),
        device_(device),
        ring_(ring),
        batch_due_(loop.alarm([this] { loop_.send_later(*this); })),
        retry_(loop.alarm([this] { retry(); })) {
    watch_.emplace(loop, ring_.ring_fd, [this](uint32_t) { deliver(); }).set(EPOLLIN);
  }
  ~RingReader() override {
    for (size_t left = under_way_ - io_uring_sq_ready(&ring_); left > 0;) {
      io_uring_cqe* completion = nullptr;
      if (io_uring_wait_cqe(&ring_, &completion) != 0) continue;
      io_uring_cqe_seen(&ring_, completion);
      --left;
    }
    set_under_way(0);
    watch_.reset();
    io_uring_queue_exit(&ring_);
  }

  void read(File& file, uint64_t offset, size_t bytes, Done done) override {
    timer_.sample(done);
    if (free_.empty()) free_.push_back(&reads_.emplace_back());
    *free_.back() = {&static_cast<SystemFile&>(file), offset, bytes, std::move(done)};
    waiting_.push_back(free_.back());
    free_.pop_back();
    loop_.send_later(*this);
  }

  void hurry() override {
    next_batch_ = {};
    if (!waiting_.empty()) loop_.send_later(*this);
  }

  void submit() override {
    if (waiting_.empty()) return;
    next_batch_ = {};
    send_gathered();
  }

 private:
  struct Read {
    const SystemFile* file = nullptr;
    uint64_t offset = 0;
    size_t bytes = 0;
    Done done;
    int retries = 0;
    char* into = nullptr;  // a pinned buffer, unless it has its own
    AlignedBuffer own;
  };

  // Reads that follow one from another are never held, since nothing would join them.
  bool holds_batch() {
    const Instant now = loop_.now();
    if (under_way_ > 0) crowded_until_ = now + kCrowdedFor;
    if (now < next_batch_ && now < crowded_until_ && waiting_.size() < kFullBatch && loop_.busy(now)) {
      if (!batch_due_->pending()) batch_due_->after(next_batch_ - now);
      return true;
    }
    batch_due_->cancel();
    next_batch_ = now + (loop_.is_short_of_cores(now) ? kBatchSpacingWhenShortOfCores : kBatchSpacing);
    return false;
  }

  // Memory that stays pinned saves pinning it for each read. That is done at the first read, so that only a thread
  // that reads pays for it. The limit on locked memory may forbid it.
  void pin_buffers() {
    pinned_ = AlignedBuffer(kPinnedBuffers * kPinnedBytes);
    const iovec all{pinned_.data(), pinned_.size()};
    if (io_uring_register_buffers(&ring_, &all, 1) != 0) pinned_ = {};
    for (size_t at = 0; at < pinned_.size(); at += kPinnedBytes) free_pinned_.push_back(pinned_.data() + at);
  }

  void give_buffer(Read& read) {
    if (!std::exchange(tried_pinning_, true)) pin_buffers();
    if (read.bytes <= kPinnedBytes && !free_pinned_.empty()) {
      read.into = free_pinned_.back();
      free_pinned_.pop_back();
    } else {
      read.own = AlignedBuffer(read.bytes);
      read.into = read.own.data();
    }
  }

  void prepare(Read& read) {
    if (read.into == nullptr) give_buffer(read);
    io_uring_sqe* request = io_uring_get_sqe(&ring_);
    if (read.into == read.own.data()) {
      io_uring_prep_read(request, read.file->number(), read.into, read.bytes, read.offset);
    } else {
      io_uring_prep_read_fixed(request, read.file->number(), read.into, read.bytes, read.offset, 0);
    }
    io_uring_sqe_set_data(request, &read);
  }

  void set_under_way(size_t reads) { device_.note_change(std::exchange(under_way_, reads), reads); }

  void send_gathered() override {
    if (!waiting_.empty() && holds_batch()) return;
    const size_t allowed = std::min(waiting_.size(), device_.room(under_way_));
    const size_t count = std::min<size_t>(allowed, io_uring_sq_space_left(&ring_));
    for (size_t left = count; left > 0; --left, waiting_.pop_front()) prepare(*waiting_.front());
    set_under_way(under_way_ + count);
    io_uring_submit(&ring_);
    // The kernel leaves some behind if it is short of memory.
    if (count < allowed || io_uring_sq_ready(&ring_) > 0) loop_.send_later(*this);
  }

  void deliver() {
    io_uring_cqe* completion = nullptr;
    size_t count = 0;
    for (; count < kBatchMax && io_uring_peek_cqe(&ring_, &completion) == 0; ++count) {
      Read& read = *static_cast<Read*>(io_uring_cqe_get_data(completion));
      const int returned = completion->res;
      io_uring_cqe_seen(&ring_, completion);
      finish(read, returned);
    }
    set_under_way(under_way_ - count);
    if (!waiting_.empty()) loop_.send_later(*this);
  }

  void finish(Read& read, int returned) {
    if (returned < 0 && is_worth_retrying(-returned, read.retries++)) {
      failed_.push_back(&read);
      if (!retry_->pending()) retry_->after(kReadRetryPause);
      return;
    }
    read.done(read.file->outcome_of_read(read.into, returned));
    if (read.into != read.own.data()) free_pinned_.push_back(read.into);
    read = {};
    free_.push_back(&read);
  }

  void retry() {
    for (Read* read : std::exchange(failed_, {})) waiting_.push_back(read);
    loop_.send_later(*this);
  }

  EventLoop& loop_;
  DeviceQueue& device_;
  ReadTimer timer_{loop_};
  io_uring ring_;
  std::optional<EventLoop::Watch> watch_;
  std::unique_ptr<Alarm> batch_due_;
  std::unique_ptr<Alarm> retry_;
  Instant next_batch_;
  Instant crowded_until_;
  bool tried_pinning_ = false;
  AlignedBuffer pinned_;
  std::vector<char*> free_pinned_;
  std::deque<Read> reads_;
  std::vector<Read*> free_;
  std::deque<Read*> waiting_;
  std::vector<Read*> failed_;  // until they are tried again
  size_t under_way_ = 0;       // on the ring
};

}  // namespace

Status try_io_uring() {
  io_uring ring{};
  if (const int returned = set_up(ring); returned != 0) return system_error("use", "io_uring", -returned);
  io_uring_queue_exit(&ring);
  return {};
}

std::unique_ptr<AsyncReader> make_ring_reader(EventLoop& loop, DeviceQueue& device) {
  io_uring ring{};
  return set_up(ring) == 0 ? std::make_unique<RingReader>(loop, device, ring) : nullptr;
}

}  // namespace lockstep::io
