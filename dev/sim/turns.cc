#include "sim/turns.h"

#include <cmath>

namespace lockstep::sim {

void Turns::begin_life() {
  if (!std::exchange(running_, true)) schedule_.clear();
}

void Turns::end_life() {
  running_ = false;
  ++life_;
  schedule_.clear();
  events_.clear();
  sends_.clear();
}

void Turns::post(Task event) {
  if (!running_) return;
  events_.push_back(std::move(event));
  wake();
}

void Turns::post_after(Duration delay, Task event) {
  if (!running_) return;
  timeline_.after(delay, [this, life = life_, event = std::move(event)]() mutable {
    if (life == life_) post(std::move(event));
  });
}

void Turns::send_later(Task send) {
  if (!running_) return;
  sends_.push_back(std::move(send));
  wake();
}

void Turns::wake() {
  if (turning_ || stands_still() || std::exchange(turn_planned_, true)) return;
  timeline_.at(waking_time(), [this] {
    turn_planned_ = false;
    turn_if_free();
  });
}

void Turns::plan_next_turn() {
  if (turning_ || stands_still() || !running_) return;
  if (has_work()) return wake();
  const std::optional<Instant> deadline = schedule_.first_deadline();
  if (!deadline) return;
  const double wait = std::ceil(static_cast<double>((*deadline - now()).count()) / clock_rate());
  const Duration time = timeline_.now() + std::max(1us, Duration(static_cast<int64_t>(wait)));
  if (time >= timer_planned_) return;
  timer_planned_ = time;
  timeline_.at(time, [this, time] {
    if (timer_planned_ != time) return;
    timer_planned_ = Duration::max();
    turn_if_free();
  });
}

void Turns::turn_if_free() {
  if (running_ && !turning_ && !stands_still()) turn();
}

void Turns::run_batch(std::vector<Task>& tasks) {
  batch_.swap(tasks);
  for (Task& task : batch_) {
    if (running_) task();
  }
  batch_.clear();
}

void Turns::run_turn() {
  turning_ = true;
  schedule_.begin_turn();
  run_batch(events_);
  schedule_.run_timers();
  schedule_.run_deferred();
  run_batch(sends_);
  turning_ = false;
}

}  // namespace lockstep::sim
