// The start of every key's record. docs/formats/keys.md gives the bytes.
#pragma once

#include <array>

#include "common/base/codec.h"
#include "node/storage/store/store.h"

namespace lockstep::keyspace {

// Counts the operations applied. Finer than a position, since reads run between the operations of one entry.
using Version = uint64_t;

enum class Type : uint8_t { kString, kList, kSet, kSortedSet, kHash, kStream };

constexpr UnixMs kNoDeadline = 0;

struct Header {
  static constexpr size_t kShortBytes = 8;
  static constexpr size_t kIndexedTimeBytes = 6;
  static constexpr size_t kLongBytes = kShortBytes + sizeof(UnixMs) + kIndexedTimeBytes;
  static constexpr UnixMs kIndexedTimeMax = (UnixMs{1} << (8 * kIndexedTimeBytes)) - 1;
  using Buffer = std::array<char, kShortBytes + 2 * sizeof(UnixMs)>;

  Type type = Type::kString;
  bool paged = false;
  Version version = 0;  // of the last change
  UnixMs deadline = kNoDeadline;
  // The time under which the expiry index lists the key, or 0 if it does not. It is never past the deadline, and stays
  // when the deadline moves later or is removed.
  UnixMs indexed = 0;

  size_t size() const { return indexed == 0 ? kShortBytes : kLongBytes; }
  bool expired(UnixMs now) const { return deadline != kNoDeadline && deadline < now; }

  // `record` is a key's record or its start. An absent one, as a cold transaction may see, gives a blank header.
  static Header read(View record) {
    if (record.empty()) return {};
    const auto word = load<uint64_t>(record.data());
    Header header{.type = static_cast<Type>(word & kTypeBits), .paged = (word & kPagedBit) != 0, .version = word >> 8};
    if ((word & kIndexedBit) != 0) {
      header.deadline = load<UnixMs>(record.data() + kShortBytes);
      std::memcpy(&header.indexed, record.data() + kShortBytes + sizeof(UnixMs), kIndexedTimeBytes);
    }
    return header;
  }

  // These two read less, of a record that is not empty.
  static size_t size_in(View record) { return (record[0] & kIndexedBit) != 0 ? kLongBytes : kShortBytes; }
  static Version version_in(View record) { return load<uint64_t>(record.data()) >> 8; }

  View write(Buffer& buffer) const {
    const uint64_t word =
        version << 8 | static_cast<uint64_t>(type) | (paged ? kPagedBit : 0) | (indexed != 0 ? kIndexedBit : 0);
    buffer = std::bit_cast<Buffer>(
        std::array<uint64_t, 3>{word, static_cast<uint64_t>(deadline), static_cast<uint64_t>(indexed)});
    return {buffer.data(), size()};
  }

 private:
  static constexpr uint64_t kTypeBits = 0x0f;
  static constexpr uint64_t kPagedBit = 0x10;
  static constexpr uint64_t kIndexedBit = 0x20;
};
static_assert(Header::kLongBytes <= store::Listing::kHeadBytes);

}  // namespace lockstep::keyspace
