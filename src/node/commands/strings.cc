#include <cmath>

#include "node/commands/arguments.h"
#include "node/commands/deadlines.h"
#include "node/commands/families.h"
#include "node/commands/lcs.h"
#include "node/commands/string_value.h"

namespace lockstep::commands {
namespace {

using keyspace::kNoDeadline;
using keyspace::Object;
using keyspace::Type;

void reply_in_parts(Call& call, const String& string, Extent extent) {
  call.reply.bulk_in_parts(extent.count, [&](Visitor<void(View)> add) {
    string.each_part(extent.first, extent.count, [&](View part) {
      add(part);
      return true;
    });
  });
}

void reply_value(Call& call, String string) {
  if (reads_in_parts(call, string, string.size())) return reply_in_parts(call, string, {0, string.size()});
  if (string) {
    const std::span<const View> parts = string.read_parts();
    call.reply.joined_bulk(parts.size() > 1 && call.db.context().txn.cold() ? parts.first(0)
                                                                            : parts);  // it will run again
  } else {
    call.reply.null();
  }
}

void put(Call& call, View key, View value, UnixMs deadline = kNoDeadline) {
  check_value_size(value.size());
  if (call.context().only_loads) return call.db.load_for_create(key, deadline);
  String::put(call.db, key, value, deadline);
  call.db.notify(keyspace::kString, "set", key);
}

void put_expiring(Call& call, View key, View value, UnixMs deadline) {
  put(call, key, value, deadline);
  call.db.notify(keyspace::kGeneric, "expire", key);
}

bool equals(Call& call, String string, View value) {
  if (!string || string.size() != value.size()) return false;
  charge_pass(call, value.size());
  return string.read() == value;
}

Bytes digest_of(Call& call, String string) {
  charge_pass(call, string.size());
  return fmt::format("{:016x}", hash64(string.read()));
}

// IFEQ, IFNE, IFDEQ or IFDNE, with its argument.
struct Comparison {
  bool wants_equal = true;
  bool is_of_digest = false;
  View operand;

  static std::optional<Comparison> take(const Call& call, Options& options) {
    const uint32_t behaviour = call.context().catalog.behaviour;
    if (has_feature(behaviour, Feature::kSetIfEqual) && options.take("ifeq", 1)) return {{true, false, options.next()}};
    if (!has_feature(behaviour, Feature::kMoreComparisons)) return std::nullopt;
    if (options.take("ifne", 1)) return {{false, false, options.next()}};
    if (options.take("ifdeq", 1)) return {{true, true, options.next()}};
    if (options.take("ifdne", 1)) return {{false, true, options.next()}};
    return std::nullopt;
  }

  bool holds(Call& call, View key, const Object& object) const {
    if (!object) return !wants_equal;
    if (!is_of_digest) return equals(call, {call.db, key, object}, operand) == wants_equal;
    if (operand.size() != 16) refuse("ERR must be exactly 16 hexadecimal characters");
    return is_word(operand, digest_of(call, {call.db, key, object})) == wants_equal;
  }
};

// The options that SET and MSETEX share.
struct Terms {
  Lifetime lifetime;
  bool if_absent = false;
  bool if_present = false;
  std::optional<Comparison> comparison;

  bool take(Options& options) {
    if (lifetime.take(options, "keepttl")) return true;
    if (!if_present && !comparison && options.take("nx")) return if_absent = true;
    if (!if_absent && !comparison && options.take("xx")) return if_present = true;
    return false;
  }
  bool conditional() const { return if_absent || if_present || comparison; }
  bool allow(const Object& old) const { return old ? !if_absent : !if_present; }
  void set(Call& call, View key, View value, UnixMs deadline) const {
    (lifetime.timed() ? put_expiring : put)(call, key, value, deadline);
  }
};

void set(Call& call) {
  Terms terms;
  bool get = false;
  for (Options options(call.args, 3); options.more();) {
    if (terms.take(options)) continue;
    if (const auto comparison = terms.conditional() ? std::nullopt : Comparison::take(call, options)) {
      terms.comparison = comparison;
    } else if (options.take("get")) {
      get = true;
    } else {
      refuse(kSyntaxError);
    }
  }
  const View key = call.args[1];
  UnixMs deadline = terms.lifetime.deadline(call);
  if (terms.conditional() || get || terms.lifetime.plain()) {
    const Object old = get || terms.comparison ? call.db.find(key, Type::kString) : call.db.find(key);
    if (get) reply_value(call, {call.db, key, old});
    if (!terms.allow(old) || (terms.comparison && !terms.comparison->holds(call, key, old))) {
      return get ? void() : call.reply.null();
    }
    if (old && terms.lifetime.plain()) deadline = old.deadline();
  }
  terms.set(call, key, call.args[2], deadline);
  if (!get) call.reply.ok();
}

void delifeq(Call& call) {
  const bool equal = equals(call, {call.db, call.args[1]}, call.args[2]);
  if (equal) delete_key(call, call.args[1]);
  call.reply.integer(equal ? 1 : 0);
}

void delex(Call& call) {
  if (call.args.size() != 2 && call.args.size() != 4) refuse(wrong_arity("delex"));
  const View key = call.args[1];
  if (const Object object = call.db.find(key); object && call.args.size() == 4) {
    if (object.type() != Type::kString) refuse("ERR Key should be of string type if conditions are specified");
    Options options(call.args, 2);
    const std::optional<Comparison> comparison = Comparison::take(call, options);
    if (!comparison) refuse("ERR Invalid condition. Use IFEQ, IFNE, IFDEQ, or IFDNE");
    if (!comparison->holds(call, key, object)) return call.reply.integer(0);
  }
  call.reply.integer(delete_key(call, key) ? 1 : 0);
}

void digest(Call& call) {
  const Object object = call.db.find(call.args[1], Type::kString);
  object ? call.reply.bulk(digest_of(call, {call.db, call.args[1], object})) : call.reply.null();
}

void find_counted_pairs(Args args, Visitor<void(size_t index)> visit) {
  const int64_t pairs = parse_integer(args[1]).value_or(0);
  if (pairs > std::ssize(args) / 2 - 1) return;
  for (int64_t pair = 1; pair <= pairs; ++pair) visit(2 * pair);
}

void msetex(Call& call) {
  const size_t end = 2 + 2 * to_integer_in(call.args[1], 1, INT32_MAX, "ERR invalid numkeys value or out of range");
  if (end > call.args.size()) refuse(kSyntaxError);
  Terms terms;
  for (Options options(call.args, end); options.more();) {
    if (!terms.take(options)) refuse(kSyntaxError);
  }
  const UnixMs deadline = terms.lifetime.deadline(call);
  bool allowed = true;
  for (size_t i = 2; i < end && terms.conditional(); i += 2) allowed &= terms.allow(call.db.find(call.args[i]));
  for (size_t i = 2; i < end && allowed; i += 2) {
    const Object old = terms.lifetime.plain() ? call.db.find(call.args[i]) : Object();
    terms.set(call, call.args[i], call.args[i + 1], old ? old.deadline() : deadline);
  }
  call.reply.integer(allowed ? 1 : 0);
}

template <TimeUnit kUnit>
void setex(Call& call) {
  put_expiring(call, call.args[1], call.args[3], to_deadline(call, call.args[2], kUnit, 1));
  call.reply.ok();
}

void get(Call& call) { reply_value(call, {call.db, call.args[1]}); }

void getset(Call& call) {
  get(call);
  put(call, call.args[1], call.args[2]);
}

void getdel(Call& call) {
  get(call);
  delete_key(call, call.args[1]);
}

void getex(Call& call) {
  Lifetime lifetime;
  for (Options options(call.args, 2); options.more();) {
    if (!lifetime.take(options, "persist")) refuse(kSyntaxError);
  }
  Object object = call.db.find(call.args[1], Type::kString);
  reply_value(call, {call.db, call.args[1], object});
  if (object && lifetime.timed()) expire_at(call, object, call.args[1], lifetime.deadline(call));
  if (object && lifetime.plain()) persist(call, object, call.args[1]);
}

void mget(Call& call) {
  call.reply.array(call.args.size() - 1);
  for (size_t index = 1; index < call.args.size(); ++index) {
    constexpr size_t kKeysAhead = 64;
    if (call.txn().streams() && index + kKeysAhead < call.args.size()) {
      call.txn().read_ahead(call.context().catalog.databases[call.db.index()].keys, call.args[index + kKeysAhead]);
    }
    const View key = call.args[index];
    const Object object = call.db.find(key);
    reply_value(call, {call.db, key, object && object.type() == Type::kString ? object : Object()});
    call.txn().let_go_of_all();
  }
}

void put_pairs(Call& call) {
  for (size_t i = 1; i < call.args.size(); i += 2) put(call, call.args[i], call.args[i + 1]);
}

void mset(Call& call) {
  if (call.args.size() % 2 == 0) refuse(wrong_arity("mset"));
  put_pairs(call);
  call.reply.ok();
}

void msetnx(Call& call) {
  if (call.args.size() % 2 == 0) refuse(wrong_arity("msetnx"));
  for (size_t i = 1; i < call.args.size(); i += 2) {
    if (call.db.find(call.args[i])) return call.reply.integer(0);
  }
  put_pairs(call);
  call.reply.integer(1);
}

void add(Call& call, int64_t increment) {
  const View key = call.args[1];
  String string(call.db, key);
  const int64_t sum = checked_sum(string ? to_integer(string.read()) : 0, increment);
  string.assign(IntegerText(sum).view());
  call.db.notify(keyspace::kString, "incrby", key);
  call.reply.integer(sum);
}

void incr(Call& call) { add(call, 1); }
void decr(Call& call) { add(call, -1); }
void incrby(Call& call) { add(call, to_integer(call.args[2])); }

void decrby(Call& call) {
  const int64_t decrement = to_integer(call.args[2]);
  if (decrement == INT64_MIN) refuse("ERR decrement would overflow");
  add(call, -decrement);
}

void incrbyfloat(Call& call) {
  const View key = call.args[1];
  String string(call.db, key);
  const long double sum = (string ? to_long_double(call, string.read()) : 0) + to_long_double(call, call.args[2]);
  if (!std::isfinite(sum)) refuse(kNotFinite);
  const Bytes text = format_long_double(sum);
  call.txn().charge(text.size() / 4);
  string.assign(text);
  call.db.notify(keyspace::kString, "incrbyfloat", key);
  call.reply.bulk(text);
}

void reply_length(Call& call, const String& string) { call.reply.integer(static_cast<int64_t>(string.size())); }

void strlen(Call& call) { reply_length(call, {call.db, call.args[1]}); }

void append(Call& call) {
  const View key = call.args[1];
  String string(call.db, key);
  string.pad(0);
  check_grown_size(call, string.size() + call.args[2].size());
  string.append(call.args[2]);
  call.db.notify(keyspace::kString, "append", key);
  reply_length(call, string);
}

void setrange(Call& call) {
  const View key = call.args[1];
  const View patch = call.args[3];
  const int64_t offset = to_integer(call.args[2]);
  if (offset < 0) refuse("ERR offset is out of range");
  String string(call.db, key);
  if (!patch.empty()) {
    check_grown_size(call, offset + patch.size());
    string.pad(offset + patch.size());
    string.overwrite(offset, patch);
    call.db.notify(keyspace::kString, "setrange", key);
  }
  reply_length(call, string);
}

void getrange(Call& call) {
  const int64_t first = to_integer(call.args[2]);
  const int64_t last = to_integer(call.args[3]);
  String string(call.db, call.args[1]);
  const Extent extent = clamp_extent(first, last, string.size());
  const bool reversed = first < 0 && last < 0 && first > last;
  if (!reversed && reads_in_parts(call, string, extent.count)) return reply_in_parts(call, string, extent);
  call.reply.joined_bulk(string.read_parts(extent.first, reversed ? 0 : extent.count));
}

constexpr KeySpec kPairs{1, -1, 2};
constexpr KeySpec kCountedPairs{.find = find_counted_pairs};
constexpr uint32_t kAdds = kWrite | kGrows;

constexpr auto kCommands = std::to_array<Command>({
    {"append", append, 3, kAdds | kFast, kOneKey, "key value", "Adds bytes to the end of a string."},
    {"decr", decr, 2, kAdds | kFast, kOneKey, "key", "Subtracts one from an integer."},
    {"decrby", decrby, 3, kAdds | kFast, kOneKey, "key decrement", "Subtracts from an integer."},
    {"delex", delex, -2, kWrite | kRemoves | kFast | kSince4, kOneKey,
     "key [IFEQ value | IFNE value | IFDEQ digest | IFDNE digest]", "Deletes a key if its value meets a condition."},
    {"delifeq", delifeq, 3, kWrite | kRemoves | kFast | kSince2, kOneKey, "key value",
     "Deletes a string if it has that value."},
    {"digest", digest, 2, kRead | kFast | kSince4, kOneKey, "key", "Gives a string's XXH3 hash, for IFDEQ and IFDNE."},
    {"get", get, 2, kRead | kFast, kOneKey, "key", "Gives a string."},
    {"getdel", getdel, 2, kWrite | kRemoves | kFast, kOneKey, "key", "Gives a string and deletes it."},
    {"getex", getex, -2, kWrite | kFast, kOneKey,
     "key [EX seconds | PX milliseconds | EXAT unix-time-seconds | PXAT unix-time-milliseconds | PERSIST]",
     "Gives a string and changes its deadline."},
    {"getrange", getrange, 4, kRead, kOneKey, "key start end", "Gives a part of a string."},
    {"getset", getset, 3, kAdds | kFast, kOneKey, "key value", "Sets a string and gives the one before."},
    {"incr", incr, 2, kAdds | kFast, kOneKey, "key", "Adds one to an integer."},
    {"incrby", incrby, 3, kAdds | kFast, kOneKey, "key increment", "Adds to an integer."},
    {"incrbyfloat", incrbyfloat, 3, kAdds | kFast, kOneKey, "key increment", "Adds to a floating-point number."},
    {"lcs", lcs, -3, kRead, kTwoKeys, "key1 key2 [LEN] [IDX] [MINMATCHLEN length] [WITHMATCHLEN]",
     "Finds the longest common subsequence of two strings."},
    {"mget", mget, -2, kRead | kFast, kAllKeys, "key [key ...]", "Gives several strings."},
    {"mset", mset, -3, kAdds, kPairs, "key value [key value ...]", "Sets several strings at once."},
    {"msetex", msetex, -4, kAdds | kSince2, kCountedPairs,
     "numkeys key value [key value ...] [NX | XX] [EX seconds | PX milliseconds | EXAT unix-time-seconds | PXAT "
     "unix-time-milliseconds | KEEPTTL]",
     "Sets several strings at once, with one lifetime."},
    {"msetnx", msetnx, -3, kAdds, kPairs, "key value [key value ...]",
     "Sets several strings if none of the keys exists."},
    {"psetex", setex<kMilliseconds>, 4, kAdds, kOneKey, "key milliseconds value",
     "Sets a string with a lifetime in milliseconds."},
    {"set", set, -3, kAdds, kOneKey,
     "key value [NX | XX | IFEQ value | IFNE value | IFDEQ digest | IFDNE digest] [GET] [EX seconds | PX milliseconds "
     "| EXAT unix-time-seconds | PXAT "
     "unix-time-milliseconds | KEEPTTL]",
     "Sets a string, whatever the key held."},
    {"setex", setex<kSeconds>, 4, kAdds, kOneKey, "key seconds value", "Sets a string with a lifetime in seconds."},
    {"setnx", msetnx, 3, kAdds | kFast, kOneKey, "key value", "Sets a string if the key does not exist."},
    {"setrange", setrange, 4, kAdds, kOneKey, "key offset value", "Overwrites a part of a string."},
    {"strlen", strlen, 2, kRead | kFast, kOneKey, "key", "Gives a string's length."},
    {"substr", getrange, 4, kRead, kOneKey, "key start end", "The old name of GETRANGE."},
});

}  // namespace

Family string_family() { return {"string", kCommands}; }

}  // namespace lockstep::commands
