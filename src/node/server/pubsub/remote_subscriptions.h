// How many subscribers the other nodes have for each topic, as their Subscriptions notes tell it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/server/pubsub/pubsub.h"

namespace lockstep::server {

class RemoteSubscriptions {
 public:
  using Totals = std::map<Bytes, uint64_t, std::less<>>;

  // Past `bytes_max` it is crowded, and past half as much again it takes no new topics.
  explicit RemoteSubscriptions(size_t bytes_max) : bytes_max_(bytes_max) {}

  const Totals& totals(TopicKind kind) const { return totals_[kind]; }
  uint64_t subscribers(TopicKind kind, View topic) const;
  const PatternIndex& patterns() const { return patterns_; }
  bool any_node() const { return !nodes_.empty(); }
  bool is_complete() const { return complete_nodes_ == nodes_.size(); }  // for the nodes that it has heard of
  bool has_room(size_t bytes) const { return bytes_ + bytes <= bytes_max_; }
  bool any_node_crowded() const { return crowded_nodes_ > 0; }

  // Returns whether this has shown, for the first time, that notes of that node were missed.
  bool on_note(feed::Incarnation origin, const Subscriptions& note, UnixMs time);
  std::vector<feed::Incarnation> incomplete() const;  // the nodes that should list theirs again

  struct Liveness {
    UnixMs last_heard = 0;  // in log time
    uint64_t last_number = 0;
    int silent_ticks = 0;  // the caller counts them
  };
  void forget_nodes_if(Visitor<bool(feed::Incarnation, Liveness&)> gone);

 private:
  struct Node {
    ByKind<absl::flat_hash_map<Totals::value_type*, uint32_t>> counts;
    bool complete = false;
    bool crowded = false;
    Liveness liveness;
  };

  void set(Node& node, const Subscriptions::Count& count);
  void subtract(TopicKind kind, Totals::value_type& total, uint32_t subscribers);
  void clear(Node& node);

  const size_t bytes_max_;
  size_t bytes_ = 0;
  size_t crowded_nodes_ = 0;
  size_t complete_nodes_ = 0;
  ByKind<Totals> totals_;
  PatternIndex patterns_;
  std::map<feed::Incarnation, Node> nodes_;
};

}  // namespace lockstep::server
