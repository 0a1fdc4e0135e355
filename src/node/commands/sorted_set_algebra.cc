// Unions, intersections and differences of sorted sets.
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>

#include "node/commands/families.h"
#include "node/commands/sorted_sets.h"
#include "node/data/types/set.h"

namespace lockstep::commands {
namespace {

using types::SortedSet;

enum class Operation : uint8_t { kUnion, kIntersection, kDifference };
enum class Output : uint8_t { kReply, kStore, kCount };
enum class Aggregate : uint8_t { kSum, kMin, kMax, kCount };

double zero_if_nan(double score) { return std::isnan(score) ? 0 : score; }

// A sorted set, or a plain one whose members all score 1.
class Input {
 public:
  Input(Call& call, View key) {
    if (const keyspace::Object object = call.db.find(key); object && object.type() == keyspace::Type::kSet) {
      plain_.emplace(call.db, key);
    } else {
      sorted_.emplace(call.db, key);
    }
  }

  uint64_t size() const { return plain_ ? plain_->size() : sorted_ ? sorted_->size() : 0; }
  std::optional<double> score(View member) const {
    if (sorted_) return sorted_->score(member);
    return plain_ && plain_->contains(member) ? std::optional(1.0) : std::nullopt;
  }
  void each(Range range, SortedSet::Visit visit) const {
    if (sorted_) sorted_->each(range, Direction::kForward, visit);
    if (plain_) plain_->each(range, [&](View member) { visit(member, 1); });
  }

  const std::optional<SortedSet>& sorted() const { return sorted_; }

  double weight = 1;

 private:
  std::optional<types::Set> plain_;
  std::optional<SortedSet> sorted_;
};

// What is charged is part of an outcome, so it must not follow the size that a release happens to give the class.
constexpr size_t kBytesPerInput = 504;
static_assert(3 * sizeof(Input) <= kBytesPerInput);

// Hashes and compares the places of members as it would the members.
struct ByMember {
  using is_transparent = void;  // NOLINT(readability-identifier-naming)

  static View of(View member) { return member; }
  View of(uint32_t place) const { return members->member(place); }
  size_t operator()(auto one) const { return absl::HashOf(of(one)); }
  bool operator()(auto one, auto other) const { return of(one) == of(other); }

  const Members* members;
};

class Combination {
 public:
  Combination(Call& call, View name, Operation operation, Output output)
      : txn_(call.txn()), operation_(operation), behaviour_(call.context().catalog.behaviour) {
    const Args args = call.args.subspan(output == Output::kStore ? 2 : 1);
    const int64_t keys = to_integer(args[0]);
    if (keys < 1) refuse(fmt::format("ERR at least 1 input key is needed for '{}' command", name));
    if (keys >= std::ssize(args)) refuse(kSyntaxError);
    if (has_feature(behaviour_, Feature::kBuffersCharged)) txn_.charge_bytes(keys * kBytesPerInput);
    for (const View key : args.subspan(1, keys)) inputs_.emplace_back(call, key);
    parse_options(Options(args, 1 + keys), output);
    // Also the order in which Redis adds scores up, which shows in how they round.
    if (operation != Operation::kDifference) inputs_ = smallest_first(std::move(inputs_));
  }

  bool with_scores() const { return with_scores_; }

  Members members() const {  // in no order
    Members members;
    const auto add = [&](View member, double score) {
      Members::charge(txn_, member);
      members.add(member, score);
    };
    if (merges()) {
      merge(members);
    } else if (operation_ == Operation::kUnion) {
      unite(members);
    } else {
      operation_ == Operation::kIntersection ? intersect({}, add) : subtract(add);
    }
    if (!merges()) txn_.charge(members.size() / 2);
    return members;
  }

  uint64_t intersection_size() const {
    return count_up_to(limit_, inputs_.front().size(),
                       [&](Range range, uint64_t& count) { intersect(range, [&](View, double) { ++count; }); });
  }

 private:
  void parse_options(Options options, Output output) {
    const bool weighs = operation_ != Operation::kDifference && output != Output::kCount;
    while (options.more()) {
      if (weighs && options.take("weights", inputs_.size())) {
        for (Input& input : inputs_) input.weight = to_double(options.next(), "ERR weight value is not a float");
      } else if (weighs && options.take("aggregate", 1)) {
        aggregate_ = to_aggregate(options.next());
      } else if (output == Output::kReply && options.take("withscores")) {
        with_scores_ = true;
      } else if (output == Output::kCount && options.take("limit", 1)) {
        limit_ = to_count(options.next(), kNegativeLimit);
      } else {
        refuse(kSyntaxError);
      }
    }
  }

  Aggregate to_aggregate(View word) const {
    if (is_word(word, "sum")) return Aggregate::kSum;
    if (is_word(word, "min")) return Aggregate::kMin;
    if (is_word(word, "max")) return Aggregate::kMax;
    if (is_word(word, "count") && has_feature(behaviour_, Feature::kAggregateCount)) return Aggregate::kCount;
    refuse(kSyntaxError);
  }

  double weigh(double score, const Input& input) const {
    return aggregate_ == Aggregate::kCount ? input.weight : score * input.weight;
  }

  double aggregate(double total, double score) const {
    if (aggregate_ == Aggregate::kSum || aggregate_ == Aggregate::kCount) return zero_if_nan(total + score);
    return aggregate_ == Aggregate::kMin ? std::min(total, score) : std::max(total, score);
  }

  // Large sorted sets list their members in one order, so a few of like size are combined in passes, with no search.
  bool merges() const {
    constexpr size_t kInputsMax = 8;
    constexpr uint64_t kSizeRatioMax = 8;
    return has_feature(behaviour_, Feature::kSortedSetBatches) && inputs_.size() <= kInputsMax &&
           std::ranges::all_of(inputs_, [&](const Input& input) {
             const bool alike = operation_ == Operation::kUnion || input.size() / kSizeRatioMax <= inputs_[0].size();
             return input.size() == 0 || (input.sorted() && input.sorted()->in_batches() && alike);
           });
  }

  void merge(Members& members) const {
    // Paid first, so that a run which is to be stopped and tried again stops before its work.
    for (const Input& input : inputs_) txn_.charge(input.size() * 3 / 4);
    Members so_far;  // by their keys
    for (const Input& input : inputs_) so_far = merged(so_far, input);
    for (; so_far.size() > 0; so_far.drop_first()) {
      const View member = SortedSet::member_of(so_far.member(0));
      if (has_feature(behaviour_, Feature::kMembersRefundedSingly))
        txn_.refund_bytes(so_far.member(0).size() - member.size());
      members.add(member, so_far.score(0));
    }
  }

  // It empties `before` as it goes, since a member is charged for only once.
  Members merged(Members& before, const Input& input) const {
    const bool takes_new = operation_ == Operation::kUnion || &input == &inputs_.front();
    Members after;
    const auto pass_one = [&] {
      if (operation_ != Operation::kIntersection) after.add(before.member(0), before.score(0));
      before.drop_first();
    };
    txn_.charge(before.size() / 16);
    const auto meet = [&](View key, double score) {
      int order = 1;
      while (before.size() > 0 && (order = before.member(0).compare(key)) < 0) pass_one();
      const double weighted = weigh(score, input);
      if (order == 0 && operation_ != Operation::kDifference) {
        after.add(key, aggregate(before.score(0), takes_new ? zero_if_nan(weighted) : weighted));
      } else if (order != 0 && takes_new) {
        Members::charge(txn_, key);
        after.add(key, zero_if_nan(weighted));
      }
      if (order == 0) before.drop_first();
    };
    if (input.size() > 0) input.sorted()->each_by_key(meet);
    while (before.size() > 0) pass_one();
    return after;
  }

  void unite(Members& members) const {
    // The last input is the largest. Its members are only looked up, since no later input could meet them.
    absl::flat_hash_set<uint32_t, ByMember, ByMember> places(0, ByMember{&members}, ByMember{&members});
    for (const Input& input : inputs_) {
      input.each({}, [&](View member, double score) {
        const double weighted = zero_if_nan(weigh(score, input));
        txn_.charge_search(member);
        if (const auto place = &input == &inputs_.front() ? places.end() : places.find(member); place != places.end()) {
          members.score(*place) = aggregate(members.score(*place), weighted);
        } else {
          Members::charge(txn_, member);
          members.add(member, weighted);
        }
      });
      if (&input == &inputs_.back()) break;
      places.reserve(members.size());
      for (auto place = static_cast<uint32_t>(places.size()); place < members.size(); ++place) places.insert(place);
    }
  }

  void intersect(Range range, SortedSet::Visit visit) const {
    inputs_.front().each(range, [&](View member, double first_score) {
      double total = zero_if_nan(weigh(first_score, inputs_.front()));
      for (const Input& other : std::span(inputs_).subspan(1)) {
        const std::optional<double> score = other.score(member);
        if (!score) return;
        total = aggregate(total, weigh(*score, other));
      }
      visit(member, total);
    });
  }

  void subtract(SortedSet::Visit visit) const {
    inputs_.front().each({}, [&](View member, double score) {
      const auto has_it = [&](const Input& other) { return other.score(member).has_value(); };
      if (std::none_of(inputs_.begin() + 1, inputs_.end(), has_it)) visit(member, score);
    });
  }

  cache::Txn& txn_;
  Operation operation_;
  uint32_t behaviour_;
  std::vector<Input> inputs_;
  Aggregate aggregate_ = Aggregate::kSum;
  bool with_scores_ = false;
  uint64_t limit_ = 0;
};

void reply_combined(Call& call, View name, Operation operation) {
  const Combination combination(call, name, operation, Output::kReply);
  const Members members = combination.members();
  std::vector<std::pair<double, View>> sorted;
  sorted.reserve(members.size());
  members.each([&](View member, double score) { sorted.emplace_back(score, member); });
  std::ranges::sort(sorted, call.txn().pausing(std::less()));
  start_members(call.reply, sorted.size(), combination.with_scores());
  for (const auto& [score, member] : sorted) reply_member(call.reply, member, score, combination.with_scores());
}

void store_combined(Call& call, View name, Operation operation) {
  store_members(call, name, Combination(call, name, operation, Output::kStore).members());
}

void zunion(Call& call) { reply_combined(call, "zunion", Operation::kUnion); }
void zinter(Call& call) { reply_combined(call, "zinter", Operation::kIntersection); }
void zdiff(Call& call) { reply_combined(call, "zdiff", Operation::kDifference); }
void zunionstore(Call& call) { store_combined(call, "zunionstore", Operation::kUnion); }
void zinterstore(Call& call) { store_combined(call, "zinterstore", Operation::kIntersection); }
void zdiffstore(Call& call) { store_combined(call, "zdiffstore", Operation::kDifference); }

void zintercard(Call& call) {
  reply_count(call, Combination(call, "zintercard", Operation::kIntersection, Output::kCount).intersection_size());
}

void visit_store_keys(Args args, Visitor<void(size_t index)> visit) {
  visit(1);
  visit_counted_keys(args, 2, visit);
}
constexpr KeySpec kStoreKeys{1, 1, 1, visit_store_keys};

constexpr View kSyntax =
    "numkeys key [key ...] [WEIGHTS weight [weight ...]] [AGGREGATE SUM|MIN|MAX|COUNT] [WITHSCORES]";
constexpr View kStoreSyntax =
    "destination numkeys key [key ...] [WEIGHTS weight [weight ...]] [AGGREGATE SUM|MIN|MAX|COUNT]";

constexpr Command kCommands[] = {
    {"zdiff", zdiff, -3, kRead, kCountedKeys<1>, "numkeys key [key ...] [WITHSCORES]",
     "Returns the members of the first sorted set that no other has."},
    {"zdiffstore", zdiffstore, -4, kWrite | kGrows, kStoreKeys, "destination numkeys key [key ...]",
     "Stores the result of ZDIFF."},
    {"zinter", zinter, -3, kRead, kCountedKeys<1>, kSyntax, "Returns the members that all the sorted sets have."},
    {"zintercard", zintercard, -3, kRead, kCountedKeys<1>, "numkeys key [key ...] [LIMIT limit]",
     "Counts the members that all the sorted sets have."},
    {"zinterstore", zinterstore, -4, kWrite | kGrows, kStoreKeys, kStoreSyntax, "Stores the result of ZINTER."},
    {"zunion", zunion, -3, kRead, kCountedKeys<1>, kSyntax, "Returns the members that any of the sorted sets has."},
    {"zunionstore", zunionstore, -4, kWrite | kGrows, kStoreKeys, kStoreSyntax, "Stores the result of ZUNION."},
};

}  // namespace

Family sorted_set_algebra_family() { return {"sorted-set", kCommands}; }

}  // namespace lockstep::commands
