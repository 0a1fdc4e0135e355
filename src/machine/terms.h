// What a logged request may cost. Its node sets the terms, and every node holds it to them.
#pragma once

#include <cstdint>

namespace lockstep::machine {

struct Terms {
  static constexpr uint8_t kOrdinaryScale = 17;  // the most that may be asked for without a turn
  static constexpr uint8_t kUnlimitedScale = 63;

  uint32_t connection = 0;  // never 0. When a request bounces, so do the later ones of its node with this number
  uint8_t scale = 0;        // it asks for 2 to this power of units (0: for none, to try bouncing),
  uint16_t until = 0;       // unless `Allowances::mark` has passed this by then

  bool heavy() const { return scale > kOrdinaryScale; }
};

}  // namespace lockstep::machine
