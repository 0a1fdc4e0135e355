// Jobs on all the pages of a tree, given its root's bytes.
#pragma once

#include "common/base/status.h"
#include "node/storage/tree/home.h"

namespace lockstep::tree {

// What is left of dead trees is a string of page ids, which the owner stores between steps.
void add_garbage(View root, Bytes& garbage);
void add_garbage(PageId root_record, Bytes& garbage);  // for a root in a record of its own, named like a page
// Frees some pages, whose reads go side by side. The job is done when `garbage` is empty.
void reclaim(cache::Txn& txn, store::Space space, Bytes& garbage, size_t pages_max, size_t bytes_max);

// Fills the empty tree at `to` with the items of the tree at `from`.
void copy(const Home& from, Home& to);

// Every item in order. Blocks.
Status walk(const store::Snapshot& snapshot, store::Space space, View root, Visitor<void(View item)> visit);

// The same an item at a time, for a tree without pending changes.
class Cursor {
 public:
  Cursor(const store::Snapshot& snapshot, store::Space space, PageId root)
      : snapshot_(snapshot), space_(space), pages_{{root}} {}
  Cursor(const store::Snapshot& snapshot, store::Space space, View root) : snapshot_(snapshot), space_(space) {
    enter(root);
  }

  Result<std::optional<View>> peek();  // none at the end
  void advance() { items_.pop_back(); }

 private:
  struct Page {
    PageId id;
    std::optional<Bytes> bytes;  // once it has been read
  };

  Status read_next_pages();
  void enter(View page);

  const store::Snapshot& snapshot_;
  store::Space space_;
  std::vector<Page> pages_;  // both with the next one last
  std::vector<Bytes> items_;
};

}  // namespace lockstep::tree
