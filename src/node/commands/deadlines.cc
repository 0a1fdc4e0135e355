#include "node/commands/deadlines.h"

#include <absl/strings/ascii.h>

#include "node/commands/arguments.h"
#include "node/commands/effect_detector.h"
#include "node/commands/families.h"

namespace lockstep::commands {
namespace {

using keyspace::kNoDeadline;
using keyspace::Object;

template <TimeUnit kUnit>
void expire(Call& call) {
  const Conditions conditions = Conditions::parse(call.args);
  const UnixMs deadline = to_deadline(call, call.args[2], kUnit, INT64_MIN);
  Object object = call.db.find(call.args[1]);
  const bool allowed = object && told_condition(call, conditions.allow(object.deadline(), deadline));
  if (allowed) expire_at(call, object, call.args[1], deadline);
  call.reply.integer(allowed ? 1 : 0);
}

template <TimeUnit kUnit>
void time_to_live(Call& call) {
  const Object object = call.db.find(call.args[1]);
  if (!object) return call.reply.integer(-2);
  if (object.deadline() == kNoDeadline) return call.reply.integer(-1);
  call.reply.integer(kUnit.express(object.deadline(), call.context().tell_time()));
}

void persist_command(Call& call) {
  Object object = call.db.find(call.args[1]);
  call.reply.integer(condition(call, static_cast<bool>(object)) && persist(call, object, call.args[1]) ? 1 : 0);
}

constexpr auto kCommands = std::to_array<Command>({
    {"expire", expire<kSeconds>, -3, kWrite | kFast, kOneKey, "key seconds [NX | XX | GT | LT]",
     "Sets a key's lifetime in seconds."},
    {"expireat", expire<kUnixSeconds>, -3, kWrite | kFast, kOneKey, "key unix-time-seconds [NX | XX | GT | LT]",
     "Sets a key's deadline as a Unix time in seconds."},
    {"expiretime", time_to_live<kUnixSeconds>, 2, kRead | kFast, kOneKey, "key",
     "Gives a key's deadline as a Unix time in seconds."},
    {"persist", persist_command, 2, kWrite | kRemoves | kFast, kOneKey, "key", "Removes a key's deadline."},
    {"pexpire", expire<kMilliseconds>, -3, kWrite | kFast, kOneKey, "key milliseconds [NX | XX | GT | LT]",
     "Sets a key's lifetime in milliseconds."},
    {"pexpireat", expire<kUnixMilliseconds>, -3, kWrite | kFast, kOneKey,
     "key unix-time-milliseconds [NX | XX | GT | LT]", "Sets a key's deadline as a Unix time in milliseconds."},
    {"pexpiretime", time_to_live<kUnixMilliseconds>, 2, kRead | kFast, kOneKey, "key",
     "Gives a key's deadline as a Unix time in milliseconds."},
    {"pttl", time_to_live<kMilliseconds>, 2, kRead | kFast, kOneKey, "key",
     "Gives the milliseconds that a key has left."},
    {"ttl", time_to_live<kSeconds>, 2, kRead | kFast, kOneKey, "key", "Gives the seconds that a key has left."},
});

}  // namespace

Conditions Conditions::parse(Args args) {
  Conditions wanted;
  for (Options options(args, 3); options.more();) {
    if (options.take("nx")) {
      wanted.if_none = true;
    } else if (options.take("xx")) {
      wanted.if_any = true;
    } else if (options.take("gt")) {
      wanted.if_later = true;
    } else if (options.take("lt")) {
      wanted.if_earlier = true;
    } else {
      refuse(fmt::format("ERR Unsupported option {}", options.next()));
    }
  }
  if (wanted.if_none && (wanted.if_any || wanted.if_later || wanted.if_earlier)) {
    refuse("ERR NX and XX, GT or LT options at the same time are not compatible");
  }
  if (wanted.if_later && wanted.if_earlier) refuse("ERR GT and LT options at the same time are not compatible");
  return wanted;
}

int64_t TimeUnit::express(UnixMs deadline, UnixMs clock) const {
  const int64_t left = std::max<int64_t>(deadline - (relative ? clock : 0), 0);
  return left / ms + (left % ms * 2 >= ms ? 1 : 0);
}

UnixMs to_deadline(const Call& call, View argument, TimeUnit unit, int64_t least) {
  const int64_t number = to_integer(argument);
  UnixMs deadline = 0;
  if (number < least || __builtin_mul_overflow(number, unit.ms, &deadline) ||
      __builtin_add_overflow(deadline, unit.relative ? call.context().now : 0, &deadline)) {
    refuse(fmt::format("ERR invalid expire time in '{}' command", absl::AsciiStrToLower(to_absl(call.args[0]))));
  }
  return deadline;
}

void expire_at(Call& call, Object& object, View key, UnixMs deadline) {
  if (deadline <= call.context().expiry_time()) {
    call.db.erase(object);
    call.db.notify(keyspace::kGeneric, "del", key);
  } else {
    call.db.set_deadline(object, deadline);
    call.db.notify(keyspace::kGeneric, "expire", key);
  }
}

bool persist(Call& call, Object& object, View key) {
  if (object.deadline() == kNoDeadline) return false;
  call.db.set_deadline(object, kNoDeadline);
  call.db.notify(keyspace::kGeneric, "persist", key);
  return true;
}

Family deadline_family() { return {"generic", kCommands}; }

}  // namespace lockstep::commands
