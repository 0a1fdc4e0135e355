// How long each node that has waiters takes to the log and back, so that the others leave it time for its claims.
//
// A node times barriers, which take no room in the log, and sends a note only if it is far.
#pragma once

#include <map>

#include "node/server/notes.h"

namespace lockstep::server {

class RoundTrips {
 public:
  RoundTrips(io::Loop& loop, machine::Backend& backend, Announcer& announcer)
      : loop_(loop), backend_(backend), announcer_(announcer) {}

  // When one of these calls last found that the log has taken more from that node, between two made from `since` on.
  Instant heard_at(feed::Incarnation node, Instant since);
  Duration of(feed::Incarnation node) const;  // zero if it is near
  bool has_passed(uint64_t barrier) const { return barrier <= passed_; }

  void measure();  // unless it has a moment ago
  void tell_again() { told_ = {}; }
  void on_barrier(uint64_t number);
  void on_note(feed::Incarnation origin, const RoundTrip& note);

 private:
  struct Activity {
    uint64_t proposals = 0;
    Instant looked_at = Instant::min();
    Instant heard_at = Instant::min();
  };

  io::Loop& loop_;
  machine::Backend& backend_;
  Announcer& announcer_;
  std::map<feed::Incarnation, Activity> activities_;
  std::map<feed::Incarnation, Duration> by_node_;
  std::optional<uint64_t> timed_barrier_;
  Instant requested_at_;
  uint64_t passed_ = 0;
  Duration told_{0};
  feed::Incarnation told_as_ = 0;
};

}  // namespace lockstep::server
