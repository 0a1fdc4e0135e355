#include "node/data/types/lookahead.h"

#include "node/data/types/sorted_set_shape.h"

namespace lockstep::types {

using State = tree::Descent::State;

bool Lookahead::begin(const cache::HashIndex& pages, View record, const ElementWrite& write) {
  const keyspace::Header header = keyspace::Header::read(record);
  if (!header.paged || !is_short(write.name)) return false;
  const View body = record.substr(header.size());
  const bool is_table = header.type == keyspace::Type::kHash || header.type == keyspace::Type::kSet;
  if (!is_table && header.type != keyspace::Type::kSortedSet) return false;
  if (layout_of(body) != (is_table ? Layout::kTree : Layout::kIndexed)) return false;

  pages_ = &pages;
  write_ = write;
  from_ = to_ = {};
  name_key_.clear();
  const View key = NameTree::write_key(name_key_, write.name);
  const View root = body.substr(contents_offset(body));
  order_ = is_table ? std::nullopt : std::optional(root);
  is_table ? by_name_.begin(root, key, 0)
           : by_name_.begin(load<tree::PageId>(index_name(body).data()), key, tree::kUsualLeafBytes);
  return true;
}

bool Lookahead::step() {
  if (by_name_.step(*pages_)) return true;
  if (order_ && by_name_.state() == State::kAtLeaf) enter_order();
  const bool goes_on = from_.step(*pages_);
  return to_.step(*pages_) || goes_on;
}

void Lookahead::enter_order() {
  const View root = *std::exchange(order_, std::nullopt);
  const auto begin = [&](tree::Descent& descent, tree::Scratch& key, double score) {
    key.clear();
    descent.begin(root, key.raw(ScoreBytes(score).view()).raw(write_.name).view(), 0);
  };
  double score = write_.score;
  if (const std::optional<View> old = tree::search_leaf(by_name_.leaf(), name_key_.view()).rest) {
    const double before = Scored::unpack(*old).score;
    begin(from_, from_key_, before);
    if (write_.kind == ElementWrite::Kind::kAddsToScore) score += before;
  }
  if (write_.kind != ElementWrite::Kind::kErases) begin(to_, to_key_, score);
}

LastPages Lookahead::last_pages() const {
  const auto unless_same = [](uint64_t hash, uint64_t other) { return hash != other ? hash : 0; };
  return {{by_name_.leaf_hash(), from_.leaf_hash(), unless_same(to_.leaf_hash(), from_.leaf_hash())},
          {by_name_.parent_hash(), from_.parent_hash(), unless_same(to_.parent_hash(), from_.parent_hash())}};
}

bool Lookahead::has_found_all() const {
  if (by_name_.state() == State::kCold || from_.state() == State::kCold || to_.state() == State::kCold) return false;
  return !from_.may_join() && !(write_.kind == ElementWrite::Kind::kErases && by_name_.may_join());
}

}  // namespace lockstep::types
