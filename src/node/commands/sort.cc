#include <bit>

#include <deque>

#include "node/commands/collections.h"
#include "node/commands/families.h"
#include "node/commands/rules.h"
#include "node/data/keyspace/string.h"
#include "node/data/types/hash.h"
#include "node/data/types/list.h"
#include "node/data/types/set.h"
#include "node/data/types/sorted_set.h"

namespace lockstep::commands {
namespace {

using keyspace::Object;
using keyspace::Type;

struct SortOptions {
  std::optional<View> by;
  std::vector<View> gets;
  std::optional<View> destination;
  bool descending = false;
  bool as_text = false;
  bool unsorted = false;
  int64_t offset = 0;
  int64_t count = -1;

  Range window(uint64_t size) const {
    const uint64_t first = std::min<uint64_t>(std::max<int64_t>(offset, 0), size);
    return {first, count < 0 ? size - first : std::min<uint64_t>(count, size - first)};
  }
};

SortOptions parse_sort(Args args, bool may_store) {
  SortOptions sort;
  for (Options options(args, 2); options.more();) {
    if (options.take("asc")) {
      sort.descending = false;
    } else if (options.take("desc")) {
      sort.descending = true;
    } else if (options.take("alpha")) {
      sort.as_text = true;
    } else if (options.take("limit", 2)) {
      sort.offset = to_integer(options.next());
      sort.count = to_integer(options.next());
    } else if (may_store && options.take("store", 1)) {
      sort.destination = options.next();
    } else if (options.take("by", 1)) {
      sort.by = options.next();
      sort.unsorted |= sort.by->find('*') == View::npos;
    } else if (options.take("get", 1)) {
      sort.gets.push_back(options.next());
    } else {
      refuse(kSyntaxError);
    }
  }
  return sort;
}

// "#" is the element itself. Otherwise it replaces the first star, to name a string or, with "->field", a hash's field.
std::optional<Bytes> look_up(Call& call, View pattern, View element) {
  call.txn().charge(1 + pattern.size() / kKiB);
  if (pattern == "#") return keep(call.txn(), element);
  const size_t star = pattern.find('*');
  if (star == View::npos) return std::nullopt;
  const size_t arrow = pattern.find("->", star);
  const bool names_field = arrow != View::npos && arrow + 2 < pattern.size();
  const Bytes key = Bytes(pattern.substr(0, names_field ? arrow : View::npos)).replace(star, 1, element);
  const Object object = call.db.find(key);
  if (!object || object.type() != (names_field ? Type::kHash : Type::kString)) return std::nullopt;
  if (!names_field) return keep(call.txn(), keyspace::String(call.db, key, object).read());
  const std::optional<View> value = types::Hash(call.db, key).get(pattern.substr(arrow + 2));
  return value ? std::optional(keep(call.txn(), *value)) : std::nullopt;
}

// Only the window of a list or sorted set is read if it is left in its own order.
std::deque<Bytes> read_elements(Call& call, Type type, const SortOptions& sort) {
  std::deque<Bytes> elements;
  const auto add = [&](View element) { elements.push_back(keep(call.txn(), element)); };
  const Direction direction = sort.unsorted && sort.descending ? Direction::kBackward : Direction::kForward;
  const auto wanted = [&](uint64_t size) {
    Range range = sort.unsorted ? sort.window(size) : Range{0, size};
    if (direction == Direction::kBackward) range.first = size - range.first - range.count;
    return range;
  };
  if (type == Type::kList) {
    const types::List list(call.db, call.args[1]);
    list.each(wanted(list.size()), direction, add);
  } else if (type == Type::kSortedSet) {
    const types::SortedSet members(call.db, call.args[1]);
    members.each(wanted(members.size()), direction, [&](View member, double) { add(member); });
  } else {
    types::Set(call.db, call.args[1]).each({}, add);
  }
  return elements;
}

double to_weight(View text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t\n\v\f\r"), text.size()));
  return text.empty() ? 0 : to_double(text, "ERR One or more scores can't be converted into double");
}

std::deque<Bytes> sorted_window(Call& call, std::deque<Bytes> elements, const SortOptions& sort) {
  struct Row {
    double number = 0;
    size_t place = 0;
  };
  constexpr size_t kOldBytesPerRow = 88;  // as charged before behaviour 4
  cache::Txn& txn = call.txn();
  std::deque<std::optional<Bytes>> texts;  // to sort by, if there are any
  txn.charge(elements.size() * std::bit_width(elements.size()) / 8);
  txn.charge_bytes(elements.size() * (txn.prices().large_jobs ? sizeof(Row) : kOldBytesPerRow));
  std::vector<Row> rows;
  rows.reserve(elements.size());
  for (const Bytes& element : elements) {
    std::optional<Bytes> weight = sort.by ? look_up(call, *sort.by, element) : std::nullopt;
    rows.push_back(
        {sort.as_text ? 0 : to_weight(sort.by ? View(weight.value_or(Bytes())) : View(element)), rows.size()});
    if (sort.as_text && sort.by) texts.push_back(std::move(weight));
  }
  // Equal numbers leave the order to the elements; equal texts keep the order that they had.
  const auto before = txn.pausing([&](const Row& one, const Row& other) {
    const auto& [left, right] = sort.descending ? std::tie(other, one) : std::tie(one, other);
    if (!texts.empty()) return std::tie(texts[left.place], one.place) < std::tie(texts[right.place], other.place);
    return std::tie(left.number, elements[left.place]) < std::tie(right.number, elements[right.place]);
  });
  const Range window = sort.window(rows.size());
  const auto end = rows.begin() + static_cast<int64_t>(window.first + window.count);
  std::nth_element(rows.begin(), end, rows.end(), before);
  std::sort(rows.begin(), end, before);
  std::deque<Bytes> sorted;
  for (const Row& row : std::span(rows).subspan(window.first, window.count))
    sorted.push_back(std::move(elements[row.place]));
  if (txn.prices().large_jobs) txn.refund_bytes(rows.size() * sizeof(Row));
  return sorted;
}

std::deque<Bytes> ordered_elements(Call& call, SortOptions sort) {
  const Object object = call.db.find(call.args[1]);
  if (!object) return {};
  const Type type = object.type();
  if (type != Type::kList && type != Type::kSet && type != Type::kSortedSet) refuse(kWrongType);
  if (sort.unsorted && type == Type::kSet) {  // which has no order of its own
    sort.unsorted = false;
    sort.as_text = true;
    sort.by.reset();
  }
  std::deque<Bytes> elements = read_elements(call, type, sort);
  if (sort.unsorted) return elements;
  return sorted_window(call, std::move(elements), sort);
}

template <bool kMayStore>
void sort(Call& call) {
  SortOptions options = parse_sort(call.args, kMayStore);
  const bool by_keys = options.by && options.by->find('*') != View::npos;
  if ((by_keys || !options.gets.empty()) && !call.scope.rules.empty() && !Rules::of(call.scope).allows_every_key()) {
    refuse(fmt::format("ERR {} option of SORT denied due to insufficient ACL permissions.", by_keys ? "BY" : "GET"));
  }
  if (options.gets.empty() && !call.txn().prices().large_jobs) options.gets = {"#"};  // which pays for a copy
  const std::deque<Bytes> elements = ordered_elements(call, options);
  std::deque<std::optional<Bytes>> results;
  for (const Bytes& element : elements) {
    for (const View pattern : options.gets) {
      results.push_back(look_up(call, pattern, element));
      if (!results.back() && call.context().catalog.has(Feature::kScratchMemoryCharged))
        keep(call.txn(), {});  // a null takes a place too
    }
  }
  const size_t count = options.gets.empty() ? elements.size() : results.size();
  const auto result_at = [&](size_t index) {
    return options.gets.empty() ? std::optional<View>(elements[index]) : std::optional<View>(results[index]);
  };
  if (!options.destination) {
    call.reply.array(count);
    for (size_t index = 0; index < count; ++index) {
      const std::optional<View> result = result_at(index);
      result ? call.reply.bulk(*result) : call.reply.null();
    }
    return;
  }
  const std::array args{call.args[0], *options.destination};
  Call storing{args, call.scope, call.db, call.reply};
  store_result<types::List>(storing, "sortstore", [&](types::List& stored) {
    call.txn().run_in_parts(count,
                            [&](size_t index) { stored.push(types::End::kRight, result_at(index).value_or(View())); });
  });
}

void find_sort_keys(Args args, Visitor<void(size_t index)> visit) {
  visit(1);
  size_t destination = 0;
  for (size_t i = 2; i + 1 < args.size(); ++i) {
    if (is_word(args[i], "store")) {
      destination = ++i;
    } else if (is_word(args[i], "limit")) {
      i += 2;
    } else if (is_word(args[i], "get") || is_word(args[i], "by")) {
      ++i;
    }
  }
  if (destination != 0) visit(destination);
}

constexpr auto kCommands = std::to_array<Command>({
    {"sort",
     sort<true>,
     -2,
     kWrite | kGrows | kHidden,
     {1, 1, 1, find_sort_keys},
     "key [BY pattern] [LIMIT offset count] [GET pattern ...] [ASC | DESC] [ALPHA] [STORE destination]",
     "Sorts the elements of a list, set or sorted set, and may store them."},
    {"sort_ro", sort<false>, -2, kRead | kHidden, kOneKey,
     "key [BY pattern] [LIMIT offset count] [GET pattern ...] [ASC | DESC] [ALPHA]",
     "Sorts the elements of a list, set or sorted set."},
});

}  // namespace

Family sort_family() { return {"generic", kCommands}; }

}  // namespace lockstep::commands
