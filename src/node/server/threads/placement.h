// Where a connection is, and what decides where it goes next.
#pragma once

#include <algorithm>

#include "node/server/connection/unanswered.h"
#include "node/server/threads/balancer.h"
#include "node/server/threads/exchange.h"

namespace lockstep::server {

class ClientThread;

// A move costs about as much as a request. So a connection that needs the loop again and again stays there for longer.
// `requests` counts all of its requests. Only some of those have a place among its Unanswered.
class Stay {
 public:
  void on_need(uint64_t requests, uint64_t next_place) {
    needed_at_ = requests;
    needed_to_place_ = next_place;
  }
  void on_departure(uint64_t requests) { left_at_ = requests; }
  void on_return(uint64_t requests) {
    const bool was_worth_it = needed_at_ < requests || requests - left_at_ >= kWorthwhile;
    length_ = was_worth_it ? kShortest : std::min(2 * length_, kLongest);
  }
  void cut_short() { length_ = 1; }
  // It lasts at least until all that needed the loop has been answered.
  bool is_over(uint64_t requests, const Unanswered& unanswered) const {
    return requests - needed_at_ >= length_ + unanswered.size() &&
           (unanswered.empty() || unanswered.first().place > needed_to_place_);
  }

 private:
  static constexpr uint64_t kShortest = 3;
  static constexpr uint64_t kLongest = 256;
  static constexpr uint64_t kWorthwhile = 16;

  uint64_t needed_at_ = 0;
  uint64_t needed_to_place_ = 0;
  uint64_t left_at_ = 0;
  uint64_t length_ = kShortest;
};

struct Placement {
  // Only the loop uses these.
  alignas(64) ClientThread* thread = nullptr;  // from when the loop hands it over until the loop has it back
  ClientThread* last_thread = nullptr;
  bool has_leftovers = false;             // it was fetched, so requests may still be in the exchange
  size_t tickets = 0;                     // of its requests that the backend has
  uint64_t last_replied = 0;              // the number of the last request that WriteRelay has answered
  uint64_t announced_ahead = 0;           // and of one that it has announced before apply came to it
  std::vector<Exchange::Reply> gathered;  // and not yet put into the exchange

  // These go with the connection.
  alignas(64) Balancer::Account account;
  Stay stay;

  Exchange exchange;
};

}  // namespace lockstep::server
