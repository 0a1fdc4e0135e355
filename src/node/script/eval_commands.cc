// EVAL and its kin. A loaded script is a record named by its digest, whose value is its source.
#include "node/commands/arguments.h"
#include "node/commands/families.h"
#include "node/script/commands.h"

namespace lockstep::commands {
namespace {

using script::Digest;
using script::Program;

constexpr size_t kHashedBytesPerUnit = 256;

cache::Record stored(Call& call, const Digest& digest) {
  return call.txn().find(call.context().catalog.scripts, digest.view());
}

bool has_room_for_evaluated(Call& call) {
  const keyspace::Catalog& catalog = call.context().catalog;
  return !call.context().full && !catalog.exceeds(call.txn(), catalog.scripts, keyspace::Share::kEvaluatedScripts);
}

Digest digest_of(Call& call, View source) {
  check_value_size(source.size());
  call.txn().charge(source.size() / kHashedBytesPerUnit);
  return Digest::of(source);
}

const Program& compile(Call& call, const Digest& digest, View source, script::Origin origin) {
  return call.scope.scripts.compile(script::Kind::kScript, digest, source, origin, call.context());
}

const Program& load(Call& call, const Digest& digest, View source, bool keep) {
  // Behaviour 2 refuses a bad source before it looks for the record.
  if (!call.context().catalog.has(Feature::kCompilingCharged)) compile(call, digest, source, script::Origin::kStored);
  cache::Record record = stored(call, digest);
  const Program& program =
      compile(call, digest, source, record.exists() ? script::Origin::kStored : script::Origin::kNew);
  if (keep && !record.exists()) record.assign(source);
  return program;
}

template <bool kReadOnly>
void eval(Call& call) {
  script::Invocation invocation = script::parse_invocation(call.args, kNotInteger);
  const Digest digest = digest_of(call, call.args[1]);
  const bool keep = !kReadOnly && has_room_for_evaluated(call);
  const Program& program = load(call, digest, call.args[1], keep);
  invocation.name = digest.view();
  run_with_flags(call, program, invocation, program.header.flags, kReadOnly);
}

template <bool kReadOnly>
void evalsha(Call& call) {
  constexpr View kUnknown = "NOSCRIPT No matching script. Please use EVAL.";
  const std::optional<Digest> digest = Digest::parse(call.args[1]);
  if (!digest) refuse(kUnknown);
  script::Invocation invocation = script::parse_invocation(call.args, kNotInteger);
  const cache::Record record = stored(call, *digest);
  if (!record.exists() || call.context().must_lack) script::turn_down(call.context(), kUnknown);
  const Program& program = compile(call, *digest, record.value(), script::Origin::kStored);
  invocation.name = digest->view();
  run_with_flags(call, program, invocation, program.header.flags, kReadOnly);
}

void script_load(Call& call) {
  const Digest digest = digest_of(call, call.args[2]);
  const bool is_new = !stored(call, digest).exists() || call.context().must_lack;
  load(call, digest, call.args[2], true);
  if (is_new && call.context().exceeds(call.context().catalog.scripts, keyspace::Share::kScripts)) {
    script::turn_down(call.context(),
                      "OOM scripts have used up their share of the cluster's capacity: SCRIPT FLUSH frees it");
  }
  call.reply.bulk(digest.view());
}

void script_exists(Call& call) {
  call.reply.array(call.args.size() - 2);
  for (const View text : call.args.subspan(2)) {
    const std::optional<Digest> digest = Digest::parse(text);
    call.reply.integer(digest && stored(call, *digest).exists() ? 1 : 0);
  }
}

void script_show(Call& call) {
  const std::optional<Digest> digest = Digest::parse(call.args[2]);
  if (!digest || !stored(call, *digest).exists()) refuse("NOSCRIPT No matching script.");
  call.reply.bulk(stored(call, *digest).value());
}

void script_flush(Call& call) {
  if (call.context().keeps_scripts) return call.reply.ok();
  script::flush_space(call, "SCRIPT", call.context().catalog.scripts);
}

void script_debug(Call& call) {
  if (!is_word(call.args[2], "no")) {
    refuse("ERR a script runs on every node and cannot be paused: debug it on Redis, or use redis.log");
  }
  call.reply.ok();
}

void script_help(Call& call) { reply_help(call.reply, "script"); }

using script::kCountedKeys;
using script::kRunFlags;

// SCRIPT LOAD is not refused on a full cluster, where a script may be what deletes data.
constexpr auto kCommands = std::to_array<Command>({
    {"eval", eval<false>, -3, kWrite | kRunFlags, kCountedKeys, "script numkeys [key ...] [arg ...]",
     "Runs a Lua script atomically."},
    {"eval_ro", eval<true>, -3, kRead | kRunFlags, kCountedKeys, "script numkeys [key ...] [arg ...]",
     "Runs a Lua script that only reads, on this node alone."},
    {"evalsha", evalsha<false>, -3, kWrite | kRunFlags, kCountedKeys, "sha1 numkeys [key ...] [arg ...]",
     "Runs a loaded script atomically."},
    {"evalsha_ro", evalsha<true>, -3, kRead | kRunFlags, kCountedKeys, "sha1 numkeys [key ...] [arg ...]",
     "Runs a loaded script that only reads, on this node alone."},
    {"script|debug", script_debug, 3, kNoScript, kNoKeys, "NO", "Accepts only NO: there is no debugger."},
    {"script|exists", script_exists, -3, kRead | kNoScript, kNoKeys, "sha1 [sha1 ...]",
     "Tells which of these scripts are loaded."},
    {"script|flush", script_flush, -2, kWrite | kNoScript, kNoKeys, "[ASYNC | SYNC]", "Forgets all loaded scripts."},
    {"script|help", script_help, 2, 0, kNoKeys, "", "Lists the subcommands."},
    {"script|kill", script::refuse_kill, 2, kNoScript, kNoKeys, "",
     "Answers NOTBUSY: the work limit ends a script that runs away."},
    {"script|load", script_load, 3, kWrite | kNoScript, kNoKeys, "script",
     "Loads a script on every node, and gives its SHA-1."},
    {"script|show", script_show, 3, kRead | kNoScript, kNoKeys, "sha1", "Gives a loaded script's source."},
});

}  // namespace

Family eval_family() { return {"scripting", kCommands}; }

}  // namespace lockstep::commands
