// The places where a key's trees keep their roots.
#pragma once

#include "node/data/keyspace/body.h"
#include "node/data/keyspace/garbage.h"
#include "node/storage/tree/home.h"

namespace lockstep::keyspace {

// Before behaviour 3, a change that left the root alone moved the key's version only if its command saw to that.
inline void note_change_in_pages(Object& object) {
  if (object && object.context().catalog.has(Feature::kWatchSeesPageChanges)) object.touch();
}

// The end of a key's body, from `offset` on. It marks the key as paged when the tree first takes a page.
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
  void note_change() override { note_change_in_pages(object_); }

 private:
  Database db_;
  Object& object_;
  size_t offset_;
};

// A record among the database's pages, which exists only while the tree has items. Its name is either the 8 bytes of
// an id from `Database::new_id`, or of another length.
class RecordHome : public tree::Home {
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

// The record that a key's body names as the root of its second tree.
class IndexHome final : public RecordHome {
 public:
  IndexHome(const Database& db, Object& object) : RecordHome(db, index_name(object.body())), object_(object) {}

  void note_change() override { note_change_in_pages(object_); }

 private:
  Object& object_;
};

}  // namespace lockstep::keyspace
