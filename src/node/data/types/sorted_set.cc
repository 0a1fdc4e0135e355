#include "node/data/types/sorted_set.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "node/data/keyspace/homes.h"
#include "node/data/types/layout.h"
#include "node/data/types/name_tree.h"
#include "node/data/types/score.h"
#include "node/data/types/sorted_set_repair.h"
#include "node/data/types/sorted_set_shape.h"
#include "node/data/types/strings.h"

namespace lockstep::types {
namespace {

constexpr uint64_t kUnindexedMembersMax = 128;
constexpr size_t kGatheredTwiceBytesMax = 4 * kMiB;
constexpr uint64_t kMembersPerStep = 1024;
constexpr uint64_t kMembersAheadMax = 4096;  // a few milliseconds of lookups
constexpr uint64_t kMembersLoadedAheadMax = 512;
constexpr uint64_t kMembersOfPacedErasure = 8;
constexpr uint64_t kUnseenPerFollower = 32;  // paced writes wait outside the log
constexpr uint64_t kUnitsPerMember = 2;
constexpr uint64_t kUnitsPerBufferedMember = 16;  // the pages on its way are seldom in the processor's caches

// A set is buffered once its members, at about 32 bytes each, would take a quarter of the smallest node's memory.
constexpr uint64_t kMemoryBytesPerMemberLeast = 128;

tree::Scratch joined(View head, View tail) {
  tree::Scratch item;
  item.raw(head).raw(tail);
  return item;
}

// Erases one item and adds another; either may be empty for none.
void swap_items(tree::Tree tree, View erased, View added, tree::Writing writing) {
  std::array<tree::Change, 2> changes{{{erased, false}, {added, true}}};
  if (added < erased) std::swap(changes[0], changes[1]);
  tree.apply(std::span(changes).last(changes[0].item.empty() ? 1 : 2), writing);
}

// Many changes to one tree, in any order.
class Gathered {
 public:
  explicit Gathered(cache::Txn& txn) : items_(txn) {}

  void add(View head, View tail, bool adds) {
    items_.add(head, tail);
    adds_.push_back(adds);
  }
  void apply_to(tree::Tree tree, tree::Writing writing) const {
    std::vector<tree::Change> changes;
    changes.reserve(items_.size());
    for (const uint32_t index : items_.order()) changes.push_back({items_[index], adds_[index]});
    tree.apply(changes, writing);
  }

 private:
  Strings items_;
  std::vector<bool> adds_;
};

// The members by score, and then by their bytes.
class Order {
 public:
  Order(const keyspace::Database& db, keyspace::Object& object)
      : home_(db, object, object ? contents_offset(object.body()) : 0), object_(object) {}

  tree::Tree tree() { return {home_, {}}; }  // to read
  tree::Tree to_edit() { return {home_, shape_for(object_, false)}; }

  uint64_t rank(double score, View member) { return tree().seek(item(score, member).view()).rank(); }
  void erase(double score, View member) {
    const tree::Scratch key = item(score, member);
    settle(key.view());
    if (const tree::Location location = tree().seek(key.view()); location.rest() == View()) to_edit().erase(location);
  }
  void move(View member, std::optional<double> from, double to) {
    const tree::Scratch key = item(to, member);
    if (from && !is_buffered(object_)) return to_edit().move(item(*from, member).view(), key.view());
    if (from) erase(*from, member);
    settle(key.view());
    to_edit().insert(tree().seek(key.view()));
  }
  // Meets the pages that `move` needs, but for those that a buffered set may have to settle.
  void load_for_move(View member, std::optional<double> from, double to) {
    const tree::Scratch key = item(to, member);
    from ? to_edit().load_for_move(item(*from, member).view(), key.view()) : void(tree().seek(key.view()));
  }

  std::optional<double> search(View member) {
    std::optional<double> score;
    tree().search_ending(member, [&](View item) {
      if (const Scored scored = Scored::unpack(item); scored.member.size() == member.size()) score = scored.score;
      return !score;
    });
    return score;
  }

 private:
  void settle(View key) {
    if (object_ && is_buffered(object_)) to_edit().settle(key);
  }
  static tree::Scratch item(double score, View member) { return joined(ScoreBytes(score).view(), member); }

  keyspace::BodyHome home_;
  const keyspace::Object& object_;
};

std::optional<double> score_of(const std::optional<View>& bytes) {
  return bytes ? std::optional(Scored::unpack(*bytes).score) : std::nullopt;
}

}  // namespace

bool SortedSet::indexed() const { return keyspace::has_index(body()); }

bool SortedSet::in_batches() const { return db_.context().catalog.has(Feature::kSortedSetBatches) && indexed(); }

bool SortedSet::buffers(View member) const { return is_buffered(object_) && is_short(member); }

void SortedSet::settle(NameTree& index, View member) const {
  if (tree::Scratch key; is_buffered(object_)) index.tree().settle(NameTree::write_key(key, member));
}

void SortedSet::buffer_if_huge() {
  if (!in_batches() || is_buffered(object_) ||
      memory_per_member(db_.context().catalog, body()) >= kMemoryBytesPerMemberLeast)
    return;
  object_.splice(0, sizeof(Layout), bytes_of(Layout::kBuffered));
}

void SortedSet::move_buffered(tree::Home& index_home, View key, View member, std::optional<double> from,
                              std::optional<double> to) {
  tree::Scratch indexed_from, indexed_to, ordered_from, ordered_to;  // NOLINT(readability-isolate-declaration)
  const auto write = [&](ScoreBytes score, tree::Scratch& indexed, tree::Scratch& ordered) {
    indexed.raw(key).raw(score.view());
    ordered.raw(score.view()).raw(member);
  };
  if (from) write(ScoreBytes(*from), indexed_from, ordered_from);
  if (to) write(ScoreBytes(*to), indexed_to, ordered_to);
  const tree::Writing writing = db_.context().only_loads && to ? tree::Writing::kNever : tree::Writing::kAlways;
  swap_items({index_home, shape_for(object_, true)}, indexed_from.view(), indexed_to.view(), writing);
  swap_items(Order(db_, object_).to_edit(), ordered_from.view(), ordered_to.view(), writing);
}

void SortedSet::record_score(View member, double score) const {
  if (object_.is_recorded()) object_.record({"ZADD", key(), fmt::to_string(score), member});
}

uint64_t SortedSet::size() const { return Order(db_, object_).tree().size(); }

std::optional<double> SortedSet::score(View member) const {
  txn().charge(1);
  if (!indexed()) return Order(db_, object_).search(member);
  keyspace::IndexHome home(db_, object_);
  return score_of(NameTree(home).get(member));
}

uint64_t SortedSet::rank(double score, View member) const { return Order(db_, object_).rank(score, member); }

uint64_t SortedSet::count_below(double score) const { return rank(score, {}); }

uint64_t SortedSet::count_up_to(double score) const {
  return Order(db_, object_).tree().seek(ScoreBytes(score).past().view()).rank();
}

void SortedSet::each(Range range, Direction direction, Visit visit) const {
  Order(db_, object_).tree().each(range, direction, [&](View item) {
    const Scored scored = Scored::unpack(item);
    visit(scored.member, scored.score);
  });
}

uint64_t SortedSet::scan(uint64_t cursor, uint64_t count, Visit visit) const {
  if (!indexed()) {
    each({}, Direction::kForward, visit);
    return 0;
  }
  keyspace::IndexHome home(db_, object_);
  return NameTree(home).scan(cursor, count,
                             [&](View member, View score) { visit(member, Scored::unpack(score).score); });
}

void SortedSet::each_by_key(Visitor<void(View key, double score)> visit) const {
  keyspace::IndexHome home(db_, object_);
  NameTree(home).tree().each({}, Direction::kForward, [&](View item) {
    const View key = NameTree::key_of(item);
    visit(key, Scored::unpack(item.substr(key.size())).score);
  });
}

View SortedSet::member_of(View key) { return NameTree::name_of(key); }

void SortedSet::update(View member, Rescore rescore) {
  txn().charge(1);
  const bool only_loads = db_.context().only_loads;
  if (!indexed()) {
    if (only_loads) return;
    const std::optional<double> before = Order(db_, object_).search(member);
    const std::optional<double> after = rescore(before);
    if (!after || after == before) return;
    create_if_absent(kEmptyTree);
    record_score(member, *after);
    Order(db_, object_).move(member, before, *after);
    index_if_large();
    return;
  }
  keyspace::IndexHome home(db_, object_);
  if (buffers(member)) {
    tree::Scratch key;
    const tree::Found found = NameTree(home).tree().get(NameTree::write_key(key, member));
    const std::optional<double> before = score_of(found.rest);
    const std::optional<double> after = rescore(before);
    if (!after || after == before || !found.reached || home.root().empty()) return;
    record_score(member, *after);
    move_buffered(home, key.view(), member, before, after);
    return;
  }
  NameTree index(home, shape_for(object_, true));
  settle(index, member);
  const NameTree::Place place(index, member);
  const std::optional<double> before = score_of(place.value());
  const std::optional<double> after = rescore(before);
  // With the old score unknown, a guess at the new one would only read the wrong pages.
  if (!after || after == before || !place.reached() || home.root().empty()) return;
  if (only_loads) {
    Order(db_, object_).load_for_move(member, before, *after);
    return;
  }
  record_score(member, *after);
  index.set(place, ScoreBytes(*after).view());
  Order(db_, object_).move(member, before, *after);
  if (!before) buffer_if_huge();
}

void SortedSet::update(size_t count, MemberAt member_at, RescoreAt rescore) {
  const auto update_alone = [&](size_t place, View member) {
    update(member, [&](std::optional<double> score) { return rescore(place, score); });
  };
  if (count == 1) return update_alone(0, member_at(0));
  Strings keys(txn());
  std::vector<uint32_t> places;
  for (uint32_t place = 0; place < count; ++place) {
    const View member = member_at(place);
    if (!in_batches() || !is_short(member)) {
      update_alone(place, member);
      continue;
    }
    tree::Scratch key;
    keys.add(NameTree::write_key(key, member));
    places.push_back(place);
  }
  if (places.empty()) return;

  // Paid first, so that a run which is to be stopped and tried again stops before its work.
  txn().charge(places.size() * (is_buffered(object_) ? kUnitsPerBufferedMember : kUnitsPerMember));
  keyspace::IndexHome home(db_, object_);
  txn().fetcher().set_reads_ahead(is_buffered(object_));
  const absl::Cleanup ends_reading_ahead = [&] { txn().fetcher().set_reads_ahead(false); };
  const tree::Tree index(home, shape_for(object_, true));
  Gathered indexed(txn());
  Gathered ordered(txn());
  const std::vector<uint32_t> order = keys.order();
  std::vector<View> distinct;
  for (const uint32_t at : order) {
    if (distinct.empty() || distinct.back() != keys[at]) distinct.push_back(keys[at]);
  }
  auto next = order.begin();
  index.get_each(distinct, [&](size_t at, std::optional<View> rest) {
    constexpr size_t kAhead = 8;  // sorted views point anywhere
    if (at + kAhead < distinct.size()) __builtin_prefetch(distinct[at + kAhead].data());
    const View member = NameTree::name_of(distinct[at]);
    const std::optional<double> before = score_of(rest);
    std::optional<double> after = before;
    for (; next != order.end() && keys[*next] == distinct[at]; ++next) {
      if (const std::optional<double> score = rescore(places[*next], after)) after = score;
    }
    if (after && after != before) record_score(member, *after);
    for (const auto& [score, adds] : {std::pair(before, false), std::pair(after, true)}) {
      if (!score || after == before) continue;
      indexed.add(distinct[at], ScoreBytes(*score).view(), adds);
      ordered.add(ScoreBytes(*score).view(), member, adds);
    }
  });
  if (home.root().empty()) return;
  const tree::Writing writing = db_.context().only_loads ? tree::Writing::kNever : tree::Writing::kWhileWarm;
  indexed.apply_to({home, shape_for(object_, true)}, writing);
  ordered.apply_to(Order(db_, object_).to_edit(), writing);
  buffer_if_huge();
}

void SortedSet::set(View member, double score) {
  update(member, [&](std::optional<double>) { return std::optional(score); });
}

bool SortedSet::erase(View member) {
  const std::optional<double> before = score(member);
  if (!before) return false;
  object_.record({"ZREM", key(), member});
  if (is_buffered(object_) && size() == 1) {  // its trees may have pages still
    clear();
    return true;
  }
  if (indexed()) {
    keyspace::IndexHome home(db_, object_);
    if (buffers(member)) {
      tree::Scratch key;
      move_buffered(home, NameTree::write_key(key, member), member, before, std::nullopt);
      return true;
    }
    NameTree index(home, shape_for(object_, true));
    settle(index, member);
    index.erase(member);
  }
  Order(db_, object_).erase(*before, member);
  return true;
}

void SortedSet::erase(Range range) {
  if (range.first == 0 && range.count >= size()) {
    clear();
    return;
  }
  // Most of it may be gone by its turn, as with rising bounds on the score. If not, few such fit in the log at once.
  if (db_.context().only_loads && range.count > kMembersLoadedAheadMax) return;
  if (object_.is_recorded())
    object_.record(
        {"ZREMRANGEBYRANK", key(), fmt::to_string(range.first), fmt::to_string(range.first + range.count - 1)});
  const keyspace::Effects::Muted muted(db_.context().effects);
  const uint64_t kept = size() - range.count;
  const bool many = in_batches() && range.count >= kMembersPerStep;
  if (many && range.count >= 8 * kept) return keep_all_but(range);
  if (many && 8 * range.count >= kept) {
    sift_index(range);
  } else if (indexed()) {
    const uint64_t met = txn().records_met();
    const uint64_t loads = txn().fetcher().loads_begun();
    keyspace::IndexHome home(db_, object_);
    NameTree index(home, shape_for(object_, true));
    Gathered erased(txn());
    each(range, Direction::kForward, [&](View member, double score) {
      if (tree::Scratch key; buffers(member) || (is_short(member) && in_batches() && range.count > 1)) {
        txn().charge(1);
        erased.add(NameTree::write_key(key, member), ScoreBytes(score).view(), false);
      } else {
        settle(index, member);
        index.erase(member);
      }
    });
    erased.apply_to(index.tree(), tree::Writing::kWhileWarm);
    if (txn().fetcher().loads_begun() != loads) look_past(range, index.tree());
    txn().charge_scattered(met);
  }
  Order(db_, object_).to_edit().erase(range);
}

// The log waits for the disk. If more operations on this set are queued, they are likely to take the next members, and
// each of those has a page of its own in the index. No dry run finds them, since it sees the members that go now.
void SortedSet::look_past(Range erased, const tree::Tree& index) const {
  if (db_.context().followers == nullptr || is_buffered(object_)) return;
  const uint64_t followers =
      (*db_.context().followers)(key()) * (erased.count > kMembersOfPacedErasure ? kUnseenPerFollower : 1);
  const uint64_t count = std::min({followers * erased.count, txn().fetcher().looks_ahead_max(), kMembersAheadMax});
  const uint64_t end = erased.first + erased.count;
  const bool is_at_start = end + erased.first <= size();
  const auto next = [&](uint64_t members) {
    return is_at_start ? Range{end, members}
                       : Range{erased.first - std::min(members, erased.first), std::min(members, erased.first)};
  };
  Order order(db_, object_);
  order.tree().look_ahead(next(2 * count), [](View /*item*/) {});  // for the next wait
  order.tree().look_ahead(next(count), [&](View item) {
    tree::Scratch key;
    index.look_ahead_to_erase(NameTree::write_key(key, Scored::unpack(item).member));
  });
}

void SortedSet::keep_all_but(Range range) {
  fill([&](Visit add) {
    each({0, range.first}, Direction::kForward, add);
    each({.first = range.first + range.count}, Direction::kForward, add);
    object_ = db_.create(key(), keyspace::Type::kSortedSet, kEmptyTree, object_.deadline());
  });
}

// The index has the scores too, so one pass over it finds the members of a range, with nothing to gather or sort.
void SortedSet::sift_index(Range range) {
  using Place = std::pair<double, View>;
  std::vector<std::pair<double, Bytes>> ends;
  for (const uint64_t rank : {range.first, range.first + range.count - 1}) {
    each({rank, 1}, Direction::kForward, [&](View member, double score) { ends.emplace_back(score, member); });
  }
  if (txn().cold()) return;
  keyspace::IndexHome home(db_, object_);
  NameTree index(home, shape_for(object_, true));
  std::vector<Bytes> items;
  std::vector<tree::Change> changes;
  for (uint64_t end = index.size(); end > 0; items.clear(), changes.clear()) {  // backward, so that ranks stay
    const uint64_t count = std::min(end, kMembersPerStep);
    index.tree().each({end -= count, count}, Direction::kForward, [&](View item) {
      const View member = NameTree::name_of(item);
      const Place place(Scored::unpack(item.substr(NameTree::key_of(item).size())).score, member);
      if (place < Place(ends.front()) || place > Place(ends.back())) return;
      if (!is_short(member)) txn().charge_bytes(item.size());
      items.emplace_back(item);
    });
    txn().charge(items.size());
    for (const Bytes& item : items) {
      const View member = NameTree::name_of(item);
      if (is_short(member)) {
        changes.push_back({item, false});
      } else {
        settle(index, member);
        index.erase(member);
      }
    }
    index.tree().apply(changes, tree::Writing::kWhileWarm);
  }
}

void SortedSet::fill(Visitor<void(Visit add)> source) {
  Strings strings(txn());
  source([&](View member, double score) { strings.add(ScoreBytes(score).view(), member); });
  if (strings.size() == 0) return;
  if (db_.context().catalog.since3.repair.under_way()) drop_repeated_members(strings);
  create_if_absent(kEmptyTree);
  for (size_t index = 0; object_.is_recorded() && index < strings.size(); ++index) {
    const Scored scored = Scored::unpack(strings[index]);
    record_score(scored.member, scored.score);
  }
  Order(db_, object_).to_edit().fill(strings.sorted());
  if (!db_.context().catalog.has(Feature::kSortedSetBatches)) return index_if_large();
  if (strings.charged_bytes() > kGatheredTwiceBytesMax) {
    strings.free();
    return index_if_large();
  }
  // They have often come in the order of the index.
  index_if_large([&](Visit add) {
    for (size_t index = 0; index < strings.size(); ++index) {
      const Scored scored = Scored::unpack(strings[index]);
      add(scored.member, scored.score);
    }
  });
}

void SortedSet::index_if_large() {
  index_if_large([&](Visit add) { each({}, Direction::kForward, add); });
}

void SortedSet::index_if_large(Source members) {
  if (Order order(db_, object_); !order.tree().paged() && order.tree().size() <= kUnindexedMembersMax) return;
  const tree::PageId id = db_.new_id();
  txn().fresh(object_.page_space(), bytes_of(id));
  object_.splice(0, kTreeOffset, tree::Scratch().raw(bytes_of(Layout::kIndexed)).raw(bytes_of(id)).view());
  object_.set_paged(true);
  keyspace::IndexHome home(db_, object_);
  NameTree(home, shape_for(object_, true)).fill([&](NameTree::Visit add) {
    members([&](View member, double score) { add(member, ScoreBytes(score).view()); });
  });
}

}  // namespace lockstep::types
