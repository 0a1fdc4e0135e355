// What the commands that describe the node have in common.
#pragma once

#include "node/machine/backend.h"
#include "node/script/node_commands.h"
#include "node/server/port.h"

namespace lockstep::server {

class Clients;

using script::kRedisVersion;

std::vector<machine::Figure> figures_of(Clients& clients, Instant asked_at = Instant::max());
Bytes hex_id(uint64_t seed);          // 40 digits, the form of Redis's run and node ids
Bytes own_node_id(Clients& clients);  // refuses the command until this node has joined
View mode_of(Port port);              // as INFO and HELLO name it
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
