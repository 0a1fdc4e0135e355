#include <fuzzer/FuzzedDataProvider.h>

#include "common/base/check.h"
#include "testing/machine_rig.h"
#include "testing/random_operations.h"

using namespace lockstep;

// Entries go through two machines: one that holds everything, and one that reads ahead, suspends and restarts.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const auto choose = [&](uint64_t bound) { return input.ConsumeIntegralInRange<uint64_t>(0, bound - 1); };
  sim::World world(1);
  world.chaos().force("an operation is suspended", 0.3);
  testing::WrittenLog log(input.ConsumeBool() ? 32 * kKiB : kGiB);
  testing::MachineRig hot(world, {});
  testing::MachineRig cold(world, {.memory_bytes = 0});

  while (input.remaining_bytes() > 0) {
    Bytes payload;
    for (uint64_t left = 1 + choose(8); left > 0; --left) {
      testing::random_operation(choose, hot.machine->state(), [&](const machine::Request* request) {
        request != nullptr ? machine::encode_request(*request, payload)
                           : machine::encode_signal(machine::Kind::kSweep, {}, payload);
      });
    }
    log.now += static_cast<UnixMs>(choose(8) * 300);
    log.propose(std::move(payload));
    hot.play(log);
    if (input.ConsumeBool()) continue;
    cold.play(log);
    CHECK(cold.machine->fingerprint() == hot.machine->fingerprint());
    cold.go_cold();
  }
  hot.play(log);
  cold.play(log);
  CHECK(cold.digest() == hot.digest());
  CHECK(cold.image->checkpoint == hot.image->checkpoint);
  return 0;
}
