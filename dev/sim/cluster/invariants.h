// What must hold of a cluster after every event, whether or not a later fault would have made a client notice.
#pragma once

#include "sim/cluster/cluster.h"
#include "sim/cluster/verdict.h"

namespace lockstep::sim {

class Invariants {
 public:
  Invariants(Cluster& cluster, Verdict& verdict);  // checks for as long as it lives
  ~Invariants() { cluster_.world().set_observer(nullptr); }

 private:
  // What is known of a node's disk, also while the node is down.
  struct Copy {
    Bytes address;  // of its last seat
    Position checkpoint = 0;
    uint64_t disks_lost = 0;
    keyspace::Version answered = 0;  // as last noted
    bool member = false;  // it has joined, and no operator has removed it since. It may be stopped or dropped
    bool served = false;  // since it became a member
    bool lost = false;    // its data, and it has not served since
  };

  void check();
  void observe_replicas();
  void observe(const Member& node, Copy& copy);
  raft::Term committed_in(raft::Stamp applied) const;
  void check_leader(const Member& replica, const raft::State& state);
  void check_applied(const Member& node, const machine::Machine& machine);
  void check_acknowledged(const Member& node, const machine::Machine& machine);
  void check_trimming();

  Cluster& cluster_;
  Verdict& verdict_;
  std::vector<Copy> copies_;  // one a node
  Position trimmed_ = 0;      // by any replica
  Position members_as_of_ = 0;

  std::map<raft::Term, const Member*> leaders_;
  std::map<raft::Term, Position> committed_;  // the last of its own entries that each term has committed
  struct Applied {
    Duration first_at;
    raft::Term term;
    raft::Term committed_in;
    uint64_t fingerprint;
  };
  std::map<Position, Applied> applied_;             // by any node
  std::map<keyspace::Version, Duration> answered_;  // when
};

}  // namespace lockstep::sim
