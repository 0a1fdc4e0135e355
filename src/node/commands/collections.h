// What the hash, set, sorted set and list commands share.
#pragma once

#include <algorithm>
#include <ranges>

#include "node/commands/arguments.h"
#include "node/commands/effect_detector.h"
#include "node/data/types/collection.h"

namespace lockstep::commands {

using types::Direction;
using types::Range;

void check_element_sizes(Args elements);
// An element that outlives the page it came from, charged as work.
Bytes keep(cache::Txn& txn, View element);
void stop_keeping(cache::Txn& txn, View element);  // as that copy is freed

// Two inclusive indexes, where negative ones count from the end.
struct Indexes {
  static Indexes parse(View start, View stop) { return {to_integer(start), to_integer(stop)}; }
  Range within(uint64_t size) const;

  int64_t start;
  int64_t stop;
};

// The first `count` of `size` elements, or all of them, for one who walks that way.
inline Range take_from_end(uint64_t size, Direction direction, uint64_t count) {
  count = std::min(count, size);
  return {direction == Direction::kForward ? 0 : size - count, count};
}

inline void reply_count(Call& call, uint64_t count) { call.reply.integer(static_cast<int64_t>(count)); }

// What SRANDMEMBER, HRANDFIELD and ZRANDMEMBER ask for.
struct Sample {
  static Sample parse(Args args, View detail_word);

  // `visit` is given the ranks drawn. `reply` first writes what comes before the elements.
  void draw(keyspace::Context& context, uint64_t population, Visitor<void(Range)> visit) const;
  void reply(Call& call, uint64_t population, Visitor<void(Range)> visit) const;
  uint64_t size(uint64_t population) const;

  int64_t count = 1;  // negative: with repeats
  bool counted = false;
  bool with_detail = false;
};

// HSCAN, SSCAN and ZSCAN. `step` calls `add` for about `count` elements, and returns the next cursor.
using AddScanned = Visitor<void(View element, std::optional<View> detail)>;
void reply_scan(Call& call, const types::Collection& collection,
                Visitor<uint64_t(uint64_t count, AddScanned add)> step);

// `numkeys key [key ...] side [COUNT count]`, from `first` on.
struct MultiPop {
  static MultiPop parse(Args args, size_t first, View front_word, View back_word);

  Args keys;
  bool front = true;
  uint64_t count = 1;
};

// For SINTERCARD and ZINTERCARD: lets `add` count in growing ranges of `size` ranks until `limit`, if not 0, is met.
uint64_t count_up_to(uint64_t limit, uint64_t size, Visitor<void(Range, uint64_t& count)> add);
constexpr View kNegativeLimit = "ERR LIMIT can't be negative";

// Gives the reply of a timeout, and asks the server to wait for one of the keys.
void block(Call& call, Args keys, Duration timeout);
void note_blocked(Call& call, Args keys, Duration timeout);  // with no charge or reply

// Whether a command that waits is to take this key for absent.
inline bool waits_past(Call& call, View key, keyspace::Type type) {
  return call.scope.has_waited && call.db.find(key).type() != type;
}

// HDEL, SREM and ZREM.
template <typename Collection>
void erase_elements(Call& call, View event) {
  Collection collection(call.db, call.args[1]);
  uint64_t erased = 0;
  for (const View element : call.args.subspan(2)) erased += collection.erase(element) ? 1 : 0;
  if (erased > 0) collection.changed(event);
  reply_count(call, erased);
}

// For a pop: the first of the keys that exists.
template <typename Collection>
std::optional<Collection> first_present(Call& call, Args keys, keyspace::Type type) {
  for (const View key : keys) {
    std::optional<Collection> collection;
    if (!waits_past(call, key, type)) collection.emplace(call.db, key);
    if (may_take(call, key, collection && *collection)) return collection;
  }
  return std::nullopt;
}

// Those of equal size keep their order. They are moved in place, since a command may name half a million.
template <typename Collection>
std::vector<Collection> smallest_first(std::vector<Collection> collections) {
  std::vector<std::pair<uint32_t, uint32_t>> order;  // sizes and places
  order.reserve(collections.size());
  for (const Collection& collection : collections) order.emplace_back(collection.size(), order.size());
  std::ranges::sort(order);
  for (uint32_t start = 0; start < order.size(); ++start) {
    for (uint32_t at = start, from = 0; (from = std::exchange(order[at].second, at)) != start && from != at; at = from)
      std::swap(collections[at], collections[from]);
  }
  return collections;
}

// Puts a new collection in place of whatever the first argument names, and replies with its size.
template <typename Collection>
void store_result(Call& call, View event, Visitor<void(Collection&)> fill) {
  const View key = call.args[1];
  keyspace::Object old = call.db.find(key);
  const bool existed = static_cast<bool>(old);
  if (existed) call.db.erase(old);
  Collection result(call.db, key);
  keyspace::Events* const events = call.context().events;
  const size_t events_before = events != nullptr ? events->size() : 0;
  fill(result);
  if (existed && events != nullptr) events->truncate(events_before);  // the key is not `new`
  if (result) {
    result.changed(event);
  } else if (existed) {
    call.db.notify(keyspace::kGeneric, "del", key);
  }
  reply_count(call, result.size());
}

template <size_t kCountIndex>
constexpr KeySpec kCountedKeys{
    .find = [](Args args, Visitor<void(size_t)> visit) { visit_counted_keys(args, kCountIndex, visit); }};

}  // namespace lockstep::commands
