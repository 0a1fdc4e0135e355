#include "tools/follow/changes.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "common/base/logging.h"
#include "common/base/utf8.h"
#include "tools/follow/key_commands.h"
#include "tools/follow/printed.h"
#include "tools/follow/stale_keys.h"

namespace lockstep::follow {
namespace {

void write_word(View word, Bytes& out) {
  out += is_utf8(word) ? nlohmann::json(word).dump()
                       : fmt::format(R"({{"base64":"{}"}})", absl::Base64Escape(to_absl(word)));
}

void print(Bytes& out) {
  fmt::print("{}", out);
  out.clear();
  if (std::fflush(stdout) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot write to the standard output");
}

// A line for each write. A long one is printed as it grows.
void write_lines(const Follower::Applied& applied, Bytes& out) {
  for (const Effects::Write& write : applied.writes) {
    fmt::format_to(std::back_inserter(out), R"({{"position":{},"commands":[)", applied.stamp.position);
    View separator;
    write.visit(0, write.size(), [&](std::span<const Effects::Command> commands) {
      if (out.size() > kMiB) print(out);
      for (const Effects::Command& command : commands) {
        fmt::format_to(std::back_inserter(out), "{}[{}", std::exchange(separator, ","), command.database);
        for (const Bytes& word : command.words) write_word(word, out += ',');
        out += ']';
      }
      return true;
    });
    out += &write == &applied.writes.back() ? "]}\n" : "],\"more\":true}\n";
  }
}

// The keys that the commands do not give exactly follow whole, at the end of the entry's last write.
void complete(Follower::Applied& applied, const Copy& copy) {
  StaleKeys stale;
  for (const Effects::Write& write : applied.writes) {
    write.visit(0, write.size(), [&](std::span<const Effects::Command> commands) {
      for (const Effects::Command& command : commands) stale.note(command, Effects::kIncomplete);
      return true;
    });
  }
  for (const auto& [database, key] : stale.take()) {
    spell_key(copy, database, key, [&](std::vector<Effects::Command> part, bool /*goes_on*/) {
      std::ranges::move(part, std::back_inserter(applied.writes.back().commands));
    });
  }
}

void check_history(const Follower& follower, const Printed& printed, Position from, const Options& options) {
  const View directory = options.directory;
  if (const std::optional<Bytes> other = printed.other_cluster(from, follower.ancestry())) {
    transfer::fail(
        "position {} was printed for another cluster, as before a restore. Start from the present; or, if your "
        "position "
        "is of this cluster, remove {}",
        from, *other);
  }
  std::set<machine::OperationId> skipped = options.skipped;
  for (const auto& made : follower.skips_up_to(from)) skipped.insert({made.position, made.index});
  if (const auto skip = printed.unknown_skip(from, skipped)) {
    transfer::fail(
        "operation {} is now skipped, and its effect was printed before position {}. Give --from {} for all the writes "
        "since, once you have undone those; or remove {}, and start from the present",
        *skip, from, skip->position - 1, directory);
  }
  if (const auto rebuild = printed.unknown_rebuild(from, follower.opened(), follower.head().rebuilds)) {
    transfer::fail(
        "the log was rebuilt at position {}, so position {} may be of writes that were given up. Give --from {} for "
        "all the writes since; or remove {}, and start from the present",
        *rebuild, from, *rebuild - 1, directory);
  }
}

// With a term that is no earlier than the last rebuild before it.
raft::Stamp start_of(const Follower& follower) {
  raft::Stamp start{.position = follower.position()};
  for (const raft::Stamp& rebuild : follower.head().rebuilds) {
    if (rebuild.position <= start.position) start.term = std::max(start.term, rebuild.term);
  }
  return start;
}

Printed::Mark mark_of(const Follower& follower, raft::Stamp stamp) {
  Printed::Mark mark{.epoch = stamp.term.epoch, .reached = stamp.position, .ancestry = follower.ancestry()};
  for (const auto& made : follower.skips_up_to(stamp.position)) mark.last_skip = {made.position, made.index};
  return mark;
}

}  // namespace

void run_changes(transfer::Origin origin, const Options& options, std::optional<Position> from) {
  Follower follower(origin, options, from);
  follower.pause_at_incomplete();
  Printed printed(origin.errand.env().disk, follower.directory());
  if (from) check_history(follower, printed, *from, options);
  printed.reach(mark_of(follower, start_of(follower)));
  log_info("printing the writes past position {}", follower.position());
  origin.errand.stop_gently();
  for (Bytes lines; !origin.errand.asked_to_stop();) {
    follower.wait();
    std::vector<Follower::Applied> entries;
    while (std::optional<Follower::Applied> applied = follower.next()) {
      if (applied->is_incomplete) complete(*applied, follower.copy());
      entries.push_back(*std::move(applied));
    }
    if (!entries.empty()) printed.reach(mark_of(follower, entries.back().stamp));
    for (const Follower::Applied& applied : entries) write_lines(applied, lines);
    print(lines);
    follower.save_if_due();
  }
  log_info("to go on from here, give --from {}", follower.position());
  follower.save();
}

}  // namespace lockstep::follow
