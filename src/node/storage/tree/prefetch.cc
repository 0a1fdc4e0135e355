// A search is a chain of cache misses, three for each page. Taking many searches down the tree a level at a time lets
// their misses overlap. It only looks at what is in memory, so nothing depends on it but the time.
#include "common/base/hash.h"
#include "node/storage/tree/page.h"
#include "node/storage/tree/tree.h"

namespace lockstep::tree {

void Tree::prefetch(std::span<const View> keys, Purpose purpose) const {
  struct Search {
    View page;
    View name;  // of the next page, if there is one to go to
    uint64_t hash = 0;
  };
  std::array<Search, kPrefetchedMax> all;
  const std::span searches = std::span(all).first(keys.size());
  for (Search& search : searches) search.page = home_.root();
  const cache::HashIndex& table = home_.txn().table_of(home_.space());

  for (int height = paged() ? Inner(home_.root()).height() : 0; height > 0; --height) {
    for (size_t index = 0; index < keys.size(); ++index) {
      Search& search = searches[index];
      search.name = {};
      if (is_leaf(search.page)) continue;
      const Inner inner(search.page);
      const uint32_t child = route(search.page, keys[index]);
      fetch_lines(inner.pending(child));
      if (purpose == Purpose::kApply && shape_.pending_bytes_at(height) > 0) continue;
      search.name = inner.name(child);
      table.fetch_cell(search.hash = hash64(search.name));
    }
    const size_t bytes = height > 1 && shape_.pending_bytes_at(height - 1) > 0 ? kUsualHeadBytes : kUsualLeafBytes;
    for (const Search& search : searches) {
      if (!search.name.empty()) table.fetch_item(search.hash, bytes);
    }
    for (Search& search : searches) {
      const cache::Item* item =
          search.name.empty() ? nullptr : table.find(search.hash, search.name, 0, home_.txn().snapshot_number());
      search.page = item != nullptr && item->loading == 0 ? item->value() : View();
    }
  }
}

}  // namespace lockstep::tree
