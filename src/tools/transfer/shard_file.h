// What an RDB file tells of whether one shard of a Redis Cluster saved it.
#pragma once

#include "node/rdb/reader.h"
#include "tools/transfer/source.h"

namespace lockstep::transfer {

class ShardFile {
 public:
  void note_key(const rdb::Key& key);
  void note_property(View name, View value);

  // Up to Redis 7.2 a file does not say, so neither may hold.
  bool is_of_shard() const { return lists_slots_; }
  bool is_of_whole_server() const { return !lists_slots_ && (is_unsharded_ || (would_list_slots_ && used_.any())); }

  const Source::Slots& used_slots() const { return used_; }

  // A whole server's keys are spread over all slots. These two find what chance cannot explain.
  Source::Slots long_gaps() const;                        // between the used slots
  bool lies_apart_from(const Source::Slots& held) const;  // the slots in which the cluster has keys

 private:
  Source::Slots used_;
  bool lists_slots_ = false;
  bool would_list_slots_ = false;
  bool is_unsharded_ = false;
};

}  // namespace lockstep::transfer
