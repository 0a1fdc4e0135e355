// Bounds the *links* that can pile up in the log: records that scripts meet within their cache::FootprintLimit, but
// that nobody has named. Each may be cold, and may be found only once the script before has run, so their reads can add
// up.
//
// A request says how many links its node had applied when it sent it. The latest such word shows how many the log still
// holds for that node. If those are too many, a script that needs another bounces. A preflight then names what can be
// foreseen, and the rest is sent a little at a time (admission.h).
#pragma once

#include "common/base/serial.h"
#include "node/machine/admission/terms.h"

namespace lockstep::machine {

class Links {
 public:
  // From a disk of 5 ms they take 0.7 s, and with the widest footprint limit 1.2 s.
  static constexpr uint32_t kPendingMax = 144;

  uint16_t mark() const { return static_cast<uint16_t>(met_); }
  bool allow(const Terms& terms) const { return !counts(terms) || pending_for(terms) < kPendingMax; }
  // Returns how many of them are links: one that has only just counted has been read.
  uint32_t add(const Terms& terms, std::span<const cache::Mark> others) {
    if (!counts(terms)) return 0;
    if (recent_.size() != kRecent) recent_.resize(kRecent);
    uint32_t links = 0;
    for (const cache::Mark mark : others) links += std::exchange(recent_[mark % kRecent], mark >> 48) != mark >> 48;
    pending_ = pending_for(terms) + links;
    met_ += links;
    return links;
  }

  FIELDS(met_, pending_, recent_)

 private:
  static constexpr size_t kRecent = 64;

  static bool counts(const Terms& terms) { return terms.links_seen && !terms.heavy(); }
  uint32_t pending_for(const Terms& terms) const {
    return std::min<uint32_t>(pending_, static_cast<uint16_t>(mark() - *terms.links_seen));
  }

  uint32_t met_ = 0;
  uint32_t pending_ = 0;
  std::vector<uint32_t> recent_;  // the top bits of marks
};

}  // namespace lockstep::machine
