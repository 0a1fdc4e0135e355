// Reading the pages that later operations will need. Nothing depends on it but the time.
#include "node/storage/tree/page.h"
#include "node/storage/tree/tree.h"

namespace lockstep::tree {
namespace {

constexpr size_t kErasedPerLeaf = 2;  // at a guess

View look_below(const Home& home, Inner inner, uint32_t child) {
  return inner.count(child) > 1 ? home.txn().fetcher().look_ahead(home.space(), inner.name(child)) : View();
}

void look_through(const Home& home, View page, uint64_t first, uint64_t end, Visitor<void(View item)> visit) {
  if (is_leaf(page)) {
    LeafReader reader(page);
    for (uint64_t rank = 0; rank < std::min<uint64_t>(end, entries(page)); ++rank) {
      if (const View item = reader.next(); rank >= first) visit(item);
    }
    return;
  }
  const Inner inner(page);
  uint64_t start = 0;
  for (uint32_t child = 0; child < inner.size() && start < end; start += inner.count(child++)) {
    if (start + inner.count(child) > first)
      look_through(home, look_below(home, inner, child), std::max(first, start) - start, end - start, visit);
  }
}

}  // namespace

void Tree::look_ahead_to_erase(View key) const {
  key = key.substr(0, kSeparatorBytesMax - 1);  // to route a longer one may take lookups
  for (View page = home_.root(); !is_leaf(page);) {
    const Inner inner(page);
    const uint32_t child = route(page, key);
    page = look_below(home_, inner, child);
    if (inner.height() > 1 || inner.size() == 1 || page.empty()) continue;
    const bool may_be_joined = page.size() < shape_.leaf_bytes / 4 + kErasedPerLeaf * page.size() / inner.count(child);
    if (may_be_joined) look_below(home_, inner, child > 0 ? child - 1 : 1);
  }
}

void Tree::look_ahead(Range range, Visitor<void(View item)> visit) const {
  if (range.count > 0) look_through(home_, home_.root(), range.first, range.first + range.count, visit);
}

}  // namespace lockstep::tree
