// Keeps a transaction near the records that were named beforehand. Only those can be read side by side: it may find
// each of the others in the one before. What it allows depends on the log and the data alone, never on what is cold.
#pragma once

#include <span>
#include <vector>

#include "node/storage/cache/item.h"

namespace lockstep::cache {

// Stands for a record, or for a stretch of a space that one disk read lists. docs/formats/operations.md has the sums.
using Mark = uint64_t;
Mark mark_of(const store::Key& key);
// Those of a scan for about `count` of a space's `records`.
void visit_marks(Space space, uint64_t records, uint64_t from, uint64_t count, Visitor<void(Mark)> visit);

// A set of marks in a byte or less for each. It also holds about an eighth of all others, which `salt` chooses.
Bytes filter_of(std::span<const Mark> marks, uint64_t salt);
constexpr View kFilterOfAll = "any salt\xff";

class FootprintLimit {
 public:
  static constexpr uint64_t kOthersMax = 32;
  // With those that the filter lets through, a batch of 100 jobs. From a disk of 5 ms, they may take half a second.
  static constexpr uint64_t kOthersMaxIfPreflighted = 96;

  // What a dry run of the transaction met, in the state after operation `at`.
  struct Preflight {
    View filter;  // must outlast the transaction
    uint64_t at = UINT64_MAX;
  };
  void reset(Preflight preflight, bool allows_others);
  void name(const store::Key& key) { named_.push_back(mark_of(key)); }  // before the first `allows`

  bool allows(Mark mark);
  // The record just met does not count if it has been written since the preflight, since every node has just had it.
  void excuse_if_new(Space space, View name, uint64_t written_by);
  std::span<const Mark> others() const { return others_; }

 private:
  Preflight preflight_;
  std::vector<Mark> named_;
  bool sorted_ = false;
  std::vector<Mark> others_;
  uint64_t others_max_ = 0;
  bool may_excuse_ = false;  // the last of them
};

}  // namespace lockstep::cache
