// The commands that give and take payloads.
#include "node/commands/arguments.h"
#include "node/commands/deadlines.h"
#include "node/commands/families.h"
#include "node/rdb/reader.h"
#include "node/rdb/values.h"
#include "node/rdb/writer.h"
#include "node/script/commands.h"
#include "node/script/libraries.h"

namespace lockstep::commands {
namespace {

constexpr size_t kSummedBytesPerUnit = 128;

View contents_of(Call& call, View payload) {
  call.txn().charge(payload.size() / kSummedBytesPerUnit);
  const std::optional<View> contents = rdb::payload_contents(payload, rdb::known_in(call.context().catalog.behaviour));
  if (!contents) refuse("ERR DUMP payload version or checksum are wrong");
  return *contents;
}

// A payload is charged for when it is whole, so one that cannot fit the reply any more is only measured. Few bytes of
// records may make a huge one, since a page keeps what its members begin with only once.
rdb::Writer::Growing while_it_fits(Call& call) {
  constexpr size_t kShrinkingBytesMax = 24;  // when its counts are filled in
  return [&call](size_t bytes) {
    cache::Txn& txn = call.txn();
    const bool is_in_limit = txn.bytes() + bytes <= txn.limit().bytes + kShrinkingBytesMax;
    if (!is_in_limit && call.context().catalog.has(Feature::kScratchMemoryCharged)) txn.charge_bytes(bytes);
    const bool fits = is_in_limit && bytes - kShrinkingBytesMax <= call.reply.room();
    if (fits) txn.expect_growth(bytes);  // its buffer may be copied
    txn.pause();
    return fits;
  };
}

void reply_payload(Call& call, rdb::Writer& writer) {
  call.txn().charge(writer.bytes() / kSummedBytesPerUnit);
  call.txn().charge_bytes(writer.bytes());
  if (writer.has_lost_payload()) throw resp::Reply::TooHeavy{};
  call.reply.bulk(writer.take_payload());
}

void dump(Call& call) {
  const keyspace::Object object = call.db.find(call.args[1]);
  if (!object) return call.reply.null();
  // The oldest version that holds the value whole, so that the most servers take it.
  rdb::Writer writer(object.type() == keyspace::Type::kStream ? rdb::kRedis72Version : rdb::kRedis70Version,
                     while_it_fits(call));
  rdb::send_value(call.db, call.args[1], writer);
  reply_payload(call, writer);
}

struct RestoreOptions {
  bool replace = false;
  bool absolute = false;
};

// Nothing is ever evicted, so a key's idle time and frequency are checked and dropped.
RestoreOptions parse_restore_options(Args args) {
  RestoreOptions parsed;
  bool idle_time = false;
  bool frequency = false;
  for (Options options(args, 4); options.more();) {
    if (options.take("replace")) {
      parsed.replace = true;
    } else if (options.take("absttl")) {
      parsed.absolute = true;
    } else if (!frequency && options.take("idletime", 1)) {
      idle_time = true;
      if (to_integer(options.next()) < 0) refuse("ERR Invalid IDLETIME value, must be >= 0");
    } else if (!idle_time && options.take("freq", 1)) {
      frequency = true;
      const int64_t value = to_integer(options.next());
      if (value < 0 || value > UINT8_MAX) refuse("ERR Invalid FREQ value, must be >= 0 and <= 255");
    } else {
      refuse(kSyntaxError);
    }
  }
  return parsed;
}

void restore(Call& call) {
  const View key = call.args[1];
  const RestoreOptions options = parse_restore_options(call.args);
  keyspace::Object old = call.db.find(key);
  const bool existed = static_cast<bool>(old);
  if (existed && !options.replace) refuse("BUSYKEY Target key name already exists.");
  const int64_t lifetime = to_integer(call.args[2]);
  if (lifetime < 0) refuse("ERR Invalid TTL value, must be >= 0");
  const UnixMs deadline = to_deadline(call, call.args[2], options.absolute ? kUnixMilliseconds : kMilliseconds, 0);
  const View contents = contents_of(call, call.args[3]);

  if (existed) call.db.erase(old);
  rdb::add_value(call.db, key, contents);
  keyspace::Object object = call.db.find(key);
  if (!object) return call.reply.ok();  // all its fields have expired, or the transaction is cold
  if (lifetime != 0 && deadline < call.context().expiry_time()) {
    call.db.erase(object);
    if (existed) call.db.notify(keyspace::kGeneric, "del", key);
  } else {
    if (lifetime != 0) call.db.set_deadline(object, deadline);
    call.db.notify(keyspace::kGeneric, "restore", key);
  }
  call.reply.ok();
}

void extend(Call& call) {
  const View key = call.args[2];
  // The fields of a hash's earlier pieces may all have expired.
  const bool timed = call.context().catalog.has(Feature::kRestoreOfFieldDeadlines) &&
                     call.args[3].starts_with(static_cast<char>(rdb::Code::kValkeyTimedHash));
  if (!call.db.find(key) && !timed) refuse(kNoSuchKey);
  rdb::add_value(call.db, key, contents_of(call, call.args[3]));
  call.db.notify(keyspace::kGeneric, "restore", key);
  call.reply.ok();
}

void function_dump(Call& call) {
  rdb::Writer writer(rdb::kRedis70Version, while_it_fits(call));
  for (const auto& library : script::Libraries(call.scope).all()) writer.library(library.load().source);
  reply_payload(call, writer);
}

void function_restore(Call& call) {
  if (call.args.size() > 4) refuse(script::wrong_function_use(call.args));
  const View policy = call.args.size() == 4 ? call.args[3] : "append";
  const bool replace = is_word(policy, "replace");
  if (!replace && !is_word(policy, "append") && !is_word(policy, "flush")) {
    refuse("ERR Wrong restore policy given, value should be either FLUSH, APPEND or REPLACE.");
  }
  if (call.context().is_skipped) {  // its payload may be what crashes
    if (is_word(policy, "flush")) script::Libraries(call.scope).spare_all();
    return call.reply.ok();
  }
  rdb::Input in(contents_of(call, call.args[2]), call.context());
  std::vector<Bytes> sources;
  try {
    while (in.left() > 0) {
      call.txn().charge(16);
      if (in.fixed<rdb::Code>() != rdb::Code::kLibrary) refuse("ERR given type is not a function");
      in.string(sources.emplace_back());
    }
  } catch (const rdb::Malformed&) {
    refuse("ERR failed loading the given functions payload");
  }
  if (is_word(policy, "flush")) {
    script::replace_space(call.context(), call.context().catalog.functions);
    call.context().record(0, {"FUNCTION", "FLUSH"});
  }
  script::Libraries libraries(call.scope);
  // All the old ones go first, since a function may have moved from one library to another.
  for (const Bytes& source : sources) {
    const Bytes name = script::Header::parse(script::Kind::kLibrary, source).library;
    if (libraries.is_spared(name)) libraries.remove(name);
    if (!libraries.remove(name)) continue;
    if (!replace) script::turn_down(call.context(), fmt::format("ERR Library {} already exists", name));
    call.context().record(0, {"FUNCTION", "DELETE", name});
  }
  for (const Bytes& source : sources) {
    libraries.add(source, false);
    call.context().record(0, {"FUNCTION", "LOAD", "REPLACE", source});
  }
  call.reply.ok();
}

constexpr auto kKeyCommands = std::to_array<Command>({
    {"dump", dump, 2, kRead, kOneKey, "key", "Gives a key's value in Redis's RDB format."},
    {"lockstep|extend",
     extend,
     4,
     kWrite | kGrows,
     {2, 2, 1},
     "key payload",
     "Adds the elements in a DUMP payload to a key, so that a huge one can be restored in pieces."},
    {"restore", restore, -4, kWrite | kGrows, kOneKey,
     "key ttl payload [REPLACE] [ABSTTL] [IDLETIME seconds] [FREQ frequency]", "Creates a key from what DUMP gave."},
});

constexpr auto kFunctionCommands = std::to_array<Command>({
    {"function|dump", function_dump, 2, kRead | kNoScript, kNoKeys, "", "Gives all libraries as one payload."},
    {"function|restore", function_restore, -3, kWrite | kGrows | kNoScript, kNoKeys,
     "payload [FLUSH | APPEND | REPLACE]", "Loads the libraries in a payload."},
});

}  // namespace

Family dump_family() { return {"generic", kKeyCommands}; }
Family function_dump_family() { return {"scripting", kFunctionCommands}; }

}  // namespace lockstep::commands
