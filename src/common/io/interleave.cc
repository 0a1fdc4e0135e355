#include "common/io/interleave.h"

#include <immintrin.h>

#include <thread>

namespace lockstep::io {

void wait_for_others() {
  Interleaver::current != nullptr ? Interleaver::current->wait_for_others() : std::this_thread::yield();
}

bool spin_until(Visitor<bool()> has_happened) {
  constexpr int kSpinsMax = 256;  // 3 to 15 µs, by the processor
  for (int spins = 0; spins < kSpinsMax; ++spins) {
    if (has_happened()) return true;
    _mm_pause();
    interleave();
  }
  return false;
}

}  // namespace lockstep::io
