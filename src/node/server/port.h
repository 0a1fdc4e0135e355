// The kinds of client port. What a connection means follows from its port alone.
#pragma once

#include <cstdint>

namespace lockstep::server {

enum class Port : uint8_t { kPlain, kStrict, kSentinel, kCluster };

// Sentinels and the cluster map send clients to these ports, and may later send them to another node's. So reads are
// strict there, and a watch goes on guarding when its client has moved.
constexpr bool is_routed(Port port) { return port == Port::kStrict || port == Port::kCluster; }

}  // namespace lockstep::server
