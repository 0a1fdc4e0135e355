// An admin command's own calls to the data nodes that no replica hears. Silence shows nothing: such a node may run, and
// have writes that no other member has. An answer tells how far it has come. A refused call shows that it has ended,
// but only if no network lies between.
#pragma once

#include <map>

#include "log/feed/service_call.h"

namespace lockstep::log {

class RollCall final : private feed::ServiceCall::Listener {
 public:
  RollCall(io::Loop& loop, wire::Endpoint& endpoint) : loop_(loop), endpoint_(endpoint) {}

  void call(const raft::Address& node, ClusterId cluster);  // unless it has been called
  bool awaits_answers() const;

  std::optional<raft::Address> node_ahead_of(raft::Stamp last) const;
  enum class Response : uint8_t { kNone, kAnswer, kRefusal };
  Response response_of(const raft::Address& callee) const;

 private:
  struct Callee {
    ClusterId cluster = 0;
    std::unique_ptr<feed::ServiceCall> call;  // until it has answered or failed
    raft::Stamp last;
    Response response = Response::kNone;
  };

  void on_reply(feed::ServiceCall& call, feed::FromService reply, raft::Slice bulk) override;
  void on_hung_up(feed::ServiceCall& call, const Status& cause) override;

  io::Loop& loop_;
  wire::Endpoint& endpoint_;
  std::map<raft::Address, Callee> callees_;
};

}  // namespace lockstep::log
