#include "common/io/linux/phase_lock.h"

#include <immintrin.h>
#include <unistd.h>

#include <chrono>

namespace lockstep::io {
namespace {

using namespace std::chrono_literals;

// Past each of these, the other side is taken to be in a long step or to have lost its core.
constexpr auto kReaderPatience = 40us;
constexpr auto kWriterPatience = 40us;
constexpr auto kInvitation = 1us;

template <typename Condition>
bool spin_until(std::chrono::nanoseconds patience, Condition met) {
  if (met()) return true;
  const auto end = std::chrono::steady_clock::now() + patience;
  do {
    _mm_pause();
    if (met()) return true;
  } while (std::chrono::steady_clock::now() < end);
  return false;
}

}  // namespace

PhaseLock::PhaseLock() { sem_init(&readers_gone_, 0, 0); }

PhaseLock::~PhaseLock() { sem_destroy(&readers_gone_); }

void PhaseLock::lock() {
  if ((state_.fetch_or(kWriter, std::memory_order_acquire) & kAllInside) == 0) return;
  if (spin_until(kWriterPatience, [&] { return (state_.load(std::memory_order_acquire) & kAllInside) == 0; })) return;
  // Sleeping frees this core for a reader that has lost its own.
  if ((state_.fetch_or(kWriterSleeps) & kAllInside) != 0) TEMP_FAILURE_RETRY(sem_wait(&readers_gone_));
  state_.fetch_and(~kWriterSleeps);
}

void PhaseLock::let_readers_in() {
  unlock();
  spin_until(kInvitation, [&] { return (state_.load(std::memory_order_relaxed) & kAllWaiting) == 0; });
  lock();
}

bool PhaseLock::try_lock_shared(bool patient) {
  const auto enter = [&](uint32_t waiting) {
    uint32_t state = state_.load(std::memory_order_relaxed);
    while ((state & kWriter) == 0) {
      if (state_.compare_exchange_weak(state, state - waiting + kInside, std::memory_order_acquire)) return true;
    }
    return false;
  };
  if (enter(0)) return true;
  if (!patient) return false;
  state_.fetch_add(kWaiting, std::memory_order_relaxed);
  if (spin_until(kReaderPatience, [&] { return enter(kWaiting); })) return true;
  state_.fetch_sub(kWaiting, std::memory_order_relaxed);
  return false;
}

void PhaseLock::unlock_shared() {
  const uint32_t state = state_.fetch_sub(kInside, std::memory_order_acq_rel);
  if ((state & kAllInside) == kInside && (state & kWriterSleeps) != 0) sem_post(&readers_gone_);
}

}  // namespace lockstep::io
