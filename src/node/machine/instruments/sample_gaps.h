// Picks the commands that are counted toward hot keys.
#pragma once

#include "common/base/random.h"

namespace lockstep::machine {

class SampleGaps {
 public:
  static constexpr uint64_t kMean = 128;

  // From one to the next. It varies, so as not to fall in step with a client's loop.
  uint64_t next() { return 1 + rng_.below((2 * kMean) - 1); }

 private:
  Rng rng_{0};
};

}  // namespace lockstep::machine
