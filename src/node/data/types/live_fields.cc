#include "node/data/types/live_fields.h"

#include <absl/container/flat_hash_map.h>

namespace lockstep::types {
namespace {

using tree::Range;

constexpr uint64_t kWalkedMax = 1024;
constexpr uint64_t kWalkedPerLookup = 32;  // which cost about the same, counting the page that a lookup keeps

// The part of `range` from `first` on for `count`, counted from `first`.
Range within(Range range, uint64_t first, uint64_t count) {
  const uint64_t start = std::clamp(range.first, first, first + count);
  return {start - first, std::clamp(range.first + range.count, first, first + count) - start};
}

}  // namespace

LiveFields::LiveFields(const keyspace::Database& db, keyspace::Object& timed_hash)
    : home_(db, timed_hash, keyspace::kTimedOffset),
      table_(home_),
      deadlines_(db, timed_hash),
      now_(db.context().expiry_time()) {}

void LiveFields::each(Range range, NameTree::Visit visit) {
  const Stretch all{{0, table_.size()}, {0, deadlines_.size()}};
  const uint64_t expired = deadlines_.count_before(now_);
  const uint64_t timed = all.timed.count - expired;
  if (range.first == 0 && range.count >= all.lasting() + timed && timed * kWalkedPerLookup > all.table.count)
    return each_live(all, visit);
  each_lasting(all, within(range, 0, all.lasting()), visit);
  const Range later = within(range, all.lasting(), timed);
  deadlines_.each_by_time({expired + later.first, later.count}, [&](View key) {
    if (const std::optional<View> value = table_.tree().get(key).rest) visit(NameTree::name_of(key), *value);
  });
}

std::optional<std::pair<LiveFields::Stretch, LiveFields::Stretch>> LiveFields::halve(Stretch stretch) {
  const auto [table, timed] = stretch;
  const uint64_t half = table.count / 2;
  std::optional<uint64_t> rank;
  table_.tree().each({table.first + half, 1}, tree::Direction::kForward,
                     [&](View item) { rank = deadlines_.rank_of(NameTree::key_of(item)); });
  if (!rank) return std::nullopt;
  const uint64_t before = *rank - timed.first;
  return std::pair(Stretch{{table.first, half}, {timed.first, before}},
                   Stretch{{table.first + half, table.count - half}, {*rank, timed.count - before}});
}

void LiveFields::each_lasting(Stretch stretch, Range wanted, NameTree::Visit visit) {
  if (wanted.count == 0) return;
  if (stretch.timed.count == 0) return table_.each({stretch.table.first + wanted.first, wanted.count}, visit);
  if (stretch.table.count <= std::min(kWalkedPerLookup * wanted.count, kWalkedMax)) {
    uint64_t rank = 0;
    return walk(stretch, [&](View item, UnixMs deadline) {
      if (deadline == keyspace::kNoDeadline && rank++ - wanted.first < wanted.count) NameTree::unpack(item, visit);
    });
  }
  if (const auto halves = halve(stretch)) {
    const auto& [left, right] = *halves;
    each_lasting(left, within(wanted, 0, left.lasting()), visit);
    each_lasting(right, within(wanted, left.lasting(), right.lasting()), visit);
  }
}

void LiveFields::each_live(Stretch stretch, NameTree::Visit visit) {
  if (stretch.table.count <= kWalkedMax) {
    return walk(stretch, [&](View item, UnixMs deadline) {
      if (deadline == keyspace::kNoDeadline || deadline >= now_) NameTree::unpack(item, visit);
    });
  }
  if (const auto halves = halve(stretch)) {
    each_live(halves->first, visit);
    each_live(halves->second, visit);
  }
}

void LiveFields::walk(Stretch stretch, Visitor<void(View item, UnixMs deadline)> visit) {
  cache::Txn& txn = home_.txn();
  absl::flat_hash_map<Bytes, UnixMs> timed;
  size_t bytes = 0;
  deadlines_.each_by_field(stretch.timed, [&](View key, UnixMs deadline) {
    txn.charge_bytes(key.size());
    bytes += key.size();
    timed.emplace(key, deadline);
  });
  txn.charge(timed.size() / 4);
  table_.tree().each(stretch.table, tree::Direction::kForward, [&](View item) {
    const auto found = timed.find(to_absl(NameTree::key_of(item)));
    visit(item, found == timed.end() ? keyspace::kNoDeadline : found->second);
  });
  txn.refund_bytes(std::min<uint64_t>(bytes, txn.bytes()));
}

}  // namespace lockstep::types
