// A formed replica at work. It connects the consensus core to the disk, the other replicas and the data nodes: events
// go into the core as they come, and once a turn its work is carried out.
#pragma once

#include "log/feed/pulse.h"
#include "log/replica/admin_protocol.h"
#include "log/replica/forwarder.h"
#include "log/replica/homing.h"
#include "log/replica/move_check.h"
#include "log/replica/node_service.h"
#include "log/replica/peers.h"
#include "log/replica/purger.h"
#include "log/replica/sequencer.h"

namespace lockstep::log {

class Driver final : private NodeService::Host {
 public:
  // `damaged` is called when a read finds the disk corrupt. It must not destroy the driver at once.
  Driver(io::Env& env, wire::Endpoint& endpoint, const Options& options, Storage& storage, Storage::Stored stored,
         Counters& counters, Instant started, Task damaged);

  void on_synced(size_t writes);
  void describe(Standing& standing, bool with_nodes);
  void describe_former_members(Standing& standing) const;
  // Each takes the next step, and gives Unavailable until the change is committed; so the asker repeats it.
  Status recover(const Recover& request);
  Status remove_node(const RemoveNode& request);
  Status change_replica(const ChangeReplica& request);
  Status move_leader(const MoveLeader& request);

  // A deposed leader would judge those by members that have since changed. So their last answer waits until a majority
  // has confirmed that this replica still led when it was asked.
  struct Barrier {
    raft::Term term;
    uint64_t round = 0;
  };
  Barrier begin_barrier();                                         // on the leader only
  std::optional<Status> outcome_of(const Barrier& barrier) const;  // once there is one

  Status restart(const Restart& request, std::vector<raft::Address> crew);
  // A clean stop has two steps: the nodes move to other replicas, and then the lead does.
  void drain();
  bool is_drained();
  void retire();
  bool still_needed() const;  // by a handover
  bool disk_hangs() const { return disk_hangs_; }
  const raft::Core& core() const { return core_; }

 private:
  void wake() override;
  feed::Upward* upward() override;
  void read(Position from, Callback<void(raft::Records)> done) override;

  raft::Now now() { return {env_.loop.now(), env_.loop.wall_ms()}; }
  void work();
  void watch_disk();
  void check_unread();
  void keep_memento();
  void follow_role();
  void carry_out(raft::Effects effects);
  void set_pace();
  bool could_lead(const raft::Leader::Peer& peer) const;
  void yield_to_leader_zone();
  void feed_nodes();
  void trim();
  Result<raft::Leader*> settled_leader();

  io::Env& env_;
  wire::Endpoint& endpoint_;
  const Options& options_;
  Storage& storage_;
  Counters& counters_;
  Task damaged_;
  MoveCheck move_check_;
  raft::Core core_;
  Census census_;
  Peers peers_;
  feed::Branches branches_;
  NodeService node_service_;
  Purger purger_{env_.loop, endpoint_, core_.state(), storage_, node_service_, [this] { wake(); }};
  feed::Pulse pulse_{env_.loop};
  Instant sparing_until_;
  Homing homing_;
  std::optional<Sequencer> sequencer_;
  std::optional<Forwarder> forwarder_;
  std::unique_ptr<io::Alarm> work_;
  std::unique_ptr<io::Alarm> timer_;
  std::unique_ptr<io::Alarm> check_unread_;
  Position checked_through_ = 0;
  Position unread_through_;
  Instant timer_at_;
  const Instant nodes_heard_by_ = env_.loop.now() + kNodesCallWithin;
  Instant nodes_vouched_until_;                 // by an operator, as being on their own directories
  std::vector<feed::Incarnation> ended_nodes_;  // by the same order
  Instant worked_at_;
  Instant running_since_;  // without a pause
  bool disk_hangs_ = false;
  uint64_t controls_committed_ = 0;
  uint32_t epoch_;
  bool trusted_ = false;
  bool lagging_ = false;
  bool retired_ = false;
  bool led_when_retired_ = false;
  Instant learner_until_ = Instant::max();
};

}  // namespace lockstep::log
