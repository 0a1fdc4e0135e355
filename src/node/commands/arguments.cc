#include "node/commands/arguments.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <charconv>
#include <cmath>

#include "common/base/glob.h"

namespace lockstep::commands {
namespace {

constexpr uint64_t kGlobStepsPerUnit = 128;
constexpr uint64_t kGlobStepsBetweenPauses = 512 * kGlobStepsPerUnit;
constexpr int64_t kScanCountMax = 10'000;
constexpr int64_t kTimeoutMsMax = int64_t{100} * 365 * 24 * 3600 * 1000;  // keeps sums of Instants from overflowing

template <typename T>
T value_or_refuse(std::optional<T> parsed, View error) {
  if (!parsed) refuse(error);
  return *parsed;
}

Duration checked_timeout(int64_t timeout_ms, UnixMs now) {
  if (timeout_ms < 0) refuse("ERR timeout is negative");
  if (timeout_ms > INT64_MAX - now) refuse("ERR timeout is out of range");
  return std::chrono::milliseconds(std::min(timeout_ms, kTimeoutMsMax));
}

}  // namespace

Bytes wrong_arity(View command_name) {
  return fmt::format("ERR wrong number of arguments for '{}' command", command_name);
}

int64_t to_integer(View argument, View error) { return value_or_refuse(parse_integer(argument), error); }

int64_t to_integer_in(View argument, int64_t least, int64_t most, View error) {
  const int64_t value = to_integer(argument, error.empty() ? kNotInteger : error);
  if (value >= least && value <= most) return value;
  if (!error.empty()) refuse(error);
  refuse(fmt::format("ERR value is out of range, value must between {} and {}", least, most));
}

int64_t to_count(View argument, View error) { return to_integer_in(argument, 0, INT64_MAX, error); }

double to_double(View argument, View error) { return value_or_refuse(parse_double(argument), error); }

// Reading or printing one takes arithmetic on numbers as long as its exponent.
long double to_long_double(const Call& call, View argument, View error) {
  constexpr int kExponentPerUnit = 256;
  const long double value = value_or_refuse(parse_long_double(argument), error);
  if (call.context().catalog.has(Feature::kSlowStepsCharged) && std::isfinite(value) && value != 0) {
    call.txn().charge(std::abs(std::ilogb(value)) / kExponentPerUnit);
  }
  return value;
}

int to_database(View argument, int64_t databases) {
  const int64_t index = to_integer_in(argument, INT32_MIN, INT32_MAX);
  if (index < 0 || index >= databases) refuse("ERR DB index is out of range");
  return static_cast<int>(index);
}

Duration to_timeout_from_seconds(const Call& call, View argument) {
  const long double timeout_ms = to_long_double(call, argument, "ERR timeout is not a float or out of range") * 1000;
  if (timeout_ms > static_cast<long double>(INT64_MAX)) refuse("ERR timeout is out of range");
  return checked_timeout(static_cast<int64_t>(std::ceil(std::max(timeout_ms, -1.0L))), call.context().now);
}

Duration to_timeout_from_ms(View argument, UnixMs now) {
  return checked_timeout(to_integer(argument, "ERR timeout is not an integer or out of range"), now);
}

int64_t checked_sum(int64_t value, int64_t increment) {
  int64_t sum = 0;
  if (__builtin_add_overflow(value, increment, &sum)) refuse(kOverflow);
  return sum;
}

void check_value_size(uint64_t bytes) {
  if (bytes > cache::kValueBytesMax) refuse("ERR string exceeds maximum allowed size (proto-max-bulk-len)");
}

bool matches_pattern(cache::Txn& txn, View pattern, View text) {
  const bool is_capped = txn.streams() || txn.prices().large_jobs;  // or one match might go on for hours
  const uint64_t units = std::min(txn.limit().units, is_capped ? cache::WorkLimit().units : UINT64_MAX);
  const uint64_t allowed = std::min(units, UINT64_MAX / kGlobStepsPerUnit) * kGlobStepsPerUnit;
  GlobMatch match(txn.prices().searches ? GlobMatch::Method::kLinearIfShort : GlobMatch::Method::kBacktracking);
  for (uint64_t steps = 0;; txn.pause_owing(steps / kGlobStepsPerUnit)) {
    const uint64_t until = std::min(allowed, steps + kGlobStepsBetweenPauses + pattern.size());
    uint64_t steps_left = until - steps;
    const std::optional<bool> matched = match.run(pattern, text, steps_left);
    steps = until - steps_left;
    if (matched) {
      txn.charge(steps / kGlobStepsPerUnit);
      return *matched;
    }
    if (until < allowed) continue;
    if (txn.prices().searches) txn.charge(units + 1);  // so it bounces if only its allowance has run out
    throw cache::OverWorkLimit{};
  }
}

uint64_t to_cursor(View argument) {
  if (argument.empty()) return 0;
  const bool negative = argument.starts_with('-');
  if (negative || argument.starts_with('+')) argument.remove_prefix(1);
  uint64_t cursor = 0;
  const char* end = argument.data() + argument.size();
  const auto [stop, error] = std::from_chars(argument.data(), end, cursor);
  if (error != std::errc{} || stop != end) refuse("ERR invalid cursor");
  return negative ? -cursor : cursor;  // a client that keeps it in a signed integer sends it back negative
}

ScanOptions ScanOptions::parse(Args args, size_t first) {
  ScanOptions scan;
  for (Options options(args, first); options.more();) {
    if (options.take("count", 1)) {
      const int64_t count = to_integer(options.next());
      if (count < 1) refuse(kSyntaxError);
      scan.count = std::min(count, kScanCountMax);
    } else if (options.take("match", 1)) {
      scan.pattern = options.next();
    } else if (is_word(args[0], "scan") && options.take("type", 1)) {
      scan.type = options.next();
    } else if (options.take("novalues")) {
      if (!is_word(args[0], "hscan")) refuse("ERR NOVALUES option can only be used in HSCAN");
      scan.names_only = true;
    } else if (options.take("noscores")) {
      if (!is_word(args[0], "zscan")) refuse("ERR NOSCORES option can only be used in ZSCAN");
      scan.names_only = true;
    } else {
      refuse(kSyntaxError);
    }
  }
  return scan;
}

bool delete_key(Call& call, View key) {
  keyspace::Object object = call.db.find(key);
  if (!object) return false;
  call.db.erase(object);
  call.db.notify(keyspace::kGeneric, "del", key);
  return true;
}

void reply_cursor(resp::Reply& reply, uint64_t cursor) {
  const fmt::format_int text(cursor);
  reply.array(2);
  reply.bulk({text.data(), text.size()});
}

void reply_help(resp::Reply& reply, View container) {
  const auto upper = [](View name) { return absl::AsciiStrToUpper(to_absl(name)); };
  const std::span<const Command* const> listed = subcommands(container);
  reply.array(1 + 2 * listed.size());
  reply.status(fmt::format("{} <subcommand> [<arg> [value] [opt] ...]. Subcommands are:", upper(container)));
  for (const Command* command : listed) {
    const Bytes name = upper(command->name.substr(container.size() + 1));
    reply.status(command->syntax.empty() ? name : fmt::format("{} {}", name, command->syntax));
    reply.status(fmt::format("    {}", command->summary));
  }
}

void visit_counted_keys(Args args, size_t count_index, Visitor<void(size_t index)> visit) {
  if (count_index >= args.size()) return;
  const int64_t count = parse_integer(args[count_index]).value_or(-1);
  if (count < 0 || static_cast<size_t>(count) >= args.size() - count_index) return;
  for (int64_t i = 1; i <= count; ++i) visit(count_index + i);
}

}  // namespace lockstep::commands
