// A sorted set is a tree of (score, member) with its root in the key's body. A small one is searched for a member
// from end to end; a large one also has a NameTree from member to score.
#pragma once

#include "node/data/types/collection.h"

namespace lockstep::types {

class NameTree;

class SortedSet : public Collection {
 public:
  using Visit = Visitor<void(View member, double score)>;
  // From a member's score, if it has one, to its new score, or to none to leave things as they are. Never NaN.
  using Rescore = Visitor<std::optional<double>(std::optional<double> score)>;

  SortedSet(const keyspace::Database& db, View key) : Collection(db, key, keyspace::Type::kSortedSet) {}

  uint64_t size() const;
  std::optional<double> score(View member) const;
  uint64_t rank(double score, View member) const;  // how many sort before that pair, which need not be there
  uint64_t count_below(double score) const;
  uint64_t count_up_to(double score) const;  // that score included
  void each(Range range, Direction direction, Visit visit) const;
  uint64_t scan(uint64_t cursor, uint64_t count, Visit visit) const;  // returns the next cursor, 0 at the end

  // Whether it is large, and many members are therefore handled together. Only then does `each_by_key` work, which
  // gives each member in a longer form, its *key*, in byte order.
  bool in_batches() const;
  void each_by_key(Visitor<void(View key, double score)> visit) const;
  static View member_of(View key);

  void update(View member, Rescore rescore);
  // The same for each of `count` members. One that comes twice is updated in turn; otherwise the order is not defined.
  using MemberAt = Visitor<View(size_t index)>;
  using RescoreAt = Visitor<std::optional<double>(size_t index, std::optional<double> score)>;
  void update(size_t count, MemberAt member_at, RescoreAt rescore);
  void set(View member, double score);
  bool erase(View member);
  void erase(Range range);
  void fill(Visitor<void(Visit add)> source);  // of an absent set, with members that differ, in any order

 private:
  bool indexed() const;
  bool buffers(View member) const;  // whether even a single change to it goes through Tree::apply
  void record_score(View member, double score) const;
  void buffer_if_huge();
  void settle(NameTree& index, View member) const;
  void move_buffered(tree::Home& index_home, View key, View member, std::optional<double> from,
                     std::optional<double> to);
  void keep_all_but(Range range);
  void sift_index(Range range);
  void look_past(Range erased, const tree::Tree& index) const;
  using Source = Visitor<void(Visit add)>;
  void index_if_large();
  void index_if_large(Source members);
};

}  // namespace lockstep::types
