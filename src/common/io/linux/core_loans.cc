#include "common/io/linux/core_loans.h"

#include <sched.h>
#include <unistd.h>

#include <thread>

namespace lockstep::io {

void CoreLoans::lend() {
  std::unique_lock lock(mutex_);
  if (waiting_.empty()) return;
  const std::shared_ptr<Borrower> borrower = std::move(waiting_.front());
  waiting_.pop_front();
  waiting_count_ = waiting_.size();
  // No core is idle yet, so the kernel might just as well wake it on that of another loop.
  cpu_set_t here{};
  CPU_SET(sched_getcpu(), &here);
  sched_setaffinity(borrower->thread, sizeof here, &here);
  borrower->has_loan = true;
  lock.unlock();
  // The borrower may take the core at once.
  const auto end = std::chrono::steady_clock::now() + kLength;
  borrower->wake.notify_one();
  std::this_thread::sleep_until(end);
}

bool CoreLoans::borrow(Duration wait_max) {
  const auto self = std::make_shared<Borrower>();
  self->thread = gettid();
  std::unique_lock lock(mutex_);
  waiting_.push_back(self);
  waiting_count_ = waiting_.size();
  if (self->wake.wait_for(lock, wait_max, [&] { return self->has_loan; })) return true;
  std::erase(waiting_, self);
  waiting_count_ = waiting_.size();
  return false;
}

}  // namespace lockstep::io
