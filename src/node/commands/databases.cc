// Commands on whole databases and the cluster, and the few that touch no data but may run in a transaction or script.
#include <ranges>

#include "node/commands/arguments.h"
#include "node/commands/families.h"

namespace lockstep::commands {
namespace {

using keyspace::Database;

constexpr int kDatabasesPerUnit = 4;  // that are found empty
constexpr size_t kImportListBytesMax = 128 * kKiB;

void dbsize(Call& call) { call.reply.integer(static_cast<int64_t>(call.db.size())); }

void check_flush_mode(Args args) {
  if (args.size() > 2 || (args.size() == 2 && !is_word(args[1], "sync") && !is_word(args[1], "async"))) {
    refuse(kSyntaxError);
  }
}

// Imports take their ONCE ids from their names, so the list lies among those ids. The oldest names give way.
void add_to_imports(keyspace::Context& context, View entry, Visitor<void(std::span<const View> others)> visit) {
  keyspace::Space& ids = context.catalog.since2.once.ids;
  if (ids == 0) keyspace::assign(context.txn, ids, context.catalog.new_space(context.txn));
  cache::Record record = context.txn.find(ids, "imports");
  Bytes list;
  Encoder(list).string(entry);
  std::vector<View> others;
  for (Decoder in(record.value()); in.ok() && !in.empty();) {
    const View name = in.string();
    if (name == entry) continue;
    others.push_back(name);
    if (list.size() + name.size() <= kImportListBytesMax) Encoder(list).string(name);
  }
  visit(others);
  record.assign(list);
}

// If another client flushes or swaps imported keys, import mode ends. So its source fails, and does not take the copy
// for whole. The list of imports tells those that look only after another has turned the mode on again.
// Returns whether the database has such keys.
bool note_upheaval(keyspace::Context& context, int database) {
  keyspace::Catalog& catalog = context.catalog;
  if (!catalog.imported.contains(database)) return false;
  if (!context.is_import_source) {
    keyspace::Settings settings = catalog.settings;
    settings.import_mode = false;
    keyspace::assign(context.txn, catalog.settings, settings);
    add_to_imports(context, "flushed:0-16383", [](std::span<const View> /*others*/) {});
  }
  return true;
}

void flush(Call& call, int first, int end) {
  keyspace::Context& context = call.context();
  for (int index = first; index < end; ++index) {
    if (note_upheaval(context, index)) context.catalog.imported.set(context.txn, index, false);
    Database(context, index).flush();
  }
  call.reply.ok();
}

void flushdb(Call& call) {
  check_flush_mode(call.args);
  flush(call, call.db.index(), call.db.index() + 1);
}

void flushall(Call& call) {
  check_flush_mode(call.args);
  if (call.context().catalog.has(Feature::kFlushallCharged))
    call.txn().charge(call.context().catalog.database_count() / kDatabasesPerUnit);
  flush(call, 0, call.context().catalog.database_count());
}

void swapdb(Call& call) {
  to_integer_in(call.args[1], INT32_MIN, INT32_MAX, "ERR invalid first DB index");
  to_integer_in(call.args[2], INT32_MIN, INT32_MAX, "ERR invalid second DB index");
  keyspace::Context& context = call.context();
  const int one = to_database(call, call.args[1]);
  const int other = to_database(call, call.args[2]);
  Database(context, one).swap(Database(context, other));
  if (one != other) {
    const bool was_imported = note_upheaval(context, one);
    context.catalog.imported.set(context.txn, one, note_upheaval(context, other));
    context.catalog.imported.set(context.txn, other, was_imported);
  }
  call.reply.ok();
}

// An entry has one time, and scripts name things by the microsecond, so each logged operation is told a later one.
int64_t microseconds(keyspace::Context& context) {
  const int64_t clock = context.tell_time() * 1000;
  if (!context.catalog.has(Feature::kDistinctTimes)) return clock;
  keyspace::ToldTime& told = context.catalog.since3.told_time;
  if (!context.writable) return std::max(clock, told.microseconds);
  if (told.version != context.version)
    keyspace::assign(context.txn, told, {context.version, std::max(clock, told.microseconds + 1)});
  return told.microseconds;
}

void time(Call& call) {
  const int64_t now = microseconds(call.context());
  call.reply.array(2);
  call.reply.bulk(IntegerText(now / 1'000'000).view());
  call.reply.bulk(IntegerText(now % 1'000'000).view());
}

// `admitted yes` holds only for the rest of its transaction, which may then grow a full cluster up to its ceiling. A
// standby has to take what the first cluster has admitted, or the deletions behind those writes would never arrive.
bool says_admitted(const Call& call) {
  return call.context().catalog.has(Feature::kAdmittedTransactions) && call.args.size() == 4 &&
         is_word(call.args[2], "admitted") && is_word(call.args[3], "yes");
}

// So does `atomic yes`: see failures.h.
bool says_atomic(const Call& call) {
  return call.context().catalog.has(Feature::kAtomicTransactions) && call.scope.is_compound && call.args.size() == 4 &&
         is_word(call.args[2], "atomic") && is_word(call.args[3], "yes");
}

void set_settings(Call& call) {
  if (says_atomic(call)) {
    if (!call.scope.failures) call.scope.failures = std::make_unique<Failures>();
    return call.reply.ok();
  }
  if (says_admitted(call)) {
    call.context().full = false;
    return call.reply.ok();
  }
  if (call.args.size() % 2 != 0) refuse(wrong_arity("lockstep|set"));
  const std::span<const keyspace::Setting> known = keyspace::all_settings(call.context().catalog.behaviour);
  keyspace::Settings settings = call.context().catalog.settings;
  for (Options options(call.args, 2); options.more();) {
    const View name = options.next();
    const auto setting =
        std::ranges::find_if(known, [&](const auto& candidate) { return is_word(name, candidate.name); });
    if (setting == known.end())
      refuse(fmt::format("ERR Unknown option or number of arguments for CONFIG SET - '{}'", name));
    const View value = options.next();
    if (call.context().is_skipped && setting->name != "databases") continue;
    const View problem = setting->set(settings, value);
    if (!problem.empty())
      refuse(fmt::format("ERR CONFIG SET failed (possibly related to argument '{}') - {}", name, problem));
  }
  if (call.scope.is_compound && settings.databases != call.context().catalog.settings.databases)
    refuse("ERR databases cannot be added inside a transaction");
  if (settings.import_mode && !call.context().catalog.settings.import_mode) call.context().note_import();
  keyspace::assign(call.txn(), call.context().catalog.settings, settings);
  call.reply.ok();
}

void list_imports(Call& call) {
  if (call.args.size() != 3) refuse(wrong_arity("lockstep|imports"));
  if (call.args[2].size() > kImportListBytesMax) refuse("ERR an import's name is at most 128 KB");
  add_to_imports(call.context(), call.args[2], [&](std::span<const View> others) {
    call.reply.array(others.size());
    for (const View name : others) call.reply.bulk(name);
  });
}

void select(Call& call) {
  call.scope.database = to_database(call, call.args[1]);
  call.reply.ok();
}

void echo(Call& call) { call.reply.bulk(call.args[1]); }

void ping(Call& call) {
  if (call.args.size() > 2) refuse(wrong_arity("ping"));
  return call.args.size() == 2 ? echo(call) : call.reply.status("PONG");
}

// For a lone one, the node that replies puts in the count, which spares the others the matching of patterns.
template <keyspace::EventClass kKind>
void publish(Call& call) {
  const size_t event_bytes =
      call.context().catalog.has(Feature::kBuffersCharged) ? keyspace::Events::kBytesPerMessage : 0;
  call.txn().charge_lasting_bytes(event_bytes + call.args[1].size() + call.args[2].size());
  call.context().emit(kKind, call.db.index(), call.args[1], call.args[2]);
  if (!call.scope.is_compound || !call.context().catalog.has(Feature::kReceiverCounts)) return call.reply.integer(0);
  const auto kind = kKind == keyspace::kMessage ? keyspace::TopicKind::kChannel : keyspace::TopicKind::kShardChannel;
  call.reply.integer(static_cast<int64_t>(call.scope.receivers.of(call.context(), kind, call.args[1])));
}

constexpr auto kServerCommands = std::to_array<Command>({
    {"dbsize", dbsize, 1, kRead | kFast | kHidden, kNoKeys, "", "Counts the selected database's keys."},
    {"flushall", flushall, -1, kWrite | kRemoves | kHidden, kNoKeys, "[ASYNC | SYNC]",
     "Deletes all keys of all databases, in constant time."},
    {"flushdb", flushdb, -1, kWrite | kRemoves | kHidden, kNoKeys, "[ASYNC | SYNC]",
     "Deletes the selected database's keys, in constant time."},
    {"lockstep|imports", list_imports, -2, kWrite | kNoScript | kSince4, kNoKeys, "name",
     "Notes an import's name, and lists those of earlier imports."},
    {"lockstep|set", set_settings, -4, kWrite | kAdmin | kNoScript, kNoKeys, "name value [name value ...]",
     "Changes settings of the whole cluster, as CONFIG SET does."},
    {"swapdb", swapdb, 3, kWrite | kFast | kHidden, kNoKeys, "index1 index2", "Swaps two databases."},
    {"time", time, 1, kFast, kNoKeys, "", "Gives the cluster's time, to the millisecond."},
});

constexpr auto kConnectionCommands = std::to_array<Command>({
    {"echo", echo, 2, kFast, kNoKeys, "message", "Gives the message back."},
    {"ping", ping, -1, kFast, kNoKeys, "[message]", "Gives PONG, or the message."},
    {"select", select, 2, kFast, kNoKeys, "index", "Selects a database."},
});

constexpr auto kPublishCommands = std::to_array<Command>({
    {"publish", publish<keyspace::kMessage>, 3, kWrite | kFast, kNoKeys, "channel message",
     "Sends a message to a channel's subscribers on every node."},
    {"spublish", publish<keyspace::kShardMessage>, 3, kWrite | kFast, kNoKeys, "shardchannel message",
     "Sends a message to a shard channel's subscribers on every node."},
});

}  // namespace

Family database_family() { return {"server", kServerCommands}; }
Family echo_family() { return {"connection", kConnectionCommands}; }
Family publish_family() { return {"pubsub", kPublishCommands}; }

}  // namespace lockstep::commands
