// A batch of one loop's sends, in which the loops of other threads take part while they have nothing to do.
//
// A send is over half of what a small request costs. Connections move between threads too slowly to even out a burst,
// and some cannot move at all. The other threads make only the system calls, while the batch's owner waits, so the
// sockets need no locks.
#pragma once

#include <atomic>
#include <mutex>
#include <span>
#include <vector>

#include "common/base/bytes.h"

namespace lockstep::io {

struct Send {
  int descriptor = -1;
  View bytes;
  int flags = 0;
  int core = 0;
  // The outcome.
  size_t sent = 0;
  int error = 0;  // a full buffer is none

  void make();
};

class SharedSends {
 public:
  class Helper {
   public:
    virtual ~Helper() = default;
    virtual bool wake_if_asleep() = 0;  // it then calls `help`. Returns whether it was asleep
  };

  // All calls are for any thread.
  void add_helper(Helper& helper);
  void remove_helper(Helper& helper);

  void make_all(std::span<Send> sends);  // alone, if they are few or another thread's batch is being shared
  bool wants_help() const { return unclaimed_.load(std::memory_order_relaxed) > 0; }
  void help();

 private:
  void wake_helpers(size_t count);

  std::mutex mutex_;  // which the owner of the batch holds
  std::vector<Helper*> helpers_;
  std::span<Send> batch_;
  std::atomic<uint32_t> unclaimed_ = 0;  // these are at the batch's end
  std::atomic<uint32_t> unfinished_ = 0;
};

}  // namespace lockstep::io
