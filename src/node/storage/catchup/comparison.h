// The receiver's side of comparing a chunk: its marks, or its groups' sums, against the local records in its range.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/storage/catchup/protocol.h"

namespace lockstep::catchup {

// Both `step` and `sum_up` block.
struct Comparison {
  static constexpr size_t kErasedBytesPerStep = 512 * kKiB;

  Slice slice;
  Point from;
  Point last;
  uint64_t salt = 0;
  Status status;

  Bytes sums;                    // if there are any, `sum_up` comes first, and the marks are of the groups that differ
  std::optional<Groups> groups;  // those
  bool summed = false;           // just now
  void sum_up(const store::Snapshot& base);

  Bytes marks;
  bool keep_nothing = false;
  Want want;
  Bytes kept;    // each a space and a name
  Bytes erased;  // the same
  bool finished = false;
  void step(const store::Snapshot& base);  // where there is very much to erase, it takes several

  absl::flat_hash_map<Mark, uint32_t> unmatched;  // to their places among the marks
};

}  // namespace lockstep::catchup
