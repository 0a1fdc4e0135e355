#include "log/replica/overview.h"

#include <absl/strings/strip.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/base/size.h"

namespace lockstep::log {
namespace {

constexpr size_t kNamesMax = 5;
constexpr size_t kNodesAskedMax = 3;
constexpr UnixMs kClockErrorNoted = 2000;

Bytes some_of(const std::vector<Bytes>& names) {
  const auto shown = std::span(names).first(std::min(names.size(), kNamesMax));
  const size_t more = names.size() - shown.size();
  return fmt::format("{}{}", fmt::join(shown, ", "), more > 0 ? fmt::format(" and {} more", more) : "");
}

// Pads each column to its widest cell.
Bytes table(const std::vector<std::vector<Bytes>>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  Bytes text;
  for (const auto& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) text += fmt::format("{:{}}", row[i], widths[i] + 2);
    text.erase(text.find_last_not_of(' ') + 1).push_back('\n');
  }
  return text;
}

}  // namespace

bool lacks_donor(const Standing& leader) {
  bool any = false;
  for (const NodeStanding& node : leader.nodes) {
    if (!node.is_heard()) continue;
    if (std::max(node.vitals->report.applied, node.vitals->report.checkpointed) + 1 >= leader.first) return false;
    any = true;
  }
  return any;
}

Overview::Overview(Survey survey) : survey_(std::move(survey)), leader_(leader_in(survey_)), best_(leader_) {
  for (const auto& [address, standing] : survey_) {
    if (leader_ == nullptr && standing.ok() && standing->cluster != 0 &&
        (best_ == nullptr || standing->last > best_->last)) {
      best_ = &*standing;
    }
  }
  if (best_ == nullptr) return;
  nodes_ = best_->nodes;
  for (const auto& [address, standing] : survey_) {
    if (!standing.ok() || standing->cluster != best_->cluster) continue;
    commit_ = std::max(commit_, standing->commit);
    for (const NodeStanding& other : standing->nodes) {
      const auto node =
          std::ranges::lower_bound(nodes_, other.member.peer_address, {},
                                   [](const NodeStanding& known) -> const Bytes& { return known.member.peer_address; });
      if (node == nodes_.end() || node->member.incarnation != other.member.incarnation || !other.vitals) continue;
      if (!node->vitals || other.silent_ms < node->silent_ms) *node = other;
    }
  }
}

std::vector<raft::Address> Overview::nodes_to_ask() const {
  std::vector<const feed::Member*> serving;
  for (const NodeStanding& node : nodes_) {
    if (state_of(node) == "serving") serving.push_back(&node.member);
  }
  std::ranges::sort(serving, std::greater{}, &feed::Member::behaviour_version);
  std::vector<raft::Address> addresses(std::min(serving.size(), kNodesAskedMax));
  for (size_t i = 0; i < addresses.size(); ++i) addresses[i] = serving[i]->peer_address;
  return addresses;
}

std::vector<const NodeStanding*> Overview::worst_nodes(size_t nodes_max) const {
  std::vector<const NodeStanding*> worst;
  worst.reserve(nodes_.size());
  for (const NodeStanding& node : nodes_) worst.push_back(&node);
  if (worst.size() <= nodes_max) return worst;
  std::ranges::sort(worst, std::greater{},
                    [&](const NodeStanding* node) { return std::pair(state_of(*node) != "serving", lag_of(*node)); });
  worst.resize(nodes_max);
  return worst;
}

std::vector<raft::Address> Overview::nodes_to_greet(size_t nodes_max) const {
  std::vector<raft::Address> addresses;
  for (const NodeStanding* node : worst_nodes(nodes_max)) {
    if (node->is_heard()) addresses.push_back(node->member.peer_address);
  }
  return addresses;
}

std::optional<Bytes> Overview::release_of(const raft::Address& member) const {
  return releases_ && releases_->contains(member) ? std::optional(releases_->at(member)) : std::nullopt;
}

bool Overview::is_mute(const NodeStanding& greeted) const {
  return greeted.is_heard() && releases_ && !releases_->contains(greeted.member.peer_address);
}

void Overview::take_rates_from(const Overview& earlier, Duration elapsed) {
  if (leader_ == nullptr || earlier.leader_ == nullptr || leader_->term != earlier.leader_->term) return;
  const auto rate = [&](uint64_t Counters::* counter) {
    return static_cast<double>(leader_->counters.*counter - earlier.leader_->counters.*counter) /
           std::chrono::duration<double>(elapsed).count();
  };
  rates_ = {rate(&Counters::proposals), rate(&Counters::entries_written), rate(&Counters::bytes_written)};
}

View Overview::state_of(const Result<Standing>& replica) const {
  if (!replica.ok()) return "unreachable";
  if (&*replica == leader_) return "leader";
  const bool votes = replica->trusted && replica->cluster == best_->cluster &&
                     std::ranges::count(best_->replicas, replica->address) > 0;
  return votes ? "follower" : "recovering";
}

View Overview::state_of(const NodeStanding& node) {
  if (!node.vitals) return node.admitted ? "unreachable" : "catching_up";
  if (!node.is_heard()) return "unreachable";
  switch (node.vitals->report.state) {
    case feed::NodeState::kServing:
      return "serving";
    case feed::NodeState::kCutOff:
      return "cut_off";
    case feed::NodeState::kDiverged:
      return "diverged";
    default:
      return "catching_up";
  }
}

Position Overview::lag_of(const NodeStanding& node) const {
  return commit_ - std::min(commit_, node.vitals ? node.vitals->report.applied : 0);
}

void Overview::explain_no_leader(std::vector<Bytes>& problems) const {
  const auto has_old_nodes = [](const auto& asked) {
    return asked.second.ok() &&
           std::ranges::any_of(asked.second->waiters, [](const Waiter& node) { return node.cluster != 0; });
  };
  if (best_ == nullptr && std::ranges::any_of(survey_, has_old_nodes)) {
    problems.emplace_back(
        "Every replica that answers is empty, but data nodes of an existing cluster are waiting. Give the replicas "
        "their directories back or, if those are lost, see `lockstep rebuild --help`.");
    return;
  }
  if (best_ == nullptr) {
    const bool any = std::ranges::any_of(survey_, [](const auto& asked) { return asked.second.ok(); });
    problems.emplace_back(any ? "Every replica that answers is empty. For a new cluster, run `lockstep init`."
                              : "No replica answers. Check --log, and that `lockstep log` is running.");
    return;
  }
  const auto& awaited = best_->awaited;
  const auto ahead = std::ranges::find(best_->waiters, false, &Waiter::held);
  if (awaited && awaited->replicas.empty() && ahead != best_->waiters.end()) {
    problems.push_back(
        fmt::format("There is no leader: the data node {} has entries that no replica has, so most replicas have lost "
                    "their disks or gone back in time. See `lockstep rebuild --help`.",
                    ahead->address));
  } else if (awaited && awaited->answering < raft::majority_of(best_->replicas.size())) {
    problems.push_back(
        fmt::format("There is no leader: only {} of {} replicas are in touch, and it is waiting for {}. If a "
                    "majority is gone for good, see `lockstep rebuild --help`.",
                    awaited->answering, best_->replicas.size(), some_of(awaited->replicas)));
  } else if (awaited && !awaited->replicas.empty()) {
    problems.push_back(fmt::format(
        "There is no leader: replicas have restarted, and cannot prove alone that their disks are current. It is "
        "waiting for {}{}. "
        "{}",
        some_of(awaited->replicas),
        awaited->nodes.empty() ? "" : ", or else for the data nodes " + some_of(awaited->nodes) + " as they ran before",
        awaited->can_be_waived()
            ? "To go on without them, run `lockstep recover`."
            : "A replica has lost entries, so if they are gone for good, see `lockstep rebuild --help`."));
  } else if (awaited && awaited->damaged >= raft::majority_of(best_->replicas.size())) {
    problems.emplace_back(
        "There is no leader: most replicas are empty or damaged, and the rest may lack acknowledged writes. See "
        "`lockstep rebuild --help`.");
  } else if (awaited && !awaited->nodes.empty()) {
    problems.push_back(fmt::format(
        "There is no leader: the replicas have restarted, so half of the data nodes must show that their disks are "
        "current. It is waiting for some of {}. If they are gone, see `lockstep rebuild --help`.",
        some_of(awaited->nodes)));
  } else {
    problems.emplace_back(
        "There is no leader, and an election is under way. If this lasts, check the network between the replicas.");
  }
}

void Overview::explain_replicas(std::vector<Bytes>& problems) const {
  const bool disputed = leader_ != nullptr && leader_->clocks_disagree.value_or(false);
  if (disputed) {
    problems.emplace_back(
        "Writes are refused, because the clocks of the replicas that answer disagree. Start the other replicas, or "
        "set the wrong clock right.");
  }
  const UnixMs error_noted = disputed ? raft::kDisagreementMax / 2ms : kClockErrorNoted;
  for (const auto& [address, standing] : survey_) {
    const bool member =
        best_ == nullptr || std::ranges::count(best_->replicas, standing.ok() ? standing->address : address) > 0;
    if (is_of_stranger(standing)) {
      problems.push_back(fmt::format("{} may be another cluster's: {}", address, message_of(standing.status())));
    } else if (absl::IsPermissionDenied(standing.status())) {
      problems.push_back(fmt::format("Cannot ask {}: {}", address, message_of(standing.status())));
    } else if (!standing.ok()) {
      const View cause = from_absl(absl::StripPrefix(standing.status().message(), address + ": "));
      problems.push_back(
          member ? fmt::format("Replica {} does not answer ({}). Start it again, on its old directory or an empty one.",
                               address, cause)
                 : fmt::format("{} does not answer, and is no replica of this cluster. Correct --log.", address));
    } else if (best_ != nullptr && standing->cluster != 0 && standing->cluster != best_->cluster) {
      problems.push_back(
          fmt::format("{} belongs to cluster {:016x}, not {:016x}. Give it the right directory, or an empty one.",
                      address, standing->cluster, best_->cluster));
    } else if (!member) {
      problems.push_back(
          fmt::format("{} is no replica of this cluster. Stop it, or run `lockstep replica add`.", address));
    } else if (leader_ != nullptr && !standing->trusted) {
      problems.push_back(fmt::format("Replica {} is catching up, at position {}, and does not vote yet.", address,
                                     standing->last.position));
    } else if (leader_ != nullptr && std::abs(standing->wall_time - leader_->log_time) > error_noted) {
      problems.push_back(fmt::format(
          "The clock of {} is {:+.1f} s from log time. Set the replicas' clocks right: writes wait while no "
          "majority agrees, and a majority of wrong clocks would expire keys early or late.",
          address, static_cast<double>(standing->wall_time - leader_->log_time) / 1000));
    }
  }
}

void Overview::explain_nodes(std::vector<Bytes>& problems) const {
  std::map<View, std::vector<Bytes>> by_state;
  std::vector<Bytes> unadmitted;
  std::vector<Bytes> too_slow;
  std::vector<Bytes> not_checkpointed;
  for (const NodeStanding& node : nodes_) {
    const Bytes& address = node.member.peer_address;
    const auto waits_there = [&](const auto& asked) {
      return asked.second.ok() && std::ranges::count(asked.second->waiters, address, &Waiter::address) > 0;
    };
    if (leader_ == nullptr && state_of(node) == "unreachable" && std::ranges::any_of(survey_, waits_there)) continue;
    if (!node.admitted) {
      unadmitted.push_back(address);
    } else if (state_of(node) == "catching_up" && node.vitals->report.state == feed::NodeState::kTooSlow) {
      too_slow.push_back(address);
    } else {
      by_state[state_of(node)].push_back(address);
    }
    if (node.holder && (!node.vitals || node.vitals->report.checkpointed < best_->checkpoint_wanted))
      not_checkpointed.push_back(address);
  }
  if (best_->dropped) not_checkpointed.insert(not_checkpointed.end(), best_->dropped->begin(), best_->dropped->end());
  if (best_->full && not_checkpointed.empty()) {
    problems.emplace_back(
        "The log refuses writes until enough data nodes hold the data. After a restore or a rebuild, start the node "
        "that has it, and the others.");
  } else if (leader_ != nullptr && lacks_donor(*leader_)) {
    std::vector<Bytes> absent = by_state["unreachable"];
    if (best_->dropped) absent.insert(absent.end(), best_->dropped->begin(), best_->dropped->end());
    problems.push_back(fmt::format(
        "No running data node has the writes that the log has trimmed, so none can catch up. Start the node that has "
        "them{}. If all such disks are lost, restore a backup.",
        absent.empty() ? "" : ", such as " + some_of(absent)));
    if (unadmitted.empty()) return;
    by_state.clear();
  } else if (best_->full) {
    problems.push_back(fmt::format(
        "The log is full and refuses writes. It trims once most data nodes have checkpointed, and is waiting for {}. "
        "Bring them back, or drop those that are gone with `lockstep remove-node`.",
        some_of(not_checkpointed)));
  }
  if (room_) explain_room(*room_, problems);
  if (leader_ != nullptr && nodes_.empty()) problems.emplace_back("There is no data node. Start one: `lockstep node`.");
  const auto note = [&](const std::vector<Bytes>& addresses, View what) {
    if (!addresses.empty()) problems.push_back(fmt::format("{}: {}", some_of(addresses), what));
  };
  const auto note_absent = [&](const std::vector<Bytes>& addresses, View how) {
    if (addresses.empty()) return;
    note(addresses, fmt::format("{}, but still counted: the log fills once over half of the nodes are away. Restart, "
                                "or if gone for good or now at another address, run `lockstep remove-node {}`{}.",
                                how, addresses.front(), addresses.size() > 1 ? ", and so on" : ""));
  };
  note_absent(best_->dropped.value_or(std::vector<Bytes>()), "dropped as absent");
  note(unadmitted,
       fmt::format("waiting to be admitted, which takes a running data node or else every replica.{}",
                   leader_ != nullptr
                       ? " For members that were dropped or whose machines have restarted, see `lockstep recover`."
                       : ""));
  if (leader_ != nullptr) {
    note_absent(by_state["unreachable"], "not heard from");
  } else {
    note(by_state["unreachable"], "not heard from.");
  }
  if (leader_ != nullptr && leader_->heard && leader_->heard->size() + 1 < leader_->replicas.size() &&
      !by_state["unreachable"].empty())
    problems.emplace_back(
        "Restart no replica until those nodes are back, dropped or removed: the log may wait for them.");
  note(by_state["diverged"],
       "found to differ from the other copies, and fetching a good one, unless its output asks you to choose one. "
       "Check the hardware.");
  note(too_slow,
       "too slow to keep up with the writes, and out of service until it does. Check its processor and disk.");
  note(by_state["catching_up"], "catching up, and answering LOADING until then.");
  if (leader_ != nullptr)
    note(by_state["cut_off"], "cut off from the log or far behind it. Check the network and the load.");
}

void Overview::explain_room(const Room& room, std::vector<Bytes>& problems) {
  if (room.stored_bytes > room.limit_bytes) {
    problems.push_back(fmt::format(
        "The cluster is full: it stores {} of the {} allowed, and refuses writes that add data. Delete keys, or "
        "restart the smallest nodes with a larger --disk.",
        rough_size(room.stored_bytes), rough_size(room.limit_bytes)));
  }
  constexpr uint64_t kImportIdleSecondsMax = 60;  // a running import or export writes every few seconds
  if (room.import_idle_seconds > kImportIdleSecondsMax) {
    problems.push_back(fmt::format(
        "Import mode is on, but no import or export has written for {} s, and keys that have expired keep their room. "
        "Start it again, or end the mode with `CONFIG SET import-mode no`.",
        *room.import_idle_seconds));
  }
  if (room.refuses_once_ids) {
    problems.emplace_back(
        "ONCE ids have used up their share of the capacity, so new ones get OOM. Have clients use their ids again or "
        "give them an early UNTIL, or restart the smallest nodes with a larger --disk and --memory.");
  }
  for (const SmallNode& node : room.small_nodes) {
    problems.push_back(fmt::format(
        "{0} has only {1} of {2}, where most nodes have {3} or more, and so lowers the whole cluster's {4}. Restart it "
        "with more, or stop it and run `lockstep remove-node {0}`.",
        node.address, rough_size(node.bytes), node.is_memory ? "--memory" : "--disk", rough_size(node.usual_bytes),
        node.is_memory ? "limits on keys, requests and work" : "capacity"));
  }
}

std::vector<Bytes> Overview::problems() const {
  std::vector<Bytes> problems;
  if (leader_ == nullptr) explain_no_leader(problems);
  explain_replicas(problems);
  if (best_ != nullptr) explain_nodes(problems);
  return problems;
}

Bytes Overview::json() const {
  using Json = nlohmann::ordered_json;
  Json logs = Json::array();
  for (const auto& [address, standing] : survey_) {
    Json& log = logs.emplace_back(Json{{"address", address}, {"state", state_of(standing)}});
    if (!standing.ok()) continue;
    log.update({{"zone", standing->zone}, {"last", standing->last.position}, {"log_bytes", standing->log_bytes}});
    if (const auto release = release_of(address)) log["release"] = *release;
  }
  Json nodes = Json::array();
  for (const NodeStanding& node : nodes_) {
    const feed::Vitals vitals = node.vitals.value_or(feed::Vitals{});
    nodes.push_back({{"address", node.member.peer_address},
                     {"state", state_of(node)},
                     {"applied", vitals.report.applied},
                     {"client_address", node.member.client_address},
                     {"zone", node.member.zone},
                     {"checkpointed", vitals.report.checkpointed},
                     {"depth", vitals.depth},
                     {"memory_bytes", vitals.report.memory_used},
                     {"disk_bytes", vitals.report.disk_used}});
    if (const auto release = release_of(node.member.peer_address); release && node.is_heard())
      nodes.back()["release"] = *release;
  }
  const auto leader =
      std::ranges::find_if(survey_, [&](const auto& asked) { return state_of(asked.second) == "leader"; });
  Json all{{"leader", leader == survey_.end() ? Json() : Json(leader->first)},
           {"first", best_ == nullptr ? 0 : best_->first},
           {"commit", commit_},
           {"logs", std::move(logs)},
           {"nodes", std::move(nodes)},
           {"problems", problems()}};
  if (best_ != nullptr) {
    all.update({{"cluster", fmt::format("{:016x}", best_->cluster)},
                {"epoch", best_->term.epoch},
                {"round", best_->term.round}});
  }
  if (room_) all.update({{"stored_bytes", room_->stored_bytes}, {"stored_limit_bytes", room_->limit_bytes}});
  if (room_) all["import_mode"] = room_->import_idle_seconds.has_value();
  if (rates_)
    all.update({{"writes_per_s", rates_->writes}, {"entries_per_s", rates_->entries}, {"bytes_per_s", rates_->bytes}});
  return all.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

Bytes Overview::text(size_t nodes_max) const {
  Bytes text;
  if (best_ != nullptr) {
    text = fmt::format("cluster {:016x}, {}, term {}.{}\nlog     positions {} to {}, {} of {}\n", best_->cluster,
                       leader_ != nullptr ? "led by " + leader_->address : "no leader", best_->term.epoch,
                       best_->term.round, best_->first, commit_, rough_size(best_->log_bytes),
                       rough_size(best_->retain_bytes));
    if (room_)
      text += fmt::format("data    {} of {}\n", rough_size(room_->stored_bytes), rough_size(room_->limit_bytes));
    if (room_ && room_->import_idle_seconds)
      text += fmt::format("import  mode is on, last written {} s ago\n", *room_->import_idle_seconds);
    if (room_ && !room_->purge.empty()) text += fmt::format("purge   a node is {}\n", room_->purge);
    if (rates_) {
      text += fmt::format("rates   {:.0f} writes/s in {:.0f} entries/s, {}/s\n", rates_->writes, rates_->entries,
                          rough_size(static_cast<uint64_t>(rates_->bytes)));
    }
    text += '\n';
  }
  std::vector<std::vector<Bytes>> rows{{"REPLICA", "STATE", "BEHIND", "DISK", "RELEASE", "ZONE"}};
  for (const auto& [address, standing] : survey_) {
    rows.push_back({address, Bytes(state_of(standing))});
    if (!standing.ok()) continue;
    rows.back().insert(rows.back().end(),
                       {std::to_string(commit_ - std::min(commit_, standing->last.position)),
                        rough_size(standing->log_bytes), release_of(address).value_or("?"), standing->zone});
  }
  text += table(rows);

  const std::vector<const NodeStanding*> shown = worst_nodes(nodes_max);
  std::map<View, size_t> counts;
  for (const NodeStanding& node : nodes_) ++counts[state_of(node)];
  rows = {{"NODE", "CLIENTS", "STATE", "BEHIND", "MEMORY", "DISK", "DEPTH", "RELEASE", "ZONE"}};
  std::vector<Bytes> mute;
  for (const NodeStanding* node : shown) {
    if (is_mute(*node)) mute.push_back(node->member.peer_address);
    const View state = is_mute(*node) ? "no answer" : state_of(*node);
    rows.push_back({node->member.peer_address, node->member.client_address, Bytes(state)});
    if (!node->vitals) continue;
    const feed::Report& report = node->vitals->report;
    rows.back().insert(
        rows.back().end(),
        {std::to_string(lag_of(*node)), rough_size(report.memory_used), rough_size(report.disk_used),
         std::to_string(node->vitals->depth),
         (node->is_heard() ? release_of(node->member.peer_address) : std::nullopt).value_or("?"), node->member.zone});
  }
  if (!shown.empty()) text += '\n' + table(rows);
  if (shown.size() < nodes_.size()) {
    std::vector<Bytes> parts;
    parts.reserve(counts.size());
    for (const auto& [state, count] : counts) parts.push_back(fmt::format("{} {}", count, state));
    text += fmt::format("These are the worst of {} nodes: {}. --all lists every one.\n", nodes_.size(),
                        fmt::join(parts, ", "));
  }
  std::vector<Bytes> wrong = problems();
  if (!mute.empty()) {
    wrong.push_back(fmt::format("{}: just stopped, very busy, or out of this command's reach. Ask again in {} s.",
                                some_of(mute), Census::kUnreachableAfter / 1s));
  }
  return text + (wrong.empty() ? "\nAll is well.\n" : fmt::format("\n{}\n", fmt::join(wrong, "\n")));
}

}  // namespace lockstep::log
