// Keys with types, deadlines and versions, on top of records.
#pragma once

#include "node/data/keyspace/context.h"
#include "node/data/keyspace/error.h"

namespace lockstep::keyspace {

constexpr size_t kKeyBytesMax = 64 * kKiB;

View name_of(Type type);  // as TYPE replies

// A handle on one key, valid until the operation ends. Its record is a header and then the body, which belongs to
// the type. Each change through it marks the key as modified, for WATCH.
class Object {
 public:
  Object() = default;
  // Whether the key exists.
  explicit operator bool() const {
    return context_ != nullptr && !emptied_ && record_.exists() && !header().expired(context_->expiry_time());
  }

  View key() const { return record_.name(); }
  Type type() const { return header().type; }
  UnixMs deadline() const { return header().deadline; }
  // Ends with the next change to this key.
  View body() const {
    View value = record_.value();
    if (!value.empty()) value.remove_prefix(Header::size_in(value));
    return value;
  }
  size_t stored_bytes() const { return record_.name().size() + record_.value().size(); }  // without its pages

  void set_body(View body);
  void splice(size_t offset, size_t removed, View inserted);  // in the body; see cache::Record::splice
  void touch();                                               // for a change that lies in pages alone

  // A large collection has further records in `page_space()`, named by its type from an id given by
  // `Database::new_id`. When a key that is marked as paged goes away, sweeps reclaim them.
  bool paged() const { return header().paged; }
  void set_paged(bool paged);
  Space page_space() const { return context_->catalog.databases[database_].pages; }
  Context& context() const { return *context_; }

  // Notes a change that builds on this key, for Effects. Words that take time to make are worth an `is_recorded` first.
  bool is_recorded() const { return context_->effects != nullptr; }
  void record(Effects::Words words, UnixMs holds_until = kNever) const {
    if (is_recorded()) context_->effects->add(database_, words, std::min(holds_until, lasts_until()));
  }
  void record(std::initializer_list<View> words, UnixMs holds_until = kNever) const {
    record(Effects::Words(words), holds_until);
  }
  UnixMs whole_until() const;  // the earliest deadline of the key and its fields
  UnixMs lasts_until() const;  // before which no server that expires keys by itself loses it, or its deadline

 private:
  friend class Database;
  Object(Context& context, int database, cache::Record record)
      : context_(&context), record_(record), database_(database) {}
  Header header() const { return Header::read(record_.value()); }
  void write_header(const Header& header);

  Context* context_ = nullptr;
  cache::Record record_;
  int database_ = 0;
  bool emptied_ = false;  // a read has found that all its fields have expired
};

class Database {
 public:
  static constexpr int kCursorShift = 18;  // a cursor of `scan` is the top bits of a hash
  static constexpr uint64_t kCursors = uint64_t{1} << (64 - kCursorShift);

  Database(Context& context, int index) : context_(&context), index_(index) {}
  int index() const { return index_; }
  Context& context() const { return *context_; }

  // An expired key does not exist. Finding one changes nothing: a sweep or the next `create` removes its record.
  // Nor does a hash whose fields have all expired, but a write that finds one removes it, unless in import mode.
  Object find(View key);
  Object find(View key, Type type);  // throws WRONGTYPE
  // Replaces whatever was there, its deadline included.
  Object create(View key, Type type, View body, UnixMs deadline = kNoDeadline);
  void load_for_create(View key, UnixMs deadline);            // in its place, if the context `only_loads`
  void erase(Object& object) { erase(object, kNoDeadline); }  // in constant time, whatever its size
  void rename(Object& object, View key);                      // likewise; `key` is another key, and is replaced
  void set_deadline(Object& object, UnixMs deadline);
  void sweep_by(Object& object, UnixMs time);  // has a sweep look at it once that time has passed, or sooner
  uint64_t new_id();                           // never given out before

  void notify(EventClass kind, View event, View key) const { context_->emit(kind, index_, key, event); }

  // Visits about `count` keys, less those that have expired, and returns the next cursor: 0 at the start and the end.
  // No key comes twice. Cursors have at most 14 digits, so they survive clients that keep them as floating point.
  uint64_t scan(uint64_t cursor, size_t count, Visitor<void(View key, Type type)> visit);
  // For a read that streams: it holds only a step's keys at a time. It ends early if the read has to run again.
  static constexpr size_t kKeysPerStep = 2048;
  size_t keys_per_step() const;
  void scan_all(Visitor<void(View key, Type type)> visit);
  uint64_t size();

  // Both take constant time.
  void flush();
  void swap(Database other);

  // Works through the earliest of the expiry index's due items, at most `limit`, and returns how many there were.
  size_t expire_due(size_t limit, SweepWidth width);
  // Whether the key may have been written or removed, or has expired, since that operation and time.
  bool changed_since(View key, Version version, UnixMs time);

 private:
  cache::Txn& txn() const { return context_->txn; }
  Contents& contents() const { return context_->catalog.databases[index_]; }
  uint64_t count_by_scan();
  Object open(View key) const { return {*context_, index_, txn().find_optional(contents().keys, key)}; }

  void move_deadline(View key, Header& header, UnixMs deadline);
  void index_by(View key, Header& header, UnixMs time);
  void note_doubt(const Header& header);  // if another node may have shown the key as expired
  bool may_be_emptied(const Header& header) const;
  bool is_emptied(Object& object);
  void remove_emptied(Object& hash);
  void expire_fields(Object& hash, Visitor<bool()> go_on);
  void erase(Object& object, UnixMs ended);  // the last deadline of a hash whose fields have all expired
  void remove(Object& object, Header header, UnixMs ended = kNoDeadline);
  void note_expiry(View key);
  void note_removal(View key, const Header& header);
  void note_removal_of_all(Database destination);

  Context* context_;
  int index_;
};

}  // namespace lockstep::keyspace
