#include "node/commands/rules.h"

#include <atomic>

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/base/glob.h"

namespace lockstep::commands {
namespace {

constexpr size_t kTextBytesMax = 4 * kKiB;  // it travels with each of the user's scripts
// In logs of behaviour 3, this in front of rules says that the words for commands of behaviour 4 were left out.
constexpr char kAbridged = ' ';

// Matching is not charged as work, so it gets a few steps for each byte, and enough for any pattern on an ordinary
// name. Past that, the name is not allowed.
bool matches(View pattern, View name, uint32_t behaviour) {
  uint64_t steps = 8 * (pattern.size() + name.size()) + (has_feature(behaviour, Feature::kRefinedRules) ? 16'384 : 1);
  return glob_match_within(pattern, name, steps).value_or(false);
}

// These only say how to run another command, or belong to logging in and out.
bool is_always_allowed(const Command& command) {
  constexpr auto kNames = std::to_array<View>({"auth", "hello", "quit", "reset", "strict", "once", "consistency"});
  return command.has(kLocal) && std::ranges::count(kNames, command.name) > 0;
}

bool is_in(const Command& command, View category) {
  return (categories_of(command) & category_named(category).value_or(0)) != 0;
}

View container_of(const Command& command) { return command.name.substr(0, command.name.find('|')); }
bool is_publish(const Command& command) { return command.name == "publish" || command.name == "spublish"; }

// Their channels are declared as keys, for clients that route by slot.
bool names_shard_channels(const Command& command) {
  return command.name == "ssubscribe" || command.name == "sunsubscribe";
}

}  // namespace

Result<Rules> Rules::parse(View text) {
  Rules rules;
  for (const absl::string_view word : absl::StrSplit(to_absl(text), ' ', absl::SkipEmpty())) {
    RETURN_IF_ERROR(rules.add(from_absl(word)));
  }
  return rules;
}

Rules Rules::of(const Scope& scope) {
  Rules rules = parse(scope.rules).value_or(Rules());
  rules.text_ = scope.rules;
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
  allows_once_ = -1;
  text_.append(text_.empty() ? "" : " ").append(word);
  return {};
}

Status Rules::add_commands(bool allows, View name) {
  CommandRule rule{allows};
  if (name.starts_with('@')) {
    rule.categories = category_named(name.substr(1)).value_or(0);
    if (rule.categories == 0) return failure("there is no such category");
  } else {
    const Command* command = find_command(name);
    if (command == nullptr && subcommands(name).empty()) return failure("there is no such command");
    // Rules go into the log with a script, where a node of behaviour 5 could not parse that name.
    if (command != nullptr && command->has(kSince6)) return failure("that command cannot be named in a rule");
    rule.name = name;
  }
  commands_.push_back(std::move(rule));
  return {};
}

void Rules::add_keys(View pattern, bool writes) {
  keys_.push_back({Bytes(pattern), writes});
  reads_every_key_ = reads_every_key_ || pattern == "*";
}

// `+lockstep` is given for its harmless subcommands, so it does not grant a dangerous command in another form.
bool Rules::allows(const Command& command, const Command& form) const {
  const Categories categories = categories_of(form);
  const bool guarded = &form != &command && is_in(form, "dangerous");
  const auto last = std::find_if(commands_.rbegin(), commands_.rend(), [&](const CommandRule& rule) {
    return (rule.categories & categories) != 0 || rule.name == form.name || rule.name == container_of(form) ||
           rule.name == command.name || (rule.name == container_of(command) && !(guarded && rule.allows));
  });
  return last != commands_.rend() && last->allows;
}

// ONCE writes to the cluster, whatever it wraps. Unless a rule names it, it goes with a right to change something.
bool Rules::allows_once() const {
  const auto named = std::ranges::find(commands_.rbegin(), commands_.rend(), "once", &CommandRule::name);
  if (named != commands_.rend()) return named->allows;
  const auto changes_something = [&](const Command& command) {
    if (!command.has(kWrite) || command.has(kLocal) || is_in(command, "scripting")) return false;
    if (!allows(command, redis_form_of(command))) return false;
    if (is_publish(command)) return !channels_.empty();
    return (command.keys.first == 0 && command.keys.find == nullptr) || std::ranges::any_of(keys_, &KeyRule::writes);
  };
  return std::ranges::any_of(
      families(), [&](const Family& family) { return std::ranges::any_of(family.commands, changes_something); });
}

bool Rules::allows_key(View key, bool writes, uint32_t behaviour) const {
  return std::ranges::any_of(
      keys_, [&](const KeyRule& rule) { return (rule.writes || !writes) && matches(rule.pattern, key, behaviour); });
}

bool Rules::allows_channels(const Command& command, Args args, uint32_t behaviour) const {
  const bool publishes = is_publish(command);
  const bool patterns = command.name == "psubscribe";
  if (!publishes && !patterns && command.name != "subscribe" && command.name != "ssubscribe") return true;
  const Args names = args.subspan(1, publishes ? std::min<size_t>(args.size() - 1, 1) : args.size() - 1);
  return std::ranges::all_of(names, [&](View name) {
    return std::ranges::any_of(channels_, [&](const Bytes& allowed) {
      return patterns ? allowed == "*" || allowed == name : matches(allowed, name, behaviour);
    });
  });
}

std::optional<Bytes> Rules::forbidden(const Command& command, Args args, uint32_t behaviour) const {
  bool allowed = true;
  if ((command.name == "once" || command.name == "lockstep|imports") &&
      has_feature(behaviour, Feature::kRefinedRules)) {
    const std::atomic_ref<int8_t> known(allows_once_);
    if (known < 0) known = allows_once() ? 1 : 0;
    allowed = known > 0;
  } else if (!is_always_allowed(command)) {
    allowed = allows(command, has_feature(behaviour, Feature::kRefinedRules) ? redis_form_of(command) : command);
  }
  // The script was sent just before those commands came into force, without the words about them.
  if (has_feature(behaviour, Feature::kAbridgedRules) && command.has(kSince4) && text_.starts_with(kAbridged))
    allowed = false;
  if (!allowed) return fmt::format("NOPERM this user has no permissions to run the '{}' command", command.name);
  bool keys_allowed = true;
  if (!has_feature(behaviour, Feature::kRefinedRules) || !names_shard_channels(command)) {
    for_each_key(command, args, [&](size_t index) {
      keys_allowed = keys_allowed && allows_key(args[index], command.has(kWrite), behaviour);
    });
  }
  if (!keys_allowed) return "NOPERM No permissions to access a key";
  if (!allows_channels(command, args, behaviour)) return "NOPERM No permissions to access a channel";
  return std::nullopt;
}

}  // namespace lockstep::commands
