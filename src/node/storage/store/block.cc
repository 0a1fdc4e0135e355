#include "node/storage/store/block.h"

#define LZ4_STATIC_LINKING_ONLY
#include <lz4.h>

#include <algorithm>

namespace lockstep::store {
namespace {

constexpr size_t kCompressedBytesMin = 256;
constexpr size_t kCompressedBytesMax = kMiB;  // bounds the scratch memory on both sides
constexpr int kAccelerationIfLarge = 2;       // a few percent more bytes, in about two thirds of the time
constexpr size_t kFailuresTolerated = 8;
constexpr size_t kSkipsMax = 64;

uint32_t checksum_of(View sized_records, BlockAddress address) {
  return hash64(sized_records) ^ hash64(bytes_of(address));
}

std::optional<View> decompress(View stored, size_t wanted_bytes, Bytes& scratch) {
  Decoder in(stored);
  const uint64_t whole_bytes = in.varint();
  if (!in.ok() || whole_bytes > kCompressedBytesMax) return std::nullopt;
  const int size = static_cast<int>(std::min(whole_bytes, wanted_bytes));
  if (std::cmp_less(scratch.size(), size)) scratch.resize(size);
  const View packed = in.rest();
  const int packed_size = static_cast<int>(packed.size());
  const int made = wanted_bytes < whole_bytes
                       ? LZ4_decompress_safe_partial(packed.data(), scratch.data(), packed_size, size, size)
                       : LZ4_decompress_safe(packed.data(), scratch.data(), packed_size, size);
  return made == size ? std::optional(View(scratch.data(), size)) : std::nullopt;
}

}  // namespace

RecordEncoder::RecordEncoder() : compressor_(LZ4_createStream(), LZ4_freeStream) {}

RecordEncoder::Encoded RecordEncoder::encode(const Change& change) {
  const std::optional<View> compressed = change.value ? compress(*change.value) : std::nullopt;
  const View value = change.value.value_or(View());
  const View stored = compressed.value_or(value);
  const Form plain_form = change.value ? Form::kPlain : Form::kErased;
  const Form form = compressed ? Form::kCompressed : plain_form;

  record_.clear();
  Encoder out(record_);
  out.varint(change.key.name.size()).varint((stored.size() << 2) | static_cast<uint8_t>(form)).raw(change.key.name);
  if (stored.size() <= kInlineBytesMax) {
    out.raw(stored);
    return {record_, {}};
  }
  out.raw(value.substr(0, Listing::kHeadBytes)).fixed(hash64(stored));
  return {record_, stored};
}

// Tries ever more rarely while values do not compress.
std::optional<View> RecordEncoder::compress(View value) {
  if (value.size() < kCompressedBytesMin || value.size() > kCompressedBytesMax) return std::nullopt;
  if (skips_ > 0) {
    --skips_;
    return std::nullopt;
  }
  record_.clear();
  Encoder(record_).varint(value.size());
  const size_t room = value.size() - (value.size() / 8);
  if (compressed_.size() < record_.size() + room) compressed_.resize(record_.size() + room);
  std::ranges::copy(record_, compressed_.begin());
  // Clearing the compressor's table of 16 KB would take a tenth as long as compressing a small value.
  const int size = LZ4_compress_fast_extState_fastReset(
      compressor_.get(), value.data(), compressed_.data() + record_.size(), static_cast<int>(value.size()),
      static_cast<int>(room), value.size() > kInlineBytesMax ? kAccelerationIfLarge : 1);
  if (size <= 0) {
    if (++failures_ > kFailuresTolerated) skips_ = std::min(failures_ - kFailuresTolerated, kSkipsMax);
    return std::nullopt;
  }
  failures_ = 0;
  return View(compressed_.data(), record_.size() + size);
}

void seal_block(Bytes& block, BlockAddress address) {
  const auto size = static_cast<uint32_t>(block.size() - kBlockHeaderBytes);
  std::memcpy(block.data() + sizeof(uint32_t), &size, sizeof size);
  const uint32_t checksum = checksum_of(View(block).substr(sizeof(uint32_t)), address);
  std::memcpy(block.data(), &checksum, sizeof checksum);
}

uint64_t block_bytes(View header) { return kBlockHeaderBytes + load<uint32_t>(header.data() + sizeof(uint32_t)); }

std::optional<View> open_block(View bytes, BlockAddress address) {
  if (bytes.size() < kBlockHeaderBytes || bytes.size() < block_bytes(bytes)) return std::nullopt;
  const View block = bytes.substr(0, block_bytes(bytes));
  if (load<uint32_t>(block.data()) != checksum_of(block.substr(sizeof(uint32_t)), address)) return std::nullopt;
  return block.substr(kBlockHeaderBytes);
}

std::optional<View> value_of(const BlockEntry& record, View outside, Bytes& scratch) {
  View stored = record.body;
  if (record.outside_bytes() > 0) {
    stored = outside.substr(0, record.stored_bytes);
    if (!record.is_checksum_of(stored)) return std::nullopt;
  }
  return record.form == Form::kCompressed ? decompress(stored, kCompressedBytesMax, scratch) : stored;
}

std::optional<View> head_of(const BlockEntry& record, Bytes& scratch) {
  if (record.form == Form::kCompressed && record.outside_bytes() == 0) {
    return decompress(record.body, Listing::kHeadBytes, scratch);
  }
  return record.body.substr(0, Listing::kHeadBytes);
}

Search search_blocks(View blocks, BlockAddress address, View name, Bytes& scratch) {
  while (!blocks.empty()) {
    const std::optional<View> records = open_block(blocks, address);
    if (!records) return {Search::kDamaged};
    uint64_t passed = kBlockHeaderBytes + records->size();
    for (Decoder in(*records); !in.empty();) {
      const BlockEntry record = BlockEntry::decode(in);
      if (!in.ok() || record.outside_bytes() > blocks.size() - passed) return {Search::kDamaged};
      if (record.name == name) {
        if (record.erased()) return {Search::kErased};
        const std::optional<View> value = value_of(record, blocks.substr(passed), scratch);
        return value ? Search{Search::kFound, *value} : Search{Search::kDamaged};
      }
      passed += record.outside_bytes();
    }
    blocks.remove_prefix(passed);
    address.offset += passed;
  }
  return {Search::kMissing};
}

}  // namespace lockstep::store
