// From Redis 8.10 on, hashes with the same fields can share one list of them, a template. Here they are plain hashes.
#pragma once

#include <map>

#include "node/rdb/input.h"
#include "node/rdb/sink.h"

namespace lockstep::rdb {

class HashTemplates {
 public:
  void read(Input& in);  // one of a file's, which come before its keys
  void read_hash(Input& in, Code code, ValueSink& sink) const;

 private:
  View fields_of(uint64_t number) const;

  std::map<uint64_t, Bytes> fields_;  // each after its length
};

}  // namespace lockstep::rdb
