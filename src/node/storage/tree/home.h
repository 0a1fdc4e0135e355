// Where a tree lives. Its root page lies wherever its owner likes, so that a small tree costs no record of its own.
// Every other page is a record in `space`, named by the 8 bytes of its id.
#pragma once

#include "node/storage/cache/txn.h"

namespace lockstep::tree {

using PageId = uint64_t;

class Home {
 public:
  Home(cache::Txn& txn, store::Space space) : txn_(&txn), space_(space) {}
  Home(const Home&) = default;
  Home& operator=(const Home&) = default;
  virtual ~Home() = default;

  virtual View root() const = 0;  // no bytes at all for an empty tree
  virtual void splice_root(size_t offset, size_t removed, View inserted) = 0;
  virtual PageId new_id() = 0;
  virtual void discard(View garbage) = 0;  // branches that were cut off, for `reclaim` to free later
  // The tree calls this after every change to its items, which may have left the root as it was.
  virtual void note_change() {}

  cache::Txn& txn() const { return *txn_; }
  store::Space space() const { return space_; }

 private:
  cache::Txn* txn_;
  store::Space space_;
};

}  // namespace lockstep::tree
