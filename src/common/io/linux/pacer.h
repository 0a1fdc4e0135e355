// Decides when the background jobs of one thread may work: see docs/architecture/background.md.
#pragma once

#include "common/io/linux/event_loop.h"

namespace lockstep::io {

// How long a job may yet be put off, while no loop has time to spare. A burst of requests then has the cores to itself,
// and under a lasting overload the job still gets a stint after each `usual_rest`. It does no I/O.
class Slack {
 public:
  static constexpr Duration kMax = 250ms;

  // `patience` falls from 1 to 0 as the job gets late.
  void on_stint(Duration usual_rest, double patience) { left_ += scaled(usual_rest, patience); }
  void on_pause(Duration length) { left_ = std::min(left_ + length, kMax); }  // in which it wanted no core
  void on_wait(Duration length) { left_ -= std::min(left_, length); }
  Duration left(double patience) { return left_ = std::min(left_, scaled(kMax, patience * patience)); }

 private:
  static Duration scaled(Duration time, double factor) { return std::chrono::duration_cast<Duration>(time * factor); }

  Duration left_ = kMax;
};

class Pacer {
 public:
  explicit Pacer(EventLoop& loop) : loop_(loop) {}

  void begin_job();
  void end_job() { give_core_back(); }
  // Rests if the job has had its stint. The rests shorten evenly with its patience, so the pace of a late job settles
  // where it just keeps up.
  void give_way(Visitor<double()> patience);

 private:
  void await_loan(Instant now, Visitor<double()> patience);
  void give_core_back();

  EventLoop& loop_;
  Instant rested_at_;
  Slack slack_;
  bool has_borrowed_core_ = false;
};

}  // namespace lockstep::io
