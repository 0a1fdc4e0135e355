#include "sim/cluster/invariants.h"

namespace lockstep::sim {

Invariants::Invariants(Cluster& cluster, Verdict& verdict) : cluster_(cluster), verdict_(verdict) {
  for (const Member& node : cluster.nodes()) copies_.push_back({Cluster::peer_address(node.machine.name())});
  cluster.world().set_observer([this] { check(); });
}

void Invariants::check() {
  observe_replicas();
  for (size_t index = 0; index < copies_.size(); ++index) observe(cluster_.node(index), copies_[index]);
  check_trimming();
}

void Invariants::observe_replicas() {
  for (const Member& replica : cluster_.replicas()) {
    const raft::State* state = replica.consensus();
    if (state == nullptr) continue;
    trimmed_ = std::max(trimmed_, state->log.base().stamp.position);
    if (state->log.commit() <= members_as_of_) continue;
    members_as_of_ = state->log.commit();
    for (Copy& copy : copies_) {
      copy.member = state->log.committed().find_seat(copy.address) != nullptr;
      copy.served &= copy.member;
    }
  }
}

void Invariants::observe(const Member& node, Copy& copy) {
  copy.lost |= std::exchange(copy.disks_lost, node.disks_lost) != node.disks_lost;
  copy.checkpoint = node.checkpoint();
  if (node.node() == nullptr) return;
  const feed::NodeState state = node.node()->state();
  copy.lost = state == feed::NodeState::kDiverged || (copy.lost && state != feed::NodeState::kServing);
  copy.served |= copy.member && state == feed::NodeState::kServing;
}

// Take away any minority of the members that have served, which includes all that have lost their data. Some other
// member must then have a checkpoint from which the log goes on.
void Invariants::check_trimming() {
  size_t served = 0;
  size_t lost = 0;
  size_t enough = 0;
  for (const Copy& copy : copies_) {
    if (!copy.member) continue;
    if (!copy.served && !copy.lost && copy.checkpoint >= trimmed_) return;  // it is in no such minority
    served += copy.served ? 1 : 0;
    lost += copy.served && copy.lost ? 1 : 0;
    enough += copy.served && !copy.lost && copy.checkpoint >= trimmed_ ? 1 : 0;
  }
  const size_t minority = served - std::min(served, raft::majority_of(served));
  if (served == 0 || lost > minority || enough > minority - lost || verdict_.broken()) return;
  Bytes copies;
  for (const Copy& copy : copies_) {
    if (copy.served)
      copies += fmt::format(", {} {}", copy.address, copy.lost ? "lost" : std::to_string(copy.checkpoint));
  }
  verdict_.require(false, "the log is trimmed through {}, past too many checkpoints{}", trimmed_, copies);
}

}  // namespace lockstep::sim
