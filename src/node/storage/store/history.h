// What a store knows of its past, so that it can give a peer just what has changed since an earlier checkpoint.
//
// A position alone names no state: a restore begins another cluster, and an operator's order (`recover` or `rebuild`)
// may give up entries and use their positions again. `History::covers` is the one test of whether saved records, be
// they a node's or a tool's, are of a state that led to the present one.
#pragma once

#include <algorithm>

#include "common/base/serial.h"

namespace lockstep::store {

// A checkpoint's place in the log. The term tells it from the same position in a history that an order has cut off.
struct Mark {
  static constexpr int kRoundBits = 32;  // of the term. Its epoch is above them
  static constexpr uint64_t kEpochsPerOrder =
      100;  // at least, in the releases that left the horizon alone at `recover`

  Position position = 0;  // 0: it is not known
  uint64_t term = 0;      // never 0 in a checkpoint's
  ClusterId cluster = 0;  // 0: any
  FIELDS(position, term, cluster)

  bool is_known() const { return position != 0; }
  bool reaches(Mark other) const {
    return position >= other.position && term >= other.term && (other.cluster == 0 || other.cluster == cluster);
  }
  // A mark without a cluster is from when such releases ran, and their orders could also be a single epoch apart.
  bool may_descend_from(Mark other) const {
    const uint64_t epochs = (term >> kRoundBits) - (other.term >> kRoundBits);
    return reaches(other) && epochs < (other.cluster == 0 ? 1 : kEpochsPerOrder);
  }
  bool is_later_than(Mark other) const { return reaches(other) && *this != other; }
  void raise_to(Mark other) {
    *this = {std::max(position, other.position), std::max(term, other.term),
             other.cluster != 0 ? other.cluster : cluster};
  }
  bool operator==(const Mark&) const = default;
};

// The positions whose changes a run holds.
struct Interval {
  static constexpr Position kOpen = UINT64_MAX;  // the end of a spilled run's, until the next checkpoint

  Position after = 0;
  Position through = 0;
  FIELDS(after, through)

  void widen(Interval other) { *this = {std::min(after, other.after), std::max(through, other.through)}; }
};

// What a store lacks in some range of keys: the values that were written after one position, and the erasures after
// another. The two are the same unless it has lost a table. The default is that of a store with no records there.
struct Since {
  Position values = 0;
  Mark erasures;
  FIELDS(values, erasures)

  static Since of(Mark mark) { return {mark.position, mark}; }
  bool needs_erasures() const { return erasures.term != 0; }
  bool operator==(const Since&) const = default;
};

struct History {
  Mark mark;     // of the last checkpoint
  Mark horizon;  // the runs have every erasure that came after this, and no order came after it
  FIELDS(mark, horizon)

  bool covers(Since since) const {
    return mark.is_known() &&
           (!since.needs_erasures() || (since.erasures.reaches(horizon) && mark.may_descend_from(since.erasures)));
  }
};

}  // namespace lockstep::store
