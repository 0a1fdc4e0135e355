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
  // The patterns of SORT name keys that are not known. The others may break ties, or round distances, another way.
  is_unsure = name == "sort" || name == "geosearchstore" || name.starts_with("georadius") ||
              (name == "zrangestore" && position_of(args, "bylex", 5) < args.size());
  deletes = name == "del" || name == "unlink";
  blind = deletes || name == "mset" || (name == "set" && is_unconditional_set(args));
}

}  // namespace lockstep::transfer
