// Ridding a tree of what it still says of erased items: the items themselves, while their erasures are pending, and
// their starts, in separators.
#include "node/storage/tree/page.h"
#include "node/storage/tree/tree.h"

namespace lockstep::tree {
namespace {

constexpr int64_t kColdPageCost = 8 * kScrubCostOfPage;  // about what its separators will cost
constexpr uint64_t kBytesPerStretch = kMiB;              // since a leaf may be huge

// The next separators that are wanted, as many as the budget allows.
class Stretch {
 public:
  Stretch(const Home& home, View after, Visitor<bool(View)> is_wanted, int64_t& budget)
      : home_(home), after_(after), is_wanted_(is_wanted), budget_(budget) {
    budget_ -= kScrubCostOfPage;
    if (!is_leaf(home.root())) gather(Inner(home.root()));
  }

  // Meets the leaf at each, so that their reads go side by side.
  void load(const Tree& tree) {
    const uint64_t bytes_max = home_.txn().bytes() + kBytesPerStretch;
    for (size_t index = 0; index < separators.size(); ++index) {
      tree.seek(separators[index]);
      if (home_.txn().bytes() < bytes_max) continue;
      separators.resize(index + 1);
      last = separators.back();
      budget_ = 0;
    }
  }

  std::vector<Bytes> separators;
  std::optional<Bytes> last;  // that was passed, unless the tree has ended

 private:
  void gather(Inner inner) {
    uint32_t first = 0;
    while (first + 1 < inner.size() && inner.separator(first + 1) <= after_) ++first;
    for (uint32_t child = first; child < inner.size() && !last; ++child) {
      if (child > first) pass(inner.separator(child));
      if (inner.height() == 1 || last) continue;
      const cache::Record below = open_child(home_, inner, child);
      budget_ -= below.exists() ? kScrubCostOfPage : kColdPageCost;
      if (below.exists()) gather(Inner(below.value()));
    }
  }

  void pass(View separator) {
    const bool is_wanted = is_wanted_(separator);
    if (is_wanted) separators.emplace_back(separator);
    budget_ -= is_wanted ? kScrubCostOfPage : 1;
    if (budget_ <= 0) last = separator;
  }

  const Home& home_;
  View after_;
  Visitor<bool(View)> is_wanted_;
  int64_t& budget_;
};

// Several separators may be equal if they were cut short. No item that starts with one is short enough to be pending.
std::optional<Bytes> first_short_key_from(View separator) {
  if (separator.size() < kSeparatorBytesMax) return Bytes(separator);
  Bytes key(separator.substr(0, separator.find_last_not_of('\xff') + 1));
  if (key.empty()) return std::nullopt;
  key.back() = static_cast<char>(static_cast<uint8_t>(key.back()) + 1);
  return key;
}

}  // namespace

// Settling may split and join leaves, so each next one is found anew.
std::optional<Bytes> Tree::settle_from(View from, int64_t& budget) {
  const auto every = [](View /*separator*/) { return true; };
  Stretch stretch(home_, from, every, budget);
  seek(from);
  stretch.load(*this);
  std::optional<Bytes> key(from);
  for (size_t left = stretch.separators.size() + 1; left > 0 && key; --left) {
    settle(*key);
    if (home_.txn().cold()) break;
    View next;
    for (const Location::Step& step : seek(*key).path_) {
      if (!is_leaf(step.page) && step.index + 1 < entries(step.page)) next = Inner(step.page).separator(step.index + 1);
    }
    key = next.empty() ? std::nullopt : first_short_key_from(next);
  }
  return key;
}

std::optional<Bytes> Tree::renew_separators(View after, Visitor<bool(View separator)> is_wanted, int64_t& budget) {
  Stretch stretch(home_, after, is_wanted, budget);
  stretch.load(*this);
  for (const Bytes& separator : stretch.separators) {
    if (home_.txn().cold()) break;
    if (!seek(separator).rest()) renew(separator);
  }
  return std::move(stretch.last);
}

// It becomes the shortest start of the next item that is greater than itself. So it does not grow, and with no change
// pending on its path, it passes no item.
void Tree::renew(View separator) {
  settle(separator);
  if (home_.txn().cold()) return;
  const Location location = seek(separator);
  if (!location.reached() || location.rest()) return;
  size_t depth = location.path_.size() - 1;
  while (depth > 0 && location.path_[depth - 1].index == 0) --depth;
  if (depth-- == 0) return;
  const View page = location.path_[depth].page;
  std::vector<Child> children = children_of(page);
  View& renewed = children[location.path_[depth].index].separator;
  if (renewed != separator) return;  // settling has done away with it
  const View next_item = Entry::at(location.path_.back().page.data() + kHeaderBytes).suffix;
  renewed = next_item.substr(0, common_prefix(separator, next_item) + 1);
  splice(location, depth, 0, page.size(), inner_page(page[0], children));
}

}  // namespace lockstep::tree
