// What the commands that describe the node have in common.
#pragma once

#include "common/io/address.h"
#include "node/machine/backend.h"
#include "node/script/node_commands.h"
#include "node/server/port.h"

namespace lockstep::server {

class Clients;
struct Call;

using script::kRedisVersion;

std::vector<machine::Figure> figures_of(Clients& clients, Instant asked_at = Instant::max());
Bytes hex_id(uint64_t seed);          // 40 digits, the form of Redis's run and node ids
Bytes own_node_id(Clients& clients);  // refuses the command until this node has joined
View mode_of(Port port);              // as INFO and HELLO name it
// On the cluster port, a node that is not the master of its client's map is a replica of this one. Libraries that ask
// each node for its role would otherwise see several masters, and each key several times.
std::optional<io::Address> master_of_replica(const Call& call);
View checked_name(View name, View what = "Client names");

// Writes a map whose keys are fixed words.
class Fields {
 public:
  Fields(resp::Reply reply, size_t count) : reply_(reply) { reply_.map(count); }

  resp::Reply& named(View name) {  // the caller adds the value
    reply_.bulk(name);
    return reply_;
  }
  Fields& text(View name, View value) {
    named(name).bulk(value);
    return *this;
  }
  template <std::integral T>
  Fields& integer(View name, T value) {
    named(name).integer(static_cast<int64_t>(value));
    return *this;
  }

 private:
  resp::Reply reply_;
};

}  // namespace lockstep::server
