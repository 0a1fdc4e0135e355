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

  // What is known of a request's keys before it runs. Each case of a kind learns by itself, since one command may be
  // used on a huge collection and on many small ones.
  struct Case {
    bool is_paged;
    bool was_cold;  // then so are the pages that it leads to, more often
  };

  bool is_deep(uint16_t kind) const { return credits_[kind] != Credits(); }  // in any case
  // Whether this case is. A dry run uses up some of the credit that its last deep miss gave it.
  bool spend(uint16_t kind, Case which = kPlain) {
    uint16_t& credit = credit_of(kind, which);
    if (credit == 0) return false;
    --credit;
    return true;
  }
  // Returns whether that is news.
  bool went_deep(uint16_t kind, Case which = kPlain, uint16_t credit = kUsualCredit) {
    return std::exchange(credit_of(kind, which), credit) == 0;
  }

 private:
  using Credits = std::array<uint16_t, 4>;
  static constexpr Case kPlain{false, false};
  static constexpr uint16_t kUsualCredit = 64;
  static constexpr size_t kScriptNameBytes = 64;

  uint16_t& credit_of(uint16_t kind, Case which) {
    return credits_[kind][(which.is_paged ? 2 : 0) + (which.was_cold ? 1 : 0)];
  }

  std::array<Credits, kKinds> credits_{};
};

}  // namespace lockstep::machine
