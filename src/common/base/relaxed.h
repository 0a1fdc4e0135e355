// A value that several threads use, and that says nothing about any other memory. A reader may see it a little late.
#pragma once

#include <atomic>

namespace lockstep {

template <typename T>
class Relaxed {
 public:
  Relaxed(T value = {}) : value_(value) {}  // NOLINT(google-explicit-constructor)

  T get() const { return value_.load(std::memory_order_relaxed); }
  operator T() const { return get(); }  // NOLINT(google-explicit-constructor)

  // These write only if that changes it, since a write takes the cache line from every other core.
  Relaxed& operator=(T value) {
    if (get() != value) value_.store(value, std::memory_order_relaxed);
    return *this;
  }
  void operator+=(T amount) {
    if (amount != 0) value_.fetch_add(amount, std::memory_order_relaxed);
  }
  void operator-=(T amount) { *this += -amount; }

 private:
  std::atomic<T> value_;
};

}  // namespace lockstep
