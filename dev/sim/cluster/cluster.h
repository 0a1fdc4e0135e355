// Log replicas and data nodes on simulated machines. The seed picks how many there are and how they are set up.
#pragma once

#include "log/replica/admin.h"
#include "log/replica/replica.h"
#include "node/member/node.h"
#include "node/server/port.h"
#include "sim/world.h"

namespace lockstep::sim {

class Member {
 public:
  Member(World& world, const Bytes& name, log::Options options);
  Member(World& world, const Bytes& name, node::Options options);

  void start();
  void stop();  // cleanly
  void crash(bool power_loss);
  void lose_disk(bool power_loss, DiskImage instead = {});
  void move();    // a node gets a new peer address for its next start
  void retire();  // it becomes the spare
  void pause();
  void resume();
  bool disturbed_since(Duration time) const {
    return !machine.running() || machine.paused() || stopping_ || disturbed_ >= time;
  }

  // How much longer than 2 s its clocks took for the last 2 s before `time`, unknown to it. A plain read may be so much
  // more behind.
  Duration unaware_of(Duration time) const;

  log::Replica* replica() const;  // null unless it is one, and runs
  const raft::State* consensus() const {
    const raft::Core* core = replica() != nullptr ? replica()->consensus() : nullptr;
    return core != nullptr ? &core->state() : nullptr;
  }
  node::Node* node() const;
  uint64_t figure(View name) const;
  uint64_t server_figure(View name) const;
  Position checkpoint() const;  // what a node could start from, also while it is down; 0 if nothing
  bool found_wrong() const { return node()->state() == feed::NodeState::kDiverged || figure("repairs") > 0; }

  Machine& machine;
  const bool is_replica;
  bool wanted = true;  // it is not meant to be down
  bool spare = false;  // no part of the cluster, so it cannot be started
  Duration started{0};
  uint64_t disks_lost = 0;
  std::vector<std::pair<Duration, Duration>> standstills;  // from when to when, of all its clocks
  Bytes last_words;
  node::Options node_options;                 // for its next start
  feed::Promise::Memento memento{.salt = 1};  // a node's, which is kept even without power

 private:
  struct ReplicaProcess;
  struct NodeProcess;
  void give_up(const Status& cause);

  World& world_;
  Duration disturbed_{0};
  bool stopping_ = false;
  int moves_ = 0;
  Position last_checkpoint_ = 0;  // of the last process
};

class Cluster {
 public:
  explicit Cluster(World& world, bool with_relays = false);
  ~Cluster() { world_.kill_all(); }

  World& world() { return world_; }
  io::Env& clients() { return clients_; }
  std::deque<Member>& replicas() { return replicas_; }  // one more than it is formed with
  std::deque<Member>& nodes() { return nodes_; }
  const std::vector<Member*>& members() { return members_; }
  Member& node(size_t index) { return nodes_.at(index); }
  Bytes client_address(size_t node, server::Port port = server::Port::kPlain) const;
  static Bytes peer_address(View machine);
  log::Admin& admin() { return *admin_; }
  log::Admin& second_admin() { return *second_admin_; }  // each runs one command at a time

  const Disk::Timing& disk_timing() const { return disk_timing_; }

  // Starts that replica once more, on another machine with this disk. It is none of the members.
  Member& duplicate(const Member& replica, DiskImage disk);

  bool has_duplicated(const Member& replica) const { return duplicated_.contains(&replica); }

  Member* leader();
  bool serves();   // every node takes reads and writes
  bool healthy();  // and every replica may vote
  Bytes describe();

  // ONCE may have forgotten its reply to what was first sent before this. A purge that has not succeeded may go on.
  Instant purged_until = Instant::min();

 private:
  World& world_;
  io::Env& clients_;
  std::unique_ptr<wire::Endpoint> endpoint_;
  std::optional<log::Admin> admin_;
  std::optional<log::Admin> second_admin_;
  Disk::Timing disk_timing_;
  log::Options log_options_;
  std::deque<Member> replicas_;
  std::deque<Member> duplicates_;
  std::set<const Member*> duplicated_;
  std::deque<Member> nodes_;
  std::vector<Member*> members_;
};

}  // namespace lockstep::sim
