// The kinds of client port. What a connection means follows from its port alone.
#pragma once

#include <array>

#include "common/base/bytes.h"
#include "common/base/serial.h"

namespace lockstep::server {

enum class Port : uint8_t { kPlain, kStrict, kSentinel, kCluster };
constexpr std::array kPorts{Port::kPlain, Port::kStrict, Port::kSentinel, Port::kCluster};

// Sentinels and the cluster map send clients to these ports, and may later send them to another node's. So reads are
// strict there by default, and a watch goes on guarding when its client has moved.
constexpr bool is_routed(Port port) { return port == Port::kStrict || port == Port::kCluster; }

// A node's address for each kind of port, which is empty if it has no such port.
struct PortAddresses {
  Bytes plain;
  Bytes strict;
  Bytes sentinel;
  Bytes cluster;
  FIELDS(plain, strict, sentinel, cluster)

  bool can_be_named() const { return !strict.empty() || !sentinel.empty() || !cluster.empty(); }
  const Bytes& operator[](Port port) const { return this->*field_of(port); }
  Bytes& operator[](Port port) { return this->*field_of(port); }

 private:
  static Bytes PortAddresses::* field_of(Port port) {
    constexpr std::array kFields{&PortAddresses::plain, &PortAddresses::strict, &PortAddresses::sentinel,
                                 &PortAddresses::cluster};
    return kFields[static_cast<size_t>(port)];
  }
};

}  // namespace lockstep::server
