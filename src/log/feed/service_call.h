// A connection to one replica's node service, or to a node's RingService.
#pragma once

#include "log/feed/channel.h"
#include "log/feed/protocol.h"

namespace lockstep::feed {

class ServiceCall final : private Channel::Handler {
 public:
  // Each of these may destroy the call.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_reply(ServiceCall& call, FromService reply, Slice bulk) = 0;
    virtual void on_hung_up(ServiceCall& call, const Status& cause) = 0;
  };

  ServiceCall(io::Loop& loop, wire::Endpoint& endpoint, Address replica, Listener& listener,
              wire::Service service = wire::Service::kNodes)
      : loop_(loop),
        replica_(std::move(replica)),
        listener_(listener),
        channel_(endpoint.connect(replica_, service), *this),
        heard_(loop.now()) {}

  const Address& replica() const { return replica_; }
  ClusterId cluster() { return channel_.link().peer_cluster(); }
  View callee_name() { return channel_.link().callee_name(); }
  bool has_answered() const { return answered_; }
  Duration dial_time() const { return dial_time_; }  // until its first answer
  Duration quiet() const { return loop_.now() - heard_; }
  bool silent_for(Duration patience) const { return quiet() > (answered_ ? patience : kDialPatienceMax); }
  void send(const ToService& request) { channel_.send(request); }

 private:
  void on_message(View head, Slice bulk) override {
    if (!std::exchange(answered_, true)) dial_time_ = quiet();
    heard_ = loop_.now();
    auto reply = deserialize<FromService>(head);
    if (!reply) return on_closed(garbled());
    listener_.on_reply(*this, std::move(*reply), std::move(bulk));
  }
  void on_closed(const Status& cause) override { listener_.on_hung_up(*this, cause); }
  void on_piece() override { heard_ = loop_.now(); }

  io::Loop& loop_;
  Address replica_;
  Listener& listener_;
  Channel channel_;
  Instant heard_;
  bool answered_ = false;
  Duration dial_time_{};
};

}  // namespace lockstep::feed
