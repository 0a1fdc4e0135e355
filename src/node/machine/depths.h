// Learns which kinds of request need records besides the keys that they name, and so are worth running dry.
// It steers only what is read ahead, never an outcome.
#pragma once

#include <array>

#include "node/machine/request.h"

namespace lockstep::machine {

class Depths {
 public:
  static constexpr size_t kKinds = 1024;

  // Requests are of one kind if they have the same commands and scripts.
  static uint16_t kind_of(const Request& request) {
    uint64_t kind = request.once ? 1 : 0;
    for (const Step& step : request.steps) {
      kind = hash64(step.command->name, kind);
      if (step.command->has(commands::kHidden) && step.args.size() > 1) {
        kind = hash64(step.args[1].substr(0, kScriptNameBytes), kind);
      }
    }
    return kind % kKinds;
  }

  static uint16_t kind_of(const commands::Command& plain) { return hash64(plain.name, 0) % kKinds; }  // the same

  bool is_deep(uint16_t kind) const { return credits_[kind] > 0; }
  // The same for a dry run, which uses up some of the credit that the kind's last deep miss gave it.
  bool spend(uint16_t kind) {
    if (!is_deep(kind)) return false;
    --credits_[kind];
    return true;
  }
  // Returns whether that is news.
  bool went_deep(uint16_t kind) { return std::exchange(credits_[kind], credit_) == 0; }

  // A miss earns about as many dry runs as take the time of the stall that they would prevent.
  void set_read_delay(Duration delay) {
    credit_ = static_cast<uint16_t>(std::clamp<int64_t>(delay / kDryRun, kCreditMin, UINT16_MAX));
  }
  size_t dry_runs_per_stall() const { return credit_; }

 private:
  static constexpr Duration kDryRun = 3us;
  static constexpr uint16_t kCreditMin = 64;
  static constexpr size_t kScriptNameBytes = 64;

  uint16_t credit_ = kCreditMin;
  std::array<uint16_t, kKinds> credits_{};
};

}  // namespace lockstep::machine
