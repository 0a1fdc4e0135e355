// Whose each request is that the node has submitted to the log and not yet got back.
#pragma once

#include <cstdint>
#include <utility>

#include "common/base/long_deque.h"

namespace lockstep::server {

class Tickets {
 public:
  static constexpr uint64_t kNone = 0;  // for what no connection waits for

  struct Holder {
    uint64_t connection = 0;     // its id, which is never 0
    uint64_t number = 0;         // see InFlight
    bool follows_reads = false;  // see machine::Request
  };

  uint64_t add(Holder holder) {
    holders_.push_back(holder);
    ++size_;
    return first_ + holders_.size() - 1;
  }
  Holder holder_of(uint64_t ticket) const { return ticket != kNone ? holders_[ticket - first_] : Holder(); }
  void note_reads_ahead(uint64_t ticket) { holders_[ticket - first_].follows_reads = true; }
  void release(uint64_t ticket) {  // they come back in any order
    if (ticket == kNone) return;
    holders_[ticket - first_] = {};
    --size_;
    for (; !holders_.empty() && holders_.front().connection == 0; ++first_) holders_.pop_front();
  }
  size_t size() const { return size_; }

 private:
  LongDeque<Holder> holders_;
  size_t size_ = 0;  // at most kInFlightMax
  uint64_t first_ = kNone + 1;
};

}  // namespace lockstep::server
