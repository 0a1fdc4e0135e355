#include "node/storage/tree/tree.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "node/data/keyspace/homes.h"
#include "node/storage/tree/whole.h"
#include "testing/session.h"

namespace lockstep::tree {
namespace {

using Items = std::vector<Bytes>;

// A tree beside the vector that it must equal. Tiny leaves make it deep.
class TreeTest : public ::testing::TestWithParam<int> {
 protected:
  void with_tree(Visitor<void(Tree&)> use, View name = "tree") {
    session_.transact([&](keyspace::Context& context) {
      keyspace::RecordHome home(keyspace::Database(context, 0), name);
      Tree tree(home, shape_);
      use(tree);
    });
  }

  Items read(Range range, Direction direction, View name = "tree") {
    Items items;
    with_tree(
        [&](Tree& tree) {
          items.clear();
          tree.each(range, direction, [&](View item) { items.emplace_back(item); });
        },
        name);
    return items;
  }

  // Many are the start of another, share more than a separator or a leaf can note, or are larger than a leaf.
  Bytes random_item() {
    constexpr std::array<size_t, 8> kStems = {0, 0, 3, 10, 127, 128, 254, 300};
    Bytes item(kStems.at(rng_.below(kStems.size())), 'm');
    for (uint64_t left = rng_.below(8); left > 0; --left) item += View("\0m\xff", 3)[rng_.below(3)];
    if (rng_.chance(0.01)) item.append(20'000, 'z');
    return item;
  }

  Range random_range() {
    return {rng_.below(model_.size() + 2), rng_.below(rng_.chance(0.01) ? model_.size() + 2 : 5)};
  }
  std::span<Bytes> in_model(Range range) {
    const size_t first = std::min<size_t>(range.first, model_.size());
    return std::span(model_).subspan(first, std::min<size_t>(range.count, model_.size() - first));
  }

  void check_a_range() {
    const Range range = random_range();
    Items expected(in_model(range).begin(), in_model(range).end());
    ASSERT_EQ(read(range, Direction::kForward), expected);
    std::ranges::reverse(expected);
    ASSERT_EQ(read(range, Direction::kBackward), expected);
  }

  void erase_a_range() {
    const Range range = random_range();
    with_tree([&](Tree& tree) { tree.erase(range); });
    const auto first = model_.begin() + (in_model(range).data() - model_.data());
    model_.erase(first, first + std::ssize(in_model(range)));
  }

  void insert_in_order() {
    const Bytes item = random_item();
    const auto place = std::ranges::lower_bound(model_, item);
    const bool known = place != model_.end() && *place == item;
    uint64_t rank = 0;
    bool found = false;
    with_tree([&](Tree& tree) {
      const Location location = tree.seek(item);
      rank = location.rank();
      found = location.rest() == View();
      if (!found) tree.insert(location);
    });
    ASSERT_EQ(rank, place - model_.begin());
    ASSERT_EQ(found, known);
    if (!known) model_.insert(place, item);
  }

  void erase_by_key() {
    if (model_.empty()) return;
    const auto place = model_.begin() + static_cast<ptrdiff_t>(rng_.below(model_.size()));
    with_tree([&](Tree& tree) { tree.erase(tree.seek(*place)); });
    model_.erase(place);
  }

  // Half of the new items are just above or below a near neighbour, or the old one itself.
  void move_an_item() {
    const size_t rank = rng_.below(model_.size());
    const Bytes from = rng_.chance(0.02) ? random_item() : model_[rank];
    Bytes to = random_item();
    if (rng_.chance(0.5)) {
      to = model_[std::clamp<size_t>(rank + rng_.below(7), 3, model_.size() + 2) - 3];
      to.empty() || rng_.chance(0.5) ? to.push_back(View("\0m\xff", 3)[rng_.below(3)]) : to.pop_back();
    }
    if (to != from && std::ranges::binary_search(model_, to)) return;
    with_tree([&](Tree& tree) { tree.move(from, to); });
    std::erase(model_, from);
    model_.insert(std::ranges::lower_bound(model_, to), to);
  }

  // None is the start of another item.
  Bytes short_item() {
    Bytes item(rng_.chance(0.2) ? 100 : rng_.below(4), 'm');
    for (uint64_t left = rng_.below(9); left > 0; --left) item += View("\0m\xff", 3)[rng_.below(3)];
    return item + "n";
  }
  bool toggle_in_model(const Bytes& item) {  // whether it is added
    const auto place = std::ranges::lower_bound(model_, item);
    const bool adds = place == model_.end() || *place != item;
    adds ? model_.insert(place, item) : model_.erase(place);
    return adds;
  }

  void apply_some(uint64_t most, double share_added) {
    std::set<Bytes> items;
    for (uint64_t left = 1 + rng_.below(most); left > 0; --left) {
      const Bytes item = model_.empty() || rng_.chance(share_added) ? short_item() : model_[rng_.below(model_.size())];
      if (item.size() <= kShortKeyBytesMax) items.insert(item);
    }
    std::vector<Change> changes;
    changes.reserve(items.size());
    for (const Bytes& item : items) changes.push_back({item, toggle_in_model(item)});
    with_tree([&](Tree& tree) { tree.apply(changes); });
  }

  void toggle_long() {
    const Bytes item =
        Bytes(130, 'm') + std::to_string(100 + rng_.below(50)) + Bytes(rng_.chance(0.05) ? 5000 : 1, 'z') + ".";
    const bool adds = toggle_in_model(item);
    with_tree([&](Tree& tree) {
      tree.settle(item);
      adds ? tree.insert(tree.seek(item)) : tree.erase(tree.seek(item));
    });
  }

  void check_a_short_item() {
    const Bytes item = short_item();
    uint64_t rank = 0;
    bool found = false;
    with_tree([&](Tree& tree) {
      rank = tree.seek(item).rank();
      found = tree.get(item).rest.has_value();
    });
    ASSERT_EQ(rank, std::ranges::lower_bound(model_, item) - model_.begin());
    ASSERT_EQ(found, std::ranges::binary_search(model_, item));
  }

  void check_snapshot() {
    const auto snapshot = session_.checkpoint();
    const Bytes root = snapshot->get(store::Key::of(pages(), "tree"))->value_or("");
    Items items;
    ASSERT_TRUE(walk(*snapshot, pages(), root, [&](View item) { items.emplace_back(item); }).ok());
    EXPECT_EQ(items, model_);
  }

  void insert_by_position() {
    const Bytes item = random_item();
    const std::array<uint64_t, 3> ranks = {0, model_.size(), rng_.below(model_.size() + 1)};
    const uint64_t rank = ranks.at(rng_.below(3));
    with_tree([&](Tree& tree) { tree.insert(tree.at(rank), item); });
    model_.insert(model_.begin() + static_cast<ptrdiff_t>(rank), item);
  }

  void replace_by_position() {
    if (model_.empty()) return;
    const uint64_t rank = rng_.below(model_.size());
    model_[rank] = random_item();
    with_tree([&](Tree& tree) { tree.replace(tree.at(rank), model_[rank]); });
  }

  void fill(int count) {
    for (; count > 0; --count) insert_in_order();
  }
  uint64_t records() {
    session_.sweep();
    uint64_t count = 0;
    session_.transact([&](keyspace::Context& context) { count = context.txn.size(pages()).records; });
    return count;
  }
  store::Space pages() const { return session_.catalog.databases[0].pages; }

  testing::Session session_{{.all_cold = GetParam() % 2 == 1}};
  Rng rng_{static_cast<uint64_t>(GetParam())};
  Shape shape_{.leaf_bytes = GetParam() < 2 ? 64U : 700U, .root_bytes = 1500};
  Items model_;
};

TEST_P(TreeTest, InOrderItEqualsASortedVector) {
  for (int step = 0; step < 4000 && !HasFailure(); ++step) {
    insert_in_order();
    if (rng_.chance(0.2)) erase_by_key();
    if (rng_.chance(0.03)) erase_a_range();
    check_a_range();
  }
  ASSERT_EQ(read({}, Direction::kForward), model_);
  while (!model_.empty() && !HasFailure()) {
    erase_by_key();
    check_a_range();
  }
  EXPECT_EQ(records(), 0);
}

TEST_P(TreeTest, MovedItemsAreFoundByKeyAndByRank) {
  for (const int added : {1, 10, 100, 1500}) {
    fill(added);
    for (int step = 0; step < 1000 && !HasFailure(); ++step) {
      move_an_item();
      insert_in_order();  // it checks a rank, and the shared bytes that a search goes by
      erase_by_key();
      if (model_.empty()) fill(1);
      check_a_range();
    }
    ASSERT_EQ(read({}, Direction::kForward), model_);
  }
}

TEST_P(TreeTest, ASearchByEndingFindsJustThoseItems) {
  fill(500);
  for (int step = 0; step < 200; ++step) {
    const Bytes item = random_item();
    const View ending = View(item).substr(item.size() - rng_.below(std::min<size_t>(item.size(), 9) + 1));
    Items expected = model_;
    std::erase_if(expected, [&](View each) { return !each.ends_with(ending); });
    Items found;
    with_tree([&](Tree& tree) {
      found.clear();
      tree.search_ending(ending, [&](View each) { return found.emplace_back(each), true; });
    });
    ASSERT_EQ(found, expected);
  }
}

// Long items are edited in their leaves meanwhile, as a sorted set's are.
TEST_P(TreeTest, WithChangesPendingItEqualsASortedVector) {
  shape_.pending_bytes = {24, 200, 64};
  shape_.filter_by = [](View item) { return item; };
  for (int step = 0; step < 3000 && !HasFailure(); ++step) {
    apply_some(rng_.chance(0.01) ? 300 : 3, step < 1500 ? 0.7 : 0.3);
    if (rng_.chance(0.2)) toggle_long();
    if (rng_.chance(0.03)) erase_a_range();
    check_a_range();
    check_a_short_item();
    if (step == 1500) check_snapshot();
  }
  while (!model_.empty() && !HasFailure()) {
    apply_some(20, 0);
    erase_a_range();
    check_a_range();
  }
  EXPECT_EQ(records(), 0);
}

TEST_P(TreeTest, ByPositionItEqualsAVector) {
  shape_.ordered = false;
  for (int step = 0; step < 4000 && !HasFailure(); ++step) {
    insert_by_position();
    if (rng_.chance(0.2)) replace_by_position();
    if (rng_.chance(0.1)) erase_a_range();
    check_a_range();
  }
  ASSERT_EQ(read({}, Direction::kForward), model_);
  while (!model_.empty() && !HasFailure()) {
    erase_a_range();
    check_a_range();
  }
  EXPECT_EQ(records(), 0);
}

TEST_P(TreeTest, FilledAtOnceItIsAsGoodAsAnyOther) {
  for (const int count : {0, 1, 5, 30, 3000}) {
    fill(count);
    with_tree([&](Tree& tree) {
      tree.erase(Range{});
      if (tree.size() == 0) tree.fill(std::vector<View>(model_.begin(), model_.end()));
    });
    ASSERT_EQ(read({}, Direction::kForward), model_);
    while (!model_.empty() && !HasFailure()) {
      if (rng_.chance(0.3)) insert_in_order();
      erase_by_key();
      check_a_range();
    }
    EXPECT_EQ(records(), 0);
  }
}

TEST_P(TreeTest, ACopyOutlivesItsReclaimedOriginal) {
  fill(2000);
  const uint64_t original_records = records();
  Bytes garbage;
  session_.transact([&](keyspace::Context& context) {
    keyspace::RecordHome from(keyspace::Database(context, 0), "tree");
    keyspace::RecordHome to(keyspace::Database(context, 0), "copy");
    copy(from, to);
    garbage.clear();
    add_garbage(from.root(), garbage);
    context.txn.find(pages(), "tree").erase();
  });
  while (!garbage.empty()) {
    const Bytes before = garbage;
    session_.transact([&](keyspace::Context& context) { reclaim(context.txn, pages(), garbage = before, 64, kMiB); });
  }
  EXPECT_EQ(records(), original_records);
  EXPECT_EQ(read({}, Direction::kForward, "copy"), model_);
}

TEST_P(TreeTest, ASnapshotHoldsEveryItem) {
  fill(2000);
  check_snapshot();
}

INSTANTIATE_TEST_SUITE_P(Seeds, TreeTest, ::testing::Range(0, 4));

}  // namespace
}  // namespace lockstep::tree
