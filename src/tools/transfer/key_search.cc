#include "tools/transfer/key_search.h"

#include <absl/strings/escaping.h>

#include "common/base/glob.h"
#include "common/base/logging.h"
#include "common/base/utf8.h"
#include "tools/transfer/effect.h"

namespace lockstep::transfer {
namespace {

using keyspace::Effects;

// The line stays text, which `grep` needs.
Bytes quoted_whole(View text) {
  return fmt::format("\"{}\"", (is_utf8(text) ? absl::Utf8SafeCHexEscape : absl::CHexEscape)(to_absl(text)));
}

}  // namespace

KeySearch::KeySearch(std::vector<Bytes> patterns, keyspace::Version version)
    : patterns_(std::move(patterns)), first_version_(version + 1) {
  effects_.shelve_with([this](Commands commands) { return keep_first_wanted(commands); });
}

void KeySearch::expect(machine::OperationId id, UnixMs time, feed::Incarnation origin, View bytes) {
  expected_.push_back(
      {id, time, machine::is_part_or_join(bytes) ? parts_.add(bytes, origin).value_or("") : Bytes(bytes)});
}

// Which keys a flush or a swap has changed is not recorded, so each is listed.
bool KeySearch::is_wanted(const Effects::Command& command) const {
  if (command.words.empty() || command.words[0] == "FUNCTION") return false;
  const std::vector<View> args(command.words.begin(), command.words.end());
  if (args[0] == "FLUSHDB" || args[0] == "SWAPDB") return true;
  const auto matches = [&](const Effect::Key& key) {
    return key.written && std::ranges::any_of(patterns_, [&](View pattern) { return glob_match(pattern, key.name); });
  };
  return std::ranges::any_of(Effect(*commands::lookup(args), command.database, args).keys, matches);
}

// In place of a part of a large write's effects. Its end may yet be undone, so the place of that command matters.
Effects::Load KeySearch::keep_first_wanted(Commands commands) const {
  const auto found = std::ranges::find_if(commands, [&](const auto& command) { return is_wanted(command); });
  return [count = commands.size(), place = static_cast<size_t>(found - commands.begin())] {
    std::vector<Effects::Command> stand_ins(count);
    if (place < count) stand_ins[place].words = {"FLUSHDB"};
    return stand_ins;
  };
}

void KeySearch::print_applied(keyspace::Version applied) {
  for (const Effects::Write& write : effects_.take_committed()) {
    bool wanted = false;
    write.visit(0, write.size(), [&](Commands commands) {
      wanted = std::ranges::any_of(commands, [&](const auto& command) { return is_wanted(command); });
      return !wanted;
    });
    if (wanted) print(expected_.at(write.version - first_version_));
  }
  for (; first_version_ <= applied; ++first_version_) expected_.pop_front();
}

void KeySearch::print(const Logged& logged) {
  Bytes line = fmt::format("{}  {}  ", logged.id, format_time(logged.time));
  if (logged.bytes.empty()) {
    line += "(a large request that began before this backup)";
  } else {
    if (!operation_.decode(logged.bytes) || operation_.kind != machine::Kind::kRequest) return;  // keys have expired
    const machine::Request& request = operation_.request;
    line += fmt::format("{}  db {} ", request.user.empty() ? "-" : quoted_whole(request.user), request.database);
    for (const machine::Step& step : request.steps) {
      if (&step != request.steps.data()) line += " ;";
      line += fmt::format(" {}", step.command->name.substr(0, step.command->name.find('|')));
      for (const View argument : step.args.subspan(1)) line += " " + quoted_whole(argument);
    }
  }
  ++found_;
  fmt::print("{}\n", line);
}

}  // namespace lockstep::transfer
