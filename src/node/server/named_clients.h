// The connections that have a name on the other nodes, for CLIENT LIST: libraries find their workers by it. They are
// sent only when a client asks, and kept for a few seconds.
#pragma once

#include "node/server/roll_call.h"

namespace lockstep::server {

class Clients;
class Connection;

NamedClient summary_of(const Connection& connection, Instant now);

class NamedClients {
 public:
  explicit NamedClients(Clients& clients);

  std::span<const NamedClient> of(feed::Incarnation node) const;
  void on_names(feed::Incarnation origin, const Names& names);

  RollCall roll_call;

 private:
  void answer(Position wanted);
  std::vector<NamedClient> own(size_t bytes_max, size_t& bytes) const;

  Clients& clients_;
  std::map<feed::Incarnation, std::vector<NamedClient>> by_node_;
  std::unique_ptr<io::Alarm> forget_;
  Instant next_list_;  // until then this node refers to its last
};

}  // namespace lockstep::server
