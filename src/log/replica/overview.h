// The cluster at a glance, put together from what each replica says: as JSON, and as text that also explains in plain
// words what is wrong.
#pragma once

#include "log/replica/admin.h"

namespace lockstep::log {

// Nodes are in touch with that leader, but all are from before the log's start, so none can catch up.
bool lacks_donor(const Standing& leader);

class Overview {
 public:
  explicit Overview(Survey survey);
  Overview(const Overview&) = delete;
  Overview& operator=(const Overview&) = delete;

  bool has_leader() const { return leader_ != nullptr; }
  // A few serving nodes, the newest release's first. All store the same, so any can say how much.
  std::vector<raft::Address> nodes_to_ask() const;
  void set_room(std::optional<Room> room) { room_ = room; }
  // The nodes that `text` lists, and that are in touch with the log.
  std::vector<raft::Address> nodes_to_greet(size_t nodes_max) const;
  void set_releases(Releases releases) { releases_ = std::move(releases); }
  void take_rates_from(const Overview& earlier, Duration elapsed);

  Bytes json() const;
  // Lists the `nodes_max` nodes that most need attention.
  Bytes text(size_t nodes_max) const;
  std::vector<Bytes> problems() const;

 private:
  struct Rates {
    double writes = 0;
    double entries = 0;
    double bytes = 0;
  };

  View state_of(const Result<Standing>& replica) const;
  static View state_of(const NodeStanding& node);
  Position lag_of(const NodeStanding& node) const;
  std::vector<const NodeStanding*> worst_nodes(size_t nodes_max) const;
  std::optional<Bytes> release_of(const raft::Address& member) const;
  bool is_mute(const NodeStanding& greeted) const;  // the log has just heard from it, but it has not answered here
  void explain_no_leader(std::vector<Bytes>& problems) const;
  void explain_replicas(std::vector<Bytes>& problems) const;
  void explain_nodes(std::vector<Bytes>& problems) const;
  static void explain_room(const Room& room, std::vector<Bytes>& problems);

  Survey survey_;
  const Standing* leader_;
  const Standing* best_;  // the leader, or else the replica with the best log; null if all are empty or silent
  Position commit_ = 0;
  std::vector<NodeStanding> nodes_;
  std::optional<Rates> rates_;
  std::optional<Room> room_;
  std::optional<Releases> releases_;
};

}  // namespace lockstep::log
