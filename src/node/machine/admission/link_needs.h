// What this node's kinds of request (depths.h) have lately needed in links (links.h). It steers only how they are sent.
#pragma once

#include "node/machine/admission/allowances.h"
#include "node/machine/admission/depths.h"
#include "node/machine/admission/links.h"

namespace lockstep::machine {

class LinkNeeds {
 public:
  static constexpr uint32_t kUnitsPerLink = 1024;
  static_assert(Allowances::kOrdinaryUnits / kUnitsPerLink < Links::kPendingMax, "a node's window must fit");

  void on_run(uint16_t kind, uint32_t links) {
    uint32_t& units = kinds_[kind].units;
    units = std::max(links * kUnitsPerLink, units * 7 / 8);
  }
  void on_crowded_out(uint16_t kind, Instant now) {
    kinds_[kind].units = std::max(kinds_[kind].units, kUnitsPerLink);
    kinds_[kind].preflighted_until = now + kPreflightedFor;
  }

  // A plan spares it the links that do not depend on the writes just before it.
  bool needs_preflight(uint16_t kind, Instant now) const { return now < kinds_[kind].preflighted_until; }
  uint64_t units(uint16_t kind) const { return kinds_[kind].units; }  // that its links count for in a node's window

 private:
  static constexpr Duration kPreflightedFor = 2s;

  struct Need {
    Instant preflighted_until;
    uint32_t units = 0;
  };
  std::array<Need, Depths::kKinds> kinds_{};
};

}  // namespace lockstep::machine
