// Learns which kinds of request need records besides the keys that they name, and so are worth running dry.
// It steers only what is read ahead, never an outcome.
#pragma once

#include <array>

#include "machine/request.h"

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

  // Each yes uses up some of the credit that the kind's last deep miss gave it.
  bool is_deep(const Request& request) {
    uint16_t& credit = credits_[kind_of(request)];
    if (credit == 0) return false;
    --credit;
    return true;
  }
  // Returns whether that is news.
  bool went_deep(const Request& request) { return std::exchange(credits_[kind_of(request)], credit_) == 0; }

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
