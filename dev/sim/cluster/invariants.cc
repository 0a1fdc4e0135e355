#include "sim/cluster/invariants.h"

namespace lockstep::sim {
namespace {

constexpr Duration kStaleMax = 2s;

// As `map.upper_bound(key)`. It is asked after every event, and nearly always about one of the last few keys.
template <typename Map>
Map::iterator first_after(Map& map, const typename Map::key_type& key) {
  auto next = map.end();
  for (int steps = 0; steps < 2 && next != map.begin(); ++steps) {
    const auto before = std::prev(next);
    if (before->first <= key) return next;
    next = before;
  }
  return map.upper_bound(key);
}

}  // namespace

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
    if (replica.replica()->consensus()->leader() != nullptr) check_leader(replica, *state);
    // A rebuilt log begins at one node's checkpoint, and takes no writes until it says that enough nodes have that.
    if (!state->log.base().membership.seats.empty() || state->log.latest().base_is_shared)
      trimmed_ = std::max(trimmed_, state->log.base().stamp.position);
    if (const Position commit = state->log.commit(); state->log.stamp_at(commit).term == state->term())
      committed_[state->term()] = std::max(committed_[state->term()], commit);
    if (state->log.commit() <= members_as_of_) continue;
    members_as_of_ = state->log.commit();
    const raft::Membership& members = state->log.committed();
    for (size_t index = 0; index < copies_.size(); ++index) {
      Copy& copy = copies_[index];
      if (const Bytes& address = cluster_.node(index).node_options.self.peer_address; members.seats.contains(address)) {
        copy.address = address;
        copy.member = true;
      }
      copy.member &= !members.was_removed(copy.address);
      copy.served &= copy.member;
    }
  }
}

void Invariants::observe(const Member& node, Copy& copy) {
  copy.lost |= std::exchange(copy.disks_lost, node.disks_lost) != node.disks_lost;
  // Or it found its copy wrong and crashed, with no event in between.
  copy.lost |= std::exchange(copy.checkpoint, node.checkpoint()) > 0 && copy.checkpoint == 0;
  if (node.node() == nullptr) return;
  const feed::NodeState state = node.node()->state();
  copy.lost = state == feed::NodeState::kDiverged || (copy.lost && state != feed::NodeState::kServing);
  copy.served |= copy.member && state == feed::NodeState::kServing;
  if (state == feed::NodeState::kDiverged || node.node()->machine() == nullptr) return;
  check_applied(node, *node.node()->machine());
  if (const keyspace::Version answered = node.node()->answered(); answered > 0 && answered != copy.answered)
    answered_.try_emplace(copy.answered = answered, cluster_.world().now());
  check_acknowledged(node, *node.node()->machine());
}

// An entry that its own term did not commit is committed by a later one. A leader of a term between may lack it.
raft::Term Invariants::committed_in(raft::Stamp applied) const {
  const auto own = committed_.find(applied.term);
  if (committed_.empty() || (own != committed_.end() && own->second >= applied.position)) return applied.term;
  // A recovery may have given up what an earlier epoch committed at that position, if no node saw it.
  const raft::Term earliest = std::max(applied.term, {committed_.rbegin()->first.epoch, 0});
  for (auto later = committed_.lower_bound(earliest); later != committed_.end(); ++later) {
    if (later->second >= applied.position) return later->first;
  }
  return earliest;
}

// A term has one leader, whose log has every applied entry that was committed in that term or before.
void Invariants::check_leader(const Member& replica, const raft::State& state) {
  const Member* first = leaders_.try_emplace(state.term(), &replica).first->second;
  verdict_.require(first == &replica, "{} and {} led in one term", first->machine.name(), replica.machine.name());
  if (applied_.empty()) return;
  const auto& [position, newest] = *applied_.rbegin();
  verdict_.require(state.term() < newest.committed_in || state.log.holds({newest.term, position}),
                   "{} leads without position {}, which a node has applied", replica.machine.name(), position);
}

// All nodes make the same writes at a position, and one that serves unaided has all that another had 2 s ago.
void Invariants::check_applied(const Member& node, const machine::Machine& machine) {
  const Duration now = cluster_.world().now();
  const raft::Stamp stamp = machine.state().roster.bookmark().stamp;
  const auto next = first_after(applied_, stamp.position);
  if (machine.applier().between_entries()) {
    const Applied& first = applied_
                               .try_emplace(next == applied_.begin() ? next : std::prev(next), stamp.position, now,
                                            stamp.term, committed_in(stamp), machine.fingerprint())
                               ->second;
    verdict_.require(first.term == stamp.term && first.fingerprint == machine.fingerprint(),
                     "{} differs from another node at position {}", node.machine.name(), stamp.position);
  }
  if (node.node()->lease().is_vouched()) return;
  if (next == applied_.end() || now - next->second.first_at <= kStaleMax + node.unaware_of(now)) return;
  verdict_.require(node.node()->state() != feed::NodeState::kServing,
                   "{} serves without position {}, which another node applied {} ms ago", node.machine.name(),
                   next->first, (now - next->second.first_at) / 1ms);
}

// A node that serves has every operation that was answered 2 s ago, whatever its lease rests on.
void Invariants::check_acknowledged(const Member& node, const machine::Machine& machine) {
  const Duration now = cluster_.world().now();
  const auto next = first_after(answered_, machine.state().version);
  if (next == answered_.end() || now - next->second <= kStaleMax + node.unaware_of(now)) return;
  verdict_.require(node.node()->state() != feed::NodeState::kServing,
                   "{} serves without operation {}, which another node answered {} ms ago", node.machine.name(),
                   next->first, (now - next->second) / 1ms);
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
