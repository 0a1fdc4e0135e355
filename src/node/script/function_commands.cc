// FUNCTION and FCALL.
#include <absl/strings/ascii.h>

#include "node/commands/arguments.h"
#include "node/commands/families.h"
#include "node/script/commands.h"
#include "node/script/libraries.h"

namespace lockstep::commands {
namespace {

using script::Libraries;
using script::Library;

template <bool kReadOnly>
void fcall(Call& call) {
  const std::optional<Libraries::Callee> callee = Libraries(call.scope).find(call.args[1]);
  if (!callee || call.context().must_lack) script::turn_down(call.context(), "ERR Function not found");
  const script::Function& function = callee->program.functions[callee->index];
  script::Invocation invocation = script::parse_invocation(call.args, "ERR Bad number of keys provided");
  invocation.name = function.name;
  invocation.function = callee->index;
  run_with_flags(call, callee->program, invocation, function.flags, kReadOnly);
}

void function_load(Call& call) {
  for (const View option : call.args.subspan(2, call.args.size() - 3)) {
    if (!is_word(option, "replace")) refuse(fmt::format("ERR Unknown option given: {:.128}", option));
  }
  const View source = call.args.back();
  Libraries(call.scope).add(source, call.args.size() > 3);
  call.context().record(0, {"FUNCTION", "LOAD", "REPLACE", source});
  call.reply.bulk(script::Header::parse(script::Kind::kLibrary, source).library);
}

void function_delete(Call& call) {
  if (call.context().is_skipped) {
    Libraries(call.scope).spare(call.args[2]);
    return call.reply.ok();
  }
  if (call.context().must_lack || !Libraries(call.scope).remove(call.args[2]))
    script::turn_down(call.context(), "ERR Library not found");
  call.context().record(0, {"FUNCTION", "DELETE", call.args[2]});
  call.reply.ok();
}

void function_flush(Call& call) {
  if (call.args.size() > 3) refuse(script::wrong_function_use(call.args));
  call.context().record(0, {"FUNCTION", "FLUSH"});
  if (!call.context().is_skipped) return script::flush_space(call, "FUNCTION", call.context().catalog.functions);
  Libraries(call.scope).spare_all();
  call.reply.ok();
}

void describe(const script::Function& function, resp::Reply& reply) {
  reply.map(3);
  reply.bulk("name");
  reply.bulk(function.name);
  reply.bulk("description");
  function.description ? reply.bulk(*function.description) : reply.null();
  reply.bulk("flags");
  reply.set(std::popcount(function.flags));
  for (size_t bit = 0; bit < script::kFlagNames.size(); ++bit) {
    if ((function.flags >> bit & 1) != 0) reply.status(script::kFlagNames[bit]);
  }
}

void describe(const Library& library, bool with_code, resp::Reply& reply) {
  reply.map(with_code ? 4 : 3);
  reply.bulk("library_name");
  reply.bulk(library.name);
  reply.bulk("engine");
  reply.bulk("LUA");
  reply.bulk("functions");
  reply.array(library.functions.size());
  for (const script::Function& function : library.functions) describe(function, reply);
  if (with_code) {
    reply.bulk("library_code");
    reply.bulk(library.source);
  }
}

void function_list(Call& call) {
  const auto lower = [](View text) { return absl::AsciiStrToLower(to_absl(text)); };
  bool with_code = false;
  std::optional<Bytes> pattern;
  for (Options options(call.args, 2); options.more();) {
    if (!with_code && options.take("withcode")) {
      with_code = true;
    } else if (!pattern && options.take("libraryname")) {
      if (!options.more()) refuse("ERR library name argument was not given");
      pattern = lower(options.next());
    } else {
      refuse(fmt::format("ERR Unknown argument {:.128}", options.next()));
    }
  }
  std::vector<Libraries::Stored> libraries = Libraries(call.scope).all();
  if (pattern) {
    std::erase_if(libraries,
                  [&](const auto& each) { return !matches_pattern(call.txn(), *pattern, lower(each.name)); });
  }
  call.reply.array(libraries.size());
  for (const Libraries::Stored& library : libraries) describe(library.load(), with_code, call.reply);
}

void function_stats(Call& call) {
  const std::vector<Libraries::Stored> libraries = Libraries(call.scope).all();
  int64_t functions = 0;
  for (const Libraries::Stored& library : libraries) functions += std::ssize(library.load().functions);
  resp::Reply& reply = call.reply;
  reply.map(2);
  reply.bulk("running_script");
  reply.null();
  reply.bulk("engines");
  reply.map(1);
  reply.bulk("LUA");
  reply.map(2);
  reply.bulk("libraries_count");
  reply.integer(std::ssize(libraries));
  reply.bulk("functions_count");
  reply.integer(functions);
}

void function_help(Call& call) { reply_help(call.reply, "function"); }

using script::kCountedKeys;
using script::kRunFlags;

constexpr auto kCommands = std::to_array<Command>({
    {"fcall", fcall<false>, -3, kWrite | kRunFlags, kCountedKeys, "function numkeys [key ...] [arg ...]",
     "Calls a function atomically."},
    {"fcall_ro", fcall<true>, -3, kRead | kRunFlags, kCountedKeys, "function numkeys [key ...] [arg ...]",
     "Calls a function that is declared no-writes, on this node alone."},
    {"function|delete", function_delete, 3, kWrite | kNoScript, kNoKeys, "library-name",
     "Deletes a library and its functions."},
    {"function|flush", function_flush, -2, kWrite | kNoScript, kNoKeys, "[ASYNC | SYNC]", "Deletes all libraries."},
    {"function|help", function_help, 2, 0, kNoKeys, "", "Lists the subcommands."},
    {"function|kill", script::refuse_kill, 2, kNoScript, kNoKeys, "",
     "Answers NOTBUSY: the work limit ends a function that runs away."},
    {"function|list", function_list, -2, kRead | kNoScript, kNoKeys, "[LIBRARYNAME pattern] [WITHCODE]",
     "Describes the libraries and their functions."},
    {"function|load", function_load, -3, kWrite | kGrows | kNoScript, kNoKeys, "[REPLACE] function-code",
     "Loads a library on every node."},
    {"function|stats", function_stats, 2, kRead | kNoScript, kNoKeys, "", "Counts the libraries and functions."},
});

}  // namespace

Family function_family() { return {"scripting", kCommands}; }

}  // namespace lockstep::commands
