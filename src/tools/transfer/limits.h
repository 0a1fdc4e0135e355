// What a cluster takes. Where that is not known, it is the most that any takes.
#pragma once

#include "node/data/keyspace/capacity.h"
#include "node/machine/behaviour.h"

namespace lockstep::transfer {

struct Limits {
  static Limits in(View info);  // a node's INFO lockstep

  // For an element, with its field or member, or a string that is sent whole. It is less if a node has little memory.
  size_t element_bytes_max() const;

  Bytes lack_of_databases() const;  // what to say of one past them

  cache::WorkLimit work{.bytes = UINT64_MAX};
  keyspace::Capacity capacity;
  uint32_t behaviour = machine::kBehaviourVersion;
  int databases = keyspace::kDatabasesMin;
  uint64_t stored_bytes = 0;
  uint64_t lasting_bytes = 0;  // of those: what belongs to neither a key nor a function
};

}  // namespace lockstep::transfer
