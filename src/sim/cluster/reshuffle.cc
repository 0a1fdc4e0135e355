#include "sim/cluster/reshuffle.h"

namespace lockstep::sim {

Reshuffle::Reshuffle(Cluster& cluster) : cluster_(cluster), rng_(cluster.world().rng()()) {}

void Reshuffle::begin() {
  if (under_way()) return;
  std::deque<Member>& replicas = cluster_.replicas();
  const auto spare = std::ranges::find_if(replicas, &Member::spare);
  const bool add = spare != replicas.end();
  subject_ = add ? &*spare : &replicas[rng_.below(replicas.size())];
  if (add) {
    subject_->machine.disk().wipe();
    subject_->spare = false;
    subject_->start();
  }
  command(add);
}

void Reshuffle::command(bool add) {
  const auto judge = [this, add](const Status& status) {
    // A removal that was given up on may have gone through since.
    const bool done = status.ok() || (!add && status.message().find("not one of the replicas") != View::npos);
    cluster_.world().after(cluster_.world().between(0us, 300ms), [this, add, done] {
      if (!done) return command(add);
      if (!add) subject_->retire();
      subject_ = nullptr;
    });
  };
  cluster_.admin().command(
      log::ChangeReplica{Cluster::peer_address(subject_->machine.name()), add}, [](View) {}, judge);
}

}  // namespace lockstep::sim
