#include <liburing.h>

#include "common/io/linux/descriptor.h"
#include "common/io/linux/device_queue.h"
#include "common/io/linux/kernel_queue.h"

namespace lockstep::io {
namespace {

class IoUringQueue final : public KernelQueue {
 public:
  explicit IoUringQueue(const io_uring& ring) : ring_(ring) {}
  ~IoUringQueue() override {
    while (under_way_ > io_uring_sq_ready(&ring_)) {
      io_uring_cqe* completion = nullptr;
      io_uring_wait_cqe(&ring_, &completion);
      collect([](Read&, ssize_t) {});
    }
    io_uring_queue_exit(&ring_);
  }

  int descriptor() const override { return ring_.ring_fd; }
  // The limit on locked memory may forbid it.
  void pin(std::span<char> memory) override {
    const iovec all{memory.data(), memory.size()};
    if (io_uring_register_buffers(&ring_, &all, 1) == 0) pinned_ = memory;
  }
  size_t room() const override { return io_uring_sq_space_left(&ring_); }
  bool has_unsent() const override { return io_uring_sq_ready(&ring_) > 0; }

  void submit(std::span<Read* const> reads, Finish /*refused*/) override {
    for (Read* read : reads) {
      io_uring_sqe* request = io_uring_get_sqe(&ring_);
      if (is_pinned(read->into.data())) {
        io_uring_prep_read_fixed(request, read->descriptor, read->into.data(), read->into.size(), read->offset, 0);
      } else {
        io_uring_prep_read(request, read->descriptor, read->into.data(), read->into.size(), read->offset);
      }
      io_uring_sqe_set_data(request, read);
    }
    under_way_ += reads.size();
    io_uring_submit(&ring_);
  }

  size_t collect(Finish finish) override {
    size_t count = 0;
    for (io_uring_cqe* completion = nullptr; count < kBatchMax && io_uring_peek_cqe(&ring_, &completion) == 0;
         ++count) {
      finish(*static_cast<Read*>(io_uring_cqe_get_data(completion)), completion->res);
      io_uring_cqe_seen(&ring_, completion);
    }
    under_way_ -= count;
    return count;
  }

 private:
  bool is_pinned(const char* byte) const {
    return !std::less()(byte, pinned_.data()) && std::less()(byte, pinned_.data() + pinned_.size());
  }

  io_uring ring_;
  std::span<const char> pinned_;
  size_t under_way_ = 0;
};

}  // namespace

Result<std::unique_ptr<KernelQueue>> make_io_uring_queue() {
  // A finished read waits for its thread's next system call, instead of interrupting it.
  io_uring_params wanted{.cq_entries = DeviceQueue::kDepthMax,
                         .flags = IORING_SETUP_COOP_TASKRUN | IORING_SETUP_SUBMIT_ALL | IORING_SETUP_CQSIZE};
  io_uring ring{};
  const int returned = io_uring_queue_init_params(KernelQueue::kBatchMax, &ring, &wanted);
  if (returned != 0) return system_error("use", "io_uring", -returned);
  return std::make_unique<IoUringQueue>(ring);
}

}  // namespace lockstep::io
