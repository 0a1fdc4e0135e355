// What a logged request may cost. Its node sets the terms, and every node holds it to them.
#pragma once

#include <optional>

#include "node/storage/cache/footprint_limit.h"

namespace lockstep::machine {

struct Terms {
  static constexpr uint8_t kOrdinaryScale = 17;  // the most that may be asked for without a slot
  static constexpr uint8_t kUnlimitedScale = 63;

  uint32_t connection = 0;  // never 0. When a request bounces, so do the later ones of its node with this number
  uint8_t scale = 0;        // it asks for 2 to this power of units. 0 asks for none, to test bouncing
  uint16_t until = 0;       // it gets them only if `Allowances::mark` has not passed this when it is applied
  // From behaviour 3: the room that its node keeps for its reply. It bounces if that would weigh more. 0: no limit.
  uint64_t reply_room = 0;
  std::optional<uint16_t> links_seen;  // from behaviour 3, if its links count: `Links::mark` when it was sent

  // What its node found by running it dry.
  struct Plan {
    uint64_t records = 0;  // how many the dry run met
    uint64_t seed = 0;     // of the dry run's random numbers, so that it draws the same. 32 bits until behaviour 3
    View footprint;        // the names of those records. A heavy write sends them ahead in its slot instead
    cache::FootprintLimit::Preflight preflight;  // from behaviour 3, if it hides keys
    UnixMs time = 0;  // of its preflight, if all held still for that. It may be backdated to this
  };
  std::optional<Plan> plan;

  // A plan may also be there only for its seed.
  bool is_preflighted() const {
    return plan && (plan->records > 0 || !plan->footprint.empty() || !plan->preflight.filter.empty());
  }
  bool heavy() const { return scale > kOrdinaryScale; }
};

}  // namespace lockstep::machine
