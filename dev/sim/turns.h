// What one simulated thread has to do, and when it takes its next turn.
#pragma once

#include "common/io/schedule.h"
#include "sim/timeline.h"

namespace lockstep::sim {

class Turns : public io::Loop {
 public:
  uint64_t entropy() override { return timeline_.rng()(); }
  std::unique_ptr<io::Alarm> alarm(Task task) override { return schedule_.alarm(std::move(task)); }
  void post(Task event) override;  // runs in the next turn, unless the thread ends first

  // The rest is for the machine and its other fakes.
  Timeline& timeline() const { return timeline_; }
  bool running() const { return running_; }
  bool turning() const { return turning_; }
  void post_after(Duration delay, Task event);
  void send_later(Task send);  // runs at the end of the turn
  void plan_next_turn();

 protected:
  explicit Turns(Timeline& timeline) : timeline_(timeline), schedule_(*this, [this] { plan_next_turn(); }) {}

  void begin_life();
  void end_life();
  bool has_work() const { return schedule_.busy() || !events_.empty() || !sends_.empty(); }
  void wake();
  void run_turn();

 private:
  virtual bool stands_still() const = 0;
  virtual double clock_rate() const = 0;
  virtual Duration waking_time() = 0;  // in true time, if it is woken now
  virtual void turn() = 0;

  void turn_if_free();
  void run_batch(std::vector<Task>& tasks);

  Timeline& timeline_;
  bool running_ = true;
  bool turning_ = false;
  bool turn_planned_ = false;
  uint64_t life_ = 0;  // counts the times that it has ended
  Duration timer_planned_ = Duration::max();
  io::Schedule schedule_;
  std::vector<Task> events_;
  std::vector<Task> sends_;
  std::vector<Task> batch_;
};

}  // namespace lockstep::sim
