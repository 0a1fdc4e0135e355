// What the cache knows of one space of records.
#pragma once

#include <map>

#include "node/storage/cache/hash_index.h"

namespace lockstep::cache {

struct SpaceSize {
  uint64_t records = 0;
  uint64_t bytes = 0;  // of names and values

  // What they are taken to cost every node, whatever its own store happens to make of them.
  uint64_t stored_bytes() const { return bytes + 16 * records; }
  uint64_t index_bytes() const { return bytes / kKiB + 2 * records; }

  void add(SpaceSize other) { *this = {records + other.records, bytes + other.bytes}; }
  void subtract(SpaceSize other) { *this = {records - other.records, bytes - other.bytes}; }
};
using SpaceSizes = std::map<Space, SpaceSize>;

struct SpaceState {
  SpaceState() = default;
  SpaceState(Epochs& epochs, size_t& table_bytes) : table(epochs, table_bytes) {}

  bool is_all_cached() const { return cached_records == size.records; }  // so a scan needs no disk

  HashIndex table;
  alignas(64) SpaceSize size;   // most writes change it, so it is kept out of the cache line that all readers need
  uint64_t cached_records = 0;  // present ones in the table
  bool has_keys = false;        // which readers lock: see KeyLocks
};

}  // namespace lockstep::cache
