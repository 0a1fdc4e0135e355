#include "common/io/read_timer.h"

#include <mutex>

#include "common/io/loop.h"

namespace lockstep::io {
namespace {

constexpr uint32_t kPeriod = 31;  // a prime, so that it does not fall in step with batches

std::mutex mutex;
Histogram times;

}  // namespace

void ReadTimer::time(AsyncReader::Done& done) {
  until_sample_ = kPeriod;
  done = [&loop = loop_, began = loop_.now(), inner = std::move(done)](const Result<View>& result) mutable {
    {
      const Duration taken = loop.now() - began;
      const std::lock_guard lock(mutex);
      times.add(taken, kPeriod);
    }
    inner(result);
  };
}

Histogram read_times() {
  const std::lock_guard lock(mutex);
  return times;
}

}  // namespace lockstep::io
