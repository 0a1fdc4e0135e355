// Leads from a record's *prefix*, the first few bits of its hash, to the block that holds it.
//
// An index is far larger than the processor's cache, so a lookup costs what the pages of memory that it touches do. All
// that one needs therefore lies together, in one stream of bytes in the order of the records: for each record how much
// greater its prefix is than the last, and after each block its length. A directory says where each range of prefixes,
// a *group*, begins in the stream and on the disk. That takes about 10.5 bits a record and 2 bytes a block.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/base/prefetch.h"

namespace lockstep::store {

struct Extent {
  uint64_t offset = 0;
  uint64_t bytes = 0;

  uint64_t end() const { return offset + bytes; }
};

class BlockIndex {
 public:
  static constexpr unsigned kPrefixBitsPerRecord = 7;  // one absent key in 2 to this power has the prefix of a record

  struct Sequences {                          // each is sorted
    std::span<const uint64_t> prefixes;       // of each record
    std::span<const uint64_t> block_starts;   // each block's first record
    std::span<const uint64_t> block_offsets;  // one more, for the end
  };

  BlockIndex() = default;
  static std::optional<BlockIndex> of(const Sequences& sequences);  // none unless they fit each other

  std::optional<Extent> locate(uint64_t prefix) const;  // the blocks with all records that have it, if any does
  // Start loading what that needs. The second waits for what the first has asked for.
  void prefetch_group(uint64_t prefix) const { prefetch_bytes(&groups_[group_of(prefix)], 2 * sizeof(Group)); }
  void prefetch_records(uint64_t prefix) const;

  uint64_t seek(uint64_t prefix) const;                // the offset of a block with nothing so great before it
  bool holds_any(uint64_t from, uint64_t last) const;  // of these prefixes, both included
  uint64_t end_of_block_at(uint64_t offset) const;
  size_t memory_bytes() const { return (groups_.capacity() * sizeof(Group)) + stream_.capacity(); }

 private:
  static constexpr unsigned kGroupBits = kPrefixBitsPerRecord + 6;  // for 64 records, on average
  static constexpr unsigned kPositionBits = 26;
  static constexpr unsigned kOffsetBits = 64 - kPositionBits;

  struct Group {
    uint64_t position : kPositionBits;
    uint64_t offset : kOffsetBits;  // of the block with the next record
  };

  size_t group_of(uint64_t prefix) const { return std::min<uint64_t>(prefix >> kGroupBits, groups_.size() - 2); }
  // Passes records with a prefix of `from` or more, and the ends of all blocks, each with the offset that it has
  // reached, until a call returns false.
  void walk(size_t group, uint64_t from, auto on_record, auto on_block_end) const;

  std::vector<Group> groups_;  // one more, for the end
  std::vector<uint8_t> stream_;
};

}  // namespace lockstep::store
