// Under behaviour 3, a request for the cluster map made reads strict by default, on all nodes. Only nodes of 0.4.0 send
// these notes, but old logs have them, and all copies must treat them alike during an upgrade.
#pragma once

#include "node/data/keyspace/context.h"

namespace lockstep::keyspace {

// See docs/formats/notes.md.
constexpr char kSummonsNote = 2;
constexpr char kSurveyNote = 12;

inline void record_cluster_mode(Context& context, View note) {
  if (context.catalog.has(Feature::kDefaultConsistency) && !context.catalog.has(Feature::kWatchTable) &&
      (note.starts_with(kSummonsNote) || note.starts_with(kSurveyNote)))
    assign(context.txn, context.catalog.settings.default_consistency, Settings::Consistency::kStrict);
}

}  // namespace lockstep::keyspace
