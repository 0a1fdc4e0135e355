// The two places where a key's trees keep their roots.
#pragma once

#include "node/data/keyspace/garbage.h"
#include "node/storage/tree/home.h"

namespace lockstep::keyspace {

// The end of a key's body, from `offset` on. It marks the key as paged when the tree first takes a page. An edit that
// changes no count may leave the root alone, so the owner calls `Object::touch` after `Tree::replace`.
class BodyHome final : public tree::Home {
 public:
  BodyHome(const Database& db, Object& object, size_t offset)
      : Home(db.context().txn, db.context().catalog.databases[db.index()].pages),
        db_(db),
        object_(object),
        offset_(offset) {}

  View root() const override { return object_ ? object_.body().substr(offset_) : View(); }
  void splice_root(size_t offset, size_t removed, View inserted) override {
    object_.splice(offset_ + offset, removed, inserted);
  }
  tree::PageId new_id() override {
    if (!object_.paged()) object_.set_paged(true);
    return db_.new_id();
  }
  void discard(View garbage) override { leave_pages(db_, garbage); }

 private:
  Database db_;
  Object& object_;
  size_t offset_;
};

// A record among the database's pages, which exists only while the tree has items. Its name is either the 8 bytes of
// an id from `Database::new_id`, or of another length.
class RecordHome final : public tree::Home {
 public:
  RecordHome(const Database& db, View name)
      : Home(db.context().txn, db.context().catalog.databases[db.index()].pages),
        db_(db),
        record_(txn().find(space(), name)) {}

  View root() const override { return record_.value(); }
  void splice_root(size_t offset, size_t removed, View inserted) override {
    if (inserted.empty() && removed == record_.value().size()) {
      record_.erase();
    } else if (record_.exists()) {
      record_.splice(offset, removed, inserted);
    } else {
      record_.assign(inserted);
    }
  }
  tree::PageId new_id() override { return db_.new_id(); }
  void discard(View garbage) override { leave_pages(db_, garbage); }

 private:
  Database db_;
  cache::Record record_;
};

}  // namespace lockstep::keyspace
