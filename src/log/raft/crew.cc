#include "log/raft/crew.h"

namespace lockstep::raft {

Crew::Crew(const Log& log) {
  const Membership& membership = log.latest();
  const bool untrimmed = log.base().stamp.position == 0;
  for (const auto& [address, seat] : membership.seats) {
    if (seat.holder || (seat.admitted && untrimmed)) members_.emplace_hint(members_.end(), address, &seat);
  }
  seated_ = members_.size();
  for (const Address& address : membership.crew) members_.try_emplace(address, nullptr);
}

}  // namespace lockstep::raft
