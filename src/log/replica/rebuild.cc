#include "log/replica/rebuild.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "log/replica/memento.h"

namespace lockstep::log {
namespace {

constexpr Duration kPatience = 15s;

struct Evidence {
  std::set<ClusterId> clusters;
  uint32_t epoch = 0;
  const std::pair<raft::Address, Result<Standing>>* best_log = nullptr;
  std::map<raft::Address, const Waiter*> nodes;
  const Waiter* furthest = nullptr;
};

// A member without a checkpoint has acknowledged nothing, and may be keeping entries for a copy that it has yet to
// fetch. A node that has only just started knows no epoch, and may not have reported its checkpoint.
std::pair<bool, raft::Stamp> rank_of(const Waiter& node) {
  return {node.checkpointed > 0 || (node.epoch == 0 && node.bookmark.stamp.position > 0), node.bookmark.stamp};
}

bool has_members(const Standing& replica) { return !replica.nodes.empty() || !replica.rebuilds.empty(); }

Result<Evidence> gather(const Survey& survey) {
  Evidence found;
  std::set<raft::Address> names;
  for (const auto& asked : survey) {
    const auto& [address, standing] = asked;
    if (!standing.ok()) {
      return absl::UnavailableError(fmt::format(
          "{} does not answer: {}. Start every replica in --log first, on an empty directory if its own is lost",
          address, message_of(standing.status())));
    }
    if (!names.insert(standing->address).second)
      return failure("two of the addresses in --log lead to the replica {}", standing->address);
    if (!standing->leader.empty())
      return failure("the log has a leader, {}, and needs no rebuilding", standing->leader);
    if (found.best_log == nullptr || standing->last > found.best_log->second->last) found.best_log = &asked;
    found.clusters.insert(standing->cluster);
    found.epoch = std::max(found.epoch, standing->term.epoch);
    for (const Waiter& node : standing->waiters) {
      found.clusters.insert(node.cluster);
      found.epoch = std::max({found.epoch, node.epoch, node.bookmark.stamp.term.epoch});
      found.nodes[node.address] = &node;
      if (found.furthest == nullptr || rank_of(node) > rank_of(*found.furthest)) found.furthest = &node;
    }
  }
  found.clusters.erase(0);
  if (found.clusters.size() > 1) {
    return failure("the replicas and nodes belong to different clusters: {:016x}", fmt::join(found.clusters, ", "));
  }
  if (found.furthest == nullptr || found.clusters.empty() ||
      (found.furthest->bookmark.stamp.position == 0 && !has_members(*found.best_log->second))) {
    return absl::UnavailableError(
        "no data node with a copy is in touch. Start the nodes, with these replicas as their --log. If no node has "
        "one, empty the replicas' directories and run `lockstep init`");
  }
  return found;
}

Bytes describe_risk(const Evidence& found) {
  std::vector<raft::Address> absent;
  for (const NodeStanding& node : found.best_log->second->nodes) {
    if ((node.admitted || node.holder) && !found.nodes.contains(node.member.peer_address))
      absent.push_back(node.member.peer_address);
  }
  std::vector<raft::Address> restarted;
  for (const auto& [address, node] : found.nodes) {
    if (node->epoch == 0) restarted.push_back(address);
  }
  return fmt::format(
      "{} data node(s) are in touch.{}{}\nAny later write is lost, even if it was acknowledged. There can be one only "
      "if "
      "a node is absent, or has crashed and not caught up since; a following backup may still have it. An absent node "
      "that has such writes will be refused until its directory is emptied, so first start every node that can be "
      "started.\nDo not go on if a majority of the old replicas may still be running somewhere.\n",
      found.nodes.size(), absent.empty() ? "" : fmt::format(" These members are not: {}.", fmt::join(absent, ", ")),
      restarted.empty()
          ? ""
          : fmt::format(" These have restarted, and have only what they had saved: {}.", fmt::join(restarted, ", ")));
}

// Every order begins an epoch. So a log that has not reached the epoch of the kept copy may have missed one, and nobody
// knows what that gave up.
Bytes forget_earlier_orders(const Evidence& found, raft::Base& base) {
  const uint32_t epoch = base.stamp.term.epoch;
  base.membership.forget_orders_before(epoch);
  std::vector<raft::Address> refused;
  for (const auto& [address, node] : found.nodes) {
    if (node->bookmark.stamp.position > 0 && node->bookmark.stamp.term.epoch < epoch) refused.push_back(address);
  }
  return fmt::format("Every node that is not in touch now will be refused until its directory is emptied.{}\n",
                     refused.empty()
                         ? ""
                         : fmt::format(" So will these, whose copies are from before the log's last recovery: {}.",
                                       fmt::join(refused, ", ")));
}

// Log time goes by the same rule, so that one wrong clock changes nothing.
UnixMs time_of_majority(const Survey& survey) {
  std::vector<UnixMs> times;
  for (const auto& [address, standing] : survey) times.push_back(standing->wall_time);
  std::ranges::sort(times, std::greater{});
  return times[raft::majority_of(times.size()) - 1];
}

// Unavailable if it is too early to tell.
Result<RebuildPlan> plan_from(const Survey& survey, const Evidence& found) {
  const Standing& best = *found.best_log->second;
  const Waiter& furthest = *found.furthest;
  const Position position = furthest.bookmark.stamp.position;
  const uint32_t epoch = raft::epoch_after_order(found.epoch, time_of_majority(survey));
  RebuildPlan plan{found.best_log->first, {.cluster = *found.clusters.begin(), .epoch = epoch}};
  plan.order.time = time_of_majority(survey);
  for (const auto& [address, standing] : survey) plan.order.order.replicas.push_back(standing->address);

  const auto its_view = std::ranges::find(best.waiters, furthest.address, &Waiter::address);
  if (best.cluster != 0 && its_view == best.waiters.end()) {
    return absl::UnavailableError(fmt::format("the node {} is not in touch with {}", furthest.address, best.address));
  }
  if (best.cluster != 0 && its_view->held) {
    const bool is_out_of_reach = position + 1 < best.first;
    if (is_out_of_reach && position > 0) {
      return failure(
          "the log begins at position {}, and no node in touch has come further than {}. Start the other nodes. If "
          "they are lost, have only a node on an empty directory in touch, so that a backup can get the log's last "
          "writes",
          best.first, position);
    }
    plan.account = fmt::format("The log of {} is kept, through position {}. It has all that any node in touch has.\n",
                               best.address, best.last.position);
    if (is_out_of_reach) {
      plan.account +=
          "No node in touch has any data, and the log has lost its start, so none will serve until one with a copy "
          "starts. If all copies are lost, run the latest backup again after this, and restore it.\n";
    }
  } else {
    if (furthest.checkpointed < position) {
      return absl::UnavailableError(fmt::format("the node {} is still saving what it has applied", furthest.address));
    }
    plan.order.base = {furthest.bookmark.stamp, furthest.bookmark.time, {.rebuilds = best.rebuilds}};
    plan.account = fmt::format(
        "The data of the node {} is kept, as of position {}. No surviving log reaches that far. Nodes that are "
        "behind it will copy from a peer.\n",
        furthest.address, position);
    if (best.last.term.epoch != furthest.bookmark.stamp.term.epoch)
      plan.account += forget_earlier_orders(found, *plan.order.base);
  }
  plan.account += describe_risk(found);
  return plan;
}

}  // namespace

void plan_rebuild(io::Loop& loop, Admin& admin, bool to_be_ordered, Callback<void(Result<RebuildPlan>)> done) {
  admin.survey_until(loop.now() + kPatience,
                     [&loop, to_be_ordered, settled_at = Instant(), nodes = size_t{0}, succeeds_at = Instant::max(),
                      done = std::move(done)](const Survey& survey, bool last) mutable {
                       // The replicas or the nodes may only just have started, and the first node to call need not be
                       // the furthest.
                       const Result<Evidence> found = gather(survey);
                       const size_t in_touch = found.ok() ? found->nodes.size() : 0;
                       if (in_touch > nodes) settled_at = loop.now() + kNodesCallWithin;
                       nodes = found.ok() ? std::max(nodes, in_touch) : 0;
                       if (found.ok()) succeeds_at = std::min(succeeds_at, loop.now() + kMementosExpireWithin);
                       Result<RebuildPlan> plan = found.ok() ? plan_from(survey, *found) : found.status();
                       if (plan.ok() && loop.now() < settled_at)
                         plan = absl::UnavailableError("data nodes are still getting in touch; try again");
                       if (absl::IsUnavailable(plan.status()) && !last) return false;
                       if (plan.ok() && to_be_ordered && loop.now() < succeeds_at) return false;
                       done(std::move(plan));
                       return true;
                     });
}

}  // namespace lockstep::log
