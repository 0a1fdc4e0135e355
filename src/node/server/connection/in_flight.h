// The requests that this node has submitted to the log and not yet answered, by ticket.
#pragma once

#include <deque>

#include "node/server/diagnostics.h"
#include "node/server/pubsub/tracker.h"

namespace lockstep::server {

class Connection;

struct InFlight {
  Connection* connection = nullptr;  // null once it is answered, or its client has gone
  uint64_t ticket = 0;
  uint64_t next_ticket = 0;  // of the same connection
  Tally* tally = nullptr;
  Instant arrival;    // or the headway before it, if it was waiting by then
  Duration patience;  // from then, or from later headway
  std::optional<uint32_t> receivers;
  bool writes = false;
  bool asked = false;
  bool muted = false;
  bool watched = false;        // an EXEC after a plain WATCH
  bool tells_time = false;     // it only finds the log's time, for the read that is first in the inbox
  uint32_t counted_bytes = 0;  // of `held_back`
  size_t promised_bytes = 0;   // of room for its reply
  Bytes held_back;             // replies that are ready, and have to follow this one
  Brief brief;
  std::unique_ptr<TrackedKeys> tracked_keys;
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
  void release(uint64_t ticket);  // the backend is done with it. They come back in any order
  size_t size() const { return size_; }

  Instant last_applied = Instant::min();
  size_t shut_out = 0;        // connections that have nothing in flight, and wait for the others to make way
  size_t promised_bytes = 0;  // to all of them, beyond what each connection's socket takes at once

 private:
  std::deque<std::unique_ptr<InFlight>> requests_;  // null: released
  size_t size_ = 0;                                 // at most kInFlightMax
  uint64_t first_ticket_ = kNoTicket + 1;
};

}  // namespace lockstep::server
