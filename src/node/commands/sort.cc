#include <bit>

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
std::vector<Bytes> read_elements(Call& call, Type type, const SortOptions& sort) {
  std::vector<Bytes> elements;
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

std::vector<Bytes> sorted_window(Call& call, std::vector<Bytes> elements, const SortOptions& sort) {
  // Equal numbers leave the order to the elements; equal texts keep the order that they had.
  struct Row {
    double number = 0;
    std::optional<Bytes> text;
    int64_t place = 0;
    Bytes element;
    auto operator<=>(const Row&) const = default;
  };
  call.txn().charge(elements.size() * std::bit_width(elements.size()) / 8);
  call.txn().charge_bytes(elements.size() * sizeof(Row));
  std::vector<Row> rows;
  rows.reserve(elements.size());
  for (Bytes& element : elements) {
    std::optional<Bytes> weight = sort.by ? look_up(call, *sort.by, element) : std::nullopt;
    if (sort.as_text) {
      const int64_t place = sort.descending ? -std::ssize(rows) : std::ssize(rows);
      rows.push_back({.text = std::move(weight), .place = sort.by ? place : 0, .element = std::move(element)});
    } else {
      const double number = to_weight(sort.by ? View(weight.value_or(Bytes())) : View(element));
      rows.push_back({.number = number, .element = std::move(element)});
    }
  }
  const Range window = sort.window(rows.size());
  const auto end = rows.begin() + static_cast<int64_t>(window.first + window.count);
  const auto before = [&](const Row& left, const Row& right) { return sort.descending ? right < left : left < right; };
  std::nth_element(rows.begin(), end, rows.end(), before);
  std::sort(rows.begin(), end, before);
  elements.clear();
  for (Row& row : std::span(rows).subspan(window.first, window.count)) elements.push_back(std::move(row.element));
  return elements;
}

std::vector<Bytes> ordered_elements(Call& call, SortOptions sort) {
  const Object object = call.db.find(call.args[1]);
  if (!object) return {};
  const Type type = object.type();
  if (type != Type::kList && type != Type::kSet && type != Type::kSortedSet) refuse(kWrongType);
  if (sort.unsorted && type == Type::kSet) {  // which has no order of its own
    sort.unsorted = false;
    sort.as_text = true;
    sort.by.reset();
  }
  std::vector<Bytes> elements = read_elements(call, type, sort);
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
  if (options.gets.empty()) options.gets = {"#"};
  std::vector<std::optional<Bytes>> results;
  for (const Bytes& element : ordered_elements(call, options)) {
    for (const View pattern : options.gets) {
      results.push_back(look_up(call, pattern, element));
      if (!results.back() && call.context().catalog.behaviour >= 3) keep(call.txn(), {});  // a null takes a place too
    }
  }
  if (!options.destination) {
    call.reply.array(results.size());
    for (const std::optional<Bytes>& result : results) result ? call.reply.bulk(*result) : call.reply.null();
    return;
  }
  const std::array args{call.args[0], *options.destination};
  Call storing{args, call.scope, call.db, call.reply};
  store_result<types::List>(storing, "sortstore", [&](types::List& stored) {
    for (const std::optional<Bytes>& result : results) stored.push(types::End::kRight, result ? View(*result) : View());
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
