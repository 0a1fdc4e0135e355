// The edits that rewrite pages whole: splitting, joining, cutting and filling.
#pragma once

#include "node/storage/tree/page.h"
#include "node/storage/tree/tree.h"

namespace lockstep::tree {

class Pages {
 public:
  Pages(Home& home, Shape shape) : home_(home), shape_(shape) {}

  size_t bytes_max(View page) const { return is_leaf(page) ? shape_.leaf_bytes : kInnerBytes; }
  bool oversized(View page) const { return page.size() > bytes_max(page) && entries(page) > 1; }
  bool undersized(View page) const { return page.size() < bytes_max(page) / 4; }

  // Returns `parent` with `page` in place of its child at `index`: dropped, joined to a neighbour or split as needed.
  // The page has had the child's pending changes.
  Bytes place(View parent, uint32_t index, Bytes page, bool shrank);
  Bytes filter_for(View leaf);
  void set_root(Bytes page);
  void fill(std::span<const View> items);
  void erase(uint64_t first, uint64_t end);

 private:
  cache::Record find(PageId id) { return home_.txn().find(home_.space(), bytes_of(id)); }
  void read_inward(Inner inner, bool from_first, uint32_t reach);
  Bytes cut(View page, uint64_t first, uint64_t end);
  void drop(const Child& child, bool is_leaf);
  std::vector<Child> write(std::span<Piece> pieces, std::optional<PageId> old_id);  // they point into the pieces

  Home& home_;
  Shape shape_;
  uint64_t leaves_freed_ = 0;
  Bytes garbage_;
};

}  // namespace lockstep::tree
