// Where the time of this node's writes goes. One write of each proposal stands for all of it, and is timed by readings
// of the clock that the node has made anyway.
//
//   arrives ── at_node ──▶ goes to the log ── round ──▶ is back in an entry ── apply ──▶ that entry has been applied
#pragma once

#include "common/base/histogram.h"
#include "common/base/random.h"
#include "node/machine/admission/submission.h"

namespace lockstep::machine {

class WriteStages {
 public:
  static constexpr Duration kRequestLifetime = 1500ms;  // from a request's arrival until it `expires`

  void on_entry(Instant now) { entry_at_ = now; }
  Instant entry_at() const { return entry_at_; }  // when the latest arrived

  void on_applied(std::span<const Submission> proposal, Instant back_at, Instant now) {
    const Submission& write = proposal[rng_.below(proposal.size())];
    // It may be one of the node's own signals, or have been passed over by a copy from a peer.
    if (write.expires == Instant() || write.sent_at == Instant() || back_at == Instant()) return;
    at_node.add(write.sent_at - (write.expires - kRequestLifetime), proposal.size());
    round.add(back_at - write.sent_at, proposal.size());
    apply.add(now - back_at, proposal.size());
  }

  Histogram at_node;
  Histogram round;
  Histogram apply;

 private:
  Instant entry_at_;
  Rng rng_{0};
};

}  // namespace lockstep::machine
