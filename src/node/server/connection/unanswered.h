// One connection's requests in flight, in the order in which their replies must leave.
#pragma once

#include "node/server/connection/in_flight.h"

namespace lockstep::server {

class Unanswered {
 public:
  explicit Unanswered(InFlightTable& table) : table_(table) {}
  Unanswered(const Unanswered&) = delete;
  Unanswered& operator=(const Unanswered&) = delete;
  ~Unanswered();  // nobody waits for them any more

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  InFlight& first() const { return table_.at(first_ticket_); }
  InFlight& last() const { return table_.at(last_ticket_); }
  InFlight* after(const InFlight& request) const {
    return request.next_ticket == InFlightTable::kNoTicket ? nullptr : &table_.at(request.next_ticket);
  }
  InFlight* next_write(InFlight& request) const;  // itself or the first behind it, if there is any

  uint64_t add(InFlight request);  // returns its ticket
  void remove_first();

  size_t promised_bytes() const { return promised_bytes_; }
  void promise(InFlight& request, size_t bytes);  // in place of what it had

  size_t held_back_bytes() const { return held_back_bytes_; }
  void recount(InFlight& request) {  // after its `held_back` has changed
    held_back_bytes_ += request.held_back.size() - std::exchange(request.counted_bytes, request.held_back.size());
  }

 private:
  InFlightTable& table_;
  uint64_t first_ticket_ = InFlightTable::kNoTicket;
  uint64_t last_ticket_ = InFlightTable::kNoTicket;
  size_t size_ = 0;
  size_t held_back_bytes_ = 0;
  size_t promised_bytes_ = 0;
};

}  // namespace lockstep::server
