#include "log/replica/roll_call.h"

#include <algorithm>
#include <system_error>

#include "common/io/address.h"

namespace lockstep::log {
namespace {

// This machine says that no process listens there. From any other address, a firewall or a proxy may have said it.
bool is_refusal(View callee, const Status& cause) {
  return io::Address::parse(callee).value_or(io::Address{}).is_loopback() &&
         message_of(cause).ends_with(std::make_error_code(std::errc::connection_refused).message());
}

}  // namespace

void RollCall::call(const raft::Address& node, ClusterId cluster) {
  const auto [callee, is_new] = callees_.try_emplace(node, Callee{cluster});
  if (!is_new) return;
  callee->second.call =
      std::make_unique<feed::ServiceCall>(loop_, endpoint_, node, static_cast<Listener&>(*this), wire::Service::kRing);
  callee->second.call->send(feed::Hello{});
}

bool RollCall::awaits_answers() const {
  return std::ranges::any_of(callees_, [](const auto& callee) {
    return callee.second.call && callee.second.call->quiet() <= feed::kDialPatienceMax;
  });
}

std::optional<raft::Address> RollCall::node_ahead_of(raft::Stamp last) const {
  const auto ahead = std::ranges::find_if(callees_, [&](const auto& callee) { return callee.second.last > last; });
  return ahead == callees_.end() ? std::nullopt : std::optional(ahead->first);
}

RollCall::Response RollCall::response_of(const raft::Address& callee) const {
  const auto found = callees_.find(callee);
  return found == callees_.end() ? Response::kNone : found->second.response;
}

void RollCall::on_reply(feed::ServiceCall& call, feed::FromService reply, raft::Slice /*bulk*/) {
  Callee& callee = callees_.at(call.replica());
  if (const auto* node = std::get_if<feed::Caller>(&reply); node != nullptr && call.cluster() == callee.cluster)
    callee.last = node->claim();
  callee.response = Response::kAnswer;
  callee.call.reset();
}

void RollCall::on_hung_up(feed::ServiceCall& call, const Status& cause) {
  Callee& callee = callees_.at(call.replica());
  if (is_refusal(call.replica(), cause)) callee.response = Response::kRefusal;
  callee.call.reset();
}

}  // namespace lockstep::log
