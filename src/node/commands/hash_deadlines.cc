// The commands that name a hash's fields behind the word FIELDS. All but HGETDEL concern their deadlines.
#include "node/commands/collections.h"
#include "node/commands/deadlines.h"
#include "node/commands/effect_detector.h"
#include "node/commands/families.h"
#include "node/data/types/hash.h"

namespace lockstep::commands {
namespace {

using keyspace::kNoDeadline;
using types::Hash;

constexpr View kBadCount = "ERR numfields should be greater than 0 and match the provided number of fields";

// What is replied for each field.
constexpr int64_t kNoField = -2;
constexpr int64_t kHasNoDeadline = -1;
constexpr int64_t kUnchanged = 0;
constexpr int64_t kChanged = 1;
constexpr int64_t kDeleted = 2;

// What follows `FIELDS numfields`, where each field takes `step` arguments.
Args fields_at(Args args, size_t keyword, size_t step = 1, View error = kBadCount) {
  const int64_t count = to_integer(args[keyword + 1]);
  const Args fields = args.subspan(keyword + 2);
  if (fields.empty() || fields.size() % step != 0 || std::cmp_not_equal(count, fields.size() / step)) refuse(error);
  return fields;
}

size_t find_keyword(Args args, size_t first) {
  for (size_t index = first; index + 1 < args.size(); ++index) {
    if (is_word(args[index], "fields")) return index;
  }
  refuse(kBadCount);
}

// Moves fields to one deadline, or deletes them if it has passed.
class Rescheduling {
 public:
  Rescheduling(Call& call, Hash& hash, std::optional<UnixMs> deadline)
      : hash_(hash), deadline_(deadline), deletes_(deadline && *deadline <= call.context().expiry_time()) {}

  bool deletes() const { return deletes_; }

  int64_t apply(View field) {  // to one that exists
    if (!deadline_ && hash_.deadline_of(field) == kNoDeadline) return kHasNoDeadline;
    any_ = true;
    deletes_ ? void(hash_.erase(field)) : hash_.set_deadline(field, deadline_.value_or(kNoDeadline));
    return deletes_ ? kDeleted : kChanged;
  }

  void finish() {
    if (any_) hash_.changed(deletes_ ? "hexpired" : deadline_ ? "hexpire" : "hpersist");
  }

 private:
  Hash& hash_;
  std::optional<UnixMs> deadline_;
  bool deletes_;
  bool any_ = false;
};

void reschedule(Call& call, Args fields, std::optional<UnixMs> deadline, const Conditions& conditions) {
  Hash hash(call.db, call.args[1]);
  Rescheduling change(call, hash, deadline);
  call.reply.array(fields.size());
  for (const View field : fields) {
    if (!condition(call, hash.get(field).has_value(), field)) {
      call.reply.integer(kNoField);
    } else {
      const bool allowed =
          !deadline || told_condition(call, conditions.allow(hash.deadline_of(field), *deadline), field);
      call.reply.integer(allowed ? change.apply(field) : kUnchanged);
    }
  }
  change.finish();
}

template <TimeUnit kUnit>
void hexpire(Call& call) {
  const size_t keyword = find_keyword(call.args, 3);
  const Conditions conditions = Conditions::parse(call.args.first(keyword));
  const Args fields = fields_at(call.args, keyword);
  reschedule(call, fields, to_deadline(call, call.args[2], kUnit, 0), conditions);
}

void hpersist(Call& call) { reschedule(call, fields_at(call.args, 2), std::nullopt, {}); }

template <TimeUnit kUnit>
void httl(Call& call) {
  const Args fields = fields_at(call.args, 2, 1, kSyntaxError);
  const Hash hash(call.db, call.args[1]);
  call.reply.array(fields.size());
  for (const View field : fields) {
    const UnixMs deadline = hash.deadline_of(field);
    call.reply.integer(!hash.get(field)          ? kNoField
                       : deadline == kNoDeadline ? kHasNoDeadline
                                                 : kUnit.express(deadline, call.context().tell_time()));
  }
}

void reply_values(Call& call, const Hash& hash, Args fields, Visitor<void(View field)> after_each_found) {
  call.reply.array(fields.size());
  for (const View field : fields) {
    if (const std::optional<View> value = hash.get(field); told_condition(call, value.has_value(), field) && value) {
      call.reply.bulk(*value);
      after_each_found(field);
    } else {
      call.reply.null();
    }
  }
}

void hgetdel(Call& call) {
  const Args fields = fields_at(call.args, 2);
  Hash hash(call.db, call.args[1]);
  bool any = false;
  reply_values(call, hash, fields, [&](View field) { any = hash.erase(field) || any; });
  if (any) hash.changed("hdel");
}

std::optional<UnixMs> deadline_of(const Call& call, const Lifetime& lifetime) {
  return lifetime.timed() ? std::optional(lifetime.deadline(call, 0)) : std::nullopt;
}

void hgetex(Call& call) {
  const size_t keyword = find_keyword(call.args, 2);
  Lifetime lifetime;
  for (Options options(call.args.first(keyword), 2); options.more();) {
    if (!lifetime.take(options, "persist")) refuse(kSyntaxError);
  }
  const Args fields = fields_at(call.args, keyword);
  Hash hash(call.db, call.args[1]);
  Rescheduling change(call, hash, deadline_of(call, lifetime));
  reply_values(call, hash, fields, [&](View field) {
    if (lifetime.timed() || lifetime.plain()) change.apply(field);
  });
  change.finish();
}

// Whether the key, or each field, has to exist already or must not.
struct Presence {
  std::optional<bool> wanted;

  bool take(Options& options, View absent_word, View present_word) {
    const bool present = options.take(present_word);
    if (!present && !options.take(absent_word)) return false;
    if (wanted.value_or(present) != present) refuse(kSyntaxError);
    wanted = present;
    return true;
  }
};

void hsetex(Call& call) {
  const size_t keyword = find_keyword(call.args, 2);
  Lifetime lifetime;
  Presence of_key;
  Presence of_fields;
  for (Options options(call.args.first(keyword), 2); options.more();) {
    if (lifetime.take(options, "keepttl") || of_key.take(options, "nx", "xx")) continue;
    if (!of_fields.take(options, "fnx", "fxx")) refuse(kSyntaxError);
  }
  const Args pairs = fields_at(call.args, keyword, 2);
  check_element_sizes(pairs);
  Hash hash(call.db, call.args[1]);
  if (of_key.wanted && *of_key.wanted != (hash.size() > 0)) return call.reply.integer(0);
  const std::optional<UnixMs> deadline = deadline_of(call, lifetime);
  for (size_t index = 0; of_fields.wanted && index < pairs.size(); index += 2) {
    if (hash.get(pairs[index]).has_value() != *of_fields.wanted) return call.reply.integer(0);
  }

  keyspace::Effects* const effects = deadline ? call.context().effects : nullptr;
  const size_t mark = effects != nullptr ? effects->mark() : 0;
  const UnixMs hash_lasts_until = hash ? hash.object().lasts_until() : keyspace::kNever;
  Rescheduling change(call, hash, deadline);
  for (size_t index = 0; index < pairs.size(); index += 2) {
    const View field = pairs[index];
    deadline || lifetime.plain() ? hash.update(field, pairs[index + 1]) : hash.set(field, pairs[index + 1]);
    if (deadline) change.apply(field);
  }
  if (effects != nullptr) effects->hold_until(mark, hash_lasts_until);  // nothing of the old fields is left
  call.db.notify(keyspace::kHash, "hset", call.args[1]);
  if (change.deletes()) call.db.notify(keyspace::kHash, "hexpire", call.args[1]);
  change.finish();
  call.reply.integer(1);
}

constexpr uint32_t kReads = kRead | kFast | kSince2;
constexpr uint32_t kWrites = kWrite | kFast | kSince2;
constexpr View kFields = "key FIELDS numfields field [field ...]";

constexpr Command kCommands[] = {
    {"hexpire", hexpire<kSeconds>, -6, kWrites, kOneKey,
     "key seconds [NX | XX | GT | LT] FIELDS numfields field [field ...]", "Sets fields' lifetimes in seconds."},
    {"hexpireat", hexpire<kUnixSeconds>, -6, kWrites, kOneKey,
     "key unix-time-seconds [NX | XX | GT | LT] FIELDS numfields field [field ...]",
     "Sets fields' deadlines as a Unix time in seconds."},
    {"hexpiretime", httl<kUnixSeconds>, -5, kReads, kOneKey, kFields,
     "Gives fields' deadlines as Unix times in seconds."},
    {"hgetdel", hgetdel, -5, kWrites | kRemoves, kOneKey, kFields, "Returns fields' values and removes them."},
    {"hgetex", hgetex, -5, kWrites, kOneKey,
     "key [EX seconds | PX milliseconds | EXAT unix-time-seconds | PXAT unix-time-milliseconds | PERSIST] FIELDS "
     "numfields field [field ...]",
     "Returns fields' values and changes their deadlines."},
    {"hpersist", hpersist, -5, kWrites | kRemoves, kOneKey, kFields, "Removes fields' deadlines."},
    {"hpexpire", hexpire<kMilliseconds>, -6, kWrites, kOneKey,
     "key milliseconds [NX | XX | GT | LT] FIELDS numfields field [field ...]",
     "Sets fields' lifetimes in milliseconds."},
    {"hpexpireat", hexpire<kUnixMilliseconds>, -6, kWrites, kOneKey,
     "key unix-time-milliseconds [NX | XX | GT | LT] FIELDS numfields field [field ...]",
     "Sets fields' deadlines as a Unix time in milliseconds."},
    {"hpexpiretime", httl<kUnixMilliseconds>, -5, kReads, kOneKey, kFields,
     "Gives fields' deadlines as Unix times in milliseconds."},
    {"hpttl", httl<kMilliseconds>, -5, kReads, kOneKey, kFields, "Gives the milliseconds that fields have left."},
    {"hsetex", hsetex, -6, kWrites | kGrows, kOneKey,
     "key [NX | XX] [FNX | FXX] [EX seconds | PX milliseconds | EXAT unix-time-seconds | PXAT unix-time-milliseconds | "
     "KEEPTTL] FIELDS numfields field value [field value ...]",
     "Sets fields, with one lifetime."},
    {"httl", httl<kSeconds>, -5, kReads, kOneKey, kFields, "Gives the seconds that fields have left."},
};

}  // namespace

Family hash_deadline_family() { return {"hash", kCommands}; }

}  // namespace lockstep::commands
