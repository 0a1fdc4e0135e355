// A stream is its totals and one ordered tree, which holds its entries, groups, consumers and pending entries under
// different prefixes. So however many groups it has, it is deleted, renamed, copied and hashed like any single tree.
#pragma once

#include "node/data/keyspace/homes.h"
#include "node/data/streams/item_key.h"
#include "node/storage/tree/tree.h"

namespace lockstep::streams {

using tree::Direction;
using tree::Range;

// The start of the key's body; the tree's root follows.
struct Totals {
  uint64_t length = 0;
  uint64_t entries_added = 0;
  Id first;  // of the first entry; zero if there is none
  Id last;   // the greatest ever added
  Id greatest_deleted;

  // How many entries had ever been added up to this id, if that can be told.
  std::optional<uint64_t> added_up_to(Id id) const;
  // Whether an entry at or past it may have been deleted.
  bool has_gaps_from(Id id, bool before_first_too) const;
};

struct Entry {
  Id id;
  View encoded;  // fields and values in turn, as base/codec.h writes strings

  size_t strings() const;
  void each_string(Visitor<void(View)> visit) const;
};

// A handle on one key for the length of one command. Views passed to a visitor end with the call, and the visitor must
// not change the stream.
class Stream {
 public:
  Stream(const keyspace::Database& db, View key);  // throws WRONGTYPE. `key` must outlive it
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;

  explicit operator bool() const { return static_cast<bool>(object_); }
  keyspace::Object& object() { return object_; }
  void create_if_absent();  // before any change
  void notify(View event) const { db_.notify(keyspace::kStream, event, key_); }

  Totals totals() const;
  void set_totals(const Totals& totals);

  void append(Id id, std::span<const View> strings);  // `id` is past every entry's
  bool erase(Id id);
  void erase_first(uint64_t count);

  bool find(Id id, Visitor<void(const Entry&)> visit) const;
  Range locate(Interval interval, uint64_t limit = UINT64_MAX, Direction direction = Direction::kForward) const;
  void each(Range located, Direction direction, Visitor<void(const Entry&)> visit) const;
  // Whether these entries, counted from the first, take no more than `bytes`. It reads little more than that.
  bool is_within(Range entries, size_t bytes) const;
  Id last_entry() const;  // zero if there is none

  std::vector<Bytes> group_names() const;
  uint64_t group_count() const { return locate(ItemKey(Section::kGroup)).count; }

 private:
  friend class Group;

  // The tree as a map.
  std::optional<View> get(const ItemKey& key) const { return tree_.seek(key.view()).rest(); }
  bool put(const ItemKey& key, View value);  // whether it is new
  bool remove(const ItemKey& key);
  Range locate(const ItemKey& prefix) const;
  Range locate(const ItemKey& prefix, Interval interval) const;
  void read(Range range, const ItemKey& prefix, Direction direction, Visitor<void(Decoder& rest)> visit) const;

  auto recorder() const {
    return [this](keyspace::Effects::Words words) { object_.record(words); };
  }
  void store_totals(const Totals& totals);
  void note_erased(Totals totals, uint64_t count);

  keyspace::Database db_;
  View key_;
  keyspace::Object object_;
  keyspace::BodyHome home_;
  tree::Tree tree_;
  bool is_new_ = false;
};

}  // namespace lockstep::streams
