// A large map from names to values: a tree in the order of the names' hashes. That order lets a scan's cursor be a
// number that keeps its meaning however the table changes, and keeps separators to a few bytes however long names are.
#pragma once

#include "node/storage/tree/scratch.h"
#include "node/storage/tree/tree.h"

namespace lockstep::types {

class NameTree {
 public:
  using Visit = Visitor<void(View name, View value)>;

  // Where one name is or would be, until the table's next change.
  class Place {
   public:
    Place(const NameTree& table, View name);
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;

    bool reached() const { return location_.reached(); }  // false if a page on the way is cold
    const std::optional<View>& value() const { return location_.rest(); }

   private:
    friend class NameTree;
    tree::Scratch key_;
    tree::Location location_;
  };

  explicit NameTree(tree::Home& home, tree::Shape shape = {}) : tree_(home, shape), txn_(home.txn()) {}

  // For those who build its items themselves: each is a name's key and then the value.
  static constexpr size_t kKeyOverheadBytes = 3;  // for a short name
  static View write_key(tree::Scratch& key, View name);
  static View key_of(View item);
  static View name_of(View item);
  tree::Tree& tree() { return tree_; }

  uint64_t size() const { return tree_.size(); }
  std::optional<View> get(View name) const;
  void each(tree::Range range, Visit visit) const;
  uint64_t scan(uint64_t cursor, uint64_t count, Visit visit) const;  // returns the next cursor, 0 at the end

  void set(const Place& place, View value);
  bool set(View name, View value);                                  // whether the name is new
  void erase(const Place& place) { tree_.erase(place.location_); }  // of a name that is there
  bool erase(View name);
  void fill(Visitor<void(Visit add)> source);  // of an empty table, with names that differ

  static void unpack(View item, Visit visit);

 private:
  tree::Tree tree_;
  cache::Txn& txn_;
};

}  // namespace lockstep::types
