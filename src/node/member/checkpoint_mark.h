// Where in the log a checkpoint is, in the store's terms.
#pragma once

#include "node/machine/checkpoint.h"

namespace lockstep::node {

inline store::Mark mark_of(raft::Stamp stamp) {
  return {stamp.position, (uint64_t{stamp.term.epoch} << store::Mark::kRoundBits) + stamp.term.round + 1};
}

inline store::Mark mark_of_checkpoint(View bytes) {
  const Result<machine::Checkpoint> state = machine::Checkpoint::decode(bytes);
  if (!state.ok()) return {};
  store::Mark mark = mark_of({state->roster.bookmark().stamp.term, state->position});
  // One without a cluster tells that old releases may have given orders since. See store::Mark::may_descend_from.
  if (state->catalog.has(Feature::kClusterInMarks)) mark.cluster = state->cluster;
  return mark;
}

}  // namespace lockstep::node
