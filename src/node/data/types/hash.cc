#include "node/data/types/hash.h"

#include "common/base/numbers.h"
#include "node/data/keyspace/field_deadlines.h"
#include "node/data/types/layout.h"
#include "node/data/types/live_fields.h"

namespace lockstep::types {

using keyspace::FieldDeadlines;
using keyspace::kNoDeadline;

bool Hash::set(View field, View value) {
  const bool expired = has_deadlines() && has_expired(field);
  UnixMs holds_until = keyspace::kNever;
  if (has_deadlines()) {
    holds_until = object_.lasts_until();
    exchange_deadline(field, kNoDeadline);
  }
  const bool is_new = put(field, value);
  object_.record({"HSET", key(), field, value}, holds_until);
  return is_new || expired;
}

uint64_t Hash::set_all(std::span<const View> fields_and_values) {
  const bool is_created = can_create_packed(fields_and_values);
  if (is_created) create_packed(Layout::kPacked, fields_and_values);
  uint64_t added = 0;
  for (size_t index = 0; index < fields_and_values.size(); index += 2) {
    const View field = fields_and_values[index];
    const View value = fields_and_values[index + 1];
    if (is_created) object_.record({"HSET", key(), field, value});
    added += is_created || set(field, value) ? 1 : 0;
  }
  return added;
}

bool Hash::update(View field, View value) {
  if (!has_deadlines() || has_expired(field)) return set(field, value);
  // Looking up the field's own deadline would be charged.
  object_.record({"HSETEX", key(), "KEEPTTL", "FIELDS", "1", field, value}, object_.whole_until());
  return put(field, value);
}

bool Hash::erase(View field) {
  if (has_deadlines()) {
    if (has_expired(field)) return false;
    exchange_deadline(field, kNoDeadline);
  }
  return Entries::erase(field);
}

bool Hash::put(View field, View value) {
  expired_ranks_.reset();
  txn().charge(1);
  create_if_absent(kEmptyPacked);
  if (const View packed = body(); layout_of(packed) == Layout::kPacked) {
    const std::optional<Found> found = find_packed(packed, field);
    const size_t bytes = packed.size() + value.size() + (found ? 0 : field.size()) - (found ? found->value.size() : 0);
    if (fits_packed(Packed(packed).entries() + (found ? 0 : 1), bytes, std::max(field.size(), value.size()))) {
      tree::Scratch entry;
      if (found) {
        object_.splice(found->value_offset, found->end - found->value_offset, entry.string(value).view());
      } else {
        splice_packed(object_, packed.size(), 0, entry.string(field).string(value).view(), 1);
      }
      return !found;
    }
    move_to_table();
  }
  object_.touch();
  keyspace::BodyHome home(db_, object_, contents_offset(body()));
  return NameTree(home).set(field, value);
}

void Hash::each(Range range, Visit visit) const {
  if (!has_overdue()) return Entries::each(range, visit);
  if (db_.context().catalog.has(Feature::kLiveFieldWalks)) return LiveFields(db_, object_).each(range, visit);
  const std::vector<uint32_t>& expired = expired_ranks();
  // The number of expired fields that come before the first one wanted.
  auto next = std::ranges::partition_point(expired, [&](const uint32_t& rank) {
    return rank - static_cast<uint64_t>(&rank - expired.data()) <= range.first;
  });
  for (uint64_t rank = range.first + (next - expired.begin()); range.count > 0; rank = uint64_t{*next++} + 1) {
    const uint64_t count = next == expired.end() ? range.count : std::min(range.count, *next - rank);
    if (count > 0) Entries::each({rank, count}, visit);
    range.count -= count;
    if (next == expired.end()) return;
  }
}

uint64_t Hash::scan(uint64_t cursor, uint64_t count, Visit visit) const {
  if (!has_deadlines()) return Entries::scan(cursor, count, visit);
  return Entries::scan(cursor, count, [&](View field, View value) {
    if (!has_expired(field)) visit(field, value);
  });
}

UnixMs Hash::deadline_of(View field) const {
  if (!has_deadlines()) return kNoDeadline;
  txn().charge(1);
  tree::Scratch key;
  return FieldDeadlines(db_, object_).of(NameTree::write_key(key, field));
}

void Hash::set_deadline(View field, UnixMs deadline) {
  if (!has_deadlines()) {
    if (deadline == kNoDeadline || !object_ || txn().cold()) return;
    if (!has_tree(body())) move_to_table();
    FieldDeadlines::prepare(db_, object_);
  }
  const UnixMs old = exchange_deadline(field, deadline);
  object_.touch();
  // An unchanged deadline is recorded too: a server that has dropped the field has just made it anew, without one.
  if (!object_.is_recorded() || (old == kNoDeadline && deadline == kNoDeadline)) return;
  const UnixMs holds_until = old == kNoDeadline ? keyspace::kNever : old;
  deadline == kNoDeadline
      ? object_.record({"HPERSIST", key(), "FIELDS", "1", field}, holds_until)
      : object_.record({"HPEXPIREAT", key(), IntegerText(deadline).view(), "FIELDS", "1", field}, holds_until);
}

void Hash::each_with_deadline(Visitor<void(View field, View value, UnixMs deadline)> visit) const {
  const auto with_deadline = [&](View field, View value) { visit(field, value, deadline_of(field)); };
  db_.context().catalog.has(Feature::kLiveFieldWalks) ? each({}, with_deadline) : Entries::each({}, with_deadline);
}

UnixMs Hash::exchange_deadline(View field, UnixMs deadline) {
  txn().charge(2);
  expired_ranks_.reset();
  tree::Scratch key;
  FieldDeadlines deadlines(db_, object_);
  const UnixMs old = deadlines.exchange(NameTree::write_key(key, field), deadline);
  if (old != deadline) deadlines.settle();
  return old;
}

bool Hash::may_have_expired() const {
  return keyspace::first_field_deadline(body()) < db_.context().latest_expiry_time();
}

bool Hash::has_expired(View field) const {
  if (!may_have_expired()) return false;
  const UnixMs deadline = deadline_of(field);
  keyspace::Context& context = db_.context();
  if (deadline == kNoDeadline || deadline < context.expiry_time()) return deadline != kNoDeadline;
  context.needs_time = context.needs_time || deadline < context.clock + context.clock_doubt_ms;
  return false;
}

uint64_t Hash::count_expired() const {
  if (!may_have_expired()) return 0;
  keyspace::Context& context = db_.context();
  const FieldDeadlines deadlines(db_, object_);
  const uint64_t count = deadlines.count_before(context.expiry_time());
  if (deadlines.count_before(context.clock + context.clock_doubt_ms) > count) context.needs_time = true;
  return std::min(count, Entries::size());
}

const std::vector<uint32_t>& Hash::expired_ranks() const {
  if (expired_ranks_) return *expired_ranks_;
  std::vector<uint32_t> ranks;
  keyspace::BodyHome home(db_, object_, keyspace::kTimedOffset);
  NameTree table(home);
  FieldDeadlines(db_, object_).each_before(db_.context().expiry_time(), [&](View key) {
    txn().charge(1);
    if (const tree::Location location = table.tree().seek(key); location.rest()) ranks.push_back(location.rank());
  });
  std::ranges::sort(ranks);
  return expired_ranks_.emplace(std::move(ranks));
}

}  // namespace lockstep::types
