// Reading a command's arguments as Redis does. Whatever is malformed is refused with Redis's error text.
#pragma once

#include "common/base/numbers.h"
#include "node/commands/command.h"

namespace lockstep::commands {

constexpr View kSyntaxError = "ERR syntax error";
constexpr View kNotInteger = "ERR value is not an integer or out of range";
constexpr View kNotFloat = "ERR value is not a valid float";
constexpr View kNotPositive = "ERR value is out of range, must be positive";
constexpr View kNoSuchKey = "ERR no such key";
constexpr View kIndexOutOfRange = "ERR index out of range";
constexpr View kOverflow = "ERR increment or decrement would overflow";
constexpr View kNotFinite = "ERR increment would produce NaN or Infinity";

Bytes wrong_arity(View command_name);  // the error text; the name is in lower case

// Whether `argument` is `word` in any case. `word` is in lower case.
constexpr bool is_word(View argument, View word) {
  if (argument.size() != word.size()) return false;
  for (size_t i = 0; i < word.size(); ++i) {
    const char character = argument[i];
    if ((character >= 'A' && character <= 'Z' ? character + ('a' - 'A') : character) != word[i]) return false;
  }
  return true;
}

int64_t to_integer(View argument, View error = kNotInteger);
// Without an `error`, the texts are kNotInteger and one that names the bounds.
int64_t to_integer_in(View argument, int64_t least, int64_t most, View error = {});
int64_t to_count(View argument, View error = kNotPositive);  // zero or more
double to_double(View argument, View error = kNotFloat);
long double to_long_double(const Call& call, View argument, View error = kNotFloat);
int to_database(View argument, int64_t databases);
inline int to_database(const Call& call, View argument) {
  return to_database(argument, call.context().catalog.database_count());
}

// The timeout of a blocking command; zero means for ever.
Duration to_timeout_from_seconds(const Call& call, View argument);
Duration to_timeout_from_ms(View argument, UnixMs now);

int64_t checked_sum(int64_t value, int64_t increment);  // refuses with kOverflow
void check_value_size(uint64_t bytes);                  // refuses a string or element past cache::kValueBytesMax

// Walks options from left to right:
//   for (Options options(call.args, 3); options.more();) {
//     if (options.take("nx")) nx = true;
//     else if (options.take("count", 1)) count = to_integer(options.next());
//     else refuse(kSyntaxError);
//   }
class Options {
 public:
  Options(Args args, size_t first) : rest_(args.subspan(std::min(first, args.size()))) {}

  bool more() const { return !rest_.empty(); }
  Args rest() const { return rest_; }
  // Steps over the next argument if it is `word` and at least `values` more follow it.
  bool take(View word, size_t values = 0) {
    if (rest_.size() <= values || !is_word(rest_.front(), word)) return false;
    rest_ = rest_.subspan(1);
    return true;
  }
  View next() {
    if (rest_.empty()) refuse(kSyntaxError);
    const View argument = rest_.front();
    rest_ = rest_.subspan(1);
    return argument;
  }

 private:
  Args rest_;
};

// A glob match whose steps are charged as work.
bool matches_pattern(cache::Txn& txn, View pattern, View text);

uint64_t to_cursor(View argument);

// What follows the cursor of SCAN, HSCAN, SSCAN and ZSCAN.
struct ScanOptions {
  static ScanOptions parse(Args args, size_t first);
  bool matches(cache::Txn& txn, View text) const { return pattern == "*" || matches_pattern(txn, pattern, text); }

  View pattern = "*";
  size_t count = 10;  // a hint, so it is capped at what one step may do
  std::optional<View> type;
  bool names_only = false;  // NOVALUES or NOSCORES
};

bool delete_key(Call& call, View key);  // and publishes that; returns whether it existed

// The start of a reply of the SCAN family: the caller adds the array of results.
void reply_cursor(resp::Reply& reply, uint64_t cursor);
// The reply of a HELP subcommand: one line for each subcommand in the table.
void reply_help(resp::Reply& reply, View container);
inline void help(Call& call) { reply_help(call.reply, call.args[0]); }

// For KeySpec::find: the keys that follow a count at `count_index`. Visits nothing if the count is wrong.
void visit_counted_keys(Args args, size_t count_index, Visitor<void(size_t index)> visit);

}  // namespace lockstep::commands
