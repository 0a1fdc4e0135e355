// An admin command's own calls to the data nodes that no replica hears. Silence shows nothing: such a node may run, and
// have writes that no other member has. An answer tells how far it has come, and a refused call that it has ended.
#pragma once

#include <map>

#include "log/feed/service_call.h"

namespace lockstep::log {

class RollCall final : private feed::ServiceCall::Listener {
 public:
  RollCall(io::Loop& loop, wire::Endpoint& endpoint) : loop_(loop), endpoint_(endpoint) {}

  void call(const feed::Member& member, ClusterId cluster);  // unless it has been called
  bool awaits_answers() const;

  std::optional<raft::Address> node_ahead_of(raft::Stamp last) const;
  const std::vector<feed::Incarnation>& ended() const { return ended_; }

 private:
  struct Callee {
    ClusterId cluster = 0;
    feed::Incarnation incarnation = 0;
    std::unique_ptr<feed::ServiceCall> call;  // until it has answered or failed
    raft::Stamp last;
  };

  void on_reply(feed::ServiceCall& call, feed::FromService reply, raft::Slice bulk) override;
  void on_hung_up(feed::ServiceCall& call, const Status& cause) override;

  io::Loop& loop_;
  wire::Endpoint& endpoint_;
  std::map<raft::Address, Callee> callees_;
  std::vector<feed::Incarnation> ended_;
};

}  // namespace lockstep::log
