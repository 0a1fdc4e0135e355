// How release 0.4.0 copies a checkpoint. This folder serves only while a cluster is being upgraded from that release,
// that is, until behaviour 4 comes into force.
//
// The donor walks all of its snapshot in key order, a chunk at a time, and sends a short mark for each record. The
// receiver walks the same range of whatever it has, erases the records whose marks are missing, and asks for those it
// lacks.
#pragma once

#include "node/storage/store/store.h"

namespace lockstep::catchup::legacy {

using store::Point;
constexpr Point kLastPoint{UINT32_MAX, UINT64_MAX};

struct Bits {
  Bytes bytes;
  FIELDS(bytes)

  static Bits all(size_t count) { return {Bytes((count + 7) / 8, '\xff')}; }
  bool fits(size_t count) const { return bytes.size() == (count + 7) / 8; }
  bool test(size_t place) const { return (bytes[place / 8] >> (place % 8) & 1) != 0; }
  void clear(size_t place) { bytes[place / 8] = static_cast<char>(bytes[place / 8] & ~(1 << place % 8)); }
};

// Marks are short, so two records may share one. The full sums of the records that stay are compared to catch that.
using Mark = uint32_t;
inline uint64_t sum_of(const store::Key& key, View value, uint64_t salt) {
  return hash64(value, hash64(key.name, salt + key.space));
}

struct Ask {
  Position at_least = 0;
  uint64_t salt = 0;
  FIELDS(at_least, salt)
};
struct Offer {
  Bytes checkpoint;
  FIELDS(checkpoint)
};
// A chunk: from just after the one before, up to and including `last`.
struct Marks {
  Point last;
  Bytes marks;
  FIELDS(last, marks)
};
struct Want {
  Bits bits;  // one a mark
  uint64_t kept_sum = 0;
  FIELDS(bits, kept_sum)
};
struct Records {
  bool whole = false;  // the sums differed, so this is the whole chunk, and what was kept must go
  Bytes records;       // each a space, a name and a value
  FIELDS(whole, records)
};

}  // namespace lockstep::catchup::legacy
