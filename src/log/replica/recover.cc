#include "log/replica/recover.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "log/replica/roll_call.h"

namespace lockstep::log {
namespace {

constexpr Duration kPatience = 3s;
// A node that hangs seems in touch for a while, and a candidate that counted on it then waits for it in vain.
constexpr Duration kCampaignsEndWithin = 10s;

constexpr View kNodesCondition =
    "Data nodes that have restarted must be on the directories on which they last ran, not on copies whose originals "
    "may still be running.\n";

// It calls the members that this replica does not hear, and says what is known of them so far.
Recover order_for(const Standing& replica, RollCall& roll_call) {
  for (const NodeStanding& node : replica.nodes) {
    if (std::ranges::count(replica.waiters, node.member.peer_address, &Waiter::address) == 0)
      roll_call.call(node.member, replica.cluster);
  }
  Recover order{replica.cluster, replica.term};
  if (replica.dialect >= 3) order.ended = roll_call.ended();
  return order;
}

Result<RecoveryPlan> plan_admission(const Standing& leader, RollCall& roll_call) {
  std::vector<raft::Address> waiting;
  for (const NodeStanding& node : leader.nodes) {
    const bool has_copy = std::ranges::any_of(leader.waiters, [&](const Waiter& waiter) {
      return waiter.address == node.member.peer_address && waiter.bookmark.stamp.position > 0;
    });
    if (!node.admitted && (node.holder || has_copy)) waiting.push_back(node.member.peer_address);
  }
  if (waiting.empty()) return failure("the log has a leader, so there is nothing to recover");
  return RecoveryPlan{leader.address, order_for(leader, roll_call),
                      fmt::format("These data nodes are admitted without the absent replicas: {}.\n{}",
                                  fmt::join(waiting, ", "), kNodesCondition)};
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

Result<RecoveryPlan> plan_from(const Survey& survey, RollCall& roll_call) {
  if (const Standing* leader = leader_in(survey)) return plan_admission(*leader, roll_call);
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
  for (const auto& [address, standing] : survey) {
    if (standing.ok() && standing->cluster == best.cluster && standing->dialect < 2)
      return failure("{} runs release 0.4.0, which would keep no record of this order. Upgrade it first", address);
  }
  if (const auto ahead = node_ahead_of(best, survey, roll_call)) {
    return failure(
        "the data node {} has entries that the running replicas lack, so a disk has gone back in time. Start {}, or "
        "see `lockstep rebuild --help`",
        *ahead, fmt::join(best.awaited->replicas, ", "));
  }
  return RecoveryPlan{
      chosen->first, order_for(best, roll_call),
      fmt::format("The log of {} goes on from position {}, without {}.\n"
                  "Nothing is lost if each running replica is on the directory on which it last ran. If one was put "
                  "back from a snapshot or a copy, writes that only absent members have are lost.\n{}",
                  best.address, best.last.position, fmt::join(best.awaited->replicas, ", "), kNodesCondition)};
}

// Neither a candidate nor its voters say whom they await.
bool shows_campaign(const Survey& survey) {
  return std::ranges::any_of(survey, [](const auto& asked) {
    const Result<Standing>& standing = asked.second;
    return standing.ok() && standing->cluster != 0 && !standing->awaited;
  });
}

}  // namespace

void plan_recovery(io::Loop& loop, Admin& admin, Callback<void(Result<RecoveryPlan>)> done) {
  admin.beware_of_strangers();
  auto judge = [&loop, roll_call = std::make_shared<RollCall>(loop, admin.endpoint()),
                give_up_at = loop.now() + kPatience, settled_at = Instant::max(),
                done = std::move(done)](const Survey& survey, bool last) mutable {
    Result<RecoveryPlan> plan = plan_from(survey, *roll_call);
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

}  // namespace lockstep::log
