#include "tools/transfer/examine.h"

#include <absl/strings/str_replace.h>

#include "common/base/logging.h"
#include "common/base/numbers.h"
#include "node/commands/arguments.h"
#include "node/machine/request_parts.h"
#include "tools/transfer/archive.h"

namespace lockstep::transfer {
namespace {

int64_t databases_set_by(const machine::Step& step) {
  for (size_t name = 2; step.command->name == "lockstep|set" && name + 1 < step.args.size(); name += 2) {
    const int64_t count = parse_integer(step.args[name + 1]).value_or(0);
    if (commands::is_word(step.args[name], "databases") && count <= keyspace::kDatabasesMax) return count;
  }
  return 0;
}

}  // namespace

void check_backup(Errand& errand, const Bytes& backup) {
  const Archive archive = Archive::open_whole(errand.env().disk, backup);
  fmt::print("backup of cluster {:016x}\n{}\n", archive.contents().cluster, archive.describe());
  archive.check_snapshot(archive.snapshot_directory());
  archive.replay([&](const feed::Entry& entry) {
    errand.progress([&] { return "checking the log: at " + format_time(entry.time); });
    return true;
  });
}

void search_backup(Errand& errand, const Bytes& backup, View command) {
  constexpr size_t kShownArguments = 4;
  const Archive archive = Archive::open_whole(errand.env().disk, backup);
  fmt::print("{} can restore {}\n", backup, archive.describe());
  if (command.empty()) return;
  std::vector wanted(commands::subcommands(command).begin(), commands::subcommands(command).end());
  if (const commands::Command* named = commands::find_command(absl::StrReplaceAll(to_absl(command), {{" ", "|"}})))
    wanted.push_back(named);
  if (wanted.empty()) fail("there is no command {}", quoted(command));
  feed::Roster roster = archive.snapshot().roster;
  int64_t databases = archive.snapshot().catalog.settings.databases;
  machine::Operation operation;
  machine::PartCollector parts;
  archive.replay([&](const feed::Entry& entry) {
    machine::each_operation(
        entry, roster, [&](machine::OperationId operation_id, feed::Incarnation origin, View bytes) {
          std::optional<Bytes> joined;
          if (machine::is_part_or_join(bytes)) {
            joined = parts.add(bytes, origin);
            if (!joined) return;
            if (joined->empty())
              return log_warning("the request {}.{} began before this backup, and cannot be searched",
                                 operation_id.position, operation_id.index);
            bytes = *joined;
          }
          if (!operation.decode(bytes) || operation.kind != machine::Kind::kRequest) return;
          int64_t selected = operation.request.database;
          for (const machine::Step& step : operation.request.steps) {
            const int64_t database = selected;
            if (step.command->name == "select") {
              const int64_t number = parse_integer(step.args[1]).value_or(-1);
              if (number >= 0 && number < databases) selected = number;
            }
            databases = std::max(databases, databases_set_by(step));
            if (std::ranges::count(wanted, step.command) == 0) continue;
            Bytes line = fmt::format("{}.{}  {}  db {}  {}", operation_id.position, operation_id.index,
                                     format_time(entry.time), database, step.command->name);
            for (const View argument : step.args.first(std::min(step.args.size(), kShownArguments)).subspan(1)) {
              line += " " + quoted(argument);
            }
            if (const size_t steps = operation.request.steps.size(); steps > 1)
              line += fmt::format("  (in a transaction of {} commands, which can only be left out whole)", steps);
            fmt::print("{}\n", line);
          }
        });
    errand.progress([&] { return "searching: at " + format_time(entry.time); });
    return true;
  });
}

}  // namespace lockstep::transfer
