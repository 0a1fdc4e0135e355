// What a data node asks of the replicas about other members. After a rebuild, only the nodes know who those were.
// Nothing is answered: the node repeats itself until it sees the effect in the log.
#pragma once

#include <map>

#include "log/feed/identity.h"
#include "log/feed/service_call.h"

namespace lockstep::feed {

class Petitions final : private ServiceCall::Listener {
 public:
  explicit Petitions(Identity& self) : self_(self) {}

  void keep_seat(const Member& absent);
  void hang_up_if_idle();

 private:
  void send(const ToService& petition);
  void on_reply(ServiceCall& /*call*/, FromService /*reply*/, Slice /*bulk*/) override {}
  void on_hung_up(ServiceCall& call, const Status& /*cause*/) override { calls_.erase(Address(call.replica())); }

  Identity& self_;
  std::map<Address, std::unique_ptr<ServiceCall>> calls_;
};

}  // namespace lockstep::feed
