// The sorted set commands that work on named members, or on the ends.
#include "node/commands/sorted_sets.h"

#include <cmath>

#include "node/commands/effect_detector.h"
#include "node/commands/families.h"

namespace lockstep::commands {
namespace {

using enum tree::Direction;
using types::SortedSet;

void reply_score(Call& call, std::optional<double> score) {
  if (score) {
    call.reply.real(*score);
  } else {
    call.reply.null();
  }
}

struct AddRule {
  bool only_new = false;
  bool only_old = false;
  bool only_greater = false;
  bool only_less = false;
  bool counts_changes = false;
  bool increments = false;

  std::optional<double> rescore(std::optional<double> before, double given) const {
    if (!before) return only_old ? std::nullopt : std::optional(given);
    if (only_new) return std::nullopt;
    const double after = increments ? *before + given : given;
    if (std::isnan(after)) refuse("ERR resulting score is not a number (NaN)");
    if ((only_greater && after <= *before) || (only_less && after >= *before)) return std::nullopt;
    return after;
  }
};

void add(Call& call, const AddRule& rule, Args pairs) {
  absl::InlinedVector<double, 8> scores;
  for (size_t index = 0; index < pairs.size(); index += 2) scores.push_back(to_double(pairs[index]));
  check_element_sizes(pairs);
  SortedSet set(call.db, call.args[1]);
  uint64_t added = 0;
  uint64_t moved = 0;
  std::optional<double> after;
  const auto member_at = [&](size_t index) { return pairs[2 * index + 1]; };
  set.update(scores.size(), member_at, [&](size_t index, std::optional<double> before) {
    after = rule.rescore(before, scores[index]);
    if (!rule.increments) {
      condition(call, after || before == scores[index], member_at(index));
    } else if (!told_condition(call, after.has_value(), member_at(index))) {
      after.reset();
    }
    if (after && after != before) ++(before ? moved : added);
    return after;
  });
  if (added + moved > 0) set.changed(rule.increments ? "zincr" : "zadd");
  if (rule.increments) {
    reply_score(call, after);
  } else {
    reply_count(call, added + (rule.counts_changes ? moved : 0));
  }
}

void zadd(Call& call) {
  AddRule rule;
  Options options(call.args, 2);
  const auto take = [&](View word, bool& flag) { return options.take(word) && (flag = true); };
  while (take("nx", rule.only_new) || take("xx", rule.only_old) || take("gt", rule.only_greater) ||
         take("lt", rule.only_less) || take("ch", rule.counts_changes) || take("incr", rule.increments)) {
  }
  const Args pairs = options.rest();
  if (pairs.empty() || pairs.size() % 2 != 0) refuse(kSyntaxError);
  if (rule.only_new && rule.only_old) refuse("ERR XX and NX options at the same time are not compatible");
  if ((rule.only_new && (rule.only_greater || rule.only_less)) || (rule.only_greater && rule.only_less)) {
    refuse("ERR GT, LT, and/or NX options at the same time are not compatible");
  }
  if (rule.increments && pairs.size() > 2) refuse("ERR INCR option supports a single increment-element pair");
  add(call, rule, pairs);
}

void zincrby(Call& call) { add(call, {.increments = true}, call.args.subspan(2)); }

void zrem(Call& call) { erase_elements<SortedSet>(call, "zrem"); }

void zcard(Call& call) { reply_count(call, SortedSet(call.db, call.args[1]).size()); }

void zscore(Call& call) { reply_score(call, SortedSet(call.db, call.args[1]).score(call.args[2])); }

void zmscore(Call& call) {
  const SortedSet set(call.db, call.args[1]);
  call.reply.array(call.args.size() - 2);
  for (const View member : call.args.subspan(2)) reply_score(call, set.score(member));
}

template <Direction kDirection>
void zrank(Call& call) {
  if (call.args.size() > 4) refuse(wrong_arity(kDirection == kForward ? "zrank" : "zrevrank"));
  const bool with_score = call.args.size() == 4;
  if (with_score && !is_word(call.args[3], "withscore")) refuse(kSyntaxError);
  const SortedSet set(call.db, call.args[1]);
  const std::optional<double> score = set.score(call.args[2]);
  if (!score) {
    with_score ? call.reply.null_array() : call.reply.null();
    return;
  }
  const uint64_t rank = set.rank(*score, call.args[2]);
  if (with_score) call.reply.array(2);
  reply_count(call, kDirection == kForward ? rank : set.size() - 1 - rank);
  if (with_score) call.reply.real(*score);
}

// `start_member` writes what comes before each member and its score.
void pop_from(Call& call, SortedSet& set, Direction direction, uint64_t count, Visitor<void()> start_member) {
  const Range range = take_from_end(set.size(), direction, count);
  if (range.count == 0) return;
  set.each(range, direction, [&](View member, double score) {
    start_member();
    call.reply.bulk(member);
    call.reply.real(score);
  });
  set.erase(range);
  set.changed(direction == kForward ? "zpopmin" : "zpopmax");
}

template <Direction kDirection>
void zpop(Call& call) {
  if (call.args.size() > 3) refuse(kSyntaxError);
  const bool counted = call.args.size() == 3;
  const uint64_t count = counted ? to_count(call.args[2]) : 1;
  SortedSet set(call.db, call.args[1]);
  if (counted) {
    call.reply.pairs(std::min(count, set.size()));
    pop_from(call, set, kDirection, count, [&] { call.reply.pair(); });
  } else {
    call.reply.array(set ? 2 : 0);
    pop_from(call, set, kDirection, 1, [] {});
  }
}

template <Direction kDirection>
void bzpop(Call& call) {
  const Duration timeout = to_timeout_from_seconds(call, call.args.back());
  const Args keys = call.args.subspan(1, call.args.size() - 2);
  if (std::optional<SortedSet> set = first_present<SortedSet>(call, keys, keyspace::Type::kSortedSet)) {
    call.reply.array(3);
    call.reply.bulk(set->key());
    pop_from(call, *set, kDirection, 1, [] {});
  } else {
    block(call, keys, timeout);
  }
}

bool pop_first(Call& call, const MultiPop& pop) {
  std::optional<SortedSet> set = first_present<SortedSet>(call, pop.keys, keyspace::Type::kSortedSet);
  if (!set) return false;
  call.reply.array(2);
  call.reply.bulk(set->key());
  call.reply.array(std::min(pop.count, set->size()));
  pop_from(call, *set, pop.front ? kForward : kBackward, pop.count, [&] { call.reply.array(2); });
  return true;
}

void zmpop(Call& call) {
  if (!pop_first(call, MultiPop::parse(call.args, 1, "min", "max"))) call.reply.null_array();
}

void bzmpop(Call& call) {
  const MultiPop pop = MultiPop::parse(call.args, 2, "min", "max");
  const Duration timeout = to_timeout_from_seconds(call, call.args[1]);
  if (!pop_first(call, pop)) block(call, pop.keys, timeout);
}

void zrandmember(Call& call) {
  const Sample sample = Sample::parse(call.args, "withscores");
  const SortedSet set(call.db, call.args[1]);
  sample.reply(call, set.size(), [&](Range range) {
    set.each(range, kForward,
             [&](View member, double score) { reply_member(call.reply, member, score, sample.with_detail); });
  });
}

void zscan(Call& call) {
  const uint64_t cursor = to_cursor(call.args[2]);
  const SortedSet set(call.db, call.args[1]);
  reply_scan(call, set, [&](uint64_t count, AddScanned add) {
    return set.scan(cursor, count, [&](View member, double score) { add(member, resp::RealText(score).view()); });
  });
}

constexpr Command kCommands[] = {
    {"bzmpop", bzmpop, -5, kWrite | kRemoves | kBlocking, kCountedKeys<2>,
     "timeout numkeys key [key ...] MIN|MAX [COUNT count]", "Like ZMPOP, but waits for a member."},
    {"bzpopmax",
     bzpop<kBackward>,
     -3,
     kWrite | kRemoves | kBlocking | kFast,
     {1, -2, 1},
     "key [key ...] timeout",
     "Pops the highest member of the first sorted set that has one, waiting if none does."},
    {"bzpopmin",
     bzpop<kForward>,
     -3,
     kWrite | kRemoves | kBlocking | kFast,
     {1, -2, 1},
     "key [key ...] timeout",
     "Pops the lowest member of the first sorted set that has one, waiting if none does."},
    {"zadd", zadd, -4, kWrite | kGrows | kFast, kOneKey,
     "key [NX|XX] [GT|LT] [CH] [INCR] score member [score member ...]", "Adds members, or changes their scores."},
    {"zcard", zcard, 2, kRead | kFast, kOneKey, "key", "Counts the members of a sorted set."},
    {"zincrby", zincrby, 4, kWrite | kGrows | kFast, kOneKey, "key increment member", "Adds to one member's score."},
    {"zmpop", zmpop, -4, kWrite | kRemoves, kCountedKeys<1>, "numkeys key [key ...] MIN|MAX [COUNT count]",
     "Pops members from the first sorted set that has any."},
    {"zmscore", zmscore, -3, kRead | kFast, kOneKey, "key member [member ...]", "Returns several members' scores."},
    {"zpopmax", zpop<kBackward>, -2, kWrite | kRemoves | kFast, kOneKey, "key [count]",
     "Removes and returns the highest members."},
    {"zpopmin", zpop<kForward>, -2, kWrite | kRemoves | kFast, kOneKey, "key [count]",
     "Removes and returns the lowest members."},
    {"zrandmember", zrandmember, -2, kRead, kOneKey, "key [count [WITHSCORES]]",
     "Returns random members of a sorted set."},
    {"zrank", zrank<kForward>, -3, kRead | kFast, kOneKey, "key member [WITHSCORE]",
     "Returns a member's rank from the lowest."},
    {"zrem", zrem, -3, kWrite | kRemoves | kFast, kOneKey, "key member [member ...]",
     "Removes members from a sorted set."},
    {"zrevrank", zrank<kBackward>, -3, kRead | kFast, kOneKey, "key member [WITHSCORE]",
     "Returns a member's rank from the highest."},
    {"zscan", zscan, -3, kRead, kOneKey, "key cursor [MATCH pattern] [COUNT count] [NOSCORES]",
     "Steps through a sorted set."},
    {"zscore", zscore, 3, kRead | kFast, kOneKey, "key member", "Returns one member's score."},
};

}  // namespace

Family sorted_set_family() { return {"sorted-set", kCommands}; }

}  // namespace lockstep::commands
