// The keys of the queued operations, in the order in which they will run. It brings their records into
// the processor's cache a few dozen at a time, just ahead of scouting and again just ahead of apply, however long the
// queue between those two is. Nothing but speed depends on it.
#pragma once

#include "node/machine/operation.h"

namespace lockstep::machine {

class Lookahead {
 public:
  // One operation's stretch of the list.
  struct Keys {
    uint64_t first = 0;
    uint8_t count = 0;
    std::optional<uint16_t> kind;  // as Depths has it; none unless it is a request, and these are all its keys
  };

  Lookahead(const cache::Cache& cache, const keyspace::Catalog& catalog) : cache_(cache), catalog_(catalog) {}

  Keys add(View operation);
  void prepare_to_run(const Keys& keys) {  // and forget those before
    if (keys.first + keys.count + kLead > prepared_) prepare(keys);
  }
  cache::Expected::State coldest_of(const Keys& keys);    // which lie behind those last asked about
  size_t count_behind(const Keys& keys, View key) const;  // how often the next few thousand are that one
  size_t memory_bytes() const { return keys_.capacity() * sizeof(cache::Expected); }

 private:
  static constexpr size_t kLead = 4;  // keys, so that the last lines that were asked for have time to come

  void prepare(const Keys& keys);
  uint64_t end() const { return begin_ + keys_.size(); }
  std::span<cache::Expected> batch_from(uint64_t first);

  const cache::Cache& cache_;
  const keyspace::Catalog& catalog_;
  Operation operation_;
  std::vector<cache::Expected> keys_;
  uint64_t begin_ = 0;  // the number of the first of them
  uint64_t prepared_ = 0;
  uint64_t looked_up_ = 0;
};

}  // namespace lockstep::machine
