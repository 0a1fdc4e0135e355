// The compiled programs that an engine keeps, of which it drops the least recently used.
//
// What earlier operations have left differs from node to node. What the running one has used comes first, so which of
// those are still here depends on that operation alone.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "node/script/program.h"

namespace lockstep::script {

class ProgramCache {
 public:
  struct Entry {
    Kind kind;
    Digest digest;
    Program program;
    uint64_t operation = 0;  // that used it last
  };

  Entry* find(Kind kind, const Digest& digest);
  Entry& add(Kind kind, const Digest& digest, Program program);  // as the oldest, until it is used

  void use(Entry& entry);
  bool is_used(const Entry& entry) const { return entry.operation == operation_; }  // by the running operation
  size_t used_bytes() const { return used_bytes_; }
  void end_operation();

  // Those of the running operation may take more than the others. The latest always stays.
  void fit(size_t bytes_max, size_t used_bytes_max);
  size_t bytes() const { return bytes_; }
  void clear();

 private:
  using Key = std::pair<Kind, View>;

  void drop_oldest();

  std::list<Entry> entries_;  // the most recently used first
  absl::flat_hash_map<Key, std::list<Entry>::iterator> index_;
  size_t bytes_ = 0;
  size_t used_bytes_ = 0;
  uint64_t operation_ = 1;
};

}  // namespace lockstep::script
