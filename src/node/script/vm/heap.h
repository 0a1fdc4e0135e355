// All the memory of one Lua state, in one range that can be copied out and put back.
//
// Putting an image back before each script is what makes scripts deterministic: interned strings, the collector's
// phase and even addresses are then the same on every node, whatever ran before. Lua hashes the low 32 bits of an
// address, so the range starts at a multiple of 4 GiB.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>

#include "common/base/bytes.h"

namespace lockstep::script {

class Heap {
 public:
  static constexpr size_t kKeptBytes = 1 * kMiB;  // by `release`

  Heap();
  ~Heap();
  Heap(const Heap&) = delete;
  Heap& operator=(const Heap&) = delete;

  // A lua_Alloc. It charges the current meter, so it may throw.
  static void* reallocate(void* heap, void* block, size_t old_bytes, size_t new_bytes);

  View image() const { return {start_, top_}; }
  size_t paid_bytes() const { return paid_; }  // the image included
  size_t blocks() const { return blocks_; }
  uint64_t collection_ticks() const;
  void restore(View image, size_t blocks);  // the gaps inside an image are never used again
  void release();                           // gives the system back what a large script took. The contents are lost

  // What has been allocated so far stays apart from everything later, so that an address tells which it is.
  void seal() { sealed_ = top_; }
  // While the guard is on, sealed tables are read-only.
  void set_guard(bool on) { guarded_ = on ? sealed_ : 0; }
  bool guards(const void* table) const { return offset_of(table) < guarded_; }
  uint32_t offset_of(const void* block) const { return static_cast<const char*>(block) - start_; }

 private:
  static constexpr size_t kGrain = 8;
  static constexpr size_t kSmallBytesMax = 512;
  static size_t rounded(size_t bytes) { return (bytes + kGrain - 1) / kGrain * kGrain; }

  char* take(size_t bytes);
  char* take_from_gap(size_t bytes);
  void give_back(char* block, size_t bytes);
  void add_gap(uint32_t offset, uint32_t bytes);

  char* start_ = nullptr;
  size_t sealed_ = 0;
  size_t guarded_ = 0;
  size_t top_ = 0;
  size_t blocks_ = 0;
  size_t paid_ = 0;     // the running script has been charged for memory up to here
  size_t touched_ = 0;  // the most that `paid_` has been since the last release
  // Small blocks wait in a list for each size. Large ones merge with their neighbours, and the best fit is reused.
  std::array<char*, kSmallBytesMax / kGrain + 1> small_{};
  absl::btree_map<uint32_t, uint32_t> gaps_;                // offset to size
  absl::btree_set<std::pair<uint32_t, uint32_t>> by_size_;  // size, then offset
};

}  // namespace lockstep::script
