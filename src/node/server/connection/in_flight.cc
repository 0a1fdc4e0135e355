#include "node/server/connection/in_flight.h"

#include "common/base/prefetch.h"

namespace lockstep::server {

uint64_t InFlightTable::add(InFlight request) {
  const uint64_t ticket = request.ticket = first_ticket_ + requests_.size();
  requests_.push_back(std::make_unique<InFlight>(std::move(request)));
  ++size_;
  return ticket;
}

void InFlightTable::release(uint64_t ticket) {
  if (ticket == kNoTicket) return;
  // Most come back in order, after a wait that has put them out of the processor's cache.
  const size_t next = ticket - first_ticket_ + 1;
  for (size_t index = next; index < std::min(next + 2, requests_.size()); ++index) {
    if (requests_[index]) prefetch_bytes(requests_[index].get(), sizeof(InFlight));
  }
  requests_[ticket - first_ticket_].reset();
  --size_;
  for (; !requests_.empty() && !requests_.front(); ++first_ticket_) requests_.pop_front();
}

}  // namespace lockstep::server
