#include "node/script/host.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>

#include <cmath>

#include "common/base/logging.h"
#include "node/commands/arguments.h"
#include "node/script/convert.h"
#include "node/script/node_commands.h"

namespace lockstep::script {
namespace {

constexpr int kRedisVersionNumber = 0x070204;
constexpr uint64_t kCommandTicks = 32;
constexpr uint64_t kRealTextTicks = 24;
constexpr uint64_t kLogLineTicks = 200 * kTicksPerUnit;
constexpr size_t kFunctionNameBytesMax = 1024;
enum LogLevel : uint8_t { kDebug, kVerbose, kNotice, kWarning };

Host& host_of(lua_State* lua) { return *static_cast<Host*>(lua_touserdata(lua, lua_upvalueindex(1))); }

void set_host_functions(lua_State* lua, Host& host, std::initializer_list<luaL_Reg> functions) {
  lua_pushlightuserdata(lua, &host);
  set_closures(lua, functions);
}

void set_numbers(lua_State* lua, std::initializer_list<std::pair<const char*, int>> numbers) {
  for (const auto& [name, number] : numbers) {
    lua_pushinteger(lua, number);
    lua_setfield(lua, -2, name);
  }
}

[[noreturn]] void raise_reply(lua_State* lua, View text) {
  push_error(lua, text);
  raise_top(lua);
}

// Running commands.

// Fills `host.args` from the stack. Returns the error, if there is one.
View take_arguments(lua_State* lua, Host& host) {
  const int count = lua_gettop(lua);
  if (count == 0) return "ERR Please specify at least one argument for this redis lib call";
  host.args.clear();
  host.numbers.clear();
  host.numbers.reserve(count);  // so that the views stay valid
  for (int index = 1; index <= count; ++index) {
    const int type = lua_type(lua, index);
    if (type == LUA_TSTRING) {
      host.args.push_back(view_at(lua, index));
    } else if (type == LUA_TNUMBER) {
      // Adding 0 turns -0, which is no integer's text, into 0.
      const double number = lua_tonumber(lua, index);
      surcharge(static_cast<double>(truncated(number)) == number ? 0 : kRealTextTicks);
      host.args.push_back(
          host.numbers.emplace_back(host.scope->context.catalog.has(Feature::kRedisLuaDetails) ? number + 0.0 : number)
              .view());
    } else {
      return "ERR Command arguments must be strings or integers";
    }
    charge(4 + host.args.back().size() / 32);
  }
  return {};
}

size_t ticks_of_rules(const Host& host) { return host.scope->rules.size() / 4; }

std::optional<Bytes> forbidden(const commands::Command& command, Host& host) {
  if (auto error = commands::forbidden(command, host.scope->privilege); error || host.scope->rules.empty())
    return error;
  if (host.rules.text() != host.scope->rules) host.rules = commands::Rules::of(*host.scope);
  if (commands::lookup(host.args) == nullptr) return commands::unknown(host.args);  // its keys cannot be found
  return host.rules.forbidden(command, host.args, host.scope->context.catalog.behaviour);
}

// Then a script must see what it would on an older node.
bool is_too_new(const commands::Command* command, const Host& host) {
  return command != nullptr && !command->is_known_in(host.scope->context.catalog.behaviour);
}

// The command or subcommand that a call names, whatever the number of its arguments.
const commands::Command* named_by(commands::Args args) {
  const bool has_subcommand = args.size() > 1 && !commands::subcommands(args[0]).empty();
  return has_subcommand ? commands::find_command(fmt::format("{}|{}", args[0], args[1]))
                        : commands::find_command(args[0]);
}

std::optional<Bytes> objection(const commands::Command* command, Host& host) {
  if (is_too_new(command != nullptr ? command : named_by(host.args), host))
    return "ERR Unknown command called from script";
  if (command == nullptr) {
    return commands::unknown(host.args).starts_with("ERR unknown")
               ? "ERR Unknown command called from script"
               : "ERR Wrong number of args calling command from script";
  }
  if (command->has(commands::kNoScript) || command->run == nullptr) {
    return "ERR This Redis command is not allowed from script";
  }
  if (const auto error = forbidden(*command, host)) {
    return "ERR ACL failure in script: " + error->substr(error->find(' ') + 1);
  }
  if (host.read_only && command->has(commands::kWrite)) {
    return "ERR Write commands are not allowed from read-only scripts.";
  }
  return std::nullopt;
}

// A script cannot wait, nor know how far other nodes are, so it is told what is certain: nothing is confirmed.
bool answer_wait(const commands::Command& command, resp::Reply& reply) {
  if (command.run != nullptr || !command.name.starts_with("wait")) return false;
  if (command.name == "waitaof") {
    reply.array(2);
    reply.integer(0);
  }
  reply.integer(0);
  return true;
}

// The command as a script runs it, if that is not as the table has it.
std::optional<commands::Command> variant_for_scripts(const commands::Command* command, const Host& host) {
  if (command == nullptr || command->run != nullptr ||
      !host.scope->context.catalog.has(Feature::kNodeCommandsInScripts))
    return std::nullopt;
  commands::Command variant = *command;
  variant.run = node_command_for(*command);
  variant.flags &= ~commands::kNoScript;
  return variant;
}

// Pushes the command's reply, and returns whether it is an error.
bool run_command(lua_State* lua) {
  Host& host = host_of(lua);
  charge(kCommandTicks + ticks_of_rules(host));
  if (const View error = take_arguments(lua, host); !error.empty()) {
    lua_settop(lua, 0);
    push_error(lua, error);
    return true;
  }
  host.reply.clear();
  Meter& meter = *Meter::current();
  meter.outside([&] {
    const keyspace::Context& context = host.scope->context;
    resp::Reply reply(host.reply, host.protocol);
    resp::Reply::Growing growing = [&](size_t bytes) {
      context.txn.expect_growth(2 * bytes);       // its buffer doubles
      if (bytes > 4 * kMiB) context.txn.pause();  // until the cache has written what it must evict
    };
    reply.limit_weight(meter.bytes_left() / 2, &growing);  // it will be in memory twice
    const commands::Command* command = commands::lookup(host.args);
    if (command != nullptr && answer_wait(*command, reply)) return;
    const std::optional<commands::Command> variant = variant_for_scripts(command, host);
    if (const auto error = objection(variant ? &*variant : command, host)) return reply.error(*error);
    const size_t misses = context.txn.misses();
    if (host.scope->trace != nullptr) host.scope->trace->add(*command, host.scope->database, host.args);
    host.scope->is_compound = true;
    commands::run(variant ? *variant : *command, host.args, *host.scope, reply);
    if (context.txn.is_rerun()) {
      const bool missed = context.txn.misses() != misses;
      missed ? host.stand_ins.replace(*command, host.args, host.reply)
             : host.stand_ins.note(*command, host.args, host.reply);
    }
    if (context.met_full) refuse(commands::kFullError);  // the whole operation will be undone
  });
  const bool failed = host.reply.starts_with('-');
  if (failed) charge(16 * kTicksPerUnit);
  lua_settop(lua, 0);
  push_reply(lua, host.reply, host.protocol);
  host.drop_reply();
  return failed;
}

int call(lua_State* lua) {
  if (run_command(lua)) raise_top(lua);
  return 1;
}

int pcall(lua_State* lua) {
  run_command(lua);
  return 1;
}

int acl_check_cmd(lua_State* lua) {
  Host& host = host_of(lua);
  charge(ticks_of_rules(host));
  if (const View error = take_arguments(lua, host); !error.empty()) raise_reply(lua, error);
  const commands::Command* command = commands::lookup(host.args);
  if (command == nullptr) command = commands::find_command(host.args[0]);
  if (command == nullptr || is_too_new(command, host))
    raise_reply(lua, "ERR Invalid command passed to server.acl_check_cmd()");
  lua_pushboolean(lua, forbidden(*command, host) ? 0 : 1);
  return 1;
}

int setresp(lua_State* lua) {
  if (lua_gettop(lua) != 1) raise_reply(lua, "ERR redis.setresp() requires one argument.");
  const int64_t version = truncated(lua_tonumber(lua, 1));
  if (version != 2 && version != 3) raise_reply(lua, "ERR RESP version must be 2 or 3.");
  host_of(lua).protocol = static_cast<resp::Protocol>(version);
  return 0;
}

// A write kept from the other nodes would make the copies differ, so the choice is checked and has no effect.
int set_repl(lua_State* lua) {
  if (lua_gettop(lua) != 1) raise_reply(lua, "ERR redis.set_repl() requires one argument.");
  if ((truncated(lua_tonumber(lua, 1)) & ~3) != 0) {
    raise_reply(lua, "ERR Invalid replication flags. Use REPL_AOF, REPL_REPLICA, REPL_ALL or REPL_NONE.");
  }
  return 0;
}

// Helpers.

int sha1hex(lua_State* lua) {
  if (lua_gettop(lua) != 1) raise_reply(lua, "ERR wrong number of arguments");
  const View text = view_at(lua, 1);
  charge(32 + text.size() / 2);
  push(lua, Digest::of(text).view());
  return 1;
}

// Else an error is pushed, to be returned.
bool has_one_string(lua_State* lua) {
  if (lua_gettop(lua) == 1 && lua_type(lua, 1) == LUA_TSTRING) return true;
  push_error(lua, "ERR wrong number or type of arguments");
  return false;
}

int error_reply(lua_State* lua) {
  if (!has_one_string(lua)) return 1;
  View text = view_at(lua, 1);
  charge(text.size() / 8);
  text = text.substr(0, text.find('\0')).substr(text.starts_with('-') ? 1 : 0);
  const size_t space = text.find(' ');
  const bool coded = space != View::npos;
  push_error(lua, absl::StrCat(to_absl(coded ? text.substr(0, space) : "ERR"), " ",
                               to_absl(error_line(text.substr(space + 1)))));  // the code may be huge: one copy
  return 1;
}

int status_reply(lua_State* lua) {
  if (!has_one_string(lua)) return 1;
  lua_createtable(lua, 0, 1);
  lua_insert(lua, 1);
  lua_setfield(lua, 1, "ok");
  return 1;
}

int log(lua_State* lua) {
  const int count = lua_gettop(lua);
  if (count < 2) raise_reply(lua, "ERR server.log() requires two arguments or more.");
  if (lua_isnumber(lua, 1) == 0) raise_reply(lua, "ERR First argument must be a number (log level).");
  const int64_t level = truncated(lua_tonumber(lua, 1));
  if (level < kDebug || level > kWarning) raise_reply(lua, "ERR Invalid log level.");
  if (level < kNotice) return 0;
  charge(kLogLineTicks);
  Buffer line(lua);
  for (int index = 2; index <= count; ++index) {
    if (index > 2) line.add(' ');
    line.add(view_at(lua, index));
  }
  const commands::Scope* scope = host_of(lua).scope;
  if (scope == nullptr || !(scope->context.txn.cold() || scope->context.dry)) {
    log_line(level == kWarning ? Severity::kWarning : Severity::kInfo, "a script says " + quoted(line.view()));
  }
  return 0;
}

// The generator is POSIX's lrand48, so that a script that seeds it gets the numbers that Redis gives.
int random(lua_State* lua) {
  Host& host = host_of(lua);
  const uint64_t before = host.random ? *host.random : host.scope->context.rng();
  host.random = (before * 0x5deece66d + 0xb) & 0xffff'ffff'ffff;
  const double fraction = static_cast<double>((*host.random >> 17) % INT32_MAX) / INT32_MAX;
  const int count = lua_gettop(lua);
  if (count > 2) raise(lua, "wrong number of arguments");
  if (count == 0) {
    lua_pushnumber(lua, fraction);
    return 1;
  }
  const double least = count == 1 ? 1 : luaL_checkint(lua, 1);
  const double most = luaL_checkint(lua, count);
  luaL_argcheck(lua, least <= most, count, "interval is empty");
  lua_pushnumber(lua, std::floor(fraction * (most - least + 1)) + least);
  return 1;
}

int randomseed(lua_State* lua) {
  host_of(lua).random = uint64_t{static_cast<uint32_t>(luaL_checkint(lua, 1))} << 16 | 0x330e;
  return 0;
}

// Registering a library's functions.

Flags read_flags(lua_State* lua) {
  if (!lua_istable(lua, -1)) {
    raise_reply(lua, "ERR flags argument to server.register_function must be a table representing function flags");
  }
  Flags flags = 0;
  for (int index = 1; lua_rawgeti(lua, -1, index), !lua_isnil(lua, -1); ++index, lua_pop(lua, 1)) {
    const std::optional<Flags> flag = flag_named(absl::AsciiStrToLower(to_absl(view_at(lua, -1).substr(0, 32))));
    if (!flag) raise_reply(lua, "ERR unknown flag given");
    flags |= *flag;
  }
  lua_pop(lua, 1);
  return flags;
}

Bytes read_text(lua_State* lua, int index, View what) {
  if (lua_isstring(lua, index) == 0) {
    raise_reply(lua, fmt::format("ERR {} to server.register_function must be a string", what));
  }
  const View text = view_at(lua, index);
  Meter::current()->charge_memory(text.size());
  return Bytes(text);
}

// Both leave the callback at index 2.
Function read_named_arguments(lua_State* lua) {
  if (!lua_istable(lua, 1)) {
    raise_reply(lua,
                "ERR calling server.register_function with a single argument is only applicable to Lua table "
                "(representing named arguments).");
  }
  Function function;
  bool named = false;
  lua_settop(lua, 2);
  for (lua_pushnil(lua); lua_next(lua, 1) != 0; lua_settop(lua, 3)) {
    if (lua_isstring(lua, 3) == 0) {
      raise_reply(lua, "ERR named argument key given to server.register_function is not a string");
    }
    const View key = view_at(lua, 3);
    if (commands::is_word(key, "function_name")) {
      function.name = read_text(lua, 4, "function_name argument given");
      named = true;
    } else if (commands::is_word(key, "description")) {
      function.description = read_text(lua, 4, "description argument given");
    } else if (commands::is_word(key, "flags")) {
      function.flags = read_flags(lua);
    } else if (!commands::is_word(key, "callback")) {
      raise_reply(lua, "ERR unknown argument given to server.register_function");
    } else if (!lua_isfunction(lua, 4)) {
      raise_reply(lua, "ERR callback argument given to server.register_function must be a function");
    } else {
      lua_replace(lua, 2);
    }
  }
  if (!named) raise_reply(lua, "ERR server.register_function must get a function name argument");
  if (lua_isnil(lua, 2)) raise_reply(lua, "ERR server.register_function must get a callback argument");
  return function;
}

Function read_positional_arguments(lua_State* lua) {
  Function function{.name = read_text(lua, 1, "first argument")};
  if (!lua_isfunction(lua, 2)) raise_reply(lua, "ERR second argument to server.register_function must be a function");
  return function;
}

int register_function(lua_State* lua) {
  std::vector<Function>* registered = host_of(lua).registered;
  if (registered == nullptr)
    raise_reply(lua, "ERR server.register_function can only be called on FUNCTION LOAD command");
  const int count = lua_gettop(lua);
  if (count < 1 || count > 2) raise_reply(lua, "ERR wrong number of arguments to server.register_function");
  Function function = count == 1 ? read_named_arguments(lua) : read_positional_arguments(lua);
  if (!valid_name(function.name)) raise_reply(lua, kBadName);
  if (function.name.size() > kFunctionNameBytesMax) raise_reply(lua, "ERR a function's name is limited to 1024 bytes");
  charge(kTicksPerUnit + registered->size());
  if (std::ranges::count(*registered, function.name, &Function::name) != 0) {
    raise_reply(lua, "ERR Function already exists in the library");
  }
  registered->push_back(std::move(function));
  lua_rawgeti(lua, LUA_REGISTRYINDEX, kCodeSlot);
  lua_pushvalue(lua, 2);
  lua_rawseti(lua, -2, static_cast<int>(registered->size()));
  return 0;
}

// Pushes a table with what both versions of the `redis` table have.
void push_common_api(lua_State* lua, Host& host, int fields) {
  lua_createtable(lua, 0, fields);
  set_host_functions(lua, host, {{"log", log}});
  set_numbers(lua, {{"LOG_DEBUG", kDebug},
                    {"LOG_VERBOSE", kVerbose},
                    {"LOG_NOTICE", kNotice},
                    {"LOG_WARNING", kWarning},
                    {"REDIS_VERSION_NUM", kRedisVersionNumber}});
  push(lua, kRedisVersion);
  lua_setfield(lua, -2, "REDIS_VERSION");
}

int reply_with(lua_State* lua, bool answer) {
  lua_pushboolean(lua, answer ? 1 : 0);
  return 1;
}

}  // namespace

void open_redis(lua_State* lua, Host& host) {
  push_common_api(lua, host, 32);
  set_host_functions(lua, host,
                     {{"call", call}, {"pcall", pcall}, {"setresp", setresp}, {"acl_check_cmd", acl_check_cmd}});
  set_functions(lua, {{"sha1hex", sha1hex},
                      {"error_reply", error_reply},
                      {"status_reply", status_reply},
                      {"set_repl", set_repl},
                      {"replicate_commands", [](lua_State* state) { return reply_with(state, true); }},
                      {"breakpoint", [](lua_State* state) { return reply_with(state, false); }},
                      {"debug", [](lua_State*) { return 0; }}});
  set_numbers(lua, {{"REPL_NONE", 0}, {"REPL_AOF", 1}, {"REPL_SLAVE", 2}, {"REPL_REPLICA", 2}, {"REPL_ALL", 3}});
  lua_pushvalue(lua, -1);
  lua_setglobal(lua, "server");
  lua_setglobal(lua, "redis");

  lua_getglobal(lua, "math");
  set_host_functions(lua, host, {{"random", random}, {"randomseed", randomseed}});
  lua_pop(lua, 1);
}

void push_loading_api(lua_State* lua, Host& host) {
  push_common_api(lua, host, 8);
  set_host_functions(lua, host, {{"register_function", register_function}});
}

}  // namespace lockstep::script
