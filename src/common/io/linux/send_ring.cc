#include "common/io/linux/send_ring.h"

#include <liburing.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "common/base/check.h"
#include "common/io/lab.h"

namespace lockstep::io {
namespace {

constexpr int kFlags = MSG_NOSIGNAL | MSG_DONTWAIT;  // without the second, io_uring would wait for room
constexpr size_t kSendBytesMax = INT32_MAX;          // a ring's lengths have 32 bits. No socket takes as much

// `returned` is a length, or an error number negated.
void note_outcome(Send& send, ssize_t returned) {
  send.sent = std::max<ssize_t>(returned, 0);
  send.error = returned < 0 && returned != -EAGAIN ? static_cast<int>(-returned) : 0;
}

}  // namespace

void Send::make() {
  if (receives) return note_outcome(*this, recv(descriptor, const_cast<char*>(bytes.data()), bytes.size(), 0));
  const ssize_t returned = send(descriptor, bytes.data(), bytes.size(), flags | kFlags);
  note_outcome(*this, returned < 0 ? -errno : returned);
}

struct SendRing::Ring : io_uring {
  explicit Ring(const io_uring& ring) : io_uring(ring) {}
  Ring(const Ring&) = delete;
  ~Ring() { io_uring_queue_exit(this); }
};

SendRing::SendRing() = default;
SendRing::~SendRing() = default;

// It is set up for the first batch, so that only a thread that serves clients has one.
bool SendRing::has_ring() {
  if (std::exchange(has_tried_, true)) return ring_ != nullptr;
  io_uring ring{};
  if (io_uring_queue_init(kBatchMax, &ring, IORING_SETUP_COOP_TASKRUN | IORING_SETUP_SUBMIT_ALL) != 0) return false;
  ring_ = std::make_unique<Ring>(ring);
  return true;
}

void SendRing::make_all(std::span<Send> sends) {
  CHECK(sends.size() <= kBatchMax);
  if (sends.size() > 1 && has_ring()) sends = sends.subspan(submit(sends));
  for (Send& send : sends) send.make();
}

// Returns how many the kernel has taken. If it is short of memory that is not all, and the rest end with the ring.
size_t SendRing::submit(std::span<Send> sends) {
  for (Send& send : sends) {
    io_uring_sqe* request = io_uring_get_sqe(ring_.get());
    const View bytes = send.bytes.substr(0, kSendBytesMax);
    if (send.receives) io_uring_prep_recv(request, send.descriptor, const_cast<char*>(bytes.data()), bytes.size(), MSG_DONTWAIT);
    else io_uring_prep_send(request, send.descriptor, bytes.data(), bytes.size(), send.flags | kFlags);
    io_uring_sqe_set_data(request, &send);
  }
  const size_t taken = std::max(io_uring_submit(ring_.get()), 0);
  for (size_t left = taken; left > 0;) {
    io_uring_cqe* completion = nullptr;
    if (io_uring_wait_cqe(ring_.get(), &completion) != 0) continue;
    note_outcome(*static_cast<Send*>(io_uring_cqe_get_data(completion)), completion->res);
    io_uring_cqe_seen(ring_.get(), completion);
    --left;
  }
  if (taken < sends.size()) ring_.reset();
  return taken;
}

}  // namespace lockstep::io
