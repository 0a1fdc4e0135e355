#include "tools/transfer/effect.h"

#include "node/commands/arguments.h"

namespace lockstep::transfer {
namespace {

using commands::is_word;

// Of an option from that place on, or the number of arguments.
size_t position_of(resp::Args args, View word, size_t from = 2) {
  return std::ranges::find_if(args.subspan(from), [&](View each) { return is_word(each, word); }) - args.begin();
}

bool is_unconditional_set(resp::Args args) {
  constexpr std::array<View, 4> kDeadlines = {"ex", "px", "exat", "pxat"};
  return args.size() == 3 ||
         (args.size() == 5 && std::ranges::any_of(kDeadlines, [&](View word) { return is_word(args[3], word); }));
}

bool sets_deadline(View name) {
  return name.find("expire") != View::npos || name.ends_with("setex") || name.ends_with("getex");
}

SourceKeys::Traits traits_given(View name, resp::Args args) {
  if (name == "restore") return SourceKeys::kTimed | SourceKeys::kTimedFields;
  if (name == "set") return args.size() > 3 ? SourceKeys::kTimed : 0;
  if (!sets_deadline(name)) return 0;
  return name.starts_with('h') ? SourceKeys::kTimedFields : SourceKeys::kTimed;
}

// From Redis 7 on, a source sends every deadline as a time.
std::optional<UnixMs> deadline_given(View name, resp::Args args) {
  const auto at = [&](size_t place) {
    return (place < args.size() ? parse_integer(args[place]) : std::nullopt).value_or(keyspace::kNever);
  };
  if (name == "pexpireat") return at(2);
  if (name == "restore") return at(2) > 0 && position_of(args, "absttl", 4) < args.size() ? at(2) : keyspace::kNever;
  if (name == "set" && position_of(args, "keepttl", 3) == args.size()) return at(position_of(args, "pxat", 3) + 1);
  const bool is_of_key = !name.starts_with('h') && sets_deadline(name);
  if (is_of_key || name == "persist" || name.ends_with("store")) return keyspace::kNever;
  return std::nullopt;
}

std::vector<View> fields_built_on(View name, resp::Args args) {
  if (name.starts_with("hincrby")) return {args[2]};
  if (!name.starts_with('h') || (name != "hpersist" && !sets_deadline(name))) return {};
  const size_t list = position_of(args, "fields");
  const bool with_values = name == "hsetex";
  if (with_values && std::min(position_of(args, "keepttl"), position_of(args, "fxx")) > list) return {};
  std::vector<View> fields;
  for (size_t at = list + 2; at < args.size(); at += with_values ? 2 : 1) fields.push_back(args[at]);
  return fields;
}

}  // namespace

int to_database(View text) { return static_cast<int>(parse_integer(text).value_or(0)); }

Effect::Effect(const commands::Command& command, int database, resp::Args args) {
  const View name = command.name;
  const bool fills_first = (name.ends_with("store") && name != "restore") || name == "bitop" || name == "pfmerge";
  const bool reads_first = name == "copy" || name == "sort" || name.starts_with("georadius");
  commands::for_each_key(command, args, [&](size_t index) {
    keys.push_back(
        {database, args[index], command.has(commands::kWrite) && !(keys.empty() ? reads_first : fills_first)});
  });
  if (name == "move") keys.push_back({to_database(args[2]), args[1]});
  if (name == "copy") {
    if (const size_t option = position_of(args, "db", 3); option + 1 < args.size()) {
      keys[1].database = to_database(args[option + 1]);
    }
  }
  // The patterns of SORT name keys that no probe covers. The others may break ties, or round distances, another way.
  is_unsure = name == "sort" || name == "geosearchstore" || name.starts_with("georadius") ||
              (name == "zrangestore" && position_of(args, "bylex", 5) < args.size());
  deletes = name == "del" || name == "unlink";
  blind = deletes || name == "mset" || (name == "set" && is_unconditional_set(args));
  carries = name == "move" || name == "copy" || name.starts_with("rename");
  gives = SourceKeys::kHeld | traits_given(name, args);
  deadline = deadline_given(name, args);
  fields = fields_built_on(name, args);
}

}  // namespace lockstep::transfer
