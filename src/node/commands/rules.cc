#include "node/commands/rules.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/base/glob.h"

namespace lockstep::commands {
namespace {

constexpr size_t kTextBytesMax = 4 * kKiB;  // it travels with each of the user's scripts

// Matching is not charged as work, so it gets a few steps for each byte. Past that, the name is not allowed.
bool matches(View pattern, View name) {
  uint64_t steps = 8 * (pattern.size() + name.size()) + 1;
  return glob_match_within(pattern, name, steps).value_or(false);
}

// These only say how to run another command, or belong to logging in and out.
bool is_always_allowed(const Command& command) {
  constexpr auto kNames = std::to_array<View>({"auth", "hello", "quit", "reset", "strict", "once", "consistency"});
  return command.has(kLocal) && std::ranges::count(kNames, command.name) > 0;
}

}  // namespace

Result<Rules> Rules::parse(View text) {
  Rules rules;
  for (const absl::string_view word : absl::StrSplit(to_absl(text), ' ', absl::SkipEmpty())) {
    RETURN_IF_ERROR(rules.add(from_absl(word)));
  }
  return rules;
}

Status Rules::add(View word) {
  if (text_.size() + word.size() >= kTextBytesMax) return failure("a user's rules are at most {} bytes", kTextBytesMax);
  const Bytes lower = absl::AsciiStrToLower(to_absl(word));
  if (lower == "allcommands" || lower == "nocommands") return add(lower == "allcommands" ? "+@all" : "-@all");
  if (lower == "allkeys" || lower == "allchannels") return add(lower == "allkeys" ? "~*" : "&*");
  if (lower == "resetkeys") {
    keys_.clear();
    reads_every_key_ = false;
  } else if (lower == "resetchannels") {
    channels_.clear();
  } else if (word.starts_with('+') || word.starts_with('-')) {
    RETURN_IF_ERROR(add_commands(word.front() == '+', View(lower).substr(1)));
  } else if (word.starts_with('~') || lower.starts_with("%rw~") || lower.starts_with("%wr~") ||
             lower.starts_with("%r~")) {
    add_keys(word.substr(word.find('~') + 1), !lower.starts_with("%r~"));
  } else if (word.starts_with('&')) {
    channels_.emplace_back(word.substr(1));
  } else if (lower.starts_with("%w~") || word.starts_with('(')) {
    return failure("write-only keys and selectors are not supported");
  } else {
    return failure("that is no rule");
  }
  text_.append(text_.empty() ? "" : " ").append(word);
  return {};
}

Status Rules::add_commands(bool allows, View name) {
  CommandRule rule{allows};
  if (name.starts_with('@')) {
    rule.categories = category_named(name.substr(1)).value_or(0);
    if (rule.categories == 0) return failure("there is no such category");
  } else {
    if (find_command(name) == nullptr && subcommands(name).empty()) return failure("there is no such command");
    rule.name = name;
  }
  commands_.push_back(std::move(rule));
  return {};
}

void Rules::add_keys(View pattern, bool writes) {
  keys_.push_back({Bytes(pattern), writes});
  reads_every_key_ = reads_every_key_ || pattern == "*";
}

bool Rules::allows(const Command& command) const {
  const Categories categories = categories_of(command);
  const View container = command.name.substr(0, command.name.find('|'));
  const auto last = std::find_if(commands_.rbegin(), commands_.rend(), [&](const CommandRule& rule) {
    return (rule.categories & categories) != 0 || rule.name == command.name || rule.name == container;
  });
  return last != commands_.rend() && last->allows;
}

bool Rules::allows_key(View key, bool writes) const {
  return std::ranges::any_of(
      keys_, [&](const KeyRule& rule) { return (rule.writes || !writes) && matches(rule.pattern, key); });
}

bool Rules::allows_channels(const Command& command, Args args) const {
  const bool publishes = command.name == "publish" || command.name == "spublish";
  const bool patterns = command.name == "psubscribe";
  if (!publishes && !patterns && command.name != "subscribe" && command.name != "ssubscribe") return true;
  const Args names = args.subspan(1, publishes ? std::min<size_t>(args.size() - 1, 1) : args.size() - 1);
  return std::ranges::all_of(names, [&](View name) {
    return std::ranges::any_of(channels_, [&](const Bytes& allowed) {
      return patterns ? allowed == "*" || allowed == name : matches(allowed, name);
    });
  });
}

std::optional<Bytes> Rules::forbidden(const Command& command, Args args) const {
  if (is_always_allowed(command)) return std::nullopt;
  if (!allows(command)) return fmt::format("NOPERM this user has no permissions to run the '{}' command", command.name);
  bool keys_allowed = true;
  for_each_key(command, args,
               [&](size_t index) { keys_allowed = keys_allowed && allows_key(args[index], command.has(kWrite)); });
  if (!keys_allowed) return "NOPERM No permissions to access a key";
  if (!allows_channels(command, args)) return "NOPERM No permissions to access a channel";
  return std::nullopt;
}

}  // namespace lockstep::commands
