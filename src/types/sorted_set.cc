#include "types/sorted_set.h"

#include <algorithm>

#include "keyspace/homes.h"
#include "types/layout.h"
#include "types/score.h"
#include "types/strings.h"
#include "types/table.h"

namespace lockstep::types {
namespace {

constexpr tree::Shape kShape{.leaf_bytes = 1024, .root_bytes = 4096};
constexpr uint64_t kUnindexedMembersMax = 128;

// The members by score, and then by their bytes.
class Order {
 public:
  Order(const keyspace::Database& db, keyspace::Object& object)
      : home_(db, object, object ? contents_offset(object.body()) : 0) {}

  tree::Tree tree() { return {home_, kShape}; }

  uint64_t rank(double score, View member) { return tree().seek(item(score, member).view()).rank(); }
  void erase(double score, View member, View next_key = {}) {
    const tree::Scratch key = item(score, member);
    if (const tree::Spot spot = tree().seek(key.view(), next_key); spot.rest() == View()) tree().erase(spot);
  }
  void move(View member, std::optional<double> from, double to) {
    const tree::Scratch key = item(to, member);
    if (from) erase(*from, member, key.view());
    tree().insert(tree().seek(key.view()));
  }
  // Meets the pages that `move` needs.
  void scout_move(View member, std::optional<double> from, double to) {
    tree().seek(item(to, member).view());
    if (!from) return;
    const tree::Scratch key = item(*from, member);
    if (const tree::Spot spot = tree().seek(key.view()); tree().erasing_may_join(spot)) tree().erase(spot);
  }

  std::optional<double> search(View member) {
    std::optional<double> score;
    tree().search({}, Direction::kForward, [&](View item) {
      if (item.size() <= member.size() || !same(item.substr(item.size() - member.size()), member)) return true;
      if (const Scored scored = Scored::unpack(item); scored.member.size() == member.size()) score = scored.score;
      return !score;
    });
    return score;
  }

 private:
  static tree::Scratch item(double score, View member) {
    tree::Scratch item;
    item.raw(ScoreBytes(score).view()).raw(member);
    return item;
  }

  keyspace::BodyHome home_;
};

std::optional<double> score_of(const std::optional<View>& bytes) {
  return bytes ? std::optional(Scored::unpack(*bytes).score) : std::nullopt;
}

}  // namespace

bool SortedSet::indexed() const { return layout_of(body()) == Layout::kIndexed; }

uint64_t SortedSet::size() const { return Order(db_, object_).tree().size(); }

std::optional<double> SortedSet::score(View member) const {
  txn().charge(1);
  if (!indexed()) return Order(db_, object_).search(member);
  keyspace::RecordHome home(db_, index_name(body()));
  return score_of(Table(home).get(member));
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
  keyspace::RecordHome home(db_, index_name(body()));
  return Table(home).scan(cursor, count, [&](View member, View score) { visit(member, Scored::unpack(score).score); });
}

void SortedSet::update(View member, Rescore rescore) {
  txn().charge(1);
  const bool scouting = db_.context().scouting;
  if (!indexed()) {
    if (scouting) return;
    const std::optional<double> before = Order(db_, object_).search(member);
    const std::optional<double> after = rescore(before);
    if (!after || after == before) return;
    create_if_absent(kEmptyTree);
    Order(db_, object_).move(member, before, *after);
    index_if_large();
    return;
  }
  keyspace::RecordHome home(db_, index_name(body()));
  Table index(home);
  const Table::Place place(index, member);
  const std::optional<double> before = score_of(place.value());
  const std::optional<double> after = rescore(before);
  // With the old score unknown, a guess at the new one would only read the wrong pages.
  if (!after || after == before || !place.reached() || home.root().empty()) return;
  if (scouting) {
    Order(db_, object_).scout_move(member, before, *after);
    return;
  }
  index.set(place, ScoreBytes(*after).view());
  Order(db_, object_).move(member, before, *after);
}

void SortedSet::set(View member, double score) {
  update(member, [&](std::optional<double>) { return std::optional(score); });
}

bool SortedSet::erase(View member) {
  const std::optional<double> before = score(member);
  if (!before) return false;
  if (indexed()) {
    keyspace::RecordHome home(db_, index_name(body()));
    Table(home).erase(member);
  }
  Order(db_, object_).erase(*before, member);
  return true;
}

void SortedSet::erase(Range range) {
  if (range.first == 0 && range.count >= size()) {
    clear();
    return;
  }
  if (indexed()) {
    keyspace::RecordHome home(db_, index_name(body()));
    Table index(home);
    each(range, Direction::kForward, [&](View member, double) { index.erase(member); });
  }
  Order(db_, object_).tree().erase(range);
}

void SortedSet::fill(Visitor<void(Visit add)> source) {
  Strings strings(txn());
  source([&](View member, double score) { strings.add(ScoreBytes(score).view(), member); });
  std::vector<View> items = strings.views();
  if (items.empty()) return;
  if (!std::ranges::is_sorted(items)) std::ranges::sort(items);
  create_if_absent(kEmptyTree);
  Order(db_, object_).tree().fill(items);
  index_if_large();
}

void SortedSet::index_if_large() {
  if (Order order(db_, object_); !order.tree().paged() && order.tree().size() <= kUnindexedMembersMax) return;
  const tree::PageId id = db_.new_id();
  txn().fresh(object_.page_space(), bytes_of(id));
  object_.splice(0, kTreeOffset, tree::Scratch().raw(bytes_of(Layout::kIndexed)).raw(bytes_of(id)).view());
  object_.set_paged(true);
  keyspace::RecordHome home(db_, bytes_of(id));
  Table(home).fill([&](Table::Visit add) {
    each({}, Direction::kForward, [&](View member, double score) { add(member, ScoreBytes(score).view()); });
  });
}

}  // namespace lockstep::types
