#include <absl/container/flat_hash_map.h>

#include <cmath>

#include "node/commands/collections.h"
#include "node/commands/families.h"
#include "node/data/types/hash.h"
#include "node/resp/bulks.h"

namespace lockstep::commands {
namespace {

using resp::Bulks;
using types::Hash;

constexpr uint64_t kQuickDraws = 256;
constexpr size_t kKeptDrawsMax = 4096;
constexpr size_t kKeptDrawBytesMax = 128;

int64_t set_fields(Call& call, View name) {
  if (call.args.size() % 2 != 0) refuse(wrong_arity(name));
  check_element_sizes(call.args.subspan(2));
  Hash hash(call.db, call.args[1]);
  const auto added = static_cast<int64_t>(hash.set_all(call.args.subspan(2)));
  hash.changed("hset");
  return added;
}

void hset(Call& call) { call.reply.integer(set_fields(call, "hset")); }

void hmset(Call& call) {
  set_fields(call, "hmset");
  call.reply.ok();
}

void hsetnx(Call& call) {
  call.reply.integer(Hash(call.db, call.args[1]).get(call.args[2]) ? 0 : set_fields(call, "hsetnx"));
}

void reply_value(Call& call, const Hash& hash, View field) {
  if (const std::optional<View> value = hash.get(field)) {
    call.reply.bulk(*value);
  } else {
    call.reply.null();
  }
}

void hget(Call& call) { reply_value(call, Hash(call.db, call.args[1]), call.args[2]); }

void let_go_if_streaming(Call& call, std::optional<Hash>& hash) {
  if (!call.txn().streams() || call.txn().bytes() < 256 * kKiB) return;
  call.txn().let_go_of_all();
  hash.emplace(call.db, call.args[1]);
}

void hmget(Call& call) {
  std::optional<Hash> hash(std::in_place, call.db, call.args[1]);
  call.reply.array(call.args.size() - 2);
  for (const View field : call.args.subspan(2)) {
    reply_value(call, *hash, field);
    let_go_if_streaming(call, hash);
  }
}

void hgetall(Call& call) {
  const Hash hash(call.db, call.args[1]);
  call.reply.map(hash.size());
  Bulks::write(call.reply, [&](Bulks& bulks) {
    hash.each({}, [&](View field, View value) {
      bulks.add(field);
      bulks.add(value);
    });
  });
}

void hkeys(Call& call) {
  const Hash hash(call.db, call.args[1]);
  call.reply.array(hash.size());
  Bulks::write(call.reply, [&](Bulks& bulks) { hash.each({}, [&](View field, View) { bulks.add(field); }); });
}

void hvals(Call& call) {
  const Hash hash(call.db, call.args[1]);
  call.reply.array(hash.size());
  Bulks::write(call.reply, [&](Bulks& bulks) { hash.each({}, [&](View, View value) { bulks.add(value); }); });
}

void hlen(Call& call) { reply_count(call, Hash(call.db, call.args[1]).size()); }

void hexists(Call& call) { call.reply.integer(Hash(call.db, call.args[1]).get(call.args[2]) ? 1 : 0); }

void hstrlen(Call& call) { reply_count(call, Hash(call.db, call.args[1]).get(call.args[2]).value_or("").size()); }

void hdel(Call& call) { erase_elements<Hash>(call, "hdel"); }

void hincrby(Call& call) {
  const int64_t increment = to_integer(call.args[3]);
  check_value_size(call.args[2].size());
  Hash hash(call.db, call.args[1]);
  const int64_t sum =
      checked_sum(to_integer(hash.get(call.args[2]).value_or("0"), "ERR hash value is not an integer"), increment);
  hash.update(call.args[2], IntegerText(sum).view());
  hash.changed("hincrby");
  call.reply.integer(sum);
}

void hincrbyfloat(Call& call) {
  const long double increment = to_long_double(call, call.args[3]);
  if (!std::isfinite(increment)) refuse("ERR value is NaN or Infinity");
  check_value_size(call.args[2].size());
  Hash hash(call.db, call.args[1]);
  const long double sum =
      to_long_double(call, hash.get(call.args[2]).value_or("0"), "ERR hash value is not a float") + increment;
  if (!std::isfinite(sum)) refuse(kNotFinite);
  const Bytes text = format_long_double(sum);
  call.txn().charge_pass(text.size() * kKiB / 4);  // printing digits is slow
  hash.update(call.args[2], text);
  hash.changed("hincrbyfloat");
  call.reply.bulk(text);
}

// Among fields that await their sweep, a draw costs up to 200 units. So a lone read is freed of the work limit
// at once, and a field that is drawn again is not looked for again.
void hrandfield(Call& call) {
  const Sample sample = Sample::parse(call.args, "withvalues");
  std::optional<Hash> hash(std::in_place, call.db, call.args[1]);
  const uint64_t size = hash->size();
  const bool costly =
      sample.size(size) > kQuickDraws && call.context().catalog.has(Feature::kLiveFieldWalks) && hash->has_overdue();
  if (costly) call.reply.expect_long();
  const auto reply = [&](View field, View value) {
    if (sample.with_detail) call.reply.pair();
    call.reply.bulk(field);
    if (sample.with_detail) call.reply.bulk(value);
  };
  absl::flat_hash_map<uint64_t, std::pair<Bytes, Bytes>> drawn;  // by rank
  sample.reply(call, size, [&](Range range) {
    if (!costly || range.count > 1) return hash->each(range, reply);
    if (const auto found = drawn.find(range.first); found != drawn.end())
      return reply(found->second.first, found->second.second);
    hash->each(range, [&](View field, View value) {
      reply(field, value);
      if (!sample.with_detail) value = {};
      if (drawn.size() == kKeptDrawsMax || field.size() + value.size() > kKeptDrawBytesMax) return;
      drawn.try_emplace(range.first, field, value);
      call.txn().charge_bytes(2 * kKeptDrawBytesMax);
    });
    let_go_if_streaming(call, hash);
  });
}

void hscan(Call& call) {
  const uint64_t cursor = to_cursor(call.args[2]);
  const Hash hash(call.db, call.args[1]);
  reply_scan(call, hash, [&](uint64_t count, AddScanned add) { return hash.scan(cursor, count, add); });
}

constexpr uint32_t kAdds = kWrite | kGrows | kFast;

constexpr Command kCommands[] = {
    {"hdel", hdel, -3, kWrite | kRemoves | kFast, kOneKey, "key field [field ...]", "Removes fields from a hash."},
    {"hexists", hexists, 3, kRead | kFast, kOneKey, "key field", "Tells whether a hash has a field."},
    {"hget", hget, 3, kRead | kFast, kOneKey, "key field", "Returns one field's value."},
    {"hgetall", hgetall, 2, kRead, kOneKey, "key", "Returns all fields and values of a hash."},
    {"hincrby", hincrby, 4, kAdds, kOneKey, "key field increment", "Adds an integer to a field's value."},
    {"hincrbyfloat", hincrbyfloat, 4, kAdds, kOneKey, "key field increment", "Adds a number to a field's value."},
    {"hkeys", hkeys, 2, kRead, kOneKey, "key", "Returns all fields of a hash."},
    {"hlen", hlen, 2, kRead | kFast, kOneKey, "key", "Counts the fields of a hash."},
    {"hmget", hmget, -3, kRead | kFast, kOneKey, "key field [field ...]", "Returns several fields' values."},
    {"hmset", hmset, -4, kAdds, kOneKey, "key field value [field value ...]", "Sets fields, and replies OK."},
    {"hrandfield", hrandfield, -2, kRead, kOneKey, "key [count [WITHVALUES]]", "Returns random fields of a hash."},
    {"hscan", hscan, -3, kRead, kOneKey, "key cursor [MATCH pattern] [COUNT count] [NOVALUES]",
     "Steps through a hash."},
    {"hset", hset, -4, kAdds, kOneKey, "key field value [field value ...]", "Sets fields, and counts the new ones."},
    {"hsetnx", hsetnx, 4, kAdds, kOneKey, "key field value", "Sets a field unless it exists."},
    {"hstrlen", hstrlen, 3, kRead | kFast, kOneKey, "key field", "Returns the length of a field's value."},
    {"hvals", hvals, 2, kRead, kOneKey, "key", "Returns all values of a hash."},
};

}  // namespace

Family hash_family() { return {"hash", kCommands}; }

}  // namespace lockstep::commands
