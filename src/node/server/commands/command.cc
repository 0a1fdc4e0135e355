// COMMAND, which describes the command table in Redis's terms.
#include <absl/strings/ascii.h>

#include "common/base/glob.h"
#include "node/commands/arguments.h"
#include "node/commands/categories.h"
#include "node/server/clients.h"
#include "node/server/commands/info.h"

namespace lockstep::server {
namespace {

using commands::Command;

// A command, or a container of subcommands.
struct Listing {
  Command command;
  View group;
  std::vector<Listing> parts;
};

const std::map<View, Listing>& listings() {
  static const std::map<View, Listing> all = [] {
    std::map<View, Listing> found;
    for (const commands::Family& family : commands::families()) {
      for (const Command& command : family.commands) {
        if (command.has(commands::kUnsupported)) continue;
        const View name = command.name.substr(0, command.name.find('|'));
        const Command container{.name = name, .arity = -2, .summary = "A container of subcommands."};
        Listing& listing = found.try_emplace(name, Listing{container, family.group}).first->second;
        if (name == command.name) {
          listing.command = command;
        } else {
          listing.parts.push_back({command, family.group});
        }
      }
    }
    return found;
  }();
  return all;
}

const Listing* find_listing(View any_case) {
  const Bytes name = absl::AsciiStrToLower(to_absl(any_case.substr(0, 64)));
  const auto top = listings().find(View(name).substr(0, name.find('|')));
  if (top == listings().end()) return nullptr;
  if (top->first == name) return &top->second;
  const auto part =
      std::ranges::find(top->second.parts, View(name), [](const Listing& one) { return one.command.name; });
  return part == top->second.parts.end() ? nullptr : &*part;
}

// Those that the arguments name, or all. An unknown one is null.
std::vector<const Listing*> chosen(const Call& call) {
  if (call.args.size() > 2 + 4 * listings().size()) refuse("ERR too many command names");
  std::vector<const Listing*> list;
  for (size_t i = 2; i < call.args.size(); ++i) list.push_back(find_listing(call.args[i]));
  if (!list.empty()) return list;
  for (const auto& [name, listing] : listings()) list.push_back(&listing);
  return list;
}

// redis-py in cluster mode routes these by their flag, and knows no other way for PUBLISH.
bool is_of_channels(const Command& command) {
  return command.name.ends_with("publish") || command.name.ends_with("subscribe") ||
         (command.name.starts_with("pubsub|") && command.name != "pubsub|help");
}

std::vector<Bytes> flags_of(const Command& command) {
  constexpr std::pair<commands::Flag, View> kNames[] = {
      {commands::kWrite, "write"},       {commands::kGrows, "denyoom"},     {commands::kAdmin, "admin"},
      {commands::kNoScript, "noscript"}, {commands::kBlocking, "blocking"}, {commands::kFast, "fast"}};
  std::vector<Bytes> flags;
  if (command.has(commands::kRead) && !command.has(commands::kWrite)) flags.emplace_back("readonly");
  for (const auto& [flag, name] : kNames) {
    if (command.has(flag)) flags.emplace_back(name);
  }
  if (is_of_channels(command)) flags.emplace_back("pubsub");
  if (command.keys.find != nullptr) flags.emplace_back("movablekeys");
  return flags;
}

std::vector<Bytes> categories_of(const Listing& listing) {
  const Command* command = commands::find_command(listing.command.name);
  if (command == nullptr) return {"@slow"};  // a mere container
  std::vector<Bytes> categories;
  for (const View name : commands::names_of(commands::categories_of(commands::redis_form_of(*command))))
    categories.push_back(fmt::format("@{}", name));
  return categories;
}

void write_words(resp::Reply& reply, const std::vector<Bytes>& words) {
  reply.set(words.size());
  for (const Bytes& word : words) reply.status(word);
}

std::vector<Bytes> key_flags_of(const Command& command) {
  return command.has(commands::kWrite) ? std::vector<Bytes>{"RW", "access", "update"}
                                       : std::vector<Bytes>{"RO", "access"};
}

void write_key_specs(resp::Reply& reply, const Command& command) {
  const commands::KeySpec& keys = command.keys;
  const bool fixed = keys.first > 0 && keys.find == nullptr;
  reply.set(fixed ? 1 : 0);
  if (!fixed) return;
  Fields spec(reply, 3);
  write_words(spec.named("flags"), key_flags_of(command));
  Fields(Fields(spec.named("begin_search"), 2).text("type", "index").named("spec"), 1).integer("index", keys.first);
  Fields(Fields(spec.named("find_keys"), 2).text("type", "range").named("spec"), 3)
      .integer("lastkey", keys.last < 0 ? keys.last : keys.last - keys.first)
      .integer("keystep", keys.step)
      .integer("limit", 0);
}

void write_info(resp::Reply& reply, const Listing& listing) {
  const Command& command = listing.command;
  reply.array(10);
  reply.bulk(command.name);
  reply.integer(command.arity);
  write_words(reply, flags_of(command));
  // A shard channel is routed as a key.
  const commands::KeySpec keys = command.name == "spublish" ? commands::KeySpec{1, 1, 1} : command.keys;
  for (const int position : {keys.first, keys.last, keys.step}) reply.integer(position);
  write_words(reply, categories_of(listing));
  reply.set(0);
  write_key_specs(reply, command);
  reply.array(listing.parts.size());
  for (const Listing& part : listing.parts) write_info(reply, part);
}

// Cuts a syntax line at the spaces outside brackets. Each piece is shown as one argument, which redis-cli makes its
// hints from.
void write_arguments(resp::Reply& reply, View syntax) {
  std::vector<View> pieces;
  int depth = 0;
  for (size_t start = 0, end = 0; end <= syntax.size(); ++end) {
    const char character = end < syntax.size() ? syntax[end] : ' ';
    depth += View("[(<").find(character) != View::npos ? 1 : View("])>").find(character) != View::npos ? -1 : 0;
    if (character != ' ' || depth > 0) continue;
    if (end > start) pieces.push_back(syntax.substr(start, end - start));
    start = end + 1;
  }
  reply.array(pieces.size());
  for (const View piece : pieces) {
    const bool optional = piece.starts_with('[') && piece.ends_with(']');
    const View text = optional ? piece.substr(1, piece.size() - 2) : piece;
    Fields fields(reply, optional ? 4 : 3);
    fields.text("name", text).text("type", "string").text("display_text", text);
    if (optional) write_words(fields.named("flags"), {"optional"});
  }
}

void write_docs(resp::Reply& reply, const Listing& listing) {
  const Command& command = listing.command;
  reply.bulk(command.name);
  Fields fields(reply, 2 + (command.syntax.empty() ? 0 : 1) + (listing.parts.empty() ? 0 : 1));
  fields.text("summary", command.summary).text("group", listing.group);
  if (!command.syntax.empty()) write_arguments(fields.named("arguments"), command.syntax);
  if (!listing.parts.empty()) fields.named("subcommands").map(listing.parts.size());
  for (const Listing& part : listing.parts) write_docs(reply, part);
}

void info(Call& call) {
  const std::vector<const Listing*> list = chosen(call);
  resp::Reply reply = call.reply();
  reply.array(list.size());
  for (const Listing* listing : list) listing == nullptr ? reply.null() : write_info(reply, *listing);
}

void docs(Call& call) {
  std::vector<const Listing*> list = chosen(call);
  std::erase(list, nullptr);
  resp::Reply reply = call.reply();
  reply.map(list.size());
  for (const Listing* listing : list) write_docs(reply, *listing);
}

void count(Call& call) { call.reply().integer(std::ssize(listings())); }

void list(Call& call) {
  const resp::Args args = call.args;
  const bool filtered = args.size() == 5 && commands::is_word(args[2], "filterby");
  const auto by = [&](View word) { return filtered && commands::is_word(args[3], word); };
  if (args.size() > 2 && !by("pattern") && !by("aclcat") && !by("module")) refuse(commands::kSyntaxError);
  const Bytes value = filtered ? absl::AsciiStrToLower(to_absl(args[4].substr(0, kKiB))) : "";
  std::vector<View> names;
  const auto consider = [&](const Listing& listing) {
    if (!filtered || (by("pattern") && glob_match(value, listing.command.name)) ||
        (by("aclcat") && std::ranges::count(categories_of(listing), "@" + value) > 0)) {
      names.push_back(listing.command.name);
    }
  };
  for (const auto& [name, listing] : listings()) {
    consider(listing);
    std::ranges::for_each(listing.parts, consider);
  }
  resp::Reply reply = call.reply();
  reply.array(names.size());
  for (const View name : names) reply.bulk(name);
}

template <bool WithFlags>
void get_keys(Call& call) {
  const resp::Args args = call.args.subspan(2);
  const Command* command = commands::lookup(args);
  if (command == nullptr) {
    refuse(find_listing(args[0]) == nullptr ? "ERR Invalid command specified"
                                            : "ERR Invalid number of arguments specified for command");
  }
  if (command->keys.first == 0 && command->keys.find == nullptr) refuse("ERR The command has no key arguments");
  std::vector<View> keys;
  commands::for_each_key(*command, args, [&](size_t index) { keys.push_back(args[index]); });
  if (keys.empty() && !command->has(commands::kHidden)) refuse("ERR Invalid arguments specified for command");
  resp::Reply reply = call.reply();
  reply.array(keys.size());
  for (const View key : keys) {
    if (WithFlags) reply.array(2);
    reply.bulk(key);
    if (WithFlags) write_words(reply, key_flags_of(*command));
  }
}

}  // namespace

std::vector<Handler> command_handlers() {
  return {{"command", info},
          {"command|info", info},
          {"command|docs", docs},
          {"command|count", count},
          {"command|list", list},
          {"command|getkeys", get_keys<false>},
          {"command|getkeysandflags", get_keys<true>}};
}

}  // namespace lockstep::server
