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
  std::vector<Tally*> bundled;  // one for each further read that it stands for; they have the tickets that follow

  size_t requests() const { return 1 + bundled.size(); }
};

class InFlightTable {
 public:
  static constexpr uint64_t kNoTicket = 0;

  uint64_t add(InFlight request);
  InFlight& at(uint64_t ticket) { return *requests_[ticket - first_ticket_]; }
  // Null unless a client still waits for it.
  InFlight* find(uint64_t ticket) {
    return ticket != kNoTicket && at(ticket).connection != nullptr ? &at(ticket) : nullptr;
  }
  // If the ticket is one of a bundle's, gives each of those a request of its own, and returns the last.
  InFlight* unbundle(uint64_t ticket);
  // The backend is done with this ticket, and any that are bundled with it. They come back in any order.
  void release(uint64_t ticket);
  size_t size() const { return size_; }

  Instant last_applied = Instant::min();

 private:
  std::deque<std::unique_ptr<InFlight>> requests_;  // null: released, or bundled with one before
  size_t size_ = 0;                                 // at most kInFlightMax, and a bundle
  uint64_t first_ticket_ = kNoTicket + 1;
};

}  // namespace lockstep::server
