// Records and the checksummed blocks that hold them; see docs/formats/store.md. A value is compressed and, if large,
// checksummed once, when it is first written. Merges copy those bytes as they are.
#pragma once

#include <optional>

#include "common/base/codec.h"
#include "node/storage/store/store.h"

union LZ4_stream_u;

namespace lockstep::store {

constexpr size_t kBlockHeaderBytes = 8;
// A longer value lies outside its block, straight after it, so that lists and merges can pass it without reading it.
constexpr size_t kInlineBytesMax = 8 * kKiB;

enum class Form : uint8_t { kErased, kPlain, kCompressed };

// Views into a block.
struct BlockEntry {
  View encoded;
  View name;
  Form form = Form::kErased;
  uint64_t stored_bytes = 0;  // of the value, as it lies on disk
  View body;                  // the stored value; or if that is outside, the value's head and then a checksum

  bool erased() const { return form == Form::kErased; }
  uint64_t outside_bytes() const { return stored_bytes > kInlineBytesMax ? stored_bytes : 0; }
  bool is_checksum_of(View outside) const { return hash64(outside) == load<uint64_t>(&body[Listing::kHeadBytes]); }

  static BlockEntry decode(Decoder& in) {
    const View start = in.rest();
    const uint64_t name_bytes = in.varint();
    const uint64_t tag = in.varint();
    BlockEntry record{.name = in.raw(name_bytes), .form = static_cast<Form>(tag & 3), .stored_bytes = tag >> 2};
    record.body = in.raw(record.outside_bytes() > 0 ? Listing::kHeadBytes + sizeof(uint64_t) : record.stored_bytes);
    if (record.form > Form::kCompressed) in.fail();
    record.encoded = start.substr(0, start.size() - in.rest().size());
    return record;
  }
};

class RecordEncoder {
 public:
  struct Encoded {
    View record;
    View outside;
  };

  RecordEncoder();

  Encoded encode(const Change& change);  // the views last until the next call

 private:
  std::optional<View> compress(View value);

  std::unique_ptr<LZ4_stream_u, int (*)(LZ4_stream_u*)> compressor_;
  Bytes record_;
  Bytes compressed_;
  size_t failures_ = 0;  // attempts in a row that saved too little
  size_t skips_ = 0;
};

// Where a block lies is part of its checksum, so that a misdirected write is found too.
struct BlockAddress {
  uint64_t table = 0;
  uint64_t offset = 0;
};

// `block` is room for the header, then the records.
void seal_block(Bytes& block, BlockAddress address);
uint64_t block_bytes(View header);
// The records of the block with which `bytes` starts. None: it is damaged, here and below.
std::optional<View> open_block(View bytes, BlockAddress address);

// `outside` is what follows the record's block. The result may lie in `scratch`.
std::optional<View> value_of(const BlockEntry& record, View outside, Bytes& scratch);
std::optional<View> head_of(const BlockEntry& record, Bytes& scratch);

// Looks through whole blocks, with the values outside them.
struct Search {
  enum Outcome : uint8_t { kMissing, kErased, kFound, kDamaged };

  Outcome outcome = kMissing;
  View value;
};
Search search_blocks(View blocks, BlockAddress address, View name, Bytes& scratch);

}  // namespace lockstep::store
