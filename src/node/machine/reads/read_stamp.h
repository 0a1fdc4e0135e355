// What a read has seen, by which the node can later tell whether it would give the same reply again.
#pragma once

#include <absl/container/inlined_vector.h>

#include "common/base/hash.h"
#include "node/machine/request.h"

namespace lockstep::machine {

using KeyHashes = absl::InlinedVector<uint64_t, 2>;

struct Seen {  // the part of an Outcome that a plain read has
  keyspace::Version version = 0;
  UnixMs valid_until = 0;
  keyspace::KeyCounts counts;
  uint64_t units = 0;
};

struct ReadStamp {
  KeyHashes keys;
  keyspace::Version version = 0;
  UnixMs valid_until = 0;  // see keyspace::Context
  uint32_t hits = 0;
  uint32_t misses = 0;
  int database = 0;
  bool is_complete = false;  // its reply depends on nothing but those keys
};

using ReadStamps = std::span<const ReadStamp* const>;

inline void add_key_hashes(const Step& step, KeyHashes& hashes) {
  commands::for_each_key(*step.command, step.args, [&](size_t index) { hashes.push_back(hash64(step.args[index])); });
}

// Of a plain read. The stamp has its keys already.
inline void stamp_read(const Seen& seen, int database, ReadStamp& stamp) {
  stamp.version = seen.version;
  stamp.valid_until = seen.valid_until;
  stamp.hits = seen.counts.hits;
  stamp.misses = seen.counts.misses;
  stamp.database = database;
  stamp.is_complete = !stamp.keys.empty();
}

inline void stamp_read(const Request& read, const Outcome& outcome, ReadStamp& stamp) {
  stamp = {.version = outcome.version,
           .valid_until = outcome.valid_until,
           .hits = static_cast<uint32_t>(outcome.counts.hits),
           .misses = static_cast<uint32_t>(outcome.counts.misses),
           .database = read.database,
           .is_complete = read.watches.empty()};
  for (const Step& step : read.steps) {
    const size_t keys_before = stamp.keys.size();
    add_key_hashes(step, stamp.keys);
    if (stamp.keys.size() == keys_before || step.command->has(commands::kHidden)) stamp.is_complete = false;
  }
}

}  // namespace lockstep::machine
