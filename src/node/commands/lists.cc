#include "node/commands/collections.h"
#include "node/commands/families.h"
#include "node/data/types/list.h"
#include "node/resp/bulks.h"

namespace lockstep::commands {
namespace {

using resp::Bulks;
using enum types::End;
using types::End;
using types::List;

End to_end(View argument) {
  if (!is_word(argument, "left") && !is_word(argument, "right")) refuse(kSyntaxError);
  return is_word(argument, "left") ? kLeft : kRight;
}
Direction inward_from(End end) { return end == kLeft ? Direction::kForward : Direction::kBackward; }
View push_event(End end) { return end == kLeft ? "lpush" : "rpush"; }
View pop_event(End end) { return end == kLeft ? "lpop" : "rpop"; }

Range at_end(const List& list, End end, uint64_t count) { return take_from_end(list.size(), inward_from(end), count); }

void record_pop(List& list, End end, uint64_t count) {
  end == kLeft ? list.record_trim(count, 0) : list.record_trim(0, count);
}

std::optional<uint64_t> to_index(View argument, const List& list) {
  const int64_t index = to_integer(argument);
  const uint64_t from_start = index < 0 ? list.size() + index : index;
  return from_start < list.size() ? std::optional(from_start) : std::nullopt;
}

template <End kEnd, bool kCreates>
void push(Call& call) {
  check_element_sizes(call.args.subspan(2));
  List list(call.db, call.args[1]);
  if (list || kCreates) {
    for (const View element : call.args.subspan(2)) list.push(kEnd, element);
    list.changed(push_event(kEnd));
  }
  reply_count(call, list.size());
}

// Without a count, replies with one element alone.
void pop_from(Call& call, List& list, End end, std::optional<uint64_t> count) {
  const Range range = at_end(list, end, count.value_or(1));
  if (count) call.reply.array(range.count);
  if (range.count == 0) return;
  list.each(range, inward_from(end), [&](View element) { call.reply.bulk(element); });
  list.erase(range);
  record_pop(list, end, range.count);
  list.changed(pop_event(end));
}

template <End kEnd>
void pop(Call& call) {
  if (call.args.size() > 3) refuse(wrong_arity(pop_event(kEnd)));
  const auto count = call.args.size() == 3 ? std::optional<uint64_t>(to_count(call.args[2])) : std::nullopt;
  if (List list(call.db, call.args[1]); list) {
    pop_from(call, list, kEnd, count);
  } else if (count) {
    call.reply.null_array();
  } else {
    call.reply.null();
  }
}

bool pop_first(Call& call, Args keys, End end, std::optional<uint64_t> count) {
  std::optional<List> list = first_present<List>(call, keys, keyspace::Type::kList);
  if (!list) return false;
  call.reply.array(2);
  call.reply.bulk(list->key());
  pop_from(call, *list, end, count);
  return true;
}

template <End kEnd>
void blocking_pop(Call& call) {
  const Duration timeout = to_timeout_from_seconds(call, call.args.back());
  const Args keys = call.args.subspan(1, call.args.size() - 2);
  if (!pop_first(call, keys, kEnd, std::nullopt)) block(call, keys, timeout);
}

void lmpop(Call& call) {
  const MultiPop pop = MultiPop::parse(call.args, 1, "left", "right");
  if (!pop_first(call, pop.keys, pop.front ? kLeft : kRight, pop.count)) call.reply.null_array();
}

void blmpop(Call& call) {
  const MultiPop pop = MultiPop::parse(call.args, 2, "left", "right");
  const Duration timeout = to_timeout_from_seconds(call, call.args[1]);
  if (!pop_first(call, pop.keys, pop.front ? kLeft : kRight, pop.count)) block(call, pop.keys, timeout);
}

bool move_element(Call& call, End from, End to) {
  List source(call.db, call.args[1]);
  if (!source) return false;
  List target(call.db, call.args[2]);
  const Range range = at_end(source, from, 1);
  const Bytes element(source.at(range.first));
  source.erase(range);
  target.push(to, element);
  record_pop(source, from, 1);  // after the push, or a list of one that is rotated would be gone with its deadline
  target.changed(push_event(to));
  source.changed(pop_event(from));
  call.reply.bulk(element);
  return true;
}

void rpoplpush(Call& call) {
  if (!move_element(call, kRight, kLeft)) call.reply.null();
}

void lmove(Call& call) {
  if (!move_element(call, to_end(call.args[3]), to_end(call.args[4]))) call.reply.null();
}

void blocking_move(Call& call, End from, End to) {
  const Duration timeout = to_timeout_from_seconds(call, call.args.back());
  if (!waits_past(call, call.args[1], keyspace::Type::kList) && move_element(call, from, to)) return;
  call.scope.blocked = Blocked{.keys = {Bytes(call.args[1])}, .timeout = timeout};
  call.reply.null();  // for a transaction, which never waits
}

void brpoplpush(Call& call) { blocking_move(call, kRight, kLeft); }

void blmove(Call& call) { blocking_move(call, to_end(call.args[3]), to_end(call.args[4])); }

void llen(Call& call) { reply_count(call, List(call.db, call.args[1]).size()); }

void lindex(Call& call) {
  const List list(call.db, call.args[1]);
  if (const std::optional<uint64_t> index = list ? to_index(call.args[2], list) : std::nullopt) {
    call.reply.bulk(list.at(*index));
  } else {
    call.reply.null();
  }
}

void lset(Call& call) {
  check_value_size(call.args[3].size());
  List list(call.db, call.args[1]);
  if (!list) refuse(kNoSuchKey);
  const std::optional<uint64_t> index = to_index(call.args[2], list);
  if (!index) refuse(kIndexOutOfRange);
  list.set(*index, call.args[3]);
  list.changed("lset");
  call.reply.ok();
}

void lrange(Call& call) {
  const Indexes indexes = Indexes::parse(call.args[2], call.args[3]);
  const List list(call.db, call.args[1]);
  const Range range = indexes.within(list.size());
  call.reply.array(range.count);
  Bulks::write(call.reply,
               [&](Bulks& bulks) { list.each(range, Direction::kForward, [&](View element) { bulks.add(element); }); });
}

void ltrim(Call& call) {
  const Indexes indexes = Indexes::parse(call.args[2], call.args[3]);
  if (List list(call.db, call.args[1]); list) {
    const uint64_t size = list.size();
    const Range kept = indexes.within(size);
    list.erase({.first = kept.first + kept.count});
    list.erase({.count = kept.first});
    list.record_trim(kept.first, size - kept.first - kept.count);
    list.object().touch();
    list.changed("ltrim");
  }
  call.reply.ok();
}

// The indexes of the elements equal to `wanted` among the `among` nearest to `end`, until `visit` returns false.
void find_equal(const List& list, View wanted, End end, uint64_t among, Visitor<bool(uint64_t index)> visit) {
  const uint64_t size = list.size();
  uint64_t passed = 0;
  list.search(at_end(list, end, among), inward_from(end), [&](View element) {
    ++passed;
    return element != wanted || visit(end == kLeft ? passed - 1 : size - passed);
  });
}

void linsert(Call& call) {
  const bool after = is_word(call.args[2], "after");
  if (!after && !is_word(call.args[2], "before")) refuse(kSyntaxError);
  check_value_size(call.args[4].size());
  List list(call.db, call.args[1]);
  std::optional<uint64_t> pivot;
  find_equal(list, call.args[3], kLeft, UINT64_MAX, [&](uint64_t index) {
    pivot = index;
    return false;
  });
  if (!pivot) {
    call.reply.integer(list ? -1 : 0);
    return;
  }
  list.insert(*pivot + (after ? 1 : 0), call.args[4]);
  list.object().record({"LINSERT", list.key(), after ? "AFTER" : "BEFORE", call.args[3], call.args[4]});
  list.changed("linsert");
  reply_count(call, list.size());
}

void lrem(Call& call) {
  const int64_t count = to_integer_in(call.args[2], -INT64_MAX, INT64_MAX);
  List list(call.db, call.args[1]);
  std::vector<Range> runs;
  int64_t found = 0;
  find_equal(list, call.args[3], count < 0 ? kRight : kLeft, UINT64_MAX, [&](uint64_t index) {
    if (!runs.empty() && (index + 1 == runs.back().first || index == runs.back().first + runs.back().count)) {
      runs.back() = {std::min(index, runs.back().first), runs.back().count + 1};
    } else {
      call.txn().charge(1);
      runs.push_back({index, 1});
    }
    return ++found != std::abs(count);
  });
  if (count >= 0) std::ranges::reverse(runs);  // so that no erasure moves those still to come
  for (const Range run : runs) list.erase(run);
  if (found > 0) {
    list.object().record({"LREM", list.key(), call.args[2], call.args[3]});
    list.changed("lrem");
  }
  call.reply.integer(found);
}

void lpos(Call& call) {
  int64_t rank = 1;
  std::optional<int64_t> count;
  int64_t among = 0;
  for (Options options(call.args, 3); options.more();) {
    if (options.take("rank", 1)) {
      rank = to_integer_in(options.next(), -INT64_MAX, INT64_MAX);
      if (rank == 0) {
        refuse(
            "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to "
            "start from the end of the list");
      }
    } else if (options.take("count", 1)) {
      count = to_count(options.next(), "ERR COUNT can't be negative");
    } else if (options.take("maxlen", 1)) {
      among = to_count(options.next(), "ERR MAXLEN can't be negative");
    } else {
      refuse(kSyntaxError);
    }
  }
  const List list(call.db, call.args[1]);
  const resp::Reply::Gap start = call.reply.leave_gap();
  int64_t skipped = 0;
  int64_t found = 0;
  find_equal(list, call.args[2], rank < 0 ? kRight : kLeft, among > 0 ? among : UINT64_MAX, [&](uint64_t index) {
    if (++skipped < std::abs(rank)) return true;
    reply_count(call, index);
    return ++found != count.value_or(1);
  });
  if (count) {
    call.reply.insert_at(start, [&](resp::Reply& head) { head.array(found); });
  } else if (found == 0) {
    call.reply.null();
  }
}

constexpr uint32_t kPushes = kWrite | kGrows | kFast;

constexpr Command kCommands[] = {
    {"blmove", blmove, 6, kWrite | kGrows | kBlocking, kTwoKeys, "source destination LEFT|RIGHT LEFT|RIGHT timeout",
     "Like LMOVE, but waits for an element."},
    {"blmpop", blmpop, -5, kWrite | kRemoves | kBlocking, kCountedKeys<2>,
     "timeout numkeys key [key ...] LEFT|RIGHT [COUNT count]", "Like LMPOP, but waits for an element."},
    {"blpop",
     blocking_pop<kLeft>,
     -3,
     kWrite | kRemoves | kBlocking,
     {1, -2, 1},
     "key [key ...] timeout",
     "Pops the first element of the first list that has one, waiting if none does."},
    {"brpop",
     blocking_pop<kRight>,
     -3,
     kWrite | kRemoves | kBlocking,
     {1, -2, 1},
     "key [key ...] timeout",
     "Pops the last element of the first list that has one, waiting if none does."},
    {"brpoplpush", brpoplpush, 4, kWrite | kGrows | kBlocking, kTwoKeys, "source destination timeout",
     "Like RPOPLPUSH, but waits for an element."},
    {"lindex", lindex, 3, kRead, kOneKey, "key index", "Returns the element at an index."},
    {"linsert", linsert, 5, kWrite | kGrows, kOneKey, "key BEFORE|AFTER pivot element",
     "Inserts an element next to another."},
    {"llen", llen, 2, kRead | kFast, kOneKey, "key", "Counts the elements of a list."},
    {"lmove", lmove, 5, kWrite | kGrows, kTwoKeys, "source destination LEFT|RIGHT LEFT|RIGHT",
     "Moves an element from an end of one list to an end of another."},
    {"lmpop", lmpop, -4, kWrite | kRemoves, kCountedKeys<1>, "numkeys key [key ...] LEFT|RIGHT [COUNT count]",
     "Pops elements from the first list that has any."},
    {"lpop", pop<kLeft>, -2, kWrite | kRemoves | kFast, kOneKey, "key [count]",
     "Removes and returns a list's first elements."},
    {"lpos", lpos, -3, kRead, kOneKey, "key element [RANK rank] [COUNT count] [MAXLEN length]",
     "Returns the indexes at which an element stands."},
    {"lpush", push<kLeft, true>, -3, kPushes, kOneKey, "key element [element ...]", "Adds elements at the front."},
    {"lpushx", push<kLeft, false>, -3, kPushes, kOneKey, "key element [element ...]",
     "Adds elements at the front of a list that exists."},
    {"lrange", lrange, 4, kRead, kOneKey, "key start stop", "Returns the elements between two indexes."},
    {"lrem", lrem, 4, kWrite | kRemoves, kOneKey, "key count element", "Removes elements equal to the one given."},
    {"lset", lset, 4, kWrite | kGrows, kOneKey, "key index element", "Replaces the element at an index."},
    {"ltrim", ltrim, 4, kWrite | kRemoves, kOneKey, "key start stop", "Keeps only the elements between two indexes."},
    {"rpop", pop<kRight>, -2, kWrite | kRemoves | kFast, kOneKey, "key [count]",
     "Removes and returns a list's last elements."},
    {"rpoplpush", rpoplpush, 3, kWrite | kGrows, kTwoKeys, "source destination",
     "Moves the last element of one list to the front of another."},
    {"rpush", push<kRight, true>, -3, kPushes, kOneKey, "key element [element ...]", "Adds elements at the back."},
    {"rpushx", push<kRight, false>, -3, kPushes, kOneKey, "key element [element ...]",
     "Adds elements at the back of a list that exists."},
};

}  // namespace

Family list_family() { return {"list", kCommands}; }

}  // namespace lockstep::commands
