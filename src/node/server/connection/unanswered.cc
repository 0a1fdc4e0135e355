#include "node/server/connection/unanswered.h"

#include "node/server/buffers/budget.h"

namespace lockstep::server {
namespace {

size_t beyond_socket(size_t bytes) { return bytes - std::min(bytes, Budget::kSmallBytes); }

}  // namespace

Unanswered::~Unanswered() {
  for (InFlight* at = empty() ? nullptr : &first(); at != nullptr; at = after(*at)) at->connection = nullptr;
  table_.promised_bytes -= beyond_socket(promised_bytes_);
}

InFlight* Unanswered::next_write(InFlight& request) const {
  InFlight* at = &request;
  while (at != nullptr && !at->writes) at = after(*at);
  return at;
}

uint64_t Unanswered::add(InFlight request) {
  const uint64_t ticket = table_.add(std::move(request));
  if (!empty()) recount(last());
  (empty() ? first_ticket_ : last().next_ticket) = ticket;
  ++size_;
  return last_ticket_ = ticket;
}

void Unanswered::remove_first() {
  InFlight& request = first();
  promise(request, 0);
  request.connection = nullptr;
  --size_;
  held_back_bytes_ -= std::exchange(request.counted_bytes, 0);
  first_ticket_ = request.next_ticket;
}

void Unanswered::promise(InFlight& request, size_t bytes) {
  table_.promised_bytes -= beyond_socket(promised_bytes_);
  promised_bytes_ = promised_bytes_ - std::exchange(request.promised_bytes, bytes) + bytes;
  table_.promised_bytes += beyond_socket(promised_bytes_);
}

}  // namespace lockstep::server
