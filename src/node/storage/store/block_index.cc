#include "node/storage/store/block_index.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace lockstep::store {
namespace {

// What a byte of the stream means. One below the first of these is a record, and the gap to its prefix.
constexpr uint8_t kLongGap = 240;     // the gap grows by so much, and goes on
constexpr uint8_t kShortBlock = 241;  // and up: the high part of a block's length. The next byte has the rest
constexpr uint8_t kLongBlock = 255;   // the length follows
constexpr size_t kLongLengthBytes = 5;
constexpr uint64_t kShortLengthEnd = uint64_t{kLongBlock - kShortBlock} << 8;
constexpr size_t kPrefetchedBytesMax = 3 * kCacheLineBytes;

// Each of these returns the end of what it has written.
uint8_t* put_gap(uint8_t* next, uint64_t gap) {
  const uint64_t long_gaps = gap / kLongGap;
  next[0] = kLongGap;  // without a branch, since one gap in seven needs it
  if (long_gaps > 1) std::memset(next, kLongGap, long_gaps);
  next[long_gaps] = static_cast<uint8_t>(gap % kLongGap);
  return next + long_gaps + 1;
}

uint8_t* put_length(uint8_t* next, uint64_t length) {
  const bool is_short = length < kShortLengthEnd;
  *next++ = is_short ? static_cast<uint8_t>(kShortBlock + (length >> 8)) : kLongBlock;
  std::memcpy(next, &length, kLongLengthBytes);
  return next + (is_short ? 1 : kLongLengthBytes);
}

}  // namespace

std::optional<BlockIndex> BlockIndex::of(const Sequences& sequences) {
  const auto& [prefixes, starts, offsets] = sequences;
  if (prefixes.empty() || starts.empty() || starts[0] != 0 || starts.back() >= prefixes.size() ||
      offsets.size() != starts.size() + 1 || (offsets.back() >> kOffsetBits) != 0 ||
      (prefixes.back() >> kPrefixBitsPerRecord) > prefixes.size()) {
    return std::nullopt;
  }
  BlockIndex index;
  index.groups_.reserve((prefixes.back() >> kGroupBits) + 2);
  std::vector<uint8_t> stream(prefixes.size() + (prefixes.back() / kLongGap) +
                              (starts.size() * (1 + kLongLengthBytes)));
  uint8_t* next = stream.data();
  uint64_t last_prefix = 0;
  uint64_t next_group = 0;  // its first prefix
  for (size_t block = 0; block < starts.size(); ++block) {
    const size_t end = block + 1 < starts.size() ? starts[block + 1] : prefixes.size();
    for (const uint64_t prefix : prefixes.first(end).subspan(starts[block])) {
      for (; next_group <= prefix; next_group += uint64_t{1} << kGroupBits) {
        index.groups_.push_back({static_cast<uint64_t>(next - stream.data()), offsets[block]});
        last_prefix = next_group;
      }
      next = put_gap(next, prefix - std::exchange(last_prefix, prefix));
    }
    next = put_length(next, offsets[block + 1] - offsets[block]);
  }
  index.stream_.assign(stream.data(), next);
  if ((index.stream_.size() >> kPositionBits) != 0) return std::nullopt;
  index.groups_.push_back({index.stream_.size(), offsets.back()});
  return index;
}

void BlockIndex::walk(size_t group, uint64_t from, auto on_record, auto on_block_end) const {
  const uint8_t* next = &stream_[groups_[group].position];
  uint64_t offset = groups_[group].offset;
  for (; group + 1 < groups_.size(); ++group) {
    uint64_t prefix = group << kGroupBits;
    for (const uint8_t* end = stream_.data() + groups_[group + 1].position; next < end;) {
      const uint8_t code = *next++;
      if (code <= kLongGap) {
        prefix += code;
        if (prefix >= from && code != kLongGap && !on_record(prefix, offset)) return;
        continue;
      }
      uint64_t length = 0;
      if (code == kLongBlock) {
        std::memcpy(&length, next, kLongLengthBytes);
        next += kLongLengthBytes;
      } else {
        length = static_cast<uint64_t>(code - kShortBlock) << 8 | *next++;
      }
      offset += length;
      if (!on_block_end(offset)) return;
    }
  }
}

void BlockIndex::prefetch_records(uint64_t prefix) const {
  const Group* group = &groups_[group_of(prefix)];
  prefetch_bytes(&stream_[group->position], std::min<size_t>(group[1].position - group->position, kPrefetchedBytesMax));
}

std::optional<Extent> BlockIndex::locate(uint64_t prefix) const {
  std::optional<Extent> blocks;
  bool awaits_end = false;  // of the block with the last match
  const auto on_record = [&](uint64_t found, uint64_t offset) {
    if (found > prefix) return awaits_end;
    if (!blocks) blocks = {offset};
    return awaits_end = true;
  };
  const auto on_block_end = [&](uint64_t offset) {
    if (awaits_end) blocks->bytes = offset - blocks->offset;
    awaits_end = false;
    return true;
  };
  walk(group_of(prefix), prefix, on_record, on_block_end);
  return blocks;
}

uint64_t BlockIndex::seek(uint64_t prefix) const {
  uint64_t block = groups_.back().offset;
  const auto on_record = [&](uint64_t /*found*/, uint64_t offset) {
    block = offset;
    return false;
  };
  walk(group_of(prefix), prefix, on_record, [](uint64_t /*offset*/) { return true; });
  return block;
}

bool BlockIndex::holds_any(uint64_t from, uint64_t last) const {
  bool holds = false;
  const auto on_record = [&](uint64_t found, uint64_t /*offset*/) {
    holds = found <= last;
    return false;
  };
  walk(group_of(from), from, on_record, [](uint64_t /*offset*/) { return true; });
  return holds;
}

uint64_t BlockIndex::end_of_block_at(uint64_t offset) const {
  const auto later = std::partition_point(groups_.begin() + 1, groups_.end() - 1,
                                          [&](const Group& group) { return group.offset <= offset; });
  uint64_t end = 0;
  const auto on_block_end = [&](uint64_t reached) { return (end = reached) <= offset; };
  walk(later - groups_.begin() - 1, UINT64_MAX, [](uint64_t, uint64_t) { return true; }, on_block_end);
  return end;
}

}  // namespace lockstep::store
