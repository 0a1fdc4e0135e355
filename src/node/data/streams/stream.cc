#include "node/data/streams/stream.h"

#include "node/data/streams/spelling.h"

namespace lockstep::streams {
namespace {

constexpr tree::Shape kShape{.ordered = true, .leaf_bytes = 2048, .root_bytes = 2048};

ItemKey entries() { return ItemKey(Section::kEntry); }

Range between(const tree::Location& first, const tree::Location& end, uint64_t more) {
  if (!first.reached() || !end.reached()) return {0, 0};
  return {first.rank(), end.rank() + more - first.rank()};
}

}  // namespace

std::optional<uint64_t> Totals::added_up_to(Id id) const {
  if (entries_added == 0 || id == last || (length == 0 && id < last)) return entries_added;
  const bool intact = greatest_deleted == kLeastId || greatest_deleted < first;
  if (!intact || id > first) return std::nullopt;
  return entries_added - length + (id == first ? 1 : 0);
}

bool Totals::has_gaps_from(Id id, bool before_first_too) const {
  return length > 0 && greatest_deleted != kLeastId &&
         greatest_deleted >= (before_first_too ? id : std::max(id, first));
}

size_t Entry::strings() const {
  size_t count = 0;
  each_string([&](View) { ++count; });
  return count;
}

void Entry::each_string(Visitor<void(View)> visit) const {
  for (Decoder in(encoded); !in.empty();) visit(in.string());
}

Stream::Stream(const keyspace::Database& db, View key)
    : db_(db),
      key_(key),
      object_(db_.find(key, keyspace::Type::kStream)),
      home_(db_, object_, sizeof(Totals)),
      tree_(home_, kShape) {}

void Stream::create_if_absent() {
  if (object_) return;
  object_ = db_.create(key_, keyspace::Type::kStream, bytes_of(Totals{}));
  is_new_ = true;
}

Totals Stream::totals() const { return object_ ? load<Totals>(object_.body().data()) : Totals{}; }

void Stream::set_totals(const Totals& totals) {
  if (object_.is_recorded()) {
    if (is_new_ && totals.length == 0) spell_empty_stream(key_, recorder());
    spell_totals(key_, totals, recorder());
  }
  store_totals(totals);
}

void Stream::store_totals(const Totals& totals) { object_.splice(0, sizeof totals, bytes_of(totals)); }

void Stream::append(Id id, std::span<const View> strings) {
  Bytes encoded;
  size_t bytes = 0;  // a script can pass one long string any number of times
  for (const View string : strings) bytes += string.size();
  if (bytes <= cache::kValueBytesMax) {
    encoded.reserve(bytes + (strings.size() * sizeof(uint32_t)));
    for (const View string : strings) Encoder(encoded).string(string);
  }
  if (std::max(bytes, encoded.size()) > cache::kValueBytesMax) refuse("ERR Elements are too large to be stored");
  put(entries().with(id), encoded);
  Totals now = totals();
  if (now.length++ == 0) now.first = id;
  ++now.entries_added;
  now.last = id;
  store_totals(now);
  if (object_.is_recorded()) spell_entry(key_, id, strings, recorder());
}

bool Stream::erase(Id id) {
  if (!remove(entries().with(id))) return false;
  Totals now = totals();
  now.greatest_deleted = std::max(now.greatest_deleted, id);
  note_erased(now, 1);
  if (object_.is_recorded()) object_.record({"XDEL", key_, id_text(id)});
  return true;
}

void Stream::erase_first(uint64_t count) {
  const Totals now = totals();
  tree_.erase(Range{tree_.size() - now.length, count});
  note_erased(now, count);
  if (object_.is_recorded()) object_.record({"XTRIM", key_, "MAXLEN", fmt::to_string(now.length - count)});
}

void Stream::note_erased(Totals totals, uint64_t count) {
  totals.length -= count;
  totals.first = kLeastId;
  if (!home_.txn().cold()) {
    each({tree_.size() - totals.length, 1}, Direction::kForward, [&](const Entry& entry) { totals.first = entry.id; });
  }
  store_totals(totals);
}

bool Stream::find(Id id, Visitor<void(const Entry&)> visit) const {
  const ItemKey key = entries().with(id);
  const tree::Location location = tree_.seek(key.view());
  const std::optional<View>& encoded = location.rest();
  if (encoded) visit({id, *encoded});
  return encoded.has_value();
}

Range Stream::locate(Interval interval, uint64_t limit, Direction direction) const {
  Range range = locate(entries(), interval);
  const uint64_t excess = range.count - std::min(range.count, limit);
  return {direction == Direction::kForward ? range.first : range.first + excess, range.count - excess};
}

void Stream::each(Range located, Direction direction, Visitor<void(const Entry&)> visit) const {
  read(located, entries(), direction, [&](Decoder& in) {
    const Id id = read_id(in);
    visit({id, in.rest()});
  });
}

bool Stream::is_within(Range entries, size_t bytes) const {
  size_t seen = 0;
  entries.first += tree_.size() - totals().length;
  tree_.search(entries, Direction::kForward, [&](View item) { return (seen += item.size()) <= bytes; });
  return seen <= bytes;
}

Id Stream::last_entry() const {
  Id last;
  if (totals().length > 0)
    each({tree_.size() - 1, 1}, Direction::kForward, [&](const Entry& entry) { last = entry.id; });
  return last;
}

std::vector<Bytes> Stream::group_names() const {
  constexpr size_t kBytesPerName = 64;
  const ItemKey prefix(Section::kGroup);
  std::vector<Bytes> names;
  read(locate(prefix), prefix, Direction::kForward, [&](Decoder& in) {
    const Bytes name = read_name(in);
    if (db_.context().catalog.has(Feature::kStreamNamesCharged)) home_.txn().charge_bytes(kBytesPerName + name.size());
    names.push_back(name);  // a copy has no spare room
  });
  return names;
}

bool Stream::put(const ItemKey& key, View value) {
  const tree::Location location = tree_.seek(key.view());
  const bool is_new = !location.rest();
  if (is_new) {
    tree_.insert(location, value);
  } else {
    tree_.replace(location, value);
  }
  object_.touch();
  return is_new;
}

bool Stream::remove(const ItemKey& key) {
  const tree::Location location = tree_.seek(key.view());
  if (!location.rest()) return false;
  tree_.erase(location);
  return true;
}

Range Stream::locate(const ItemKey& prefix) const {
  const ItemKey end = prefix.successor();
  return between(tree_.seek(prefix.view()), tree_.seek(end.view()), 0);
}

Range Stream::locate(const ItemKey& prefix, Interval interval) const {
  if (interval.first > interval.last) return {0, 0};
  const ItemKey first = prefix.with(interval.first);
  const ItemKey last = prefix.with(interval.last);
  const tree::Location end = tree_.seek(last.view());
  return between(tree_.seek(first.view()), end, end.rest() ? 1 : 0);
}

void Stream::read(Range range, const ItemKey& prefix, Direction direction, Visitor<void(Decoder& rest)> visit) const {
  tree_.each(range, direction, [&](View item) {
    Decoder in(item);
    in.raw(prefix.view().size());
    visit(in);
  });
}

}  // namespace lockstep::streams
