#include "common/io/linux/shared_sends.h"

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "common/base/knobs.h"

namespace lockstep::io {
namespace {

// Waking a thread costs as much as one send, and it arrives several sends later.
constexpr size_t kSendsPerHelper = 8;
constexpr auto kSpinMax = 50us;  // a send that takes longer is large, or its thread has lost its core

}  // namespace

void Send::make() {
  const ssize_t result = knobs::get(knobs::raw) ? syscall(SYS_sendto, descriptor, bytes.data(), bytes.size(), flags | MSG_NOSIGNAL, 0, 0) : send(descriptor, bytes.data(), bytes.size(), flags | MSG_NOSIGNAL);
  sent = std::max<ssize_t>(result, 0);
  error = result < 0 && errno != EAGAIN ? errno : 0;
}

void SharedSends::add_helper(Helper& helper) {
  const std::lock_guard lock(mutex_);
  helpers_.push_back(&helper);
}

void SharedSends::remove_helper(Helper& helper) {
  const std::lock_guard lock(mutex_);
  std::erase(helpers_, &helper);
}

void SharedSends::make_all(std::span<Send> sends) {
  std::unique_lock lock(mutex_, std::defer_lock);
  if (sends.size() < kSendsPerHelper || !lock.try_lock()) {
    for (Send& send : sends) send.make();
    return;
  }
  batch_ = sends;
  unfinished_ = sends.size();
  unclaimed_ = sends.size();
  wake_helpers(sends.size() / kSendsPerHelper);
  help();
  const auto spin_until = std::chrono::steady_clock::now() + kSpinMax;
  while (const uint32_t left = unfinished_) {
    if (std::chrono::steady_clock::now() > spin_until) unfinished_.wait(left);
  }
}

// The threads that were started last have the fewest connections of their own.
void SharedSends::wake_helpers(size_t count) {
  for (auto next = helpers_.rbegin(); count > 0 && next != helpers_.rend(); ++next) {
    if ((*next)->wake_if_asleep()) --count;
  }
}

// The batch is looked at only after a claim, which keeps it from ending.
void SharedSends::help() {
  while (uint32_t left = unclaimed_) {
    if (!unclaimed_.compare_exchange_weak(left, left - 1)) continue;
    batch_[batch_.size() - left].make();
    if (--unfinished_ == 0) unfinished_.notify_one();
  }
}

}  // namespace lockstep::io
