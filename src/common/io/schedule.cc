#include "common/io/schedule.h"

#include <algorithm>

namespace lockstep::io {

Schedule::Entry::~Entry() {
  if (destroyed_ != nullptr) *destroyed_ = true;
}

void Schedule::Entry::after(Duration delay) {
  constexpr Duration kLongest = std::chrono::years(100);  // keeps the sum from overflowing
  deadline_ = schedule_.clock_.now() + std::clamp(delay, Duration(0), kLongest);
  set(Kind::kTimer);
}

void Schedule::Entry::this_turn() {
  if (!pending() || kind_ != Kind::kThisTurn) set(Kind::kThisTurn);
}

void Schedule::Entry::next_turn() {
  if (!pending() || kind_ == Kind::kTimer) set(Kind::kNextTurn);
}

void Schedule::Entry::cancel() {
  ChainLink::unlink();
  TimerLink::unlink();
}

void Schedule::Entry::set(Kind kind) {
  cancel();
  kind_ = kind;
  if (kind == Kind::kTimer) {
    schedule_.timers_.insert(*this);
  } else {
    (kind == Kind::kThisTurn ? schedule_.this_turn_ : schedule_.next_turn_).push_back(*this);
  }
  if (schedule_.changed_) schedule_.changed_();
}

void Schedule::Entry::ring() {
  cancel();
  // The task runs from the stack, because it may destroy its alarm.
  bool destroyed = false;
  destroyed_ = &destroyed;
  Task task = std::move(task_);
  task();
  if (destroyed) return;
  destroyed_ = nullptr;
  task_ = std::move(task);
}

void Schedule::begin_turn() { due_.splice(due_.end(), next_turn_); }

void Schedule::run_timers() {
  // Gathered first, so that a task which sets a timer of no length cannot keep the turn from ending.
  if (!timers_.empty()) {
    const Instant now = clock_.now();
    while (!timers_.empty() && timers_.begin()->deadline() <= now) {
      Entry& entry = *timers_.begin();
      entry.cancel();
      due_.push_back(entry);
    }
  }
  ring_all(due_);
}

void Schedule::run_deferred() { ring_all(this_turn_); }

void Schedule::ring_all(Chain<Entry>& entries) {
  while (!entries.empty()) entries.front().ring();
}

void Schedule::clear() {
  timers_.clear();
  this_turn_.clear();
  next_turn_.clear();
  due_.clear();
}

std::optional<Instant> Schedule::first_deadline() const {
  if (timers_.empty()) return std::nullopt;
  return timers_.begin()->deadline();
}

}  // namespace lockstep::io
