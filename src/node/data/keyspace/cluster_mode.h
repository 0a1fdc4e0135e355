// A client in cluster mode may read a key at another node than the one that took its write, and nothing marks its
// connections. So the notes that tell of such a client make reads strict by default, on all nodes and for good.
#pragma once

#include "node/data/keyspace/context.h"

namespace lockstep::keyspace {

// The kinds of server/notes.h.
constexpr char kSummonsNote = 2;
constexpr char kSurveyNote = 12;

inline void record_cluster_mode(Context& context, View note) {
  if (context.catalog.behaviour >= 3 && (note.starts_with(kSummonsNote) || note.starts_with(kSurveyNote)))
    assign(context.txn, context.catalog.settings.default_consistency, Settings::Consistency::kStrict);
}

}  // namespace lockstep::keyspace
