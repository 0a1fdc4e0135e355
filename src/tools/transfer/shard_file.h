// Finds out whether an RDB file was saved by one shard of a Redis Cluster.
#pragma once

#include "tools/transfer/source.h"

namespace lockstep::transfer {

class ShardFile {
 public:
  void note_key(uint64_t database, View name);
  void note_property(View name);

  const Source::Slots& used_slots() const { return used_; }
  // Slots that may be other shards'. None if nothing shows that it is a shard's file.
  Source::Slots foreign_slots() const;

 private:
  Source::Slots used_;
  bool says_so_ = false;
  bool has_other_databases_ = false;
};

}  // namespace lockstep::transfer
