// Connections between members, and from admin commands: framed, checksummed messages, after a handshake that proves
// the shared secret and compares cluster ids and format versions. A stranger is refused by name.
#pragma once

#include <initializer_list>

#include "common/io/env.h"

namespace lockstep::wire {

constexpr size_t kMessageBytesMax = 24 * kMiB;

// Which additions to messages a program understands. Release 0.6.0 has dialect 3, and earlier ones are refused.
constexpr uint8_t kOldestDialect = 3;
constexpr uint8_t kDialectWithReadings = 4;  // a follower tells the time with the proposals that it passes on
constexpr uint8_t kDialect = 4;

// What a connection is for. One listening port serves several.
// Nodes of 0.6.0 may call service 9, which is not served.
enum class Service : uint8_t { kRaft = 1, kFeed, kAdmin, kSnapshot, kNodes, kShare, kRing, kRoom, kPurge = 10 };

// Destroying a link closes it and ends its callbacks; that is allowed inside one of them.
class Link {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void on_message(View message) = 0;  // the view ends with the call
    virtual void on_drained() {}
    // PermissionDenied: refused for its cluster, version or secret, so trying again will not help.
    virtual void on_closed(const Status& cause) = 0;
  };

  virtual ~Link() = default;
  virtual void start(Handler& handler) = 0;
  virtual void send(std::initializer_list<View> parts) = 0;  // one message; may be called before the handshake ends

  // As on io::Socket.
  virtual size_t unsent() const = 0;
  virtual void watch_drain() = 0;
  virtual void flush() = 0;
  virtual void pause_reading(bool paused) = 0;
  virtual void refuse(const Status& /*cause*/) {}  // tells the peer, if it can; destroy the link next
  virtual Bytes peer_address() const = 0;

  // These are known from the peer's first message on.
  virtual ClusterId peer_cluster() const = 0;  // 0 if the peer has none yet
  // What the peer calls the end that was dialled: its own name, or the address that it dialled. Empty if it has not
  // said.
  virtual View callee_name() const { return {}; }
  virtual uint8_t peer_dialect() const { return 0; }
  virtual View peer_release() const { return {}; }  // such as "0.6.0"
};

// A process's end of all its links, which it outlives. Cluster id 0 is accepted by, and accepts, any cluster.
class Endpoint {
 public:
  using Accept = Callback<void(std::unique_ptr<Link>)>;

  virtual ~Endpoint() = default;
  virtual void set_cluster(ClusterId cluster) = 0;
  virtual void set_name(View name) = 0;  // which callers are told
  virtual Status listen(View address) = 0;
  virtual void serve(Service service, Accept accept) = 0;
  virtual std::unique_ptr<Link> connect(View address, Service service) = 0;
};

// Links are as private as `network` is: a cluster with a secret passes one that speaks TLS.
std::unique_ptr<Endpoint> make_endpoint(io::Loop& loop, io::Network& network);

}  // namespace lockstep::wire
