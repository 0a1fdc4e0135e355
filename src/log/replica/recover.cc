#include "log/replica/recover.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "log/replica/census.h"
#include "log/replica/overview.h"
#include "log/replica/roll_call.h"

namespace lockstep::log {
namespace {

constexpr Duration kPatience = 3s;
// A node that hangs seems in touch for a while, and a candidate that counted on it then waits for it in vain.
constexpr Duration kCampaignsEndWithin = 10s;
constexpr Duration kNodesServeWithin = 10s;

constexpr View kNodesCondition =
    "Data nodes that have restarted must be on the directories on which they last ran, not on copies whose originals "
    "may still be running.\n";

bool a_node_needs_admission(const Standing& replica) {
  const auto is_member = [&](const Waiter& waiter) {
    return std::ranges::any_of(replica.nodes,
                               [&](const NodeStanding& node) { return node.member.peer_address == waiter.address; });
  };
  return !std::ranges::all_of(replica.nodes, &NodeStanding::admitted) ||
         !std::ranges::all_of(replica.waiters, is_member);
}

// It calls the members that this replica does not hear, and says what is known of them so far.
RecoveryPlan plan_for(const raft::Address& address, const Standing& replica, Bytes account, RollCall& roll_call,
                      bool absent_ended) {
  std::vector<feed::Incarnation> ended;
  std::vector<View> names;
  std::vector<NodeStanding> nodes = replica.nodes;
  if (replica.last_removed) nodes.push_back({*replica.last_removed});
  // If calls to nodes that are known to run are refused too, then a firewall or a proxy does that.
  const bool refusals_count = std::ranges::none_of(replica.waiters, [&](const Waiter& running) {
    if (a_node_needs_admission(replica)) roll_call.call(running.address, replica.cluster);
    return roll_call.response_of(running.address) == RollCall::Response::kRefusal;
  });
  for (const NodeStanding& node : nodes) {
    if (std::ranges::count(replica.waiters, node.member.peer_address, &Waiter::address) > 0) continue;
    roll_call.call(node.member.peer_address, replica.cluster);
    const RollCall::Response response = roll_call.response_of(node.member.peer_address);
    const bool is_absent = response != RollCall::Response::kAnswer && !node.is_heard();
    if ((refusals_count && response == RollCall::Response::kRefusal) || (absent_ended && is_absent)) {
      ended.push_back(node.member.incarnation);
      names.push_back(node.member.peer_address);
    }
  }
  account += kNodesCondition;
  Recover order{replica.cluster, replica.term};
  if (!ended.empty() && (absent_ended || a_node_needs_admission(replica))) {
    order.ended = std::move(ended);
    account += fmt::format(
        "These data nodes are taken to have ended: {}. If they are only paused, cut off or behind a firewall, writes "
        "made from now on can be lost.\n",
        fmt::join(names, ", "));
  }
  return {address, std::move(order), std::move(account)};
}

Result<RecoveryPlan> plan_admission(const Standing& leader, RollCall& roll_call, bool absent_ended) {
  std::vector<raft::Address> waiting;
  for (const NodeStanding& node : leader.nodes) {
    const bool has_copy = std::ranges::any_of(leader.waiters, [&](const Waiter& waiter) {
      return waiter.address == node.member.peer_address && waiter.bookmark.stamp.position > 0;
    });
    if (!node.admitted && (node.holder || has_copy)) waiting.push_back(node.member.peer_address);
  }
  if (waiting.empty()) return failure("the log has a leader, so there is nothing to recover");
  return plan_for(
      leader.address, leader,
      fmt::format("These data nodes are to be admitted without the absent replicas: {}.\n", fmt::join(waiting, ", ")),
      roll_call, absent_ended);
}

// One that has entries which `best` lacks. It may be in touch only with another replica.
std::optional<raft::Address> node_ahead_of(const Standing& best, const Survey& survey, const RollCall& roll_call) {
  for (const auto& [address, standing] : survey) {
    if (!standing.ok()) continue;
    for (const Waiter& node : standing->waiters) {
      if (&*standing == &best ? !node.held : node.cluster == best.cluster && node.bookmark.stamp > best.last)
        return node.address;
    }
  }
  return roll_call.node_ahead_of(best.last);
}

Result<RecoveryPlan> plan_from(const Survey& survey, RollCall& roll_call, bool absent_ended) {
  if (const Standing* leader = leader_in(survey)) return plan_admission(*leader, roll_call, absent_ended);
  const Survey::value_type* chosen = nullptr;
  for (const auto& asked : survey) {
    const Result<Standing>& standing = asked.second;
    if (!standing.ok() || standing->cluster == 0 || std::ranges::count(standing->replicas, standing->address) == 0)
      continue;
    if (chosen == nullptr || standing->last > chosen->second->last) chosen = &asked;
  }
  if (chosen == nullptr) return absl::UnavailableError("no replica that has a log answers; see `lockstep status`");
  const Standing& best = *chosen->second;
  if (!best.awaited || !best.awaited->can_be_waived()) {
    return absl::UnavailableError(
        "this helps only while a replica is absent, and a majority runs with whole logs; see `lockstep status`");
  }
  if (const auto ahead = node_ahead_of(best, survey, roll_call)) {
    return failure(
        "the data node {} has entries that the running replicas lack, so a disk has gone back in time. Start {}, or "
        "see `lockstep rebuild --help`",
        *ahead, fmt::join(best.awaited->replicas, ", "));
  }
  return plan_for(
      chosen->first, best,
      fmt::format("The log of {} goes on from position {}, without {}.\n"
                  "Nothing is lost if each running replica is on the directory on which it last ran. If one was put "
                  "back from a snapshot or a copy, writes that only absent members have are lost.\n",
                  best.address, best.last.position, fmt::join(best.awaited->replicas, ", ")),
      roll_call, absent_ended);
}

// Neither a candidate nor its voters say whom they await.
bool shows_campaign(const Survey& survey) {
  return std::ranges::any_of(survey, [](const auto& asked) {
    const Result<Standing>& standing = asked.second;
    return standing.ok() && standing->cluster != 0 && !standing->awaited;
  });
}

// The word of a node that has just died is still fresh, so only one from within `waited` counts.
bool has_serving_node(const Standing& leader, Duration waited) {
  return std::ranges::any_of(leader.nodes, [&](const NodeStanding& node) {
    return node.admitted && node.is_heard() && std::cmp_less(node.silent_ms, waited / 1ms) &&
           node.vitals->report.state == feed::NodeState::kServing;
  });
}

Result<Bytes> lack_of_service(const Standing& leader) {
  if (lacks_donor(leader))
    return failure(
        "the log goes on, but no running data node has the writes that it has trimmed; see `lockstep status`");
  if (std::ranges::any_of(leader.nodes, [](const NodeStanding& node) { return node.admitted && node.is_heard(); }))
    return "The log goes on, but the data nodes are still catching up; see `lockstep status`.";
  if (std::ranges::all_of(leader.nodes, &NodeStanding::admitted))
    return "The log goes on, but no data node is in touch; see `lockstep status`.";
  return failure("the log has a leader, but no data node is admitted, so nothing serves: {}", kAbsentNodesMayHang);
}

}  // namespace

void plan_recovery(io::Loop& loop, Admin& admin, bool absent_ended, Callback<void(Result<RecoveryPlan>)> done) {
  admin.beware_of_strangers();
  auto judge = [&loop, absent_ended, roll_call = std::make_shared<RollCall>(loop, admin.endpoint()),
                give_up_at = loop.now() + kPatience, settled_at = Instant::max(),
                done = std::move(done)](const Survey& survey, bool last) mutable {
    Result<RecoveryPlan> plan = plan_from(survey, *roll_call, absent_ended);
    // The replicas may only just have come within the nodes' reach.
    settled_at = plan.ok() ? std::min(settled_at, loop.now() + kNodesCallWithin) : Instant::max();
    if (plan.ok() && (roll_call->awaits_answers() || (leader_in(survey) == nullptr && loop.now() < settled_at)))
      return false;
    const bool may_change = loop.now() < give_up_at || shows_campaign(survey);
    if (absl::IsUnavailable(plan.status()) && may_change && !last) return false;
    done(std::move(plan));
    return true;
  };
  admin.survey_until(loop.now() + kCampaignsEndWithin, std::move(judge));
}

void await_service(io::Loop& loop, Admin& admin, Callback<void(Result<Bytes>)> done) {
  auto judge = [&loop, began = loop.now(), done = std::move(done)](const Survey& survey, bool last) mutable {
    const Standing* leader = leader_in(survey);
    if (leader != nullptr && has_serving_node(*leader, loop.now() - began)) {
      done(Bytes("The cluster goes on."));
      return true;
    }
    if (last) done(leader != nullptr ? lack_of_service(*leader) : lack_of_leader(survey));
    return last;
  };
  admin.survey_until(loop.now() + kNodesServeWithin, std::move(judge));
}

}  // namespace lockstep::log
