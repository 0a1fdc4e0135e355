#include "log/replica/inspect.h"

#include <fmt/ranges.h>

#include "common/base/logging.h"
#include "log/feed/runs.h"
#include "log/replica/scan.h"

namespace lockstep::log {
namespace {

Bytes contents_text(const raft::LogRecord& record) {
  const auto control = deserialize<raft::Control>(record.control);
  if (!control)
    return fmt::format("{} proposal(s) in {} bytes", feed::count_proposals(record.body).value_or(0),
                       record.body.size());
  return std::visit(
      Cases{
          [](const raft::Lead& lead) {
            return Bytes(lead.voters.empty() ? "a leader is elected" : "a leader recovers");
          },
          [](const raft::Rejoin&) { return Bytes("a replica rejoins"); },
          [](const raft::SetReplicas& set) {
            return fmt::format("the replicas become {}", fmt::join(set.replicas, ","));
          },
          [](const raft::Join& join) { return fmt::format("{} joins", join.address); },
          [](const raft::Admit& admit) { return fmt::format("nodes that joined by {} are admitted", admit.through); },
          [](const raft::CountCopies& counted) {
            const std::vector<raft::Address>& all = counted.addresses;
            if (all.empty()) return Bytes("enough nodes have the data with which the log begins");
            const auto mark = std::ranges::find(all, raft::Address());
            if (mark == all.end()) return fmt::format("a copy is held by {}", fmt::join(all, ","));
            return fmt::format("the crew gains [{}] and loses [{}]", fmt::join(all.begin(), mark, ","),
                               fmt::join(mark + 1, all.end(), ","));
          },
          [](const raft::Remove& remove) { return fmt::format("{} is removed", remove.address); },
          [](const raft::Rebuild&) { return Bytes("an operator rebuilds the log"); },
      },
      *control);
}

}  // namespace

Result<Description> inspect(io::Disk& disk, View directory, bool each_file, Visitor<void(View)> each_entry) {
  const auto contents = scan(disk, directory, [&](const raft::LogRecord& record) {
    each_entry(fmt::format("{} {}.{} {} {}", record.position(), record.stamp.term.epoch, record.stamp.term.round,
                           format_time(record.time), contents_text(record)));
  });
  if (!contents.ok()) return contents.status();
  if (contents->root.cluster == 0) {
    if (contents->damage.empty()) return absl::NotFoundError("there is no log");
    return Description{.damage = contents->damage};
  }
  const raft::Log& log = contents->log;
  const raft::HardState& hard_state = contents->saved.hard_state;
  Bytes text = fmt::format(
      "log replica of cluster {:016x}, format {}\nterm {}.{}{}\npositions {} to {}, the last in term {}.{} at "
      "{}\nreplicas {}\n",
      contents->root.cluster, contents->root.version, hard_state.term.epoch, hard_state.term.round,
      hard_state.lost ? ", still catching up" : "", log.base().stamp.position + 1, log.last().position,
      log.last().term.epoch, log.last().term.round, format_time(log.latest_time()),
      fmt::join(log.latest().replicas, ","));
  for (const auto& [address, seat] : log.latest().seats) {
    text += fmt::format("data node {}, started at position {}{}\n", address, seat.incarnation,
                        seat.admitted ? "" : ", not admitted");
  }
  text += fmt::format("{} segment(s) in use, {} spare\n", contents->segments.size(), contents->unused.size());
  for (const uint64_t segment : each_file ? contents->segments : std::vector<uint64_t>()) {
    const Extents::Extent* first = contents->outline.extents().first_after_segment(segment - 1);
    const bool used = first != nullptr && first->place.segment == segment;
    text += fmt::format("{}: {}\n", segment_path(directory, segment),
                        used ? fmt::format("from position {}", first->first) : "no entries");
  }
  return Description{std::move(text), contents->damage};
}

}  // namespace lockstep::log
