#include "node/commands/categories.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace lockstep::commands {
namespace {

constexpr auto kNames =
    std::to_array<View>({"keyspace", "read",   "write",       "set",       "sortedset",  "list",        "hash",
                         "string",   "bitmap", "hyperloglog", "geo",       "stream",     "pubsub",      "admin",
                         "fast",     "slow",   "blocking",    "dangerous", "connection", "transaction", "scripting"});

Categories bit(View name) { return category_named(name).value_or(0); }

bool is_among(const Command& command, std::initializer_list<View> names) {
  const View container = command.name.substr(0, command.name.find('|'));
  return !command.name.ends_with("|help") &&
         std::ranges::any_of(names, [&](View name) { return name == command.name || name == container; });
}

Categories of_group(const Command& command, View group) {
  if (is_among(command, {"sort", "sort_ro"})) return bit("set") | bit("sortedset") | bit("list");
  if (is_among(command, {"wait", "waitaof", "command", "asking", "readonly", "readwrite", "consistency"})) {
    return bit("connection");
  }
  if (is_among(command, {"memory"})) return 0;
  if (group == "generic" || is_among(command, {"dbsize", "flushall", "flushdb", "swapdb"})) return bit("keyspace");
  if (group == "sorted-set") return bit("sortedset");
  return bit(group == "transactions" ? "transaction" : group);
}

// What a script or a message may do is not counted as reading or writing.
Categories of_access(const Command& command, View group) {
  if (group == "pubsub" || group == "connection") return 0;
  if (group == "scripting" && !command.name.starts_with("function|")) return 0;
  if (command.has(kWrite)) return bit("write");
  return command.has(kRead) && group != "scripting" ? bit("read") : 0;
}

Categories derive(const Command& command, View group) {
  // Any user of a plain kind may look at these, but Redis keeps them for administrators.
  const bool admin =
      command.has(kAdmin) || is_among(command, {"client|list", "client|no-evict", "cluster|replicas", "cluster|slaves",
                                                "config", "lastsave", "latency", "module", "role"});
  const bool dangerous = admin || is_among(command, {"flushall", "flushdb", "swapdb", "keys", "sort", "sort_ro",
                                                     "restore", "migrate", "info"});
  return of_group(command, group) | of_access(command, group) | bit(command.has(kFast) ? "fast" : "slow") |
         (admin ? bit("admin") : 0) | (command.has(kBlocking) ? bit("blocking") : 0) |
         (dangerous ? bit("dangerous") : 0);
}

}  // namespace

std::optional<Categories> category_named(View name) {
  if (name == "all") return ~Categories{0};
  const auto index = static_cast<size_t>(std::ranges::find(kNames, name) - kNames.begin());
  return index < kNames.size() ? std::optional(Categories{1} << index) : std::nullopt;
}

Categories categories_of(const Command& command) {
  static const auto kByCommand = [] {
    absl::flat_hash_map<View, Categories> all;
    for (const Family& family : families()) {
      for (const Command& each : family.commands) all[each.name] = derive(each, family.group);
    }
    return all;
  }();
  return kByCommand.at(command.name);
}

const Command& redis_form_of(const Command& command) {
  constexpr std::pair<View, View> kForms[] = {{"lockstep|set", "config|set"},
                                              {"lockstep|commit", "lpop"},
                                              {"lockstep|extend", "restore"},
                                              {"lockstep|watch", "watch"},
                                              {"lockstep|rewatch", "watch"}};
  const auto* form = std::ranges::find(kForms, command.name, &std::pair<View, View>::first);
  return form == std::end(kForms) ? command : *find_command(form->second);
}

std::vector<View> names_of(Categories categories) {
  std::vector<View> names;
  std::ranges::copy_if(kNames, std::back_inserter(names), [&](View name) { return (categories & bit(name)) != 0; });
  return names;
}

}  // namespace lockstep::commands
