// Which node the sentinels and the cluster map name to each client address.
#pragma once

#include "node/machine/backend.h"
#include "node/server/port.h"

namespace lockstep::server {

class Locator {
 public:
  explicit Locator(machine::Backend& backend) : backend_(backend) {}

  // The node whose `port` this node would now name to a client at `host`, an IP address without a port.
  std::optional<feed::Incarnation> node_for(View /*host*/, Port /*port*/) const { return backend_.incarnation(); }

 private:
  machine::Backend& backend_;
};

}  // namespace lockstep::server
