#include "common/io/linux/doorbells.h"

#include <sys/eventfd.h>

namespace lockstep::io {

void Doorbells::add(Doorbell doorbell) {
  const std::lock_guard lock(mutex_);
  due_.push_back(std::move(doorbell));
  any_due_ = true;
}

bool Doorbells::ring_one() {
  if (!any_due_) return false;
  std::unique_lock lock(mutex_);
  if (due_.empty()) return false;
  const Doorbell doorbell = std::move(due_.front());
  due_.pop_front();
  any_due_ = !due_.empty();
  lock.unlock();
  eventfd_write(**doorbell, 1);
  return true;
}

void Doorbells::ring_all() {
  while (ring_one()) {
  }
}

}  // namespace lockstep::io
