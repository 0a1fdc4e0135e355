// The deadlines of one hash's fields: a tree beside the hash's table, which lists them by field and by time. A field is
// named by its key in that table. The hash's body has the earliest deadline, so the tree is not read while none is due.
//
// A field whose deadline has passed stays until a sweep removes it, and readers leave it out.
#pragma once

#include "common/base/status.h"
#include "node/data/keyspace/body.h"
#include "node/data/keyspace/homes.h"
#include "node/storage/tree/tree.h"
#include "node/storage/tree/whole.h"

namespace lockstep::keyspace {

inline bool has_field_deadlines(Type type, View body) {
  return type == Type::kHash && layout_of(body) == Layout::kTimed;
}
inline UnixMs first_field_deadline(View timed_body) { return load<UnixMs>(timed_body.data() + kIndexedOffset); }

class FieldDeadlines {
 public:
  // Of a hash that has some. Whoever changes them calls `settle` last, and then no longer uses this.
  FieldDeadlines(const Database& db, Object& hash);
  FieldDeadlines(const FieldDeadlines&) = delete;
  FieldDeadlines& operator=(const FieldDeadlines&) = delete;
  static void prepare(Database db, Object& hash);  // a hash that is a table, for its first; in constant time

  UnixMs of(View field) const;  // kNoDeadline if it has none
  uint64_t count_before(UnixMs time) const;
  void each_before(UnixMs time, Visitor<void(View field)> visit) const;
  UnixMs end_of_hash() const;  // the last deadline if every field has one, or else kNever

  // By rank among the fields that have one: in the table's order, or in that of time.
  uint64_t size() const { return tree_.size() / 2; }
  std::optional<uint64_t> rank_of(View field) const;  // which need not have one. None if that is cold
  void each_by_field(tree::Range range, Visitor<void(View field, UnixMs deadline)> visit) const;
  void each_by_time(tree::Range range, Visitor<void(View field)> visit) const;

  UnixMs exchange(View field, UnixMs deadline);  // returns the one before
  // Removes fields that are due from the hash, earliest first, asking `go_on` before each. Returns how many.
  size_t expire(Visitor<bool()> go_on);
  void settle();  // makes it a plain table again if no deadline is left

 private:
  Database db_;
  Object& hash_;
  IndexHome home_;
  tree::Tree tree_;
};

// The same in a snapshot. Blocks.
class StoredFieldDeadlines {
 public:
  StoredFieldDeadlines(const store::Snapshot& snapshot, store::Space pages, View timed_body);
  Result<UnixMs> of(View field);  // for fields in the table's order

 private:
  tree::Cursor cursor_;
};

}  // namespace lockstep::keyspace
