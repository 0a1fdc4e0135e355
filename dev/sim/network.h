// The wires between machines. Streams behave like TCP's: bytes arrive in order, in pieces of any size, and a cut
// holds them back rather than losing them.
#pragma once

#include <map>
#include <set>

#include "common/io/network.h"
#include "sim/loop.h"

namespace lockstep::sim {

class Host;
struct Pipe;

class Network {
 public:
  struct Timing {
    Delay delay{50us, 300us};  // one way
    Delay resend{1ms, 200ms};  // from the end of a cut until a stream moves again
    Duration connect_limit = 60s;
    size_t window_bytes = 256 * kKiB;  // sent and not yet read; past it, `unsent` grows
    double split_chance = 0.1;         // that a send arrives in pieces
  };

  explicit Network(Timeline& timeline) : timeline_(timeline) {}

  Timing& timing() { return timing_; }
  // Machines are given by name. Each of these three is for one direction.
  void set_delay(View from, View to, const Delay& delay) { delays_[route(from, to)] = delay; }
  void cut(View from, View to) { cuts_.insert(route(from, to)); }
  void mend(View from, View to);

  void forget_delays() { delays_.clear(); }
  void stall(View from, View to, Duration length);  // a cut that ends by itself
  void isolate(View name);                          // from all others, both ways, until `rejoin` or `heal`
  void rejoin(View name);
  void partition(const std::vector<Bytes>& side, const std::vector<Bytes>& other_side);
  // New connections to `name` reach the machine `to`, as after a change of DNS. Giving one name twice ends that.
  void divert(View name, View to) { diversions_[Bytes(name)] = to; }
  // Nothing passes to that machine on connections that others have made, until `heal`. It can still call out.
  void block_ports(View name);
  // Until `heal`, a stream to that machine sticks at its first large packet, as where the path's MTU is too small.
  void drop_large_packets(View name);
  void heal();                       // ends every cut
  void reset(View one, View other);  // breaks their connections; what is on its way is lost
  void reset_all(View name);
  uint64_t bytes_sent(View name) const;

 private:
  friend class Host;
  friend struct Pipe;
  using Route = std::pair<size_t, size_t>;

  Host& host(View name) const;
  Route route(View from, View to) const;
  bool passable(const Pipe& pipe) const;
  Duration draw_delay(const Host& from, const Host& to);
  void retry_held();

  Timeline& timeline_;
  Timing timing_;
  std::map<Bytes, Host*, std::less<>> hosts_;
  std::map<Route, Delay> delays_;
  std::set<Route> cuts_;
  std::map<Bytes, Bytes> diversions_;
  std::vector<std::shared_ptr<Pipe>> held_;  // behind a cut, or bound for a machine that is off
};

// One machine's view of the network. Its addresses are "<name>:<port>", and loopback ones mean itself.
class Host final : public io::Network {
 public:
  Host(sim::Network& network, Loop& loop, View name);

  Result<std::unique_ptr<io::Listener>> listen(View address, io::Traffic traffic, Accept accept) override;
  std::unique_ptr<io::Socket> connect(View address) override;

  void close_all();                // the process has ended
  void set_powered(bool powered);  // while off, peers hear nothing; afterwards they are reset when they send

 private:
  friend class sim::Network;
  friend struct Pipe;
  class Listener;
  class Socket;

  uint16_t free_port();
  void accept(Pipe& in, uint16_t port, const Bytes& peer);
  void reset(const Host& peer);

  sim::Network& network_;
  Loop& loop_;
  const Bytes name_;
  const size_t number_;
  bool powered_ = true;
  bool isolated_ = false;
  bool ports_blocked_ = false;
  bool drops_large_packets_ = false;
  uint16_t last_port_ = 0;
  uint64_t bytes_sent_ = 0;
  uint64_t sockets_made_ = 0;
  std::map<uint16_t, Listener*> listeners_;
  std::map<uint64_t, Socket*> sockets_;
};

}  // namespace lockstep::sim
