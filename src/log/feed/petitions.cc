#include "log/feed/petitions.h"

#include "log/feed/provenance.h"

namespace lockstep::feed {

// It replaces nobody, so it is void once that node has joined by itself.
void Petitions::keep_seat(const Member& absent) {
  send(Register{{absent.peer_address, self_.rng(), describe(absent, Provenance::kStandIn)}, 0});
}

void Petitions::hang_up_if_idle() {
  std::erase_if(calls_, [](const auto& call) { return call.second->silent_for(kDialPatienceMax); });
}

void Petitions::send(const ToService& petition) {
  for (const Address& replica : self_.replicas) {
    std::unique_ptr<ServiceCall>& call = calls_[replica];
    if (!call) call = std::make_unique<ServiceCall>(self_.loop, self_.endpoint, replica, static_cast<Listener&>(*this));
    call->send(petition);
  }
}

}  // namespace lockstep::feed
