// The fields of a hash that have not expired, by rank, at a cost that does not grow with the number that have.
//
// The hash's table and its deadlines by field are in the same order. So two ranks in each tell how many fields between
// them are *lasting*, that is, have no deadline, and halving finds those. They come first, and then the others by time.
#pragma once

#include "node/data/keyspace/field_deadlines.h"
#include "node/data/types/name_tree.h"

namespace lockstep::types {

class LiveFields {
 public:
  LiveFields(const keyspace::Database& db, keyspace::Object& timed_hash);

  void each(tree::Range range, NameTree::Visit visit);  // all of them may come in another order

 private:
  struct Stretch {
    tree::Range table;
    tree::Range timed;  // those of them that have deadlines

    uint64_t lasting() const { return table.count - timed.count; }
  };

  std::optional<std::pair<Stretch, Stretch>> halve(Stretch stretch);  // none if that is cold
  void each_lasting(Stretch stretch, tree::Range wanted, NameTree::Visit visit);
  void each_live(Stretch stretch, NameTree::Visit visit);
  void walk(Stretch stretch, Visitor<void(View item, UnixMs deadline)> visit);

  keyspace::BodyHome home_;
  NameTree table_;
  keyspace::FieldDeadlines deadlines_;
  UnixMs now_;
};

}  // namespace lockstep::types
