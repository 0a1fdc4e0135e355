// Keeps the deal current while clients in cluster mode are connected, since most of them never ask by themselves. One
// of the nodes that have such clients calls the roll a few times a second, and deals again when a node has fallen
// silent, has come back, or asks for another weight.
#pragma once

#include <deque>

#include "node/server/slot_map.h"

namespace lockstep::server {

class Clients;

class Rebalancer {
 public:
  explicit Rebalancer(Clients& clients);

  void on_deal();
  void on_progress();
  void on_survey(feed::Incarnation origin);
  void on_own_standing(const Standing& standing, UnixMs time);

 private:
  void survey();
  void deal_if_changed();
  bool look_for_cluster_clients();

  Clients& clients_;
  SlotMap& map_;
  std::unique_ptr<io::Alarm> alarm_;
  std::unique_ptr<io::Alarm> dealer_;
  bool leads_ = false;  // the last survey was this node's

  struct Answered {
    Position question = 0;
    UnixMs time = 0;  // when this node's own answer came through the log
  };
  std::deque<Answered> answered_;
};

}  // namespace lockstep::server
