#include "node/data/keyspace/field_deadlines.h"

namespace lockstep::keyspace {
namespace {

// An item is kByField, a field and its deadline; or kByTime, a deadline with its most significant byte first, and the
// field. Each field has one of both, so the second half of the tree is in the order of time.
constexpr char kByField = 0;
constexpr char kByTime = 1;
constexpr size_t kTimeKeyBytes = 1 + sizeof(UnixMs);

Bytes field_key(View field) { return Bytes(1, kByField).append(field); }

Bytes time_key(UnixMs time, View field) {
  return Bytes(1, kByTime).append(bytes_of(__builtin_bswap64(time))).append(field);
}

UnixMs time_in(View item) { return static_cast<UnixMs>(__builtin_bswap64(load<uint64_t>(item.data() + 1))); }

void erase_item(tree::Tree& tree, View key) {
  if (const tree::Location location = tree.seek(key); location.rest()) tree.erase(location);
}

}  // namespace

FieldDeadlines::FieldDeadlines(const Database& db, Object& hash)
    : db_(db), hash_(hash), home_(db, hash), tree_(home_, {}) {}

void FieldDeadlines::prepare(Database db, Object& hash) {
  const tree::PageId id = db.new_id();
  db.context().txn.fresh(hash.page_space(), bytes_of(id));
  Bytes start;
  Encoder(start).fixed(Layout::kTimed).fixed(id).fixed(kNever);
  hash.splice(0, kTreeOffset, start);
  hash.set_paged(true);
}

UnixMs FieldDeadlines::of(View field) const {
  const std::optional<View> rest = tree_.get(field_key(field)).rest;
  return rest ? load<UnixMs>(rest->data()) : kNoDeadline;
}

uint64_t FieldDeadlines::count_before(UnixMs time) const {
  const Bytes key = time_key(time, {});
  const tree::Location location = tree_.seek(key);
  return location.reached() ? location.rank() - std::min(location.rank(), tree_.size() / 2) : 0;
}

void FieldDeadlines::each_before(UnixMs time, Visitor<void(View field)> visit) const {
  each_by_time({0, count_before(time)}, visit);
}

UnixMs FieldDeadlines::end_of_hash() const {
  UnixMs last = kNever;
  if (size() > 0 && size() == tree::Tree::size_of(hash_.body().substr(kTimedOffset)))
    tree_.each({tree_.size() - 1, 1}, tree::Direction::kForward, [&](View item) { last = time_in(item); });
  return last;
}

std::optional<uint64_t> FieldDeadlines::rank_of(View field) const {
  const Bytes key = field_key(field);
  const tree::Location location = tree_.seek(key);
  return location.reached() && size() > 0 ? std::optional(location.rank()) : std::nullopt;
}

void FieldDeadlines::each_by_field(tree::Range range, Visitor<void(View field, UnixMs deadline)> visit) const {
  tree_.each(range, tree::Direction::kForward, [&](View item) {
    const size_t end = item.size() - sizeof(UnixMs);
    visit(item.substr(1, end - 1), load<UnixMs>(item.data() + end));
  });
}

void FieldDeadlines::each_by_time(tree::Range range, Visitor<void(View field)> visit) const {
  tree_.each({size() + range.first, range.count}, tree::Direction::kForward,
             [&](View item) { visit(item.substr(std::min(item.size(), kTimeKeyBytes))); });
}

UnixMs FieldDeadlines::exchange(View field, UnixMs deadline) {
  const Bytes key = field_key(field);
  const tree::Location location = tree_.seek(key);
  const UnixMs old = location.rest() ? load<UnixMs>(location.rest()->data()) : kNoDeadline;
  if (old == deadline || !location.reached()) return old;
  if (deadline == kNoDeadline) {
    tree_.erase(location);
  } else {
    old == kNoDeadline ? tree_.insert(location, bytes_of(deadline)) : tree_.replace(location, bytes_of(deadline));
    const Bytes by_time = time_key(deadline, field);
    tree_.insert(tree_.seek(by_time));
    db_.context().note_deadline();
  }
  if (old != kNoDeadline) erase_item(tree_, time_key(old, field));
  return old;
}

size_t FieldDeadlines::expire(Visitor<bool()> go_on) {
  BodyHome home(db_, hash_, kTimedOffset);
  tree::Tree table(home, {});
  std::vector<Bytes> due;
  // Meeting the pages of all before editing any lets their reads go side by side.
  tree_.search({tree_.size() / 2, count_before(db_.context().now)}, tree::Direction::kForward, [&](View item) {
    if (!go_on()) return false;
    const Bytes& field = due.emplace_back(item.substr(kTimeKeyBytes));
    table.get(field);
    of(field);
    return true;
  });
  if (db_.context().txn.cold()) return 0;
  for (const Bytes& field : due) {
    db_.context().record(db_.index(), {"HDEL", hash_.key(), name_in(field)});
    exchange(field, kNoDeadline);
    erase_item(table, field);
  }
  return due.size();
}

void FieldDeadlines::settle() {
  if (db_.context().txn.cold()) return;
  if (tree_.size() == 0) return hash_.splice(0, kTimedOffset, bytes_of(Layout::kTree));
  UnixMs first = kNever;
  tree_.each({tree_.size() / 2, 1}, tree::Direction::kForward, [&](View item) { first = time_in(item); });
  hash_.splice(kIndexedOffset, sizeof first, bytes_of(first));
  db_.sweep_by(hash_, first);
}

StoredFieldDeadlines::StoredFieldDeadlines(const store::Snapshot& snapshot, store::Space pages, View timed_body)
    : cursor_(snapshot, pages, load<tree::PageId>(index_name(timed_body).data())) {}

Result<UnixMs> StoredFieldDeadlines::of(View field) {
  const Result<std::optional<View>> next = cursor_.peek();
  RETURN_IF_ERROR(next.status());
  const std::optional<View>& item = *next;
  if (!item || !item->starts_with(kByField) || !item->substr(1).starts_with(field)) return kNoDeadline;
  const auto deadline = load<UnixMs>(item->data() + 1 + field.size());
  cursor_.advance();
  return deadline;
}

}  // namespace lockstep::keyspace
