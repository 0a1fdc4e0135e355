#include "node/script/for_redis.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace lockstep::script {
namespace {

// Each call looks up `redis` anew, since that is another table once the library has loaded.
constexpr View kDefinition =
    "local server = {LOG_DEBUG = 0, LOG_VERBOSE = 1, LOG_NOTICE = 2, LOG_WARNING = 3, REPL_NONE = 0, REPL_AOF = 1, "
    "REPL_SLAVE = 2, REPL_REPLICA = 2, REPL_ALL = 3, REDIS_VERSION = redis.REDIS_VERSION, "
    "REDIS_VERSION_NUM = redis.REDIS_VERSION_NUM} "
    "do local names = {'register_function', 'log', 'call', 'pcall', 'setresp', 'acl_check_cmd', 'sha1hex', "
    "'error_reply', 'status_reply', 'set_repl', 'replicate_commands', 'breakpoint', 'debug'} for i = 1, #names do "
    "local name = names[i] server[name] = function(...) return redis[name](...) end end end; ";

bool is_in_name(char byte) { return absl::ascii_isalnum(byte) || byte == '_'; }

size_t length_through(View code, View end, size_t from) {
  const size_t found = code.find(end, from);
  return found == View::npos ? code.size() : found + end.size();
}

// Of the long string that begins there, or 0.
size_t long_string_length(View code) {
  const size_t second = code.find_first_not_of('=', 1);
  if (!code.starts_with('[') || second == View::npos || code[second] != '[') return 0;
  return length_through(code, "]" + Bytes(second - 1, '=') + "]", second);
}

size_t token_length(View code) {
  if (code.starts_with("--")) {
    const size_t length = long_string_length(code.substr(2));
    return length > 0 ? 2 + length : std::min(code.find_first_of("\r\n"), code.size());
  }
  if (code[0] == '"' || code[0] == '\'') {
    size_t end = 1;
    while (end < code.size() && code[end] != code[0]) end += code[end] == '\\' ? 2 : 1;
    return std::min(end + 1, code.size());
  }
  if (code.starts_with("..")) return code.starts_with("...") ? 3 : 2;
  if (absl::ascii_isdigit(code[0]))
    return std::ranges::find_if(code, [](char byte) { return !is_in_name(byte) && byte != '.'; }) - code.begin();
  if (is_in_name(code[0])) return std::ranges::find_if_not(code, is_in_name) - code.begin();
  return std::max<size_t>(long_string_length(code), 1);
}

struct Uses {
  std::vector<size_t> of_server;  // offsets
  bool are_global = true;         // surely, and those of `redis` too
};

// A name that follows `=`, or stands before `.`, is not being declared, and is no key in a table.
Uses uses_in(View code) {
  Uses uses;
  View previous;
  bool needs_dot = false;
  for (size_t offset = 0; offset < code.size();) {
    const View token = code.substr(offset, token_length(code.substr(offset)));
    const size_t start = std::exchange(offset, offset + token.size());
    if (absl::ascii_isspace(token[0]) || token.starts_with("--")) continue;
    if (needs_dot && token != ".") uses.are_global = false;
    const bool is_variable = (token == "server" || token == "redis") && previous != "." && previous != ":";
    if (is_variable && token == "server") uses.of_server.push_back(start);
    needs_dot = is_variable && previous != "=";
    previous = token;
  }
  if (needs_dot) uses.are_global = false;
  return uses;
}

}  // namespace

Bytes source_for_redis(View source) {
  const size_t start = length_through(source, "\n", 0);
  const View code = source.substr(start);
  const Uses uses = uses_in(code);
  Bytes result(source);
  if (uses.of_server.empty() || code.starts_with(kDefinition)) return result;
  // Lua bounds a function's locals and upvalues, and the definition takes one of each.
  if (!uses.are_global) return result.insert(start, kDefinition);
  result.resize(start);
  size_t copied = 0;
  for (const size_t offset : uses.of_server) {
    result.append(code.substr(copied, offset - copied)).append("redis");
    copied = offset + View("server").size();
  }
  return result.append(code.substr(copied));
}

}  // namespace lockstep::script
