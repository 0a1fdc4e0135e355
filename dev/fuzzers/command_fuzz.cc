#include <fuzzer/FuzzedDataProvider.h>

#include "testing/twins.h"

// A command that crashes one node crashes all of them, at every restart.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  lockstep::testing::Twins twins;
  while (input.remaining_bytes() > 0) {
    twins.step([&](uint64_t bound) { return input.ConsumeIntegralInRange<uint64_t>(0, bound - 1); });
  }
  twins.finish();
  return 0;
}
