// Commands on keys of any type.
#include "node/commands/arguments.h"
#include "node/commands/families.h"
#include "node/data/values/values.h"

namespace lockstep::commands {
namespace {

using keyspace::Database;
using keyspace::kGeneric;
using keyspace::Object;
using keyspace::Type;

constexpr View kSameObject = "ERR source and destination objects are the same";
constexpr size_t kKeptKeyBytesMax = 512 * kKiB;
constexpr size_t kExpiredKeysPassedMax = 8192;
constexpr size_t kKeysDrawnFrom = 16;
constexpr size_t kKeysPerStretch = 256;
constexpr uint64_t kKeysForStretchesMin = kKeysPerStretch * kKeysPerStretch;  // then so few draws rarely repeat anyway

void del(Call& call) {
  call.reply.integer(std::ranges::count_if(call.args.subspan(1), [&](View key) { return delete_key(call, key); }));
}

void exists(Call& call) {
  call.reply.integer(
      std::ranges::count_if(call.args.subspan(1), [&](View key) { return static_cast<bool>(call.db.find(key)); }));
}

void type(Call& call) {
  const Object object = call.db.find(call.args[1]);
  call.reply.status(object ? name_of(object.type()) : "none");
}

// In Redis the key that a RENAME or COPY replaces is deleted first, so that which takes its name is new.
void note_replaced(const Database& db, View key) {
  if ((db.context().catalog.settings.notified_events & keyspace::kNewKey) != 0)
    db.notify(keyspace::kNewKey, "new", key);
}

// Returns whether the key moved.
bool rename_key(Call& call, bool replace) {
  const View from = call.args[1];
  const View to = call.args[2];
  Object object = call.db.find(from);
  const bool taken = static_cast<bool>(call.db.find(to));
  if (!object) refuse(kNoSuchKey);
  if (from == to || (taken && !replace)) return false;
  if (taken) note_replaced(call.db, to);
  if (object.paged() && call.context().catalog.has(Feature::kLargeRenamesBounce))
    call.txn().charge_allowance(2 << kModestScale);
  values::rename(call.db, object, to);
  call.db.notify(kGeneric, "rename_from", from);
  call.db.notify(kGeneric, "rename_to", to);
  return true;
}

void rename(Call& call) {
  rename_key(call, true);
  call.reply.ok();
}

void renamenx(Call& call) { call.reply.integer(rename_key(call, false) ? 1 : 0); }

void copy(Call& call) {
  Database destination = call.db;
  bool replace = false;
  for (Options options(call.args, 3); options.more();) {
    if (options.take("replace")) {
      replace = true;
    } else if (options.take("db", 1)) {
      destination = Database(call.context(), to_database(call, options.next()));
    } else {
      refuse(kSyntaxError);
    }
  }
  const View to = call.args[2];
  if (destination.index() == call.db.index() && call.args[1] == to) refuse(kSameObject);
  const Object source = call.db.find(call.args[1]);
  const bool taken = static_cast<bool>(destination.find(to));
  if ((taken && !replace) || !source) return call.reply.integer(0);
  if (taken) note_replaced(destination, to);
  values::copy(call.db, source, destination, to);
  destination.notify(kGeneric, "copy_to", to);
  call.reply.integer(1);
}

void move(Call& call) {
  const View key = call.args[1];
  Database destination(call.context(), to_database(call, call.args[2]));
  if (destination.index() == call.db.index()) refuse(kSameObject);
  Object source = call.db.find(key);
  if (destination.find(key) || !source) return call.reply.integer(0);
  values::copy(call.db, source, destination, key);
  call.db.erase(source);
  call.db.notify(kGeneric, "move_from", key);
  destination.notify(kGeneric, "move_to", key);
  call.reply.integer(1);
}

uint64_t reply_matching(Call& call, uint64_t cursor, const ScanOptions& options) {
  const resp::Reply::Gap start = call.reply.leave_gap();
  size_t matched = 0;
  const uint64_t next = call.db.scan(cursor, options.count, [&](View key, Type type) {
    if ((options.type && !is_word(*options.type, name_of(type))) || !options.matches(call.txn(), key)) return;
    call.reply.bulk(key);
    ++matched;
  });
  call.reply.insert_at(start, [&](resp::Reply& head) { head.array(matched); });
  return next;
}

void scan(Call& call) {
  const uint64_t cursor = to_cursor(call.args[1]);
  const resp::Reply::Gap start = call.reply.leave_gap();
  const uint64_t next = reply_matching(call, cursor, ScanOptions::parse(call.args, 2));
  call.reply.insert_at(start, [&](resp::Reply& head) { reply_cursor(head, next); });
}

bool will_run_again(const Call& call) { return call.txn().cold() || call.context().needs_time; }

void each_matching_key(Call& call, Visitor<void(View key)> visit) {
  const ScanOptions options{.pattern = call.args[1]};
  call.db.scan_all([&](View key, Type) {
    if (options.matches(call.txn(), key)) visit(key);
  });
}

// The reply starts with a count, so keys that are too many to keep are listed a second time.
void stream_keys(Call& call) {
  size_t count = 0;
  Bytes kept;
  each_matching_key(call, [&](View key) {
    ++count;
    if (kept.size() < kKeptKeyBytesMax) Encoder(kept).string(key);
  });
  if (will_run_again(call)) return;
  call.reply.array(count);
  if (kept.size() >= kKeptKeyBytesMax) return each_matching_key(call, [&](View key) { call.reply.bulk(key); });
  for (Decoder in(kept); !in.empty();) call.reply.bulk(in.string());
}

void keys(Call& call) {
  const uint64_t records = call.txn().size(call.context().catalog.databases[call.db.index()].keys).records;
  const bool is_lone_read = call.context().stretch != nullptr;
  const bool streams = is_lone_read && records > call.db.keys_per_step();
  if (streams) call.txn().stream();
  call.txn().charge(records);  // fails, or makes it a long read, before any is read
  if (streams) return stream_keys(call);
  reply_matching(call, 0, {.pattern = call.args[1], .count = records});
}

// Listing cold keys costs a disk read in each of the store's runs, however few are wanted. Returns whether it replied.
bool draw_from_stretch(Call& call) {
  keyspace::Stretch* stretch = call.context().stretch;
  const store::Space space = call.context().catalog.databases[call.db.index()].keys;
  if (stretch == nullptr || call.txn().size(space).records < kKeysForStretchesMin) return false;
  if (stretch->keys_left == 0 || stretch->space != space || call.txn().is_rerun()) {
    const uint64_t cursor = call.context().rng.below(Database::kCursors);
    call.db.scan(cursor, kKeysPerStretch + kKeysDrawnFrom, [](View, Type) {});
    if (call.txn().cold()) return true;
    *stretch = {space, cursor, kKeysPerStretch};
  }
  bool replied = false;
  stretch->cursor = call.db.scan(stretch->cursor, 1, [&](View key, Type) {
    if (!std::exchange(replied, true)) call.reply.bulk(key);
  });
  stretch->keys_left = replied ? stretch->keys_left - 1 : 0;
  return replied || call.txn().cold();
}

// Choosing among a few neighbours evens out the gaps between hashes.
void randomkey(Call& call) {
  if (draw_from_stretch(call)) return;
  Rng& rng = call.context().rng;
  std::vector<Bytes> candidates;
  const auto gather = [&](uint64_t cursor) {
    size_t count = kKeysDrawnFrom;
    do {
      cursor = call.db.scan(cursor, count, [&](View key, Type) { candidates.emplace_back(key); });
      count *= 2;
      // Nearly all keys have expired, and looking through them would be too much work.
      if (candidates.empty() && cursor != 0 && count > kExpiredKeysPassedMax && call.context().stretch != nullptr) {
        call.context().needs_sweep = call.context().can_await_sweep && !call.txn().cold();
        if (call.context().needs_sweep || call.txn().cold()) return;
        call.txn().stream();  // and so it goes on as KEYS does
        call.txn().let_go_of_all();
        count = call.db.keys_per_step();
      }
    } while (candidates.empty() && cursor != 0);
  };
  gather(rng.below(Database::kCursors));
  if (candidates.size() < kKeysDrawnFrom && !call.txn().cold() && !call.context().needs_sweep) gather(0);
  std::ranges::sort(candidates);
  candidates.erase(std::unique(candidates.begin(), candidates.end()), candidates.end());
  if (candidates.empty()) return call.reply.null();
  call.reply.bulk(candidates[rng.below(candidates.size())]);
}

void object_encoding(Call& call) {
  const Object object = call.db.find(call.args[2]);
  return object ? call.reply.bulk(values::encoding_of(object)) : call.reply.null();
}

void object_refcount(Call& call) { return call.db.find(call.args[2]) ? call.reply.integer(1) : call.reply.null(); }

void object_usage(Call& call) {
  if (!call.db.find(call.args[2])) return call.reply.null();
  refuse("ERR accesses are not tracked: each node reads its own copy, and no key is ever evicted");
}

void memory_usage(Call& call) {
  for (Options options(call.args, 3); options.more();) {
    if (!options.take("samples", 1) || to_integer(options.next()) < 0) refuse(kSyntaxError);
  }
  const Object object = call.db.find(call.args[2]);
  if (!object) return call.reply.null();
  call.reply.integer(static_cast<int64_t>(values::estimated_bytes(call.db, call.args[2], object)));
}

constexpr auto kCommands = std::to_array<Command>({
    {"copy", copy, -3, kWrite | kGrows, kTwoKeys, "source destination [DB index] [REPLACE]", "Copies a key."},
    {"del", del, -2, kWrite | kRemoves, kAllKeys, "key [key ...]",
     "Deletes keys, in constant time whatever their size."},
    {"exists", exists, -2, kRead | kFast, kAllKeys, "key [key ...]", "Counts the given keys that exist."},
    {"keys", keys, 2, kRead | kHidden, kNoKeys, "pattern", "Lists all keys that match a pattern."},
    {"memory|usage", memory_usage, -3, kRead, kKeyAfterSubcommand, "key [SAMPLES count]",
     "Estimates the bytes that a key takes before compression."},
    {"move", move, 3, kWrite | kFast, kOneKey, "key index", "Moves a key to another database."},
    {"object|encoding", object_encoding, 3, kRead, kKeyAfterSubcommand, "key",
     "Names the Redis layout that is nearest to a key's."},
    {"object|freq", object_usage, 3, kRead, kKeyAfterSubcommand, "key",
     "Tells how often this node's clients have lately named a key."},
    {"object|idletime", object_usage, 3, kRead, kKeyAfterSubcommand, "key", "Refused: accesses are not tracked."},
    {"object|refcount", object_refcount, 3, kRead, kKeyAfterSubcommand, "key", "Gives 1: values are never shared."},
    {"object|help", help, 2, 0, kNoKeys, "", "Lists the subcommands."},
    {"randomkey", randomkey, 1, kRead | kHidden, kNoKeys, "", "Gives a random key."},
    {"rename", rename, 3, kWrite, kTwoKeys, "key newkey", "Renames a key, in constant time whatever its size."},
    {"renamenx", renamenx, 3, kWrite | kFast, kTwoKeys, "key newkey", "Renames a key if the new name is free."},
    {"scan", scan, -2, kRead | kHidden, kNoKeys, "cursor [MATCH pattern] [COUNT count] [TYPE type]",
     "Lists keys a step at a time; the cursor works on every node."},
    {"touch", exists, -2, kRead | kFast, kAllKeys, "key [key ...]",
     "Counts the given keys that exist, and warms them on this node."},
    {"type", type, 2, kRead | kFast, kOneKey, "key", "Gives a key's type."},
    {"unlink", del, -2, kWrite | kRemoves | kFast, kAllKeys, "key [key ...]", "The same as DEL."},
});

}  // namespace

Family key_family() { return {"generic", kCommands}; }

}  // namespace lockstep::commands
