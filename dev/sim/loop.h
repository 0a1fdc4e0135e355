// One machine's clocks, and the loop of the process that runs on it.
#pragma once

#include <deque>

#include "sim/processor.h"
#include "sim/thread.h"

namespace lockstep::sim {

class Loop final : public Turns, private io::Interleaver {
 public:
  struct Timing {
    Delay turn{1us, 20us};                      // from an event until the process wakes for it
    Delay job{10us, 300us};                     // from a worker being free until its next job runs, all at once
    Delay thread_stop{0us, 20us, 0.002, 20ms};  // of a further thread, in the middle of its turn
    double thread_load = 0;                     // how busy such a thread says that it is
  };

  // `stopped` is called after the turn in which the process asked to stop.
  Loop(Timeline& timeline, Callback<void(int status)> stopped);

  Instant now() override;
  UnixMs wall_ms() override;
  std::unique_ptr<io::Worker> worker(View name, io::Urgency urgency) override;
  size_t cores() const override { return cores_; }
  std::unique_ptr<io::Thread> start_thread(View name) override;
  void stop(int status) override;

  Timing& timing() { return timing_; }
  Processor& processor() { return processor_; }
  void set_cores(size_t cores) { cores_ = cores; }
  void set_drift(double rate);      // 0.01: both clocks gain 1%
  void step_clocks(Duration step);  // both; back only by as much as they have run during a pause
  void step_wall_clock(Duration step) { wall_offset_ += step; }
  void set_wall_error(Duration error);  // against true time, as of now

  void forbid_waits() { waits_forbidden_ = true; }  // for a disk or a worker, inside a turn

  // The rest is for the machine and its other fakes.
  using Turns::begin_life;
  void end_life();  // what the process made does nothing from here on
  void set_paused(bool paused);
  bool paused() const { return paused_; }
  double clock_rate() const override { return 1 + drift_; }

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
  bool stands_still() const override { return paused_; }
  Duration waking_time() override { return processor_.free_at() + timeline().draw(timing_.turn); }
  void turn() override;
  void interleave() override;
  void wait_for_others() override;
  void plan_all_turns();

  Callback<void(int)> stopped_;
  Timing timing_;
  Processor processor_{timeline()};
  size_t cores_ = 1;
  Duration drift_since_{0};  // true time
  Duration local_then_;
  double drift_ = 0;
  Duration wall_offset_{0};

  bool paused_ = false;
  bool working_ = false;
  bool waits_forbidden_ = false;
  Duration spent_{0};
  bool disk_hung_ = false;
  std::vector<Task> behind_disk_;
  std::optional<int> exit_status_;
  io::Chain<Worker> workers_;
  std::deque<Thread> threads_;
};

}  // namespace lockstep::sim
