#include "node/data/keyspace/database.h"

#include "common/base/numbers.h"
#include "node/data/keyspace/expiry_index.h"
#include "node/data/keyspace/field_deadlines.h"
#include "node/data/keyspace/garbage.h"
#include "node/data/keyspace/string.h"
#include "node/data/keyspace/watched_removals.h"

namespace lockstep::keyspace {
namespace {

constexpr uint64_t kKeysNotedSinglyMax = 256;
constexpr uint64_t kBytesNotedSinglyMax = 256 * kKiB;  // so that all databases together fit the smallest node's limit
constexpr uint64_t kDueKeysCheckedMax = 2048;
constexpr uint64_t kKeysListedPerLookup = 8;  // in about the same time
constexpr UnixMs kSweepsAwaitedMs = 2000;     // mostly they catch up long before, which is far cheaper than counting
constexpr UnixMs kCountedAfterDeadlineMs = 1000;  // by a logged DBSIZE, before behaviour 3
constexpr size_t kExpiredBytesPerStep = 2 * kMiB;
constexpr size_t kExpiredFieldsPerStep = 1024;
constexpr size_t kUnreadDiscount = 32;  // a piece of a string is erased without being read
constexpr size_t kFirstWaveKeys = 16;
constexpr size_t kWaveGrowth = 8;

void free_pages(const Database& db, Type type, View body) {
  type == Type::kString ? erase_pieces(db, body) : leave_garbage(db, type, body);
}

void excuse_if_new(const Context& context, store::Space space, View key, const Header& header) {
  if (cache::FootprintLimit* limit = context.txn.footprint_limit();
      limit != nullptr && header.version < context.version)
    limit->excuse_if_new(space, key, header.version);
}

}  // namespace

View name_of(Type type) {
  constexpr auto kNames = std::to_array<View>({"string", "list", "set", "zset", "hash", "stream"});
  return kNames.at(static_cast<size_t>(type));
}

void Object::write_header(const Header& header) {
  Header::Buffer buffer;
  record_.splice(0, this->header().size(), header.write(buffer));
}

void Object::set_body(View body) {
  Header changed = header();
  changed.version = context_->version;
  Header::Buffer buffer;
  record_.assign(changed.write(buffer), body);
}

void Object::splice(size_t offset, size_t removed, View inserted) {
  record_.splice(header().size() + offset, removed, inserted);
  touch();
}

void Object::touch() {
  if (const View value = record_.value(); !value.empty() && Header::version_in(value) == context_->version) return;
  Header changed = header();
  if (std::exchange(changed.version, context_->version) != context_->version) write_header(changed);
}

void Object::set_paged(bool paged) {
  Header changed = header();
  changed.paged = paged;
  write_header(changed);
}

UnixMs Object::whole_until() const {
  const UnixMs of_key = deadline() == kNoDeadline ? kNever : deadline();
  return has_field_deadlines(type(), body()) ? std::min(of_key, first_field_deadline(body())) : of_key;
}

// A hash goes with its last field. The next write makes it again, but without a deadline.
UnixMs Object::lasts_until() const { return deadline() == kNoDeadline ? kNever : whole_until(); }

Object Database::find(View key) {
  context_->note_use(index_, key);
  Object object = open(key);
  const Header header = object.header();
  excuse_if_new(*context_, contents().keys, key, header);
  note_doubt(header);
  if (may_be_emptied(header) && is_emptied(object)) {
    // In import mode, the source may yet put off a field's deadline.
    context_->writable && !context_->catalog.settings.import_mode ? remove_emptied(object)
                                                                  : void(object.emptied_ = true);
  }
  if (!context_->writable) ++(object ? context_->counts.hits : context_->counts.misses);
  return object;
}

void Database::note_doubt(const Header& header) {
  if (const UnixMs first = header.type == Type::kHash ? header.indexed : header.deadline; first != kNoDeadline)
    context_->valid_until = std::min(context_->valid_until, first);
  if (header.expired(context_->latest_expiry_time()) && !header.expired(context_->expiry_time()))
    context_->needs_time = true;
  // Only the commands that read a hash look at its fields' deadlines for this.
  if (context_->is_backdated() && may_be_emptied(header)) context_->needs_time = true;
}

// The expiry index lists a hash no later than its first field's deadline.
bool Database::may_be_emptied(const Header& header) const {
  return header.indexed != 0 && header.type == Type::kHash && header.indexed < context_->latest_expiry_time() &&
         context_->catalog.has(Feature::kHashEndsWithLastField);
}

bool Database::is_emptied(Object& object) {
  if (!object || !has_field_deadlines(object.type(), object.body())) return false;
  if (first_field_deadline(object.body()) >= context_->latest_expiry_time()) return false;
  const UnixMs last = FieldDeadlines(*this, object).end_of_hash();
  if (last >= context_->expiry_time() && last < context_->latest_expiry_time()) context_->needs_time = true;
  return last < context_->expiry_time();
}

void Database::remove_emptied(Object& hash) {
  const Bytes key(hash.record_.name());
  const UnixMs end = FieldDeadlines(*this, hash).end_of_hash();
  notify(kExpired, "hexpired", key);
  erase(hash, end);
  notify(kGeneric, "del", key);
}

Object Database::find(View key, Type type) {
  const Object object = find(key);
  if (object.type() != type && object) refuse(kWrongType);
  return object;
}

Object Database::create(View key, Type type, View body, UnixMs deadline) {
  if (key.size() > kKeyBytesMax) refuse("ERR key is longer than the limit of 65536 bytes");
  context_->note_use(index_, key);
  Object object = open(key);
  Header header = object.header();
  excuse_if_new(*context_, contents().keys, key, header);
  note_doubt(header);
  if (header.expired(context_->expiry_time())) note_expiry(key);
  if ((context_->catalog.settings.notified_events & kNewKey) != 0 && !object) notify(kNewKey, "new", key);
  if (type != Type::kString && object.record_.exists()) context_->record(index_, {"DEL", key});
  if (header.paged) free_pages(*this, header.type, object.body());

  move_deadline(key, header, deadline);
  if (deadline != kNoDeadline) context_->note_deadline(body.size());
  if (has_field_deadlines(type, body)) index_by(key, header, first_field_deadline(body));
  header.type = type;
  header.paged = false;
  header.version = context_->version;
  Header::Buffer buffer;
  object.record_.assign(header.write(buffer), body);
  return object;
}

void Database::load_for_create(View key, UnixMs deadline) {
  const Object object = open(key);
  Header header = object.header();
  if (header.paged) free_pages(*this, header.type, object.body());
  if (deadline != kNoDeadline) index_by(key, header, deadline);
}

void Database::erase(Object& object, UnixMs ended) {
  if (!object.record_.exists()) return;
  const Header header = object.header();
  if (header.indexed != 0) ExpiryIndex(*this).erase(header.indexed, object.record_.name());
  remove(object, header, ended);
}

// The key is out of the expiry index already.
void Database::remove(Object& object, Header header, UnixMs ended) {
  const View key = object.record_.name();
  if (header.expired(context_->expiry_time())) note_expiry(key);
  if (header.paged) free_pages(*this, header.type, object.body());
  if (header.deadline != kNoDeadline) assign(txn(), contents().deadlines, contents().deadlines - 1);
  if (ended != kNoDeadline) header.deadline = ended;  // to WATCH, it expired then
  context_->record(index_, {"DEL", key});
  note_removal(key, header);
  object.record_.erase();
}

void Database::rename(Object& object, View key) {
  object.record({"RENAME", object.record_.name(), key}, object.whole_until());
  const Effects::Muted muted(context_->effects);
  Object renamed = create(key, object.type(), object.body(), object.deadline());
  if (object.paged()) {
    renamed.set_paged(true);
    object.set_paged(false);
  }
  erase(object);
}

void Database::set_deadline(Object& object, UnixMs deadline) {
  const View key = object.record_.name();
  if (object.is_recorded()) {
    deadline == kNoDeadline ? object.record({"PERSIST", key})
                            : object.record({"PEXPIREAT", key, IntegerText(deadline).view()});
  }
  Header header = object.header();
  move_deadline(key, header, deadline);
  if (deadline != kNoDeadline) context_->note_deadline(object.stored_bytes());
  header.version = context_->version;
  object.write_header(header);
}

void Database::sweep_by(Object& object, UnixMs time) {
  Header header = object.header();
  index_by(object.record_.name(), header, time);
  if (header.indexed != object.header().indexed) object.write_header(header);
}

void Database::move_deadline(View key, Header& header, UnixMs deadline) {
  if ((header.deadline == kNoDeadline) != (deadline == kNoDeadline)) {
    const uint64_t deadlines = contents().deadlines;
    assign(txn(), contents().deadlines, deadline == kNoDeadline ? deadlines - 1 : deadlines + 1);
  }
  header.deadline = deadline;
  if (deadline != kNoDeadline) index_by(key, header, deadline);
}

// Only a time earlier than the key's item touches the index. Otherwise the sweep that meets the item moves it.
void Database::index_by(View key, Header& header, UnixMs time) {
  if (header.indexed != 0 && header.indexed <= time) return;
  ExpiryIndex index(*this);
  const UnixMs old = std::exchange(header.indexed, std::clamp<UnixMs>(time, 1, Header::kIndexedTimeMax));
  old != 0 ? index.move(old, header.indexed, key) : index.insert(header.indexed, key);
  if (header.indexed < contents().first_indexed) assign(txn(), contents().first_indexed, header.indexed);
}

uint64_t Database::new_id() {
  uint64_t& last_id = context_->catalog.last_id;
  assign(txn(), last_id, last_id + 1);
  return last_id;
}

uint64_t Database::scan(uint64_t cursor, size_t count, Visitor<void(View key, Type type)> visit) {
  if (cursor >= kCursors) return 0;
  // The last record listed only marks where to go on, so that a cursor never falls between two of the same top bits.
  for (size_t listed = count + 1;; listed *= 2) {
    if (context_->writable && context_->catalog.has(Feature::kScansCharged))
      txn().expect_scan(contents().keys, cursor << kCursorShift, listed);
    std::deque<std::pair<Bytes, Type>> found;
    const uint64_t end = txn().scan(contents().keys, cursor << kCursorShift, listed, [&](View key, View head) {
      const Header header = Header::read(head);
      if (header.expired(context_->expiry_time())) return;
      note_doubt(header);
      if (may_be_emptied(header) && has_field_deadlines(header.type, head.substr(header.size()))) {
        if (Object hash = open(key); is_emptied(hash)) return;
      }
      found.emplace_back(key, header.type);
    });
    const uint64_t next = end == 0 ? 0 : (end - 1) >> kCursorShift;
    if (end != 0 && next == cursor) continue;
    while (end != 0 && !found.empty() && hash64(found.back().first) >> kCursorShift == next) found.pop_back();
    for (const auto& [key, type] : found) visit(key, type);
    return next;
  }
}

// Fewer if the records are large, since that may be for their names. Nothing that is logged depends on it.
size_t Database::keys_per_step() const {
  if (context_->stretch == nullptr) return kKeysPerStep;
  const cache::SpaceSize size = txn().size(contents().keys);
  const uint64_t bytes_each = 1 + (size.bytes / std::max<uint64_t>(size.records, 1));
  return std::clamp<uint64_t>(context_->catalog.work_bytes() / 4 / bytes_each, 16, kKeysPerStep);
}

void Database::scan_all(Visitor<void(View key, Type type)> visit) {
  uint64_t cursor = 0;
  do {
    cursor = scan(cursor, keys_per_step(), visit);
    txn().let_go_of_all();
  } while (cursor != 0 && !txn().cold() && !context_->needs_time);
}

// As a long read, like KEYS. Listing keys reads them in order, where the expiry index would lead to each by itself.
uint64_t Database::count_by_scan() {
  txn().stream();
  txn().charge(txn().size(contents().keys).records);
  uint64_t keys = 0;
  scan_all([&](View, Type) { ++keys; });
  return keys;
}

uint64_t Database::size() {
  uint64_t keys = txn().size(contents().keys).records;
  const UnixMs now = context_->expiry_time();
  if (contents().first_indexed >= context_->latest_expiry_time()) return keys;
  ExpiryIndex index(*this);
  const uint64_t due = index.count_before(context_->latest_expiry_time());
  if (due > kDueKeysCheckedMax) {
    const bool is_lone_read = context_->stretch != nullptr;
    if (is_lone_read && contents().first_indexed < now - kSweepsAwaitedMs) return count_by_scan();
    if (is_lone_read && !context_->can_await_sweep && keys / kKeysListedPerLookup < due) return count_by_scan();
    if (!context_->writable && context_->can_await_sweep) {
      (index.count_before(now) > kDueKeysCheckedMax ? context_->needs_sweep : context_->needs_time) = true;
      return keys;
    }
    if (!context_->catalog.has(Feature::kExactLoggedDbsize) && index.count_before(now - kCountedAfterDeadlineMs) == 0)
      return keys;
  }
  index.search(due, [&](View key) {
    Object object = open(key);
    const Header header = object.header();
    note_doubt(header);
    if (header.expired(now) || (may_be_emptied(header) && is_emptied(object))) --keys;
    return true;
  });
  return keys;
}

void Database::flush() {
  context_->note_use(index_, std::nullopt);
  const Contents old = contents();
  context_->emit(kDatabase, index_, {}, "flushdb");
  if (txn().size(old.keys).records == 0 && old.garbage == 0) return;
  context_->record(index_, {"FLUSHDB"});
  note_removal_of_all(*this);
  txn().drop(old.keys);
  txn().drop(old.pages);
  Catalog& catalog = context_->catalog;
  assign(txn(), contents(), {.keys = catalog.new_space(txn()), .pages = catalog.new_space(txn())});
}

void Database::swap(Database other) {
  if (other.index_ == index_) return;
  for (const int index : {index_, other.index_}) context_->note_use(index, std::nullopt);
  context_->record(index_, {"SWAPDB", IntegerText(index_).view(), IntegerText(other.index_).view()});
  note_removal_of_all(other);
  other.note_removal_of_all(*this);
  txn().note_swap();
  const Contents mine = contents();
  assign(txn(), contents(), other.contents());
  assign(txn(), other.contents(), mine);
  for (const int index : {index_, other.index_}) {
    assign(txn(), context_->catalog.upheavals[index].swap, context_->version);
    context_->emit(kDatabase, index, {}, "swapdb");
  }
}

void Database::note_expiry(View key) {
  notify(kExpired, "expired", key);
  ++context_->counts.expired;
}

void Database::note_removal(View key, const Header& header) {
  if (context_->recent_removals != nullptr) context_->recent_removals->note(index_, key, context_->version);
  const bool has_expired = header.expired(context_->expiry_time());
  const Version version = has_expired ? header.version : context_->version;
  const UnixMs deadline = has_expired ? header.deadline : kNoDeadline;
  context_->catalog.removals.note(txn(), index_, key, version, deadline);
  if (WatchedRemovals* watched = context_->watched_removals) watched->note(txn(), index_, key, version, deadline);
}

// Keys that arrive in `destination` are noted there too, in case they expire before an EXEC looks for them.
void Database::note_removal_of_all(Database destination) {
  const cache::SpaceSize size = txn().size(contents().keys);
  if (size.records > kKeysNotedSinglyMax ||
      (size.bytes > kBytesNotedSinglyMax && context_->catalog.has(Feature::kBulkyFlushesUnlisted))) {
    for (const int index : {index_, destination.index_}) {
      assign(txn(), context_->catalog.upheavals[index].unlisted_removal, context_->version);
    }
    return;
  }
  txn().scan(contents().keys, 0, kKeysNotedSinglyMax, [&](View key, View head) {
    const Header header = Header::read(head);
    note_removal(key, header);
    if (!header.expired(context_->expiry_time())) destination.note_removal(key, header);
  });
}

bool Database::changed_since(View key, Version version, UnixMs time) {
  Object object = find(key);
  Header header = object.header();
  const Catalog& catalog = context_->catalog;
  if (header.version > version) return true;
  if (object.emptied_) header.deadline = FieldDeadlines(*this, object).end_of_hash();
  if (object && catalog.has(Feature::kWatchSeesFieldExpiry) && has_field_deadlines(header.type, object.body()) &&
      first_field_deadline(object.body()) < context_->expiry_time()) {
    const FieldDeadlines fields(*this, object);
    if (fields.count_before(context_->expiry_time()) > fields.count_before(time)) return true;
  }
  if (object) return catalog.upheavals[index_].swap > version;
  if (header.deadline != kNoDeadline && !header.expired(time)) return true;
  context_->met_removals = true;
  if (catalog.upheavals[index_].unlisted_removal > version) return true;
  // A dry run does not see the watch table, which may overrule the guess. So it must find what the operation needs.
  if (context_->dry && catalog.has(Feature::kHeldWatches)) return false;
  const WatchedRemovals* watched = context_->watched_removals;
  const std::optional<bool> known = watched != nullptr ? watched->any_since(index_, key, version, time) : std::nullopt;
  return known ? *known : catalog.removals.any_since(index_, key, version, time);
}

void Database::expire_fields(Object& hash, Visitor<bool()> go_on) {
  if (context_->catalog.has(Feature::kHashEndsWithLastField) && is_emptied(hash))
    return remove_emptied(hash);  // in constant time
  const UnixMs first = first_field_deadline(hash.body());
  if (first >= context_->now || !go_on()) return sweep_by(hash, first);
  FieldDeadlines deadlines(*this, hash);
  const size_t expired = deadlines.expire(go_on);
  deadlines.settle();
  if (expired == 0) return;
  const Bytes key(hash.record_.name());
  notify(kExpired, "hexpired", key);
  if (hash.body().size() > contents_offset(hash.body())) return;
  erase(hash);
  notify(kGeneric, "del", key);
}

size_t Database::expire_due(size_t limit, SweepWidth width) {
  const UnixMs now = context_->now;
  if (contents().first_indexed >= now || limit == 0) return 0;
  ExpiryIndex index(*this);
  const size_t step_bytes = kExpiredBytesPerStep * width.bytes;
  std::vector<Object> due;
  size_t bytes = 0;
  size_t unread = 0;
  index.search(std::min<uint64_t>(limit, index.count_before(now)), [&](View key) {
    const Object& object = due.emplace_back(open(key));
    bytes += object.stored_bytes();
    if (object.paged() && object.type() == Type::kString) bytes += length_in_pieces(object.body()) / kUnreadDiscount;
    unread += object.record_.exists() ? 0 : 1;
    // A cold record may be of any size, so they are asked for in growing waves, and taken to be like those seen.
    const size_t seen = due.size() - unread;
    return unread < kFirstWaveKeys + kWaveGrowth * seen &&
           bytes + unread * bytes / std::max<size_t>(seen, 1) < step_bytes;
  });
  if (txn().cold()) return due.size();

  index.erase_first(due.size());
  size_t fields = 0;
  const uint64_t bytes_max = txn().bytes() + step_bytes;
  // However large it is, one field goes: the first question is only whether to open its hash.
  const auto has_room_for_field = [&] {
    ++fields;
    return fields <= 2 || (fields <= kExpiredFieldsPerStep * width.items && txn().bytes() < bytes_max);
  };
  for (Object& object : due) {
    Header header = object.header();
    if (header.expired(now)) {
      remove(object, header);
      continue;
    }
    header.indexed = 0;
    move_deadline(object.record_.name(), header, header.deadline);
    object.write_header(header);
    if (has_field_deadlines(header.type, object.body())) expire_fields(object, has_room_for_field);
  }
  assign(txn(), contents().first_indexed, index.first_time());
  return due.size();
}

}  // namespace lockstep::keyspace
