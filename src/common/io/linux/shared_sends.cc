#include "common/io/linux/shared_sends.h"

namespace lockstep::io {
namespace {

// Waking a thread costs as much as one send, and it arrives several sends later.
constexpr size_t kSendsPerHelper = 8;
constexpr auto kSpinMax = 50us;  // a send that takes longer is large, or its thread has lost its core

}  // namespace

void SharedSends::add_helper(Helper& helper) {
  const std::lock_guard lock(mutex_);
  helpers_.push_back(&helper);
}

void SharedSends::remove_helper(Helper& helper) {
  const std::lock_guard lock(mutex_);
  std::erase(helpers_, &helper);
}

void SharedSends::make_all(std::span<Send> sends, SendRing& ring) {
  std::unique_lock lock(mutex_, std::defer_lock);
  if (sends.size() < kSendsPerHelper || !lock.try_lock()) return ring.make_all(sends);
  batch_ = sends;
  unfinished_ = sends.size();
  unclaimed_ = sends.size();
  if (wake_helpers(sends.size() / kSendsPerHelper)) {
    help();
  } else {
    const uint32_t claimed = unclaimed_.exchange(0);
    ring.make_all(sends.last(claimed));
    unfinished_ -= claimed;
  }
  const auto spin_until = std::chrono::steady_clock::now() + kSpinMax;
  while (const uint32_t left = unfinished_) {
    if (std::chrono::steady_clock::now() > spin_until) unfinished_.wait(left);
  }
}

// The threads that were started last have the fewest connections of their own.
bool SharedSends::wake_helpers(size_t count) {
  size_t woken = 0;
  for (auto next = helpers_.rbegin(); woken < count && next != helpers_.rend(); ++next) {
    if ((*next)->wake_if_asleep()) ++woken;
  }
  return woken > 0;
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
