// Lets client threads read the loop's state, in phases between the loop's steps.
//
// The loop holds it while it runs callbacks, and gives way at each `pass`. A phase lasts microseconds, so both sides
// spin. A reader that is not patient, or has spun for too long, gives up and leaves its work to the loop.
#pragma once

#include <semaphore.h>

#include <atomic>
#include <cstdint>

namespace lockstep::io {

class alignas(64) PhaseLock {
 public:
  PhaseLock();  // held by the writer
  ~PhaseLock();

  // For the one writer.
  void lock();
  void unlock() { state_.fetch_and(~kWriter, std::memory_order_release); }
  void pass() {
    if ((state_.load(std::memory_order_relaxed) & kAllWaiting) != 0) let_readers_in();
  }

  [[nodiscard]] bool try_lock_shared(bool patient);
  void unlock_shared();
  bool writer_waits() const { return (state_.load(std::memory_order_relaxed) & kWriter) != 0; }  // for a reader inside

 private:
  static constexpr uint32_t kInside = 1;
  static constexpr uint32_t kWaiting = 1 << 12;
  static constexpr uint32_t kAllInside = kWaiting - kInside;
  static constexpr uint32_t kAllWaiting = kAllInside * kWaiting;
  static constexpr uint32_t kWriter = 1 << 24;
  static constexpr uint32_t kWriterSleeps = 1 << 25;

  void let_readers_in();

  std::atomic<uint32_t> state_ = kWriter;
  sem_t readers_gone_{};
};

}  // namespace lockstep::io
