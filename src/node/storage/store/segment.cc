#include "node/storage/store/segment.h"

#include <algorithm>
#include <limits>

namespace lockstep::store {
namespace {

constexpr size_t kSamplesMax = 64;
constexpr unsigned kFilterBits = 7;  // one absent key in 2 to this power has the prefix of a record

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

Segment::Segment(Contents contents, Depth depth)
    : space_(contents.space),
      first_hash_(contents.hashes.front()),
      last_hash_(contents.hashes.back()),
      bloom_(depth == Depth::kNewer ? Bloom(contents.hashes) : Bloom()),
      block_starts_(contents.block_starts),
      block_offsets_(contents.block_offsets),
      extent_{contents.offset, contents.block_offsets.back()},
      samples_(sample_by_bytes(contents)) {
  const __uint128_t prefix_count = static_cast<__uint128_t>(contents.hashes.size()) << kFilterBits;
  const __uint128_t span = static_cast<__uint128_t>(last_hash_ - first_hash_) + 1;
  scale_ = std::min<__uint128_t>((prefix_count << 64) / span, std::numeric_limits<uint64_t>::max());
  for (uint64_t& hash : contents.hashes) hash = prefix_of(hash);
  prefixes_ = EliasFano(contents.hashes);
}

void Segment::encode(Encoder& out) const {
  out.varint(space_).fixed(first_hash_).fixed(last_hash_).fixed(scale_).varint(extent_.offset);
  bloom_.encode(out);
  prefixes_.encode(out);
  block_starts_.encode(out);
  block_offsets_.encode(out);
  out.varint(samples_.size()).raw(view_of(samples_));
}

Segment Segment::decode(Decoder& in) {
  Segment segment;
  segment.space_ = in.varint();
  segment.first_hash_ = in.fixed<uint64_t>();
  segment.last_hash_ = in.fixed<uint64_t>();
  segment.scale_ = in.fixed<uint64_t>();
  segment.extent_.offset = in.varint();
  segment.bloom_ = Bloom::decode(in);
  segment.prefixes_ = EliasFano::decode(in);
  segment.block_starts_ = EliasFano::decode(in);
  segment.block_offsets_ = EliasFano::decode(in);
  segment.samples_ = decode_words(in, in.count());

  const size_t blocks = segment.block_starts_.size();
  if (segment.first_hash_ > segment.last_hash_ || segment.record_count() == 0 || segment.samples_.empty() ||
      blocks == 0 || segment.block_starts_.at(0) != 0 || segment.block_offsets_.size() != blocks + 1) {
    in.fail();
  } else {
    segment.extent_.bytes = segment.block_offsets_.at(blocks);
  }
  return segment;
}

size_t Segment::memory_bytes() const {
  return sizeof(Segment) + bloom_.memory_bytes() + prefixes_.memory_bytes() + block_starts_.memory_bytes() +
         block_offsets_.memory_bytes() + (samples_.size() * sizeof(uint64_t));
}

void Segment::prefetch(uint64_t hash) const {
  bloom_.empty() ? prefetch_records(hash) : __builtin_prefetch(filter().word_of(hash));
}

void Segment::prefetch_records(uint64_t hash) const { prefixes_.prefetch_range(prefix_of(hash)); }

void Segment::prefetch_blocks(size_t record) const {
  block_starts_.prefetch_range(record);
  block_offsets_.prefetch_at(record * block_starts_.size() / record_count());
}

std::optional<Extent> Segment::locate(uint64_t hash) const {
  if (!bloom_.may_hold(hash)) return std::nullopt;
  const EliasFano::Range records = records_like(hash);
  return records.empty() ? std::nullopt : std::optional(blocks_of(records));
}

Extent Segment::blocks_of(EliasFano::Range records) const {
  const size_t first = block_of(records.begin);
  const size_t last = records.end == records.begin + 1 ? first : block_of(records.end - 1);
  const uint64_t end = std::min(block_offsets_.at(last + 1), extent_.bytes);
  const uint64_t begin = std::min(block_offsets_.at(first), end);
  return Extent{extent_.offset + begin, end - begin};
}

bool Segment::may_hold_between(uint64_t from, uint64_t last) const {
  if (from > last_hash_ || last < first_hash_) return false;
  return prefixes_.equal_range(prefix_of(std::max(from, first_hash_))).begin <
         prefixes_.equal_range(prefix_of(std::min(last, last_hash_))).end;
}

uint64_t Segment::block_end(uint64_t block_offset) const {
  const size_t next = block_offsets_.equal_range(block_offset - extent_.offset).end;
  return next < block_offsets_.size() ? extent_.offset + block_offsets_.at(next) : extent_.end();
}

uint64_t Segment::seek(uint64_t hash) const {
  return extent_.offset + block_offsets_.at(block_of(prefixes_.equal_range(prefix_of(hash)).begin));
}

}  // namespace lockstep::store
