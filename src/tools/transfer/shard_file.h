// What an RDB file tells of whether one shard of a Redis Cluster saved it.
#pragma once

#include <set>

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
  // The hashes of a few of the names, of the keys that last longest. They show whether a cluster still has its data.
  std::vector<uint64_t> sample() const;

 private:
  Source::Slots used_;
  std::set<std::pair<UnixMs, uint64_t>> sample_;  // with their deadlines
  bool lists_slots_ = false;
  bool would_list_slots_ = false;
  bool is_unsharded_ = false;
};

}  // namespace lockstep::transfer
