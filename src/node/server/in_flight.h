// The requests that this node has submitted to the log and not yet answered, by ticket.
#pragma once

#include <deque>

#include "node/server/diagnostics.h"

namespace lockstep::server {

class Connection;

struct InFlight {
  Connection* connection = nullptr;  // null once it is answered, or its client has gone
  uint64_t ticket = 0;
  uint64_t next_ticket = 0;  // of the same connection
  Tally* tally = nullptr;
  Instant arrival;
  Instant deadline;
  std::optional<uint32_t> receivers;
  bool writes = false;
  bool asked = false;
  bool muted = false;
  bool passed_by_write = false;  // a later one has been answered first, and its reply is in `held_back`
  uint32_t counted_bytes = 0;    // of `held_back`
  Bytes held_back;               // replies that are ready, and have to follow this one
  Brief brief;
  std::unique_ptr<std::vector<Bytes>> tracked_keys;
};

class InFlightTable {
 public:
  static constexpr uint64_t kNoTicket = 0;

  uint64_t add(InFlight request) {
    request.ticket = first_ticket_ + requests_.size();
    requests_.push_back(std::make_unique<InFlight>(std::move(request)));
    ++size_;
    return requests_.back()->ticket;
  }
  InFlight& at(uint64_t ticket) { return *requests_[ticket - first_ticket_]; }
  // Null unless a client still waits for it.
  InFlight* find(uint64_t ticket) {
    return ticket != kNoTicket && at(ticket).connection != nullptr ? &at(ticket) : nullptr;
  }
  // The backend is done with this ticket. Those of different connections come back in any order.
  void release(uint64_t ticket) {
    if (ticket == kNoTicket) return;
    fetch(ticket + kFetchedAhead);
    requests_[ticket - first_ticket_].reset();
    --size_;
    for (; !requests_.empty() && !requests_.front(); ++first_ticket_) requests_.pop_front();
  }
  size_t size() const { return size_; }

  Instant last_applied = Instant::min();

 private:
  static constexpr uint64_t kFetchedAhead = 4;  // most come back in order, after a wait that has cooled them

  void fetch(uint64_t ticket) const {
    if (ticket - first_ticket_ >= requests_.size()) return;
    const auto* request = reinterpret_cast<const char*>(requests_[ticket - first_ticket_].get());
    for (size_t at = 0; request != nullptr && at < sizeof(InFlight); at += 64) __builtin_prefetch(request + at);
  }

  std::deque<std::unique_ptr<InFlight>> requests_;
  size_t size_ = 0;  // at most kInFlightMax
  uint64_t first_ticket_ = kNoTicket + 1;
};

}  // namespace lockstep::server
