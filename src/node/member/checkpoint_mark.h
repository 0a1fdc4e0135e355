// Where in the log a checkpoint is, in the store's terms.
#pragma once

#include "node/machine/checkpoint.h"

namespace lockstep::node {

// Before this behaviour, a node may still go back to release 0.4.0, or have to copy with one. So its store keeps no
// history, and it copies as storage/catchup/legacy does.
constexpr uint32_t kBehaviourWithHistory = 4;
// Release 0.5.0 leaves the cluster out of its marks, and could share no difference with a node that puts it in.
constexpr uint32_t kBehaviourWithClusterInMarks = 5;

inline store::Mark mark_of(raft::Stamp stamp) {
  return {stamp.position, (uint64_t{stamp.term.epoch} << store::Mark::kRoundBits) + stamp.term.round + 1};
}

inline store::Mark mark_of_checkpoint(View bytes) {
  const Result<machine::Checkpoint> state = machine::Checkpoint::decode(bytes);
  if (!state.ok() || state->catalog.behaviour < kBehaviourWithHistory) return {};
  store::Mark mark = mark_of({state->roster.bookmark().stamp.term, state->position});
  if (state->catalog.behaviour >= kBehaviourWithClusterInMarks) mark.cluster = state->cluster;
  return mark;
}

}  // namespace lockstep::node
