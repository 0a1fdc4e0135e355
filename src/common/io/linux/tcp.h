// The system calls that set up TCP connections.
#pragma once

#include <sys/socket.h>

#include <span>
#include <vector>

#include "common/io/address.h"
#include "common/io/linux/descriptor.h"

namespace lockstep::io {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = sizeof storage;

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  Bytes text() const;
  static SocketAddress local_of(int descriptor);
};

enum class Lookup : uint8_t { kNumbersOnly, kMayBlock };

// At least one, those for IPv4 first. A listener takes the first.
Result<std::vector<SocketAddress>> resolve(const Address& address, Lookup lookup);

// The sockets do not block, send at once, and notice a vanished peer. Accepted ones inherit the last two.
Result<Descriptor> listen_on(const SocketAddress& address);
Result<Descriptor> begin_connecting(const SocketAddress& address);
// Tries each address a moment after the one before, or as soon as that fails, and gives the first that connects. It
// blocks until then, or until `wanted` says no; but for a lone address it is `begin_connecting`.
Result<Descriptor> connect_to_any(std::span<const SocketAddress> addresses, Visitor<bool()> wanted);

// See Socket::probe_peer and Socket::silence.
void probe_often(int descriptor, bool on);
Duration time_since_acknowledgement(int descriptor);

// On which the kernel took the last packet: that of the network card's queue, or of a sender on this machine.
int incoming_core(int descriptor);

// Never PermissionDenied, which higher layers keep for a peer's refusal.
Status connection_error(View peer, int error);

// Whether the kernel takes more output while some waits for the peer to have room. It does at first, up to 256 KB.
void park_output(int descriptor, bool on);
bool is_connected(int descriptor);

}  // namespace lockstep::io
