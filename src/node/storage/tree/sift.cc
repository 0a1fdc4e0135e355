// Finding many keys in a tree with filters. Most absent ones are ruled out by the pages in memory, a level at a time so
// that their cache misses overlap. The pages that the others need are all read side by side.
#include <numeric>

#include "node/storage/tree/pending.h"

namespace lockstep::tree {
namespace {

bool concerns(View pending, View key) {
  for (PendingReader changes(pending); changes.more();) {
    if (common_prefix(changes.next().item, key) == key.size()) return true;
  }
  return false;
}

}  // namespace

// Adds to `open` those of `some` keys that it cannot rule out. Returns whether an inner page was not in memory. It
// charges nothing, since what it can see differs from node to node.
bool Tree::sift(std::span<const View> keys, std::span<const uint32_t> some, std::vector<uint32_t>& open) const {
  struct Search {
    uint32_t key;
    View page;
    View filter;
    View pending;
    store::Key below;
  };
  cache::Txn& txn = home_.txn();
  const cache::HashIndex& table = txn.table_of(home_.space());
  const size_t open_before = open.size();
  absl::InlinedVector<Search, kPrefetchedMax> searches;
  absl::InlinedVector<PageId, kPrefetchedMax> wanted;
  for (const uint32_t key : some) searches.push_back({key, home_.root()});
  bool short_of_inner = false;
  for (int height = Inner(home_.root()).height(); height > 0; --height) {
    for (Search& search : searches) {
      const Inner inner(search.page);
      const uint32_t child = route(search.page, keys[search.key]);
      fetch_lines(search.filter = inner.filter(child));
      fetch_lines(search.pending = inner.pending(child));
      search.below = store::Key::of(home_.space(), inner.name(child));
      if (height > 1) table.fetch_cell(search.below.hash);
    }
    for (const Search& search : searches) {
      if (height > 1) table.fetch_item(search.below.hash, kUsualHeadBytes);
    }
    size_t going_on = 0;
    for (Search& search : searches) {
      const View key = keys[search.key];
      const bool is_pending = concerns(search.pending, key);
      if (!is_pending && !may_hold(search.filter, key)) continue;
      search.page = is_pending || height == 1 ? View() : txn.peek(search.below).value_or(View());
      if (!search.page.empty()) {
        searches[going_on++] = search;
        continue;
      }
      open.push_back(search.key);
      if (is_pending) continue;
      wanted.push_back(load<PageId>(search.below.name.data()));
      short_of_inner |= height > 1;
    }
    searches.resize(going_on);
  }
  std::sort(open.begin() + static_cast<ptrdiff_t>(open_before), open.end());
  for (const PageId id : wanted) txn.read_ahead(home_.space(), bytes_of(id));
  return short_of_inner;
}

void Tree::get_each_filtered(std::span<const View> keys,
                             Visitor<void(size_t index, std::optional<View> rest)> visit) const {
  // So many at a time are read ahead, which bounds the memory that they take, and the work of sifting them again.
  constexpr size_t kWindow = 512;
  std::vector<uint32_t> open;
  const auto sift_open = [&](size_t from) {
    const std::vector<uint32_t> all = std::exchange(open, {});
    bool again = false;
    for (; from < all.size(); from += kPrefetchedMax) {
      again |= sift(keys, std::span(all).subspan(from, std::min(kPrefetchedMax, all.size() - from)), open);
      home_.txn().pause();
    }
    return again;
  };
  for (size_t index = 0; index < keys.size();) {
    const size_t end = std::min(index + kWindow, keys.size());
    open.resize(end - index);
    std::iota(open.begin(), open.end(), index);
    bool again = paged() && sift_open(0);
    for (size_t next = 0, found = 0; index < end; ++index) {
      if (next == open.size() || open[next] != index) {
        visit(index, std::nullopt);
        continue;
      }
      visit(index, get(keys[open[next++]], nullptr, true).rest);
      // That search has waited for its pages, and so have the others, whose next pages can now be asked for.
      if (again && !home_.txn().cold() && std::has_single_bit(++found)) again = sift_open(std::exchange(next, 0));
    }
  }
}

}  // namespace lockstep::tree
