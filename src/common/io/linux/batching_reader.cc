// Asynchronous reads through a queue of the kernel. Each loop has its own, so it never waits for another's lock.
//
// In a virtual machine, ringing the disk's doorbell and taking its interrupt cost several times what one more read in
// the batch does. So a busy loop lets the reads of many clients gather for a moment.
#include <deque>

#include "common/io/aligned_buffer.h"
#include "common/io/linux/async_reader.h"

namespace lockstep::io {
namespace {

constexpr size_t kKeptBuffers = 64;
constexpr size_t kKeptBytes = 2 * kBlockBytes;  // each
constexpr Duration kBatchSpacing = 400us;
constexpr size_t kFullBatch = 32;
constexpr Duration kCrowdedFor = 2ms;

class BatchingReader final : public AsyncReader, EventLoop::Sender {
 public:
  BatchingReader(EventLoop& loop, DeviceQueue& device, std::unique_ptr<KernelQueue> queue)
      : loop_(loop),
        device_(device),
        batch_due_(loop.alarm([this] { loop_.send_later(*this); })),
        queue_(std::move(queue)),
        watch_(loop, queue_->descriptor(), [this](uint32_t) { deliver(); }) {
    watch_.set(EPOLLIN);
  }
  ~BatchingReader() override { set_under_way(0); }

  void read(File& file, uint64_t offset, size_t bytes, Done done) override {
    if (free_.empty()) free_.push_back(&reads_.emplace_back());
    *free_.back() = {{static_cast<SystemFile&>(file).number(), offset}, &file, bytes, std::move(done)};
    waiting_.push_back(free_.back());
    free_.pop_back();
    loop_.send_later(*this);
  }

  void hurry() override {
    next_batch_ = {};
    if (!waiting_.empty()) loop_.send_later(*this);
  }

 private:
  struct Read : KernelQueue::Read {
    File* file = nullptr;
    size_t bytes = 0;
    Done done;
    AlignedBuffer own;  // unless it has one of the kept buffers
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
    next_batch_ = now + kBatchSpacing;
    return false;
  }

  // They are made at the first read, so that only a thread that reads pays for them.
  void make_kept_buffers() {
    kept_ = AlignedBuffer(kKeptBuffers * kKeptBytes);
    queue_->pin(kept_.first(kept_.size()));
    for (size_t at = 0; at < kept_.size(); at += kKeptBytes) free_buffers_.push_back(kept_.data() + at);
  }

  void give_buffer(Read& read) {
    if (kept_.size() == 0) make_kept_buffers();
    if (read.bytes <= kKeptBytes && !free_buffers_.empty()) {
      read.into = {free_buffers_.back(), read.bytes};
      free_buffers_.pop_back();
    } else {
      read.own = AlignedBuffer(read.bytes);
      read.into = read.own.first(read.bytes);
    }
  }

  void set_under_way(size_t reads) { device_.note_change(std::exchange(under_way_, reads), reads); }
  size_t next_batch_size() const { return std::min({waiting_.size(), device_.room(under_way_), queue_->room()}); }

  void send_gathered() override {
    if (!waiting_.empty() && holds_batch()) return;
    batch_.clear();
    for (size_t left = next_batch_size(); left > 0; --left, waiting_.pop_front()) {
      give_buffer(*waiting_.front());
      batch_.push_back(waiting_.front());
    }
    set_under_way(under_way_ + batch_.size());
    queue_->submit(batch_, [this](KernelQueue::Read& read, ssize_t returned) {
      set_under_way(under_way_ - 1);
      finish(static_cast<Read&>(read), returned);
    });
    if (next_batch_size() > 0 || queue_->has_unsent()) loop_.send_later(*this);
  }

  void deliver() {
    const size_t count = queue_->collect(
        [this](KernelQueue::Read& read, ssize_t returned) { finish(static_cast<Read&>(read), returned); });
    set_under_way(under_way_ - count);
    if (!waiting_.empty()) loop_.send_later(*this);
  }

  // A read that has failed or come short is made again on a thread, which can block, and tell whether an error lasts.
  void finish(Read& read, ssize_t returned) {
    if (std::cmp_equal(returned, read.bytes)) {
      read.done(View(read.into.data(), read.bytes));
    } else {
      threads_->read(*read.file, read.offset, read.bytes, std::move(read.done));
    }
    if (read.into.data() != read.own.data()) free_buffers_.push_back(read.into.data());
    read = {};
    free_.push_back(&read);
  }

  EventLoop& loop_;
  DeviceQueue& device_;
  std::unique_ptr<Alarm> batch_due_;
  Instant next_batch_;
  Instant crowded_until_;
  AlignedBuffer kept_;
  std::vector<char*> free_buffers_;
  std::deque<Read> reads_;
  std::vector<Read*> free_;
  std::deque<Read*> waiting_;
  std::vector<KernelQueue::Read*> batch_;
  size_t under_way_ = 0;  // in the kernel's queue
  std::unique_ptr<AsyncReader> threads_ = make_thread_reader(loop_);
  std::unique_ptr<KernelQueue> queue_;  // ends before the buffers
  EventLoop::Watch watch_;
};

}  // namespace

std::unique_ptr<AsyncReader> make_batching_reader(EventLoop& loop, DeviceQueue& device,
                                                  std::unique_ptr<KernelQueue> queue) {
  return std::make_unique<BatchingReader>(loop, device, std::move(queue));
}

}  // namespace lockstep::io
