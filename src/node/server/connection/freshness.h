// What one connection has learnt from the log that its reads can use, so that each need not ask again.
//
// An answer from the log holds for all requests that had arrived when it was asked for. So each kind is kept as an
// offset in the connection's input, and a request is named by the offset at which it ends.
#pragma once

#include <cstdint>

namespace lockstep::server {

class Freshness {
 public:
  // A request has been applied, which went to the log when so much had been received.
  void on_applied(uint64_t received, bool tells_time) {
    current_until_ = received;
    if (tells_time) timely_until_ = received;
  }
  bool is_current(uint64_t end) const { return end <= current_until_; }  // so it needs no barrier to be strict
  bool is_timely(uint64_t end) const { return end <= timely_until_; }    // see machine::Request

  bool needs_new_barrier(uint64_t end) const { return end > barrier_until_; }
  void on_barrier_requested(uint64_t number, uint64_t received) {
    barrier_ = number;
    barrier_until_ = received;
  }
  uint64_t barrier() const { return barrier_; }  // the number of the last
  void forget_barrier() { barrier_until_ = 0; }

 private:
  uint64_t barrier_ = 0;
  uint64_t barrier_until_ = 0;
  uint64_t current_until_ = 0;
  uint64_t timely_until_ = 0;
};

}  // namespace lockstep::server
