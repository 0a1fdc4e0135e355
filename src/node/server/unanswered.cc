#include "node/server/unanswered.h"

namespace lockstep::server {

Unanswered::~Unanswered() {
  for (InFlight* at = empty() ? nullptr : &first(); at != nullptr; at = after(*at)) at->connection = nullptr;
}

InFlight* Unanswered::next_write(const InFlight& read) const {
  for (const InFlight* at = &read; at != nullptr && !at->passed_by_write; at = after(*at)) {
    if (InFlight* next = after(*at); next != nullptr && next->writes) return next;
  }
  return nullptr;
}

bool Unanswered::is_followed_by_write(const InFlight& request) const {
  for (const InFlight* at = &request; at != nullptr; at = after(*at)) {
    if (at->passed_by_write || (at->writes && at != &request)) return true;
  }
  return false;
}

uint64_t Unanswered::add(InFlight request) {
  const size_t count = request.requests();
  const uint64_t ticket = table_.add(std::move(request));
  if (!empty()) recount(last());
  (empty() ? first_ticket_ : last().next_ticket) = ticket;
  size_ += count;
  return last_ticket_ = ticket;
}

void Unanswered::on_unbundled(const InFlight& last_part) {
  if (after(last_part) == nullptr) last_ticket_ = last_part.ticket;
}

InFlight* Unanswered::remove(InFlight& request) {
  InFlight* previous = nullptr;  // only reads that finish late make this a search
  for (InFlight* at = &first(); at != &request; at = after(*at)) previous = at;
  request.connection = nullptr;
  size_ -= request.requests();
  held_back_bytes_ -= std::exchange(request.counted_bytes, 0);
  (previous != nullptr ? previous->next_ticket : first_ticket_) = request.next_ticket;
  if (previous == nullptr) return nullptr;
  previous->passed_by_write = previous->passed_by_write || request.writes || request.passed_by_write;
  if (after(request) == nullptr) last_ticket_ = previous->ticket;
  return previous;
}

}  // namespace lockstep::server
