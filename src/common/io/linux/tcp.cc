#include "common/io/linux/tcp.h"

#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <system_error>

namespace lockstep::io {
namespace {

constexpr int kBacklog = 65535;              // the kernel lowers it to its own limit
constexpr int kParkedBytesMax = 256 * kKiB;  // in the kernel, for a peer that does not read
constexpr int kHeadStartMs = 50;             // of one address over the next
constexpr size_t kLastRounds = 40;           // of that length, once all are being tried
constexpr int kKeepAliveIdleSeconds = 60;
constexpr int kKeepAliveIntervalSeconds = 10;

void set_option(int descriptor, int level, int option, int value) {
  setsockopt(descriptor, level, option, &value, sizeof value);
}

Descriptor open_socket(const SocketAddress& address) {
  Descriptor made(socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!made) return made;
  set_option(*made, IPPROTO_TCP, TCP_NODELAY, 1);
  park_output(*made, true);
  // BBR, the default on some systems, spreads a burst over time, which doubles a write's latency. Any user may choose
  // Reno; CUBIC, which is better over a long way, replaces it where that is allowed.
  for (const View name : {"reno", "cubic"}) setsockopt(*made, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size());
  set_option(*made, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(*made, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(*made, IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleSeconds);
  set_option(*made, IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveIntervalSeconds);
  return made;
}

}  // namespace

Bytes SocketAddress::text() const {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(get(), length, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  const uint16_t port = reinterpret_cast<const sockaddr_in*>(&storage)->sin_port;  // in the same place for IPv6
  return Address{host.data(), ntohs(port)}.text();
}

SocketAddress SocketAddress::local_of(int descriptor) {
  SocketAddress address;
  getsockname(descriptor, address.get(), &address.length);
  return address;
}

Result<std::vector<SocketAddress>> resolve(const Address& address, Lookup lookup) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | (lookup == Lookup::kNumbersOnly ? AI_NUMERICHOST : 0),
                       .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int error = getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found);
  if (error != 0) return absl::UnavailableError(fmt::format("cannot find {}: {}", address.host, gai_strerror(error)));

  std::vector<SocketAddress> resolved;
  for (const bool ipv4 : {true, false}) {
    for (const addrinfo* next = found; next != nullptr; next = next->ai_next) {
      if ((next->ai_family == AF_INET) != ipv4) continue;
      resolved.push_back({.length = next->ai_addrlen});
      std::memcpy(&resolved.back().storage, next->ai_addr, next->ai_addrlen);
    }
  }
  freeaddrinfo(found);
  return resolved;
}

Result<Descriptor> listen_on(const SocketAddress& address) {
  const Bytes name = address.text();
  Descriptor listener = open_socket(address);
  if (!listener || bind(*listener, address.get(), address.length) != 0 || listen(*listener, kBacklog) != 0) {
    return system_error("listen on", name);
  }
  return listener;
}

Result<Descriptor> begin_connecting(const SocketAddress& address) {
  Descriptor connection = open_socket(address);
  if (!connection || (connect(*connection, address.get(), address.length) != 0 && errno != EINPROGRESS)) {
    const int error = errno;
    return connection_error(address.text(), error);
  }
  return connection;
}

Result<Descriptor> connect_to_any(std::span<const SocketAddress> addresses, Visitor<bool()> wanted) {
  if (addresses.size() == 1) return begin_connecting(addresses.front());
  std::vector<Descriptor> tries(addresses.size());
  std::vector<pollfd> polled(addresses.size(), {.fd = -1, .events = POLLOUT});
  Status last_error = connection_error(addresses.front().text(), ETIMEDOUT);
  const auto under_way = [&] { return std::ranges::any_of(polled, [](const pollfd& one) { return one.fd >= 0; }); };
  for (size_t round = 0; round < addresses.size() + kLastRounds && wanted(); ++round) {
    if (round < addresses.size()) {
      Result<Descriptor> begun = begin_connecting(addresses[round]);
      if (!begun.ok()) {
        last_error = begun.status();
        continue;
      }
      tries[round] = *std::move(begun);
      polled[round].fd = *tries[round];
    }
    if (!under_way()) break;
    if (poll(polled.data(), polled.size(), kHeadStartMs) <= 0) continue;
    for (size_t index = 0; index < polled.size(); ++index) {
      if (polled[index].revents == 0) continue;
      int error = 0;
      socklen_t length = sizeof error;
      getsockopt(std::exchange(polled[index].fd, -1), SOL_SOCKET, SO_ERROR, &error, &length);
      if (error == 0) return std::move(tries[index]);
      last_error = connection_error(addresses[index].text(), error);
    }
  }
  return last_error;
}

void park_output(int descriptor, bool on) {
  set_option(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, on ? kParkedBytesMax : 1);
}

bool is_connected(int descriptor) {
  SocketAddress peer;
  return getpeername(descriptor, peer.get(), &peer.length) == 0;
}

void probe_often(int descriptor, bool on) {
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, on ? 1 : kKeepAliveIdleSeconds);
}

Duration time_since_acknowledgement(int descriptor) {
  tcp_info info{};
  socklen_t length = sizeof info;
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &length) != 0) return Duration::max();
  return std::chrono::milliseconds(std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv));
}

int incoming_core(int descriptor) {
  int core = 0;
  socklen_t length = sizeof core;
  getsockopt(descriptor, SOL_SOCKET, SO_INCOMING_CPU, &core, &length);
  return core;
}

Status connection_error(View peer, int error) {
  return absl::UnavailableError(fmt::format("{}: {}", peer, std::generic_category().message(error)));
}

}  // namespace lockstep::io
