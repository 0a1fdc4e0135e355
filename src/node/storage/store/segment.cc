#include "node/storage/store/segment.h"

#include <algorithm>
#include <limits>

#include "node/storage/store/elias_fano.h"

namespace lockstep::store {
namespace {

constexpr size_t kSamplesMax = 64;

std::vector<uint64_t> sample_by_bytes(const Segment::Contents& contents) {
  const std::vector<uint64_t>& offsets = contents.block_offsets;
  std::vector<uint64_t> samples(std::min(kSamplesMax, 4 * contents.hashes.size()));
  for (size_t index = 0; index < samples.size(); ++index) {
    const uint64_t byte = offsets.back() * ((2 * index) + 1) / (2 * samples.size());
    const size_t block = std::ranges::upper_bound(offsets, byte) - offsets.begin() - 1;
    const uint64_t start = contents.block_starts[block];
    const uint64_t end =
        block + 1 < contents.block_starts.size() ? contents.block_starts[block + 1] : contents.hashes.size();
    const uint64_t within = (end - start) * (byte - offsets[block]) / (offsets[block + 1] - offsets[block]);
    samples[index] = contents.hashes[start + within];
  }
  return samples;
}

}  // namespace

void Segment::encode(Contents contents, Depth depth, Encoder& out) {
  std::vector<uint64_t>& hashes = contents.hashes;
  const uint64_t first_hash = hashes.front();
  const __uint128_t prefix_count = __uint128_t{hashes.size()} << BlockIndex::kPrefixBitsPerRecord;
  const __uint128_t span = __uint128_t{hashes.back() - first_hash} + 1;
  const uint64_t scale = std::min<__uint128_t>((prefix_count << 64) / span, std::numeric_limits<uint64_t>::max());
  out.varint(contents.space).fixed(first_hash).fixed(hashes.back()).fixed(scale).varint(contents.offset);
  (depth == Depth::kNewer ? Bloom(hashes) : Bloom()).encode(out);
  const std::vector<uint64_t> samples = sample_by_bytes(contents);
  for (uint64_t& hash : hashes) hash = scaled(hash - first_hash, scale);
  encode_sequence(hashes, out);
  encode_sequence(contents.block_starts, out);
  encode_sequence(contents.block_offsets, out);
  out.varint(samples.size()).raw(view_of(samples));
}

Segment Segment::decode(Decoder& in) {
  Segment segment;
  segment.space_ = in.varint();
  segment.first_hash_ = in.fixed<uint64_t>();
  segment.last_hash_ = in.fixed<uint64_t>();
  segment.scale_ = in.fixed<uint64_t>();
  segment.extent_.offset = in.varint();
  segment.bloom_ = Bloom::decode(in);
  const std::vector<uint64_t> prefixes = decode_sequence(in);
  const std::vector<uint64_t> block_starts = decode_sequence(in);
  const std::vector<uint64_t> block_offsets = decode_sequence(in);
  segment.samples_ = decode_words(in, in.count());

  std::optional<BlockIndex> blocks = in.ok() ? BlockIndex::of({prefixes, block_starts, block_offsets}) : std::nullopt;
  if (!blocks || segment.first_hash_ > segment.last_hash_ || segment.samples_.empty()) {
    in.fail();
    return segment;
  }
  segment.blocks_ = *std::move(blocks);
  segment.extent_.bytes = block_offsets.back();
  segment.record_count_ = prefixes.size();
  return segment;
}

size_t Segment::memory_bytes() const {
  return sizeof(Segment) + bloom_.memory_bytes() + blocks_.memory_bytes() + (samples_.size() * sizeof(uint64_t));
}

void Segment::prefetch(uint64_t hash) const {
  bloom_.empty() ? prefetch_group(hash) : __builtin_prefetch(filter().word_of(hash));
}

std::optional<Extent> Segment::blocks_of(uint64_t hash) const {
  std::optional<Extent> blocks = blocks_.locate(prefix_of(hash));
  if (blocks) blocks->offset += extent_.offset;
  return blocks;
}

bool Segment::may_hold_between(uint64_t from, uint64_t last) const {
  if (from > last_hash_ || last < first_hash_) return false;
  return blocks_.holds_any(prefix_of(std::max(from, first_hash_)), prefix_of(std::min(last, last_hash_)));
}

uint64_t Segment::block_end(uint64_t block_offset) const {
  return extent_.offset + blocks_.end_of_block_at(block_offset - extent_.offset);
}

uint64_t Segment::seek(uint64_t hash) const { return extent_.offset + blocks_.seek(prefix_of(hash)); }

}  // namespace lockstep::store
