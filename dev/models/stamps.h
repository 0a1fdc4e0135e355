// A model of how a write gets its time (docs/architecture/log.md), and a search of all its states.
// It checks that no write takes effect with a stamp from before it was sent, that none is both applied and withdrawn,
// and that none waits for ever for a replica that has died.
//
// A minority of the replicas' clocks, and the node's, may stand still or be set to anything at any moment. Any message
// may take any time, and one follower may die. Time goes in steps, each of which is more than a stamp may lag. The
// rules are compared in journal/the-followers-reading.md.
#pragma once

#include "models/finding.h"

namespace lockstep::models {

enum class StampRule {
  kRound,  // the leader asks the others for the time once the write has arrived
  // The rule in force. Besides that, the follower that passes a write on adds its reading, which counts as its answer.
  kFollowersReading,

  // Each of these is that rule with one mistake.
  kReadingFromBefore,  // the follower adds one that it took before the write came
  kNodesReading,       // the node's own counts as an answer
  kTwoAlwaysSuffice,   // also of five replicas

  // With these the leader stamps at once, and each follower compares the stamp with its clock when the entry comes.
  kReplyWaits,           // the entry is applied in any case, but acknowledged only if the stamp was borne out
  kOneRefusalWithdraws,  // a follower commits it only if so, and the leader withdraws an entry that one has refused
  kAllMustRefuse,        // it does so only once all have
};

Finding search(StampRule rule, int replicas);  // 3, or 5 for the rules that wait for readings

}  // namespace lockstep::models
