#include <linux/aio_abi.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>

#include <array>

#include "common/io/linux/descriptor.h"
#include "common/io/linux/kernel_queue.h"

namespace lockstep::io {
namespace {

constexpr size_t kDepth = 512;  // by default a whole machine may ask for 65,536

class AioQueue final : public KernelQueue {
 public:
  AioQueue(aio_context_t context, Descriptor doorbell) : context_(context), doorbell_(std::move(doorbell)) {}
  ~AioQueue() override { syscall(SYS_io_destroy, context_); }

  int descriptor() const override { return *doorbell_; }
  size_t room() const override { return std::min(kDepth - under_way_, kBatchMax); }

  void submit(std::span<Read* const> reads, Finish refused) override {
    for (size_t index = 0; index < reads.size(); ++index)
      pointers_[index] = &(requests_[index] = request_for(*reads[index]));
    // The kernel stops at the first one that it refuses, and gives the reason only if it has taken none before.
    for (size_t next = 0; next < reads.size();) {
      const ssize_t taken = syscall(SYS_io_submit, context_, reads.size() - next, &pointers_[next]);
      if (taken <= 0) {
        refused(*reads[next++], -errno);
      } else {
        next += taken;
        under_way_ += taken;
      }
    }
  }

  size_t collect(Finish finish) override {
    eventfd_t rings = 0;
    eventfd_read(*doorbell_, &rings);
    timespec no_wait{};
    const size_t count =
        std::max<ssize_t>(syscall(SYS_io_getevents, context_, 0, events_.size(), events_.data(), &no_wait), 0);
    if (count == events_.size()) eventfd_write(*doorbell_, 1);  // the rest are for the next turn
    under_way_ -= count;
    for (const io_event& event : std::span(events_).first(count)) finish(*std::bit_cast<Read*>(event.data), event.res);
    return count;
  }

 private:
  // Without RWF_NOWAIT, submitting would wait for a full device, and for the whole read of a buffered file.
  iocb request_for(Read& read) const {
    return {.aio_data = reinterpret_cast<uintptr_t>(&read),
            .aio_rw_flags = RWF_NOWAIT,
            .aio_lio_opcode = IOCB_CMD_PREAD,
            .aio_fildes = static_cast<uint32_t>(read.descriptor),
            .aio_buf = reinterpret_cast<uintptr_t>(read.into.data()),
            .aio_nbytes = read.into.size(),
            .aio_offset = static_cast<int64_t>(read.offset),
            .aio_flags = IOCB_FLAG_RESFD,
            .aio_resfd = static_cast<uint32_t>(*doorbell_)};
  }

  const aio_context_t context_;
  const Descriptor doorbell_;
  size_t under_way_ = 0;
  std::array<iocb, kBatchMax> requests_{};
  std::array<iocb*, kBatchMax> pointers_{};
  std::array<io_event, kBatchMax> events_{};
};

}  // namespace

Result<std::unique_ptr<KernelQueue>> make_aio_queue() {
  Descriptor doorbell(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  aio_context_t context = 0;
  if (!doorbell || syscall(SYS_io_setup, kDepth, &context) != 0) return system_error("use", "Linux AIO");
  return std::make_unique<AioQueue>(context, std::move(doorbell));
}

}  // namespace lockstep::io
