// Makes the two trees of one large sorted set agree, in steps between which commands may change it.
#pragma once

#include "common/base/serial.h"
#include "node/data/keyspace/homes.h"
#include "node/data/types/name_tree.h"

namespace lockstep::types {

class Mender {
 public:
  struct Progress {
    uint64_t cursor = 0;        // in the index, as for ZSCAN
    std::optional<Bytes> item;  // from which the order is being checked, once the index has been
    bool damaged = false;
    FIELDS(cursor, item, damaged)
  };
  using Report = Visitor<void(View member, View what)>;

  Mender(const keyspace::Database& db, keyspace::Object& object, Report report);

  // Looks at about `members_left` members, and counts them down. Returns whether the set is done.
  bool step(Progress& progress, uint64_t& members_left);

 private:
  uint64_t check_index(uint64_t cursor, uint64_t& members_left);
  void mend_member(View key, const Bytes& found);  // the score that a search finds, or no bytes
  std::optional<Bytes> check_order(View from, uint64_t& members_left);
  std::vector<Bytes> read_order(View from, uint64_t count) const;
  void erase_from_order(View item);
  void add_to_index(View member, View score);

  keyspace::IndexHome index_home_;
  keyspace::BodyHome order_home_;
  NameTree index_;
  tree::Tree order_;
  Report report_;
  bool mended_ = false;
};

}  // namespace lockstep::types
