#include "sim/cluster/disaster.h"

#include "log/replica/rebuild.h"
#include "log/replica/recover.h"

namespace lockstep::sim {
namespace {

constexpr Duration kOrderEndsWithin = 40s;

// Beginning with any.
std::vector<Member*> replicas_of(Cluster& cluster) {
  std::vector<Member*> replicas;
  for (Member& replica : cluster.replicas()) {
    if (!replica.spare) replicas.push_back(&replica);
  }
  std::ranges::rotate(replicas,
                      replicas.begin() + static_cast<ptrdiff_t>(cluster.world().rng().below(replicas.size())));
  return replicas;
}

template <typename Plan>
Status order(Cluster& cluster, Visitor<void(io::Loop&, log::Admin&, Callback<void(Result<Plan>)>)> make_plan) {
  World& world = cluster.world();
  world.run_for(world.between(1s, 2s));
  std::vector<Bytes> addresses;
  for (const Member* replica : replicas_of(cluster))
    addresses.push_back(Cluster::peer_address(replica->machine.name()));
  io::Env& env = cluster.clients();
  const auto endpoint = wire::make_endpoint(env.loop, env.network);
  log::Admin admin(env.loop, *endpoint, addresses);
  std::optional<Status> outcome;
  make_plan(env.loop, admin, [&](const Result<Plan>& plan) {
    if (plan.ok()) return admin.found(plan->replica, plan->order, [&](const Status& status) { outcome = status; });
    outcome = plan.status();
  });
  world.run_until([&] { return outcome.has_value(); }, kOrderEndsWithin);
  return outcome.value_or(failure("it has not ended"));
}

}  // namespace

Status lose_zone_and_recover(Cluster& cluster) {
  Rng& rng = cluster.world().rng();
  std::vector<Member*> lost = replicas_of(cluster);
  Member& restarted = *lost.back();
  lost.resize(lost.size() - raft::majority_of(lost.size()));
  lost.push_back(&cluster.node(rng.below(cluster.nodes().size())));
  const bool hangs = rng.chance(0.5);
  for (Member* member : lost) hangs ? member->pause() : member->crash(rng.chance(0.5));
  restarted.crash(rng.chance(0.5));
  restarted.start();
  return order<log::RecoveryPlan>(cluster, [](io::Loop& loop, log::Admin& admin, auto done) {
    log::plan_recovery(loop, admin, false, std::move(done));
  });
}

Status lose_log_and_rebuild(Cluster& cluster) {
  World& world = cluster.world();
  const std::vector<Member*> replicas = replicas_of(cluster);
  // A survivor that had everything would recover without an order.
  const bool one_survives = world.rng().chance(0.5);
  if (one_survives) {
    replicas.front()->crash(true);
    world.run_for(2s);
  }
  for (Member* replica : std::span(replicas).subspan(one_survives ? 1 : 0)) replica->lose_disk(true);
  for (Member* replica : replicas) replica->start();
  return order<log::RebuildPlan>(cluster, [](io::Loop& loop, log::Admin& admin, auto done) {
    log::plan_rebuild(loop, admin, true, std::move(done));
  });
}

}  // namespace lockstep::sim
