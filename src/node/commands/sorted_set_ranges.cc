// The sorted set commands that take a range. Every kind of range is first turned into ranks, so that counting it or
// skipping into it costs O(log n).
#include <cmath>
#include <cstdlib>
#include <variant>

#include "node/commands/families.h"
#include "node/commands/sorted_sets.h"

namespace lockstep::commands {
namespace {

using enum tree::Direction;
using types::SortedSet;

enum class By : uint8_t { kRank, kScore, kLex };

// A bound lies just before, or just after, the members that are equal to it.
struct ScoreBound {
  static ScoreBound parse(View text, bool upper) {
    const bool open = text.starts_with('(');
    // Redis is laxer here than with scores: an empty string, leading spaces and overflow all pass.
    const Bytes number(text.substr(open ? 1 : 0));
    char* end = nullptr;
    const double score = std::strtod(number.c_str(), &end);
    if (*end != '\0' || std::isnan(score)) refuse("ERR min or max is not a float");
    return {score, open != upper};
  }
  uint64_t rank(const SortedSet& set) const { return after ? set.count_up_to(score) : set.count_below(score); }

  double score;
  bool after;
};

double score_at(const SortedSet& set, uint64_t rank) {
  double found = 0;
  set.each({rank, 1}, kForward, [&](View, double score) { found = score; });
  return found;
}

struct LexBound {
  static LexBound parse(View text, bool upper) {
    if (text == "-" || text == "+") return {std::nullopt, text == "+"};
    if (!text.starts_with('(') && !text.starts_with('[')) refuse("ERR min or max not valid string range item");
    return {text.substr(1), text.starts_with('(') != upper};
  }
  uint64_t rank(const SortedSet& set) const {
    if (!member || !set) return after ? set.size() : 0;
    Bytes least_beyond(member->size() + (after ? 1 : 0), '\0');
    member->copy(least_beyond.data(), member->size());
    const double score = score_at(set, 0);
    if (score == score_at(set, set.size() - 1)) return set.rank(score, least_beyond);
    // With unequal scores the result is undefined, but Redis gives the expected one if the members are in order.
    uint64_t low = 0;
    for (uint64_t high = set.size(); low < high;) {
      const uint64_t middle = low + (high - low) / 2;
      bool before = false;
      set.each({middle, 1}, kForward, [&](View other, double) { before = other < least_beyond; });
      before ? low = middle + 1 : high = middle;
    }
    return low;
  }

  std::optional<View> member;  // none: before or after everything
  bool after;
};

template <typename Bound>
struct Between {
  Between(View min, View max) : lower(Bound::parse(min, false)), upper(Bound::parse(max, true)) {}
  Bound lower;
  Bound upper;
};

class Interval {
 public:
  // The bounds are in the order in which one who walks that way meets them.
  Interval(By by, Direction direction, View from, View to) : direction_(direction) {
    if (by != By::kRank && direction == kBackward) std::swap(from, to);
    if (by == By::kRank) bounds_ = Indexes::parse(from, to);
    if (by == By::kScore) bounds_ = Between<ScoreBound>(from, to);
    if (by == By::kLex) bounds_ = Between<LexBound>(from, to);
  }

  Range ranks(const SortedSet& set) const {
    return std::visit([&](const auto& bounds) { return ranks(bounds, set); }, bounds_);
  }

 private:
  Range ranks(const Indexes& indexes, const SortedSet& set) const {
    const uint64_t size = set.size();
    const Range range = indexes.within(size);
    return direction_ == kForward ? range : Range{size - range.first - range.count, range.count};
  }
  template <typename Bound>
  static Range ranks(const Between<Bound>& bounds, const SortedSet& set) {
    const uint64_t first = bounds.lower.rank(set);
    const uint64_t end = bounds.upper.rank(set);
    return {first, std::max(first, end) - first};
  }

  Direction direction_;
  std::variant<Indexes, Between<ScoreBound>, Between<LexBound>> bounds_;
};

// ZRANGE and its older forms, which fix what it leaves to options.
struct Query {
  std::optional<By> by;
  std::optional<Direction> direction;
  bool stores = false;
  bool with_scores = false;
  int64_t offset = 0;
  int64_t limit = -1;

  void parse_options(Options options) {
    while (options.more()) {
      if (!stores && options.take("withscores")) {
        with_scores = true;
      } else if (options.take("limit", 2)) {
        offset = to_integer(options.next());
        limit = to_integer(options.next());
      } else if (!direction && options.take("rev")) {
        direction = kBackward;
      } else if (!by && options.take("byscore")) {
        by = By::kScore;
      } else if (!by && options.take("bylex")) {
        by = By::kLex;
      } else {
        refuse(kSyntaxError);
      }
    }
    if (limit != -1 && by.value_or(By::kRank) == By::kRank) {
      refuse("ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX");
    }
    if (with_scores && by == By::kLex) refuse("ERR syntax error, WITHSCORES not supported in combination with BYLEX");
  }

  // Negative numbers become huge ones: such an offset leaves nothing, and such a limit is none.
  Range limited(Range range) const {
    const uint64_t skipped = std::min<uint64_t>(offset, range.count);
    const uint64_t count = std::min<uint64_t>(limit, range.count - skipped);
    return {range.first + (direction == kBackward ? range.count - skipped - count : skipped), count};
  }
};

void run_query(Call& call, Query query) {
  const Args args = call.args.subspan(query.stores ? 2 : 1);
  query.parse_options(Options(args, 3));
  const By by = query.by.value_or(By::kRank);
  const Direction direction = query.direction.value_or(kForward);
  const Interval interval(by, direction, args[1], args[2]);
  const SortedSet set(call.db, args[0]);
  const Range range = by == By::kRank ? interval.ranks(set) : query.limited(interval.ranks(set));
  if (query.stores && call.args[1] != args[0] && call.context().catalog.has(Feature::kSortedSetBatches)) {
    return store_result<SortedSet>(call, "zrangestore", [&](SortedSet& result) {
      result.fill([&](SortedSet::Visit add) { set.each(range, kForward, add); });
    });
  }
  if (query.stores) {  // gathered first, as the source may be about to go
    Members members;
    set.each(range, kForward, [&](View member, double score) {
      Members::charge(call.txn(), member);
      members.add(member, score);
    });
    store_members(call, "zrangestore", std::move(members));
    return;
  }
  start_members(call.reply, range.count, query.with_scores);
  set.each(range, direction,
           [&](View member, double score) { reply_member(call.reply, member, score, query.with_scores); });
}

void zrange(Call& call) { run_query(call, {}); }

void zrangestore(Call& call) { run_query(call, {.stores = true}); }

template <By kBy, Direction kDirection>
void range_by(Call& call) {
  run_query(call, {kBy, kDirection});
}

template <By kBy>
void count_by(Call& call) {
  const Interval interval(kBy, kForward, call.args[2], call.args[3]);
  reply_count(call, interval.ranks(SortedSet(call.db, call.args[1])).count);
}

// Or else a range of members is not defined, and another server has removed others.
void expect_equal_scores(const SortedSet& set) {
  if (set.size() == 0) return;
  double least = 0;
  set.each({0, 1}, kForward, [&](View /*member*/, double score) { least = score; });
  if (set.count_up_to(least) < set.size()) refuse("ERR the scores are not all equal");
}

void remove_by(Call& call, By by, View event) {
  const Interval interval(by, kForward, call.args[2], call.args[3]);
  SortedSet set(call.db, call.args[1]);
  if (by == By::kLex && call.scope.failures) expect_equal_scores(set);
  const Range range = interval.ranks(set);
  if (range.count > 0) {
    set.erase(range);
    set.changed(event);
  }
  reply_count(call, range.count);
}

void zremrangebyrank(Call& call) { remove_by(call, By::kRank, "zremrangebyrank"); }
void zremrangebyscore(Call& call) { remove_by(call, By::kScore, "zremrangebyscore"); }
void zremrangebylex(Call& call) { remove_by(call, By::kLex, "zremrangebylex"); }

constexpr Command kCommands[] = {
    {"zcount", count_by<By::kScore>, 4, kRead | kFast, kOneKey, "key min max",
     "Counts the members between two scores."},
    {"zlexcount", count_by<By::kLex>, 4, kRead | kFast, kOneKey, "key min max",
     "Counts the members between two strings."},
    {"zrange", zrange, -4, kRead, kOneKey, "key start stop [BYSCORE|BYLEX] [REV] [LIMIT offset count] [WITHSCORES]",
     "Returns the members between two ranks, scores or strings."},
    {"zrangebylex", range_by<By::kLex, kForward>, -4, kRead, kOneKey, "key min max [LIMIT offset count]",
     "Returns the members between two strings."},
    {"zrangebyscore", range_by<By::kScore, kForward>, -4, kRead, kOneKey,
     "key min max [WITHSCORES] [LIMIT offset count]", "Returns the members between two scores."},
    {"zrangestore", zrangestore, -5, kWrite | kGrows, kTwoKeys,
     "destination source min max [BYSCORE|BYLEX] [REV] [LIMIT offset count]", "Stores the result of ZRANGE."},
    {"zremrangebylex", zremrangebylex, 4, kWrite | kRemoves, kOneKey, "key min max",
     "Removes the members between two strings."},
    {"zremrangebyrank", zremrangebyrank, 4, kWrite | kRemoves, kOneKey, "key start stop",
     "Removes the members between two ranks."},
    {"zremrangebyscore", zremrangebyscore, 4, kWrite | kRemoves, kOneKey, "key min max",
     "Removes the members between two scores."},
    {"zrevrange", range_by<By::kRank, kBackward>, -4, kRead, kOneKey, "key start stop [WITHSCORES]",
     "Returns the members between two ranks, highest first."},
    {"zrevrangebylex", range_by<By::kLex, kBackward>, -4, kRead, kOneKey, "key max min [LIMIT offset count]",
     "Returns the members between two strings, highest first."},
    {"zrevrangebyscore", range_by<By::kScore, kBackward>, -4, kRead, kOneKey,
     "key max min [WITHSCORES] [LIMIT offset count]", "Returns the members between two scores, highest first."},
};

}  // namespace

Family sorted_set_range_family() { return {"sorted-set", kCommands}; }

}  // namespace lockstep::commands
