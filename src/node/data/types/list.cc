#include "node/data/types/list.h"

#include "node/data/keyspace/homes.h"
#include "node/data/types/layout.h"

namespace lockstep::types {
namespace {

constexpr tree::Shape kShape{.ordered = false, .leaf_bytes = 2048};

}  // namespace

uint64_t List::size() const {
  keyspace::BodyHome home(db_, object_, kTreeOffset);
  return tree::Tree(home, kShape).size();
}

View List::at(uint64_t index) const {
  keyspace::BodyHome home(db_, object_, kTreeOffset);
  return tree::Tree(home, kShape).at(index).rest().value_or(View());
}

void List::each(Range range, Direction direction, Visitor<void(View element)> visit) const {
  keyspace::BodyHome home(db_, object_, kTreeOffset);
  tree::Tree(home, kShape).each(range, direction, visit);
}

void List::search(Range range, Direction direction, Visitor<bool(View element)> visit) const {
  keyspace::BodyHome home(db_, object_, kTreeOffset);
  tree::Tree(home, kShape).search(range, direction, visit);
}

void List::push(End end, View element) {
  insert(end == End::kLeft ? 0 : tree::kItemsMax, element);
  object_.record({end == End::kLeft ? "LPUSH" : "RPUSH", key(), element});
}

void List::insert(uint64_t index, View element) {
  txn().charge(1);
  create_if_absent(kEmptyTree);
  keyspace::BodyHome home(db_, object_, kTreeOffset);
  tree::Tree tree(home, kShape);
  tree.insert(tree.at(index), element);
}

void List::set(uint64_t index, View element) {
  if (object_.is_recorded()) object_.record({"LSET", key(), fmt::to_string(index), element});
  keyspace::BodyHome home(db_, object_, kTreeOffset);
  tree::Tree tree(home, kShape);
  tree.replace(tree.at(index), element);
  object_.touch();
}

void List::erase(Range range) {
  txn().charge(1);
  keyspace::BodyHome home(db_, object_, kTreeOffset);
  tree::Tree(home, kShape).erase(range);
}

void List::record_trim(uint64_t left, uint64_t right) {
  if (object_.is_recorded() && left + right > 0)
    object_.record({"LTRIM", key(), fmt::to_string(left), fmt::format("-{}", right + 1)});
}

}  // namespace lockstep::types
