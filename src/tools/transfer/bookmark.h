// The key in which `export --follow` keeps its place in its target.
#pragma once

#include "tools/transfer/errand.h"

namespace lockstep::transfer {

inline Bytes bookmark_key_of(View cluster_id) { return fmt::format("lockstep:export:{}", cluster_id); }

// For an import whose source has the bookmark of the cluster that it writes to. Only deleting that ends an export for
// good, since one that is stopped may be started again.
[[noreturn]] inline void fail_for_exported_source(View bookmark_key) {
  fail(
      "this cluster has been exported to the source, and writes would go round if that export ran. Stop it, delete the "
      "key {} in the source, and run this again",
      bookmark_key);
}

}  // namespace lockstep::transfer
