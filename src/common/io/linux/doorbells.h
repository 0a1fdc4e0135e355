// The doorbells of sleeping threads that are due to be woken. Any thread may ring them.
//
// Waking a thread whose core is idle takes the waker 5 to 15 microseconds in a virtual machine, which is as long as ten
// writes take. So the thread that applies writes rings only one, and those that wake up ring the rest.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "common/io/linux/descriptor.h"

namespace lockstep::io {

class Doorbells {
 public:
  using Doorbell = std::shared_ptr<const Descriptor>;  // an eventfd. It is shared, since its loop may end at any time

  void add(Doorbell doorbell);
  bool ring_one();  // returns false if none was due
  void ring_all();

 private:
  std::mutex mutex_;
  std::deque<Doorbell> due_;
  std::atomic<bool> any_due_ = false;
};

}  // namespace lockstep::io
