#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>

#include "node/commands/collections.h"
#include "node/commands/families.h"
#include "node/data/types/set.h"
#include "node/resp/bulks.h"

namespace lockstep::commands {
namespace {

using resp::Bulks;
using types::Set;
using Members = std::deque<Bytes>;  // they stay where they are as it grows

void sadd(Call& call) {
  check_element_sizes(call.args.subspan(2));
  Set set(call.db, call.args[1]);
  const uint64_t added = set.add_all(call.args.subspan(2));
  if (added > 0) set.changed("sadd");
  reply_count(call, added);
}

void srem(Call& call) { erase_elements<Set>(call, "srem"); }

void scard(Call& call) { reply_count(call, Set(call.db, call.args[1]).size()); }

void sismember(Call& call) { call.reply.integer(Set(call.db, call.args[1]).contains(call.args[2]) ? 1 : 0); }

void smismember(Call& call) {
  const Set set(call.db, call.args[1]);
  call.reply.array(call.args.size() - 2);
  for (const View member : call.args.subspan(2)) call.reply.integer(set.contains(member) ? 1 : 0);
}

void smembers(Call& call) {
  const Set set(call.db, call.args[1]);
  call.reply.set(set.size());
  Bulks::write(call.reply, [&](Bulks& bulks) { set.each({}, [&](View member) { bulks.add(member); }); });
}

void smove(Call& call) {
  const View member = call.args[3];
  if (!call.db.find(call.args[1])) {
    call.reply.integer(0);
    return;
  }
  Set source(call.db, call.args[1]);
  Set target(call.db, call.args[2]);
  const bool moves = source.contains(member);
  if (moves && source.key() != target.key()) {
    source.erase(member);
    source.changed("srem");
    if (target.add(member)) target.changed("sadd");
  }
  call.reply.integer(moves ? 1 : 0);
}

void spop(Call& call) {
  if (call.args.size() > 3) refuse(kSyntaxError);
  const bool counted = call.args.size() == 3;
  const Sample sample{.count = counted ? to_count(call.args[2]) : 1};
  Set set(call.db, call.args[1]);
  const bool has_any = set && sample.count > 0;
  if (may_take(call, call.args[1], has_any) != has_any) return counted ? call.reply.set(0) : call.reply.null();
  if (counted) {
    call.reply.set(sample.size(set.size()));
  } else if (!set) {
    call.reply.null();
  }
  if (set && sample.size(set.size()) == set.size()) {
    set.each({}, [&](View member) { call.reply.bulk(member); });
    set.clear();
    set.changed("spop");
    return;
  }
  const uint64_t met = call.txn().records_met();
  Members popped;
  sample.draw(call.context(), set.size(), [&](Range range) {
    set.each(range, [&](View member) { call.reply.bulk(popped.emplace_back(keep(call.txn(), member))); });
  });
  call.txn().charge_scattered(met);
  for (const Bytes& member : popped) set.erase(member);
  if (!popped.empty()) set.changed("spop");
}

void srandmember(Call& call) {
  if (call.args.size() > 3) refuse(kSyntaxError);
  const Sample sample = Sample::parse(call.args, {});
  const Set set(call.db, call.args[1]);
  sample.reply(call, set.size(), [&](Range range) { set.each(range, [&](View member) { call.reply.bulk(member); }); });
}

void sscan(Call& call) {
  const uint64_t cursor = to_cursor(call.args[2]);
  const Set set(call.db, call.args[1]);
  reply_scan(call, set, [&](uint64_t count, AddScanned add) {
    return set.scan(cursor, count, [&](View member) { add(member, std::nullopt); });
  });
}

std::vector<Set> open_all(Call& call, Args keys) {
  constexpr size_t kFreeKeys = 1024;
  constexpr size_t kBytesPerKey = 128;
  static_assert(sizeof(Set) + sizeof(uint64_t) <= kBytesPerKey);
  if (const size_t bytes = keys.size() * kBytesPerKey; keys.size() > kFreeKeys) {
    call.context().catalog.has(Feature::kScratchMemoryCharged) ? call.txn().charge_bytes(bytes)
                                                               : call.txn().expect_growth(bytes);
  }
  std::vector<Set> sets;
  sets.reserve(keys.size());
  for (const View key : keys) sets.emplace_back(call.db, key);
  return sets;
}

// Visits the members of the first set that all others have, or that none has.
void filter(const std::vector<Set>& sets, Range range, bool wanted, Set::Visit visit) {
  sets.front().each(range, [&](View member) {
    const auto agrees = [&](const Set& other) { return other.contains(member) == wanted; };
    if (std::all_of(sets.begin() + 1, sets.end(), agrees)) visit(member);
  });
}

// Redis gathers a union or difference in a set, so a small one of integers comes out in their order.
void order_integers(Members& members) {
  if (members.size() <= 512 &&
      std::ranges::all_of(members, [](View member) { return parse_integer(member).has_value(); })) {
    std::ranges::sort(members, {}, parse_integer);
  }
}

Members intersection(Call& call, Args keys) {
  Members members;
  filter(smallest_first(open_all(call, keys)), {}, true,
         [&](View member) { members.push_back(keep(call.txn(), member)); });
  return members;
}

Members difference(Call& call, Args keys) {
  Members members;
  filter(open_all(call, keys), {}, false, [&](View member) { members.push_back(keep(call.txn(), member)); });
  order_integers(members);
  return members;
}

Members set_union(Call& call, Args keys) {
  Members members;
  absl::flat_hash_set<View> seen;
  for (const Set& set : open_all(call, keys)) {
    set.each({}, [&](View member) {
      call.txn().charge_search(member);
      if (!seen.contains(member)) seen.insert(members.emplace_back(keep(call.txn(), member)));
    });
  }
  order_integers(members);
  return members;
}

using Combine = Members (*)(Call&, Args keys);

template <Combine kCombine>
void reply_combined(Call& call) {
  const Members members = kCombine(call, call.args.subspan(1));
  call.reply.set(members.size());
  for (const Bytes& member : members) call.reply.bulk(member);
}

void store_combined(Call& call, Combine combine, View event) {
  Members members = combine(call, call.args.subspan(2));
  store_result<Set>(call, event, [&](Set& result) {
    result.fill(members.size(), [&](Visitor<void(View)> add) {
      for (; !members.empty(); members.pop_front()) {
        add(members.front());
        stop_keeping(call.txn(), members.front());
      }
    });
  });
}

void sinterstore(Call& call) { store_combined(call, intersection, "sinterstore"); }
void sunionstore(Call& call) { store_combined(call, set_union, "sunionstore"); }
void sdiffstore(Call& call) { store_combined(call, difference, "sdiffstore"); }

void sintercard(Call& call) {
  const uint64_t keys = to_integer_in(call.args[1], 1, INT64_MAX, "ERR numkeys should be greater than 0");
  if (keys > call.args.size() - 2) refuse("ERR Number of keys can't be greater than number of args");
  uint64_t limit = 0;
  for (Options options(call.args, 2 + keys); options.more();) {
    if (!options.take("limit", 1)) refuse(kSyntaxError);
    limit = to_count(options.next(), kNegativeLimit);
  }
  const std::vector<Set> sets = smallest_first(open_all(call, call.args.subspan(2, keys)));
  reply_count(call, count_up_to(limit, sets.front().size(), [&](Range range, uint64_t& count) {
                filter(sets, range, true, [&](View) { ++count; });
              }));
}

constexpr Command kCommands[] = {
    {"sadd", sadd, -3, kWrite | kGrows | kFast, kOneKey, "key member [member ...]", "Adds members to a set."},
    {"scard", scard, 2, kRead | kFast, kOneKey, "key", "Counts the members of a set."},
    {"sdiff", reply_combined<difference>, -2, kRead, kAllKeys, "key [key ...]",
     "Returns the members of the first set that no other has."},
    {"sdiffstore", sdiffstore, -3, kWrite | kGrows, kAllKeys, "destination key [key ...]",
     "Stores the result of SDIFF."},
    {"sinter", reply_combined<intersection>, -2, kRead, kAllKeys, "key [key ...]",
     "Returns the members that all the sets have."},
    {"sintercard", sintercard, -3, kRead, kCountedKeys<1>, "numkeys key [key ...] [LIMIT limit]",
     "Counts the members that all the sets have."},
    {"sinterstore", sinterstore, -3, kWrite | kGrows, kAllKeys, "destination key [key ...]",
     "Stores the result of SINTER."},
    {"sismember", sismember, 3, kRead | kFast, kOneKey, "key member", "Tells whether a set has a member."},
    {"smembers", smembers, 2, kRead, kOneKey, "key", "Returns all members of a set."},
    {"smismember", smismember, -3, kRead | kFast, kOneKey, "key member [member ...]",
     "Tells for each member whether a set has it."},
    {"smove", smove, 4, kWrite | kFast, kTwoKeys, "source destination member",
     "Moves a member from one set to another."},
    {"spop", spop, -2, kWrite | kRemoves | kFast, kOneKey, "key [count]", "Removes and returns random members."},
    {"srandmember", srandmember, -2, kRead, kOneKey, "key [count]", "Returns random members of a set."},
    {"srem", srem, -3, kWrite | kRemoves | kFast, kOneKey, "key member [member ...]", "Removes members from a set."},
    {"sscan", sscan, -3, kRead, kOneKey, "key cursor [MATCH pattern] [COUNT count]", "Steps through a set."},
    {"sunion", reply_combined<set_union>, -2, kRead, kAllKeys, "key [key ...]",
     "Returns the members that any of the sets has."},
    {"sunionstore", sunionstore, -3, kWrite | kGrows, kAllKeys, "destination key [key ...]",
     "Stores the result of SUNION."},
};

}  // namespace

Family set_family() { return {"set", kCommands}; }

}  // namespace lockstep::commands
