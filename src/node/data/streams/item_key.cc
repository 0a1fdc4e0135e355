#include "node/data/streams/item_key.h"

#include "node/data/keyspace/error.h"

namespace lockstep::streams {
namespace {

constexpr size_t kNameBytesMax = 4 * kKiB;  // every step on a pending entry copies two names

// A zero byte is followed by one of these. That keeps names in order, and none is the start of another.
constexpr char kEndOfName = 1;
constexpr char kZeroInName = 2;

}  // namespace

ItemKey ItemKey::with(Part part) const {
  ItemKey key = *this;
  key.bytes_.push_back(static_cast<char>(part));
  return key;
}

ItemKey ItemKey::with(Id id) const {
  const Id swapped{__builtin_bswap64(id.ms), __builtin_bswap64(id.sequence)};
  const View bytes = bytes_of(swapped);
  ItemKey key = *this;
  key.bytes_.insert(key.bytes_.end(), bytes.begin(), bytes.end());
  return key;
}

ItemKey ItemKey::with(View name) const {
  if (name.size() > kNameBytesMax) refuse("ERR the name of a group or consumer is limited to 4096 bytes");
  ItemKey key = *this;
  for (const char byte : name) {
    key.bytes_.push_back(byte);
    if (byte == 0) key.bytes_.push_back(kZeroInName);
  }
  key.bytes_.insert(key.bytes_.end(), {0, kEndOfName});
  return key;
}

ItemKey ItemKey::successor() const {
  ItemKey key = *this;
  ++key.bytes_.back();
  return key;
}

Id read_id(Decoder& in) {
  const auto swapped = in.fixed<Id>();
  return {__builtin_bswap64(swapped.ms), __builtin_bswap64(swapped.sequence)};
}

Bytes read_name(Decoder& in) {
  Bytes name;
  while (!in.empty()) {
    const char byte = in.fixed<char>();
    if (byte == 0 && in.fixed<char>() == kEndOfName) break;
    name += byte;
  }
  return name;
}

}  // namespace lockstep::streams
