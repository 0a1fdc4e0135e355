// The index in memory of up to some tens of thousands of neighbouring records of one space in one table.
//
// Hashes are evenly spread, so the sorted list of their first few bits is both a filter and the way to their blocks
// (block_index.h). A lookup passes many newer runs on its way to the oldest, so their segments have a Bloom filter in
// front, which turns nearly all away after one load from memory.
#pragma once

#include "node/storage/store/block_index.h"
#include "node/storage/store/bloom.h"
#include "node/storage/store/store.h"

namespace lockstep::store {

// The oldest run has most of the keys, so its index sets the memory used. The newer runs are many, so theirs set the
// time that a lookup takes.
enum class Depth : uint8_t { kOldest, kNewer };

class alignas(kCacheLineBytes) Segment {  // so that a lookup reads only two lines of it
 public:
  struct Contents {
    Space space = 0;
    std::vector<uint64_t> hashes;         // of each record
    std::vector<uint64_t> block_starts;   // each block's first record
    std::vector<uint64_t> block_offsets;  // from the segment's start; one more, for its end
    uint64_t offset = 0;
  };

  static void encode(Contents contents, Depth depth, Encoder& out);
  static Segment decode(Decoder& in);

  Point first() const { return {space_, first_hash_}; }
  Point last() const { return {space_, last_hash_}; }
  Extent extent() const { return extent_; }
  size_t record_count() const { return record_count_; }
  size_t memory_bytes() const;
  // Hashes of records at evenly spaced bytes, by which to judge how much of the segment has been overwritten.
  const std::vector<uint64_t>& samples() const { return samples_; }

  Bloom::Words filter() const { return bloom_.words(); }

  // These take a hash from the first to the last.
  void prefetch(uint64_t hash) const;  // what `may_hold` needs first
  bool may_hold(uint64_t hash) const { return bloom_.may_hold(hash) && may_hold_between(hash, hash); }
  std::optional<Extent> locate(uint64_t hash) const { return bloom_.may_hold(hash) ? blocks_of(hash) : std::nullopt; }
  uint64_t seek(uint64_t hash) const;  // the offset of a block with nothing so great before it

  // What `locate` does after the filter, and the steps that load its memory. Each waits for the one before.
  void prefetch_self() const { prefetch_bytes(this, offsetof(Segment, bloom_)); }
  void prefetch_group(uint64_t hash) const { blocks_.prefetch_group(prefix_of(hash)); }
  void prefetch_records(uint64_t hash) const { blocks_.prefetch_records(prefix_of(hash)); }
  std::optional<Extent> blocks_of(uint64_t hash) const;

  bool may_hold_between(uint64_t from, uint64_t last) const;  // any hashes, both included
  uint64_t block_end(uint64_t block_offset) const;            // the value outside it included

 private:
  Segment() = default;
  static uint64_t scaled(uint64_t distance, uint64_t scale) { return (__uint128_t{distance} * scale) >> 64; }
  uint64_t prefix_of(uint64_t hash) const { return scaled(hash - first_hash_, scale_); }

  uint64_t first_hash_ = 0;
  uint64_t scale_ = 0;
  BlockIndex blocks_;
  Extent extent_;
  Bloom bloom_;
  uint64_t last_hash_ = 0;
  Space space_ = 0;
  size_t record_count_ = 0;
  std::vector<uint64_t> samples_;
};

}  // namespace lockstep::store
