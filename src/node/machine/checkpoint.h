// The replicated state that is not in records, as the store keeps it with each checkpoint.
#pragma once

#include "log/feed/roster.h"
#include "node/data/keyspace/catalog.h"
#include "node/machine/admission/allowances.h"
#include "node/machine/admission/links.h"
#include "node/machine/watch_table.h"
#include "node/storage/cache/cache.h"

namespace lockstep::machine {

struct Checkpoint {
  ClusterId cluster = 0;
  Position position = 0;
  UnixMs time = 0;
  keyspace::Version version = 0;
  uint64_t fingerprint = 0;  // of every write applied
  uint64_t audited_to = 0;   // the hash at which the next audit begins
  feed::Roster roster;
  keyspace::Catalog catalog;
  cache::SpaceSizes sizes;
  Allowances allowances;
  keyspace::Version last_sweep = 0;
  Links links;
  WatchTable watches;
  uint64_t draw_secret = 0;  // for Draws, from behaviour 4. No client is told it

  // In import mode, for how long no import source has written.
  std::optional<uint64_t> import_idle_seconds() const {
    if (!catalog.settings.import_mode) return std::nullopt;
    return std::max<UnixMs>(time - catalog.since6.imported_at, 0) / 1000;
  }

  Bytes encode() const;
  static Result<Checkpoint> decode(View bytes);  // no bytes: the state before the first entry
};

}  // namespace lockstep::machine
