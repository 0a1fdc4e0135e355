#include "sim/cluster/reshuffle.h"

namespace lockstep::sim {

Reshuffle::Reshuffle(Cluster& cluster) : cluster_(cluster), rng_(cluster.world().rng()()) {}

bool Reshuffle::has_one_node() const { return std::ranges::count(cluster_.nodes(), false, &Member::spare) == 1; }

bool Reshuffle::may_move_a_node() const { return !has_former_address() && (subject_ == nullptr || !has_one_node()); }

void Reshuffle::change_replicas() {
  if (subject_ != nullptr || (has_former_address() && has_one_node())) return;
  std::deque<Member>& replicas = cluster_.replicas();
  const auto spare = std::ranges::find_if(replicas, &Member::spare);
  if (spare == replicas.end()) return command(replicas[rng_.below(replicas.size())], false);
  spare->machine.disk().wipe();
  spare->spare = false;
  spare->start();
  command(*spare, true);
}

void Reshuffle::remove_node(const Member& node) {
  if (subject_ != nullptr) return;
  subject_ = &node;
  cluster_.admin().command(
      log::RemoveNode{node.node_options.self.peer_address}, [](View) {},
      [this](const Status& /*perhaps_refused*/) { subject_ = nullptr; });
}

void Reshuffle::remove_former_address(const Member& node, Bytes address) {
  former_address_ = std::move(address);
  const auto again = [this, &node] {
    cluster_.world().after(100ms, [this, &node] { remove_former_address(node, former_address_); });
  };
  if (node.node() == nullptr || node.node()->state() != feed::NodeState::kServing) return again();
  cluster_.second_admin().command(
      log::RemoveNode{former_address_, has_one_node()}, [](View) {},
      [this, again](const Status& status) {
        // A removal that was given up on may have gone through since.
        const bool done = status.ok() || status.message().find("no member has") != View::npos;
        done ? former_address_.clear() : again();
      });
}

void Reshuffle::command(Member& replica, bool add) {
  subject_ = &replica;
  const auto judge = [this, &replica, add](const Status& status) {
    // A removal that was given up on may have gone through since.
    const bool done = status.ok() || (!add && status.message().find("not one of the replicas") != View::npos);
    cluster_.world().after(cluster_.world().between(0us, 300ms), [this, &replica, add, done] {
      if (!done) return command(replica, add);
      if (!add) replica.retire();
      subject_ = nullptr;
    });
  };
  cluster_.admin().command(log::ChangeReplica{Cluster::peer_address(replica.machine.name()), add}, [](View) {}, judge);
}

}  // namespace lockstep::sim
