#include "node/script/commands.h"

#include "node/commands/arguments.h"

namespace lockstep::script {

Invocation parse_invocation(resp::Args args, View bad_count_error) {
  const int64_t count = commands::to_integer(args[2], bad_count_error);
  const resp::Args rest = args.subspan(3);
  if (count < 0) refuse("ERR Number of keys can't be negative");
  if (count > std::ssize(rest)) refuse("ERR Number of keys can't be greater than number of args");
  return {.keys = rest.first(count), .arguments = rest.subspan(count)};
}

void find_keys(resp::Args args, Visitor<void(size_t index)> visit) { commands::visit_counted_keys(args, 2, visit); }

void run_with_flags(commands::Call& call, const Program& program, Invocation invocation, std::optional<Flags> flags,
                    bool read_only_command) {
  const bool no_writes = flags && (*flags & kNoWrites) != 0;
  if (flags && !no_writes && read_only_command) {
    refuse("ERR Can not execute a script with write flag using *_ro command.");
  }
  invocation.read_only = no_writes || read_only_command;
  call.scope.scripts.run(program, invocation, call);
}

void turn_down(keyspace::Context& context, View error) {
  context.lacked = true;
  refuse(error);
}

void replace_space(keyspace::Context& context, keyspace::Space& space) {
  context.txn.drop(space);
  keyspace::assign(context.txn, space, context.catalog.new_space(context.txn));
}

void flush_space(commands::Call& call, View container, keyspace::Space& space) {
  commands::Options options(call.args, 2);
  if (!options.take("sync")) options.take("async");
  if (options.more()) refuse(fmt::format("ERR {} FLUSH only supports SYNC|ASYNC option", container));
  replace_space(call.context(), space);
  call.reply.ok();
}

Bytes wrong_function_use(resp::Args args) {
  return fmt::format("ERR unknown subcommand or wrong number of arguments for '{}'. Try FUNCTION HELP.", args[1]);
}

// No command is answered while a script runs, and the work limit ends one that runs away.
void refuse_kill(commands::Call& /*call*/) { refuse("NOTBUSY No scripts in execution right now."); }

}  // namespace lockstep::script
