#include "node/server/in_flight.h"

#include "common/base/prefetch.h"

namespace lockstep::server {

uint64_t InFlightTable::add(InFlight request) {
  const uint64_t ticket = request.ticket = first_ticket_ + requests_.size();
  const size_t count = request.requests();
  requests_.push_back(std::make_unique<InFlight>(std::move(request)));
  requests_.resize(requests_.size() + count - 1);
  size_ += count;
  return ticket;
}

InFlight* InFlightTable::unbundle(uint64_t ticket) {
  if (ticket == kNoTicket) return nullptr;
  while (!requests_[ticket - first_ticket_]) --ticket;
  InFlight* last = &at(ticket);
  if (last->bundled.empty()) return nullptr;
  for (Tally* tally : std::exchange(last->bundled, {})) {
    std::unique_ptr<InFlight>& next = requests_[++ticket - first_ticket_];
    next = std::make_unique<InFlight>(InFlight{.connection = last->connection,
                                               .ticket = ticket,
                                               .next_ticket = std::exchange(last->next_ticket, ticket),
                                               .tally = tally,
                                               .arrival = last->arrival,
                                               .deadline = last->deadline,
                                               .passed_by_write = std::exchange(last->passed_by_write, false),
                                               .counted_bytes = std::exchange(last->counted_bytes, 0),
                                               .held_back = std::exchange(last->held_back, {})});
    last = next.get();
  }
  return last;
}

void InFlightTable::release(uint64_t ticket) {
  if (ticket == kNoTicket) return;
  const size_t count = at(ticket).requests();
  // Most come back in order, after a wait that has put them out of the processor's cache.
  const size_t next = ticket - first_ticket_ + count;
  for (size_t index = next; index < std::min(next + 2, requests_.size()); ++index) {
    if (requests_[index]) prefetch_bytes(requests_[index].get(), sizeof(InFlight));
  }
  requests_[ticket - first_ticket_].reset();
  size_ -= count;
  for (; !requests_.empty() && !requests_.front(); ++first_ticket_) requests_.pop_front();
}

}  // namespace lockstep::server
