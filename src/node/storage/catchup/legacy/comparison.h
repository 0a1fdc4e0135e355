// The receiver's side of comparing a chunk: its marks against the local records in its range.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/storage/catchup/protocol.h"

namespace lockstep::catchup::legacy {

struct Comparison {
  static constexpr size_t kErasedBytesPerStep = 512 * kKiB;

  Point from;
  Point last;
  uint64_t salt = 0;
  Status status;

  Bytes marks;
  Want want;
  Bytes kept;    // each a space and a name
  Bytes erased;  // the same
  bool finished = false;
  void step(const store::Snapshot& base);  // blocks. Where there is very much to erase, it takes several

  absl::flat_hash_map<Mark, uint32_t> unmatched;  // to their places among the marks
};

}  // namespace lockstep::catchup::legacy
