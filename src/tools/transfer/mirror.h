// Repeats a source's writes on the cluster, after its snapshot has been loaded.
#pragma once

#include "tools/transfer/claim.h"
#include "tools/transfer/import.h"
#include "tools/transfer/replica_link.h"
#include "tools/transfer/source.h"
#include "tools/transfer/source_keys.h"

namespace lockstep::transfer {

// What the snapshot leaves for the writes after it.
struct Handover {
  SourceKeys keys;
  int database = 0;  // in which they begin. A replica passes on its primary's stream, with no SELECT at its start
};

// Until a signal, after which it goes on until the cluster has all that the source had by then. The uploader must be
// an import source.
void mirror(Errand& errand, ReplicaLink& link, Source& source, Uploader& uploader, Claim& claim,
            const ImportOptions& options, Handover handover);

}  // namespace lockstep::transfer
