#include "node/commands/collections.h"

#include <absl/container/flat_hash_map.h>

namespace lockstep::commands {
namespace {

constexpr size_t kBytesPerKeptElement = 64;  // the string, and its place in a table

}  // namespace

void check_element_sizes(Args elements) {
  for (const View element : elements) check_value_size(element.size());
}

Bytes keep(cache::Txn& txn, View element) {
  txn.charge_bytes(kBytesPerKeptElement + element.size());
  return Bytes(element);
}

void stop_keeping(cache::Txn& txn, View element) {
  if (txn.prices().large_jobs) txn.refund_bytes(kBytesPerKeptElement + element.size());
}

Range Indexes::within(uint64_t size) const {
  const auto length = static_cast<int64_t>(size);
  const int64_t first = start < 0 ? std::max<int64_t>(start + length, 0) : start;
  const int64_t last = stop < 0 ? stop + length : std::min(stop, length - 1);
  if (first > last) return {0, 0};
  return {static_cast<uint64_t>(first), static_cast<uint64_t>(last - first + 1)};
}

Sample Sample::parse(Args args, View detail_word) {
  if (args.size() == 2) return {};
  const Sample sample{to_integer_in(args[2], -INT64_MAX, INT64_MAX), true, args.size() > 3};
  if (args.size() > 4 || (sample.with_detail && !is_word(args[3], detail_word))) refuse(kSyntaxError);
  if (sample.with_detail && std::abs(sample.count) > INT64_MAX / 2) refuse("ERR value is out of range");
  return sample;
}

uint64_t Sample::size(uint64_t population) const {
  if (population == 0) return 0;
  return count < 0 ? -count : std::min<uint64_t>(count, population);
}

void Sample::draw(keyspace::Context& context, uint64_t population, Visitor<void(Range)> visit) const {
  const uint64_t draws = size(population);
  if (count >= 0 && draws == population) {
    visit({0, population});
    return;
  }
  context.txn.charge(draws);
  if (count < 0 || draws == 1) {
    for (uint64_t drawn = 0; drawn < draws; ++drawn) visit({context.rng.below(population), 1});
    return;
  }
  // The first steps of a shuffle of all ranks, which stores only those that have moved.
  absl::flat_hash_map<uint32_t, uint32_t> moved;
  for (uint64_t drawn = 0; drawn < draws; ++drawn) {
    const auto first = moved.find(drawn);
    const uint32_t displaced = first != moved.end() ? first->second : drawn;
    const uint32_t place = drawn + context.rng.below(population - drawn);
    visit({std::exchange(moved.try_emplace(place, place).first->second, displaced), 1});
  }
}

void Sample::reply(Call& call, uint64_t population, Visitor<void(Range)> visit) const {
  if (with_detail) {
    call.reply.pairs(size(population));
  } else if (counted) {
    call.reply.array(size(population));
  } else if (population == 0) {
    call.reply.null();
  }
  draw(call.context(), population, visit);
}

void reply_scan(Call& call, const types::Collection& collection,
                Visitor<uint64_t(uint64_t count, AddScanned add)> step) {
  const ScanOptions options = collection ? ScanOptions::parse(call.args, 3) : ScanOptions();
  const resp::Reply::Gap start = call.reply.leave_gap();
  size_t items = 0;
  const uint64_t next = step(options.count, [&](View element, std::optional<View> detail) {
    if (!options.matches(call.txn(), element)) return;
    call.reply.bulk(element);
    if (options.names_only) detail.reset();
    if (detail) call.reply.bulk(*detail);
    items += detail ? 2 : 1;
  });
  call.reply.insert_at(start, [&](resp::Reply& head) {
    reply_cursor(head, next);
    head.array(items);
  });
}

MultiPop MultiPop::parse(Args args, size_t first, View front_word, View back_word) {
  const uint64_t keys = to_integer_in(args[first], 1, INT64_MAX, "ERR numkeys should be greater than 0");
  if (keys >= args.size() - first - 1) refuse(kSyntaxError);
  Options options(args, first + 1 + keys);
  MultiPop pop{.keys = args.subspan(first + 1, keys), .front = options.take(front_word)};
  if (!pop.front && !options.take(back_word)) refuse(kSyntaxError);
  if (options.take("count", 1)) {
    pop.count = to_integer_in(options.next(), 1, INT64_MAX, "ERR count should be greater than 0");
  }
  if (options.more()) refuse(kSyntaxError);
  return pop;
}

uint64_t count_up_to(uint64_t limit, uint64_t size, Visitor<void(Range, uint64_t& count)> add) {
  if (limit == 0 || limit > size) limit = size;
  uint64_t count = 0;
  for (Range range{0, limit}; range.first < size && count < limit;
       range = {range.first + range.count, range.count * 2}) {
    add(range, count);
  }
  return std::min(count, limit);
}

void block(Call& call, Args keys, Duration timeout) {
  constexpr size_t kBytesPerKey = 32;
  if (call.context().catalog.has(Feature::kScratchMemoryCharged)) call.txn().charge_bytes(keys.size() * kBytesPerKey);
  note_blocked(call, keys, timeout);
  call.reply.null_array();
}

// Nothing waits in a script, whose arguments can add up to far more than a request's.
void note_blocked(Call& call, Args keys, Duration timeout) {
  if (!call.scope.is_compound) call.scope.blocked = Blocked{.keys = {keys.begin(), keys.end()}, .timeout = timeout};
}

}  // namespace lockstep::commands
