// Lets a node that is held up tell members that are down from those that are ahead, as both are silent.
//
// It asks through the log. A node that applies the question before the asker does is ahead, and one of those says so.
// If none does, the asker needs no majority of vouchers. No promise rests on this: see machine/vouchers.h.
#pragma once

#include <optional>

#include "common/base/bytes.h"

namespace lockstep::node {

class Inquiry {
 public:
  bool is_due(Duration lease_left) const { return !asked_at_ && lease_left < 2 * kPatience; }
  void on_asked(Instant now) { asked_at_ = now; }
  void end() { asked_at_.reset(); }  // the node has moved on, so an answer may be behind it
  bool has_had_time(Instant now) const { return asked_at_ && now >= *asked_at_ + kPatience; }

 private:
  static constexpr Duration kPatience = 550ms;

  std::optional<Instant> asked_at_;
};

}  // namespace lockstep::node
