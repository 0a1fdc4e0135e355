// Lends the core of a busy loop to a background job, at the moments when that loop has run out of work.
//
// The kernel cannot do this. It shares a core fairly just when clients queue, and a thread that once takes its class for
// idle time cannot leave that without privileges. A loop's idle moments are also too short to be of use. During a loan
// requests gather, and are then served in a batch, which costs less: so a loan is partly paid for.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>

#include "common/base/bytes.h"

namespace lockstep::io {

class CoreLoans {
 public:
  static constexpr Duration kLength = 250us;

  size_t borrowers() const { return waiting_count_.load(std::memory_order_relaxed); }  // that are waiting
  // Confines the one that has waited longest to the caller's core, wakes it, and sleeps for the length of a loan.
  void lend();
  // Returns whether a loan has begun within that time. The thread then stays on that core until it changes that itself.
  bool borrow(Duration wait_max);

 private:
  struct Borrower {
    pid_t thread = 0;
    bool has_loan = false;
    std::condition_variable wake;
  };

  std::mutex mutex_;
  std::deque<std::shared_ptr<Borrower>> waiting_;  // shared, so that a lender can wake one outside the lock
  std::atomic<size_t> waiting_count_ = 0;
};

}  // namespace lockstep::io
