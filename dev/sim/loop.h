// One machine's clocks, and the loop of the process that runs on it.
#pragma once

#include <deque>

#include "common/io/schedule.h"
#include "sim/processor.h"

namespace lockstep::sim {

class Loop final : public io::Loop {
 public:
  struct Timing {
    Delay turn{1us, 20us};   // from an event until the process wakes for it
    Delay job{10us, 300us};  // from a worker being free until its next job runs, all at once
  };

  // `stopped` is called after the turn in which the process asked to stop.
  Loop(Timeline& timeline, Callback<void(int status)> stopped);

  Instant now() override;
  UnixMs wall_ms() override;
  uint64_t entropy() override { return timeline_.rng()(); }
  std::unique_ptr<io::Alarm> alarm(Task task) override { return schedule_.alarm(std::move(task)); }
  std::unique_ptr<io::Worker> worker(View name, io::Urgency urgency) override;
  void let_threads_read() override;
  void stop(int status) override;

  Timing& timing() { return timing_; }
  Processor& processor() { return processor_; }
  void set_drift(double rate);      // 0.01: both clocks gain 1%
  void step_clocks(Duration step);  // both; back only by as much as they have run during a pause
  void step_wall_clock(Duration step) { wall_offset_ += step; }
  void set_wall_error(Duration error);  // against true time, as of now

  void forbid_waits() { waits_forbidden_ = true; }  // for a disk or a worker, inside a turn

  // The rest is for the machine and its other fakes.
  Timeline& timeline() { return timeline_; }
  bool running() const { return running_; }
  void begin_life();
  void end_life();  // what the process made does nothing from here on
  void set_paused(bool paused);
  bool paused() const { return paused_; }

  bool turning() const { return turning_; }
  void post(Task event);  // runs in the next turn, unless the process ends first
  void post_after(Duration delay, Task event);
  void post_aside(Task step);  // of a client thread: runs in this turn or the next, at any `let_threads_read`
  void send_later(Task send);  // runs at the end of the turn
  void spend(Duration time) { spent_ += time; }  // a blocking call took this long, which delays its job's `done`
  void note_wait(View what) const;
  Duration spent() const { return spent_; }
  // While the disk hangs, a job that has used it does not end.
  void set_disk_hung(bool hung);
  void when_disk_answers(Task task);
  void run_jobs_early();  // gives some workers' next jobs the chance to be caught by a crash

 private:
  class Worker final : public io::Worker, public io::ChainLink {
   public:
    explicit Worker(Loop& loop) : loop_(loop) {}
    ~Worker() override;
    void run(Task job, Task done) override;
    void work();

   private:
    void plan();
    Task if_alive(void (Worker::*step)());
    void finish();

    Loop& loop_;
    std::deque<std::pair<Task, Task>> jobs_;
    bool worked_ = false;  // the first job has run, and its `done` is on the way
    std::shared_ptr<Worker*> self_ = std::make_shared<Worker*>(this);
  };

  Duration local_time() const;
  void wake();
  void plan_next_turn();
  void turn();
  void run_aside();
  void run_batch(std::vector<Task>& tasks);

  Timeline& timeline_;
  Callback<void(int)> stopped_;
  Timing timing_;
  Processor processor_{timeline_};
  Duration drift_since_{0};  // true time
  Duration local_then_;
  double drift_ = 0;
  Duration wall_offset_{0};

  bool running_ = true;
  bool paused_ = false;
  bool turning_ = false;
  bool working_ = false;
  bool waits_forbidden_ = false;
  bool turn_planned_ = false;
  uint64_t life_ = 0;  // counts processes
  Duration timer_planned_ = Duration::max();
  Duration spent_{0};
  bool disk_hung_ = false;
  std::vector<Task> behind_disk_;
  std::optional<int> exit_status_;
  io::Schedule schedule_;
  std::vector<Task> events_;
  std::deque<Task> asides_;
  std::vector<Task> sends_;
  std::vector<Task> batch_;
  io::Chain<Worker> workers_;
};

}  // namespace lockstep::sim
