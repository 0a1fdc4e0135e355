// The index in memory of up to some tens of thousands of neighbouring records of one space in one table.
//
// Hashes are evenly spread, so the sorted list of their first few bits is both a filter and, by the position of a
// match, the way to its block. That costs a little over 2 bits a record, plus the bits that set the filter's accuracy,
// plus about 2 bytes a block. A lookup passes many newer runs on its way to the oldest, so their segments have a Bloom
// filter in front, which turns nearly all away after one load from memory.
#pragma once

#include "common/base/prefetch.h"
#include "node/storage/store/bloom.h"
#include "node/storage/store/elias_fano.h"
#include "node/storage/store/store.h"

namespace lockstep::store {

struct Extent {
  uint64_t offset = 0;
  uint64_t bytes = 0;

  uint64_t end() const { return offset + bytes; }
};

// The oldest run has most of the keys, so its index sets the memory used. The newer runs are many, so theirs set the
// time that a lookup takes.
enum class Depth : uint8_t { kOldest, kNewer };

class alignas(kCacheLineBytes) Segment {  // so that a lookup passes it by reading one line
 public:
  struct Contents {
    Space space = 0;
    std::vector<uint64_t> hashes;         // of each record
    std::vector<uint64_t> block_starts;   // each block's first record
    std::vector<uint64_t> block_offsets;  // from the segment's start; one more, for its end
    uint64_t offset = 0;
  };

  Segment(Contents contents, Depth depth);

  void encode(Encoder& out) const;
  static Segment decode(Decoder& in);

  Point first() const { return {space_, first_hash_}; }
  Point last() const { return {space_, last_hash_}; }
  Extent extent() const { return extent_; }
  size_t record_count() const { return prefixes_.size(); }
  size_t memory_bytes() const;
  // Hashes of records at evenly spaced bytes, by which to judge how much of the segment has been overwritten.
  const std::vector<uint64_t>& samples() const { return samples_; }

  Bloom::Words filter() const { return bloom_.words(); }

  // These take a hash from the first to the last.
  void prefetch(uint64_t hash) const;  // what `may_hold` needs first
  bool may_hold(uint64_t hash) const { return bloom_.may_hold(hash) && !records_like(hash).empty(); }
  std::optional<Extent> locate(uint64_t hash) const;  // the blocks that hold it, if any may
  uint64_t seek(uint64_t hash) const;                 // the offset of a block with nothing so great before it

  // The steps of `locate` after the filter, each with a call that starts loading what it needs.
  void prefetch_self() const { prefetch_bytes(this, offsetof(Segment, samples_)); }
  void prefetch_records(uint64_t hash) const;
  EliasFano::Range records_like(uint64_t hash) const { return prefixes_.equal_range(prefix_of(hash)); }
  void prefetch_blocks(size_t record) const;
  Extent blocks_of(EliasFano::Range records) const;  // which is not empty

  bool may_hold_between(uint64_t from, uint64_t last) const;  // any hashes, both included
  uint64_t block_end(uint64_t block_offset) const;            // the value outside it included

 private:
  Segment() = default;
  uint64_t prefix_of(uint64_t hash) const { return (static_cast<__uint128_t>(hash - first_hash_) * scale_) >> 64; }
  size_t block_of(size_t record) const { return block_starts_.equal_range(record).end - 1; }

  Space space_ = 0;
  uint64_t first_hash_ = 0;
  uint64_t last_hash_ = 0;
  uint64_t scale_ = 0;
  Bloom bloom_;
  EliasFano prefixes_;
  EliasFano block_starts_;
  EliasFano block_offsets_;
  Extent extent_;
  std::vector<uint64_t> samples_;
};

}  // namespace lockstep::store
