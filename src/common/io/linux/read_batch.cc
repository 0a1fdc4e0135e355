#include "common/io/linux/read_batch.h"

#include <liburing.h>

#include "common/io/linux/async_reader.h"

namespace lockstep::io {
namespace {

constexpr unsigned kBatchMax = 64;
constexpr size_t kReadBytesMax = INT32_MAX;  // a ring's lengths have 32 bits

class Ring {
 public:
  Ring() : is_open_(io_uring_queue_init(kBatchMax, &ring_, IORING_SETUP_COOP_TASKRUN | IORING_SETUP_SUBMIT_ALL) == 0) {}
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring() { close(); }

  bool is_open() const { return is_open_; }

  // It gives an outcome only to the reads that it completes.
  void read(std::span<Disk::Read> reads) {
    if (!is_open_) return;
    for (Disk::Read& read : reads) {
      io_uring_sqe* request = io_uring_get_sqe(&ring_);
      io_uring_prep_read(request, static_cast<SystemFile*>(read.file)->number(), read.into.data(),
                         std::min(read.into.size(), kReadBytesMax), read.offset);
      io_uring_sqe_set_data(request, &read);
    }
    io_uring_submit_and_wait(&ring_, reads.size());
    const size_t untaken = io_uring_sq_ready(&ring_);  // if the kernel is short of memory. They end with the ring
    for (size_t left = reads.size() - untaken; left > 0;) {
      io_uring_cqe* completion = nullptr;
      if (io_uring_wait_cqe(&ring_, &completion) != 0) continue;
      Disk::Read& read = *static_cast<Disk::Read*>(io_uring_cqe_get_data(completion));
      if (std::cmp_equal(completion->res, read.into.size())) read.outcome = read.into.size();
      io_uring_cqe_seen(&ring_, completion);
      --left;
    }
    if (untaken > 0) close();
  }

 private:
  void close() {
    if (std::exchange(is_open_, false)) io_uring_queue_exit(&ring_);
  }

  io_uring ring_{};
  bool is_open_;
};

}  // namespace

bool read_in_batch(std::span<Disk::Read> reads) {
  thread_local Ring ring;
  if (!ring.is_open()) return false;
  for (size_t first = 0; first < reads.size(); first += kBatchMax)
    ring.read(reads.subspan(first, std::min<size_t>(reads.size() - first, kBatchMax)));
  // An ordinary read knows which failures to try again, and where a file ends.
  for (Disk::Read& read : reads) {
    if (!read.outcome.ok()) read.make();
  }
  return true;
}

}  // namespace lockstep::io
